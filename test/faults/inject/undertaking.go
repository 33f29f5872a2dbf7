package inject

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"ration/client"
	"ration/test/faults/record"
	"ration/test/faults/traffic"
)

// An undertaking is work that the cluster must complete although faults strike in the
// middle of it: moving replicas, blocks and answers, or finishing abandoned jobs.
type undertaking struct {
	name      string
	struck    []int // the nodes that it harms itself
	losesData bool
	// finish is called once the faults are undone.
	finish func() error
}

// undertake begins an undertaking on a healthy cluster, and runs an episode beside it.
func (s *storm) undertake() error {
	status, err := s.crowd.AwaitHealthy(context.Background())
	if err != nil {
		return err
	}
	choices := []func(node int) (undertaking, error){s.interrupt, s.interrupt}
	if s.used < len(s.URLs) {
		choices = append(choices, s.add, s.replaceLiving, s.replaceDead)
	}
	if len(s.present) > s.Replicas {
		choices = append(choices, s.drain)
	}
	start := s.log.Now()
	begun, err := pick(choices)(pick([]int{leaderOf(status.Shards[s.crowd.NewestShard()]), pick(s.Others())}))
	if err != nil {
		return err
	}
	s.crowd.UseNodes(s.present)
	err = errors.Join(s.episode(status, begun), begun.finish())
	s.crowd.UseNodes(s.present)
	s.log.Add(record.Event{Kind: record.Fault, Start: start, Name: begun.name, Nodes: begun.struck})
	return err
}

// awaitMove waits for the end of the move that began at start, and records where it led.
func (s *storm) awaitMove(start time.Duration) error {
	status, err := s.crowd.AwaitHealthy(context.Background())
	if err == nil {
		s.crowd.RecordLayout(start, status)
	}
	return err
}

func (s *storm) add(int) (undertaking, error) {
	start := s.log.Now()
	_, err := s.Add(0)
	return undertaking{name: "add a node", finish: func() error { return s.awaitMove(start) }}, err
}

func (s *storm) replaceLiving(node int) (undertaking, error) {
	start := s.log.Now()
	_, err := s.Add(node)
	finish := func() error { return errors.Join(s.Remove(node), s.awaitMove(start)) }
	return undertaking{name: "replace a living node", finish: finish}, err
}

func (s *storm) replaceDead(node int) (undertaking, error) {
	s.Discard(node)
	begun, err := s.replaceLiving(node)
	begun.name, begun.struck, begun.losesData = "replace a dead node", []int{node}, true
	return begun, err
}

// drain drains a node, and then removes it or puts it back.
func (s *storm) drain(node int) (undertaking, error) {
	start := s.log.Now()
	if err := s.operate("cluster", "drain", fmt.Sprint(node)); err != nil {
		return undertaking{}, err
	}
	if below(3) == 0 {
		finish := func() error { return errors.Join(s.Remove(node), s.awaitMove(start)) }
		return undertaking{name: "drain and remove", finish: finish}, nil
	}
	return undertaking{name: "drain and resume", finish: func() error {
		if err := s.awaitMove(start); err != nil {
			return err
		}
		resumed := s.log.Now()
		return errors.Join(s.operate("cluster", "resume", fmt.Sprint(node)), s.awaitMove(resumed))
	}}, nil
}

// interrupt kills a node, or all, between some charges and their answers, and at once replaces
// the rows that those pin. No client asks again, and a replaced block goes only when no answer
// still needs it. So the old blocks' going shows that the cluster stored every answer by itself.
func (s *storm) interrupt(node int) (undertaking, error) {
	ctx := context.Background()
	earlier := s.blocksOf(traffic.AbandonedDays)
	dataset, err := s.crowd.NewAbandoned(ctx)
	if err != nil {
		return undertaking{}, err
	}
	pinned := slices.DeleteFunc(s.blocksOf(traffic.AbandonedDays), func(name string) bool {
		return slices.Contains(earlier, name)
	})
	if len(pinned) < traffic.AbandonedDays.Len() {
		return undertaking{}, fmt.Errorf("found %d blocks of %s", len(pinned), dataset.Name)
	}

	begun := undertaking{name: "crash after charges", struck: []int{node}}
	var undone sync.WaitGroup
	speedUp := s.Slow(node, 20*time.Millisecond)
	s.crowd.Abandon(dataset, node, func() {
		defer speedUp()
		if below(3) == 0 {
			begun.name = "all crash after charges"
			s.Kill(s.Others()...)
			s.Restart(s.Others(node)...)
		} else {
			s.Kill(node)
		}
		undone.Go(func() { s.endure(func() { s.Restart(node) }) })
		undone.Go(func() { s.log.Fail(s.crowd.Load(ctx, dataset, traffic.AbandonedDays, 1)) })
	})
	begun.finish = func() error {
		undone.Wait()
		s.replaced = append(s.replaced, pinned...)
		return nil
	}
	return begun, nil
}

// blocksOf lists the names of the files that hold any dataset's blocks of some days.
func (c *Cluster) blocksOf(days client.Range) (names []string) {
	for _, node := range c.Others() {
		for _, path := range c.Blocks(node) {
			var dataset, day int
			_, err := fmt.Sscanf(filepath.Base(path), "%d_%d_", &dataset, &day)
			if err == nil && days.Contains(client.Day(day)) {
				names = append(names, filepath.Base(path))
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// awaitDeletion waits until no node has a block that abandoned jobs pinned.
func (s *storm) awaitDeletion() error {
	return traffic.Persist(context.Background(), func() error {
		for _, node := range s.Others() {
			for _, name := range s.replaced {
				if _, err := os.Stat(filepath.Join(s.path("data", node), "blocks", name)); err == nil {
					return fmt.Errorf("node %d keeps the replaced block %s for an unstored answer", node, name)
				}
			}
		}
		return nil
	})
}
