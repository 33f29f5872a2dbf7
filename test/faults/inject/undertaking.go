package inject

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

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
	earlier := s.newestDataset()
	dataset, err := s.crowd.NewAbandoned(ctx)
	if err != nil {
		return undertaking{}, err
	}
	pinned := s.newestDataset()
	if pinned == earlier {
		return undertaking{}, fmt.Errorf("found no files of %s", dataset.Name)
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
		s.replaced = append(s.replaced, pinned)
		return nil
	}
	return begun, nil
}

// ownersOf reads the name of a file of rows: its dataset's ID, and for a manifest the number of its checkpoint.
func ownersOf(path string) (dataset int, checkpoint uint64) {
	_, _ = fmt.Sscanf(filepath.Base(path), "%d_%d_", &dataset, &checkpoint) // a failure leaves 0
	return dataset, checkpoint
}

// newestDataset returns the highest ID of a dataset that has files.
func (c *Cluster) newestDataset() (newest int) {
	for _, node := range c.Others() {
		for _, path := range c.RowFiles(node, RowSuffixes...) {
			dataset, _ := ownersOf(path)
			newest = max(newest, dataset)
		}
	}
	return newest
}

// awaitDeletion waits until no node has the rows that abandoned jobs pinned. While a job pins
// them, the nodes keep the parcels of the load that replaced them, and any earlier checkpoint.
func (s *storm) awaitDeletion() error {
	return traffic.Persist(context.Background(), func() error {
		for _, node := range s.Others() {
			checkpoints := map[int]uint64{}
			for _, path := range s.RowFiles(node, ".manifest", ".parcel") {
				dataset, checkpoint := ownersOf(path)
				other, found := checkpoints[dataset]
				if slices.Contains(s.replaced, dataset) && (filepath.Ext(path) == ".parcel" || found && other != checkpoint) {
					return fmt.Errorf("node %d keeps replaced rows of dataset %d for an unstored answer", node, dataset)
				}
				checkpoints[dataset] = checkpoint
			}
		}
		return nil
	})
}
