package inject

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"ration/client"
	"ration/test/faults/record"
	"ration/test/faults/traffic"
)

// A fault harms a node, and returns when it has undone what can be undone.
type fault struct {
	name string
	// losesData faults come one at a time, and last until the cluster is healthy:
	// a shard that loses a majority of its disks is frozen by design.
	losesData bool
	alone     bool // no other fault may overlap it
	inject    func(s *storm, node int, event *record.Event)
}

var faults = []fault{
	{name: "kill", inject: (*storm).kill},
	{name: "kill", inject: (*storm).kill},
	{name: "pause", inject: (*storm).pause},
	{name: "pause", inject: (*storm).pause},
	{name: "graceful stop", inject: func(s *storm, node int, _ *record.Event) {
		s.end(syscall.SIGTERM, []int{node})
		s.Restart(node)
	}},
	{name: "isolate", inject: func(s *storm, node int, _ *record.Event) { s.endure(s.Split(node)) }},
	{name: "split", inject: func(s *storm, node int, event *record.Event) {
		event.Nodes = append(event.Nodes, pick(s.Others(node)))
		s.endure(s.Split(event.Nodes...))
	}},
	{name: "deaf", inject: func(s *storm, node int, _ *record.Event) { s.endure(s.Cut(s.Others(node), []int{node})) }},
	{name: "mute", inject: func(s *storm, node int, _ *record.Event) { s.endure(s.Cut([]int{node}, s.Others(node))) }},
	{name: "bridge", inject: func(s *storm, node int, _ *record.Event) { // it reaches just one node, which reaches all
		far := s.Others(node, pick(s.Others(node)))
		defer s.Cut(far, []int{node})()
		s.endure(s.Cut([]int{node}, far))
	}},
	{name: "slow and reset", inject: func(s *storm, node int, _ *record.Event) {
		defer s.Slow(node, below(300*time.Millisecond))()
		for range 5 {
			time.Sleep(below(600 * time.Millisecond))
			s.reset(node)
		}
	}},
	{name: "kill all", alone: true, inject: func(s *storm, _ int, event *record.Event) {
		event.Nodes = s.Others()
		s.Kill(event.Nodes...)
		s.Restart(event.Nodes...)
	}},
	{name: "empty disk", losesData: true, inject: func(s *storm, node int, _ *record.Event) {
		s.Kill(node)
		s.Empty(node)
		s.Restart(node)
	}},
	{name: "old disk", losesData: true, inject: func(s *storm, node int, _ *record.Event) { s.rollBack(node, false) }},
	// Only its peers can notice this one, so they must be there.
	{name: "old machine", losesData: true, alone: true, inject: func(s *storm, node int, _ *record.Event) { s.rollBack(node, true) }},
	{name: "machine of long ago", losesData: true, alone: true, inject: (*storm).restoreSnapshot},
	{name: "reinstall", losesData: true, inject: func(s *storm, node int, _ *record.Event) {
		s.Kill(node)
		s.Reinstall(node)
		s.Restart(node)
	}},
	{name: "damaged answers", losesData: true, inject: func(s *storm, node int, event *record.Event) {
		s.Kill(node)
		event.Error = s.DamageAnswers(node)
		s.Restart(node)
	}},
	{name: "damaged disk", losesData: true, inject: func(s *storm, node int, event *record.Event) {
		s.Kill(node)
		event.Error = s.Damage(node)
		s.Restart(node)
	}},
	{name: "corrupt blocks", losesData: true, inject: func(s *storm, node int, _ *record.Event) {
		s.Kill(node)
		paths := s.RowFiles(node, RowSuffixes...)
		surely := below(max(len(paths), 1))
		for i, path := range paths {
			if i == surely || below(8) == 0 {
				s.log.Fail(Corrupt(path))
			}
		}
		s.Restart(node)
	}},
}

type storm struct {
	*Cluster
	crowd *traffic.Crowd
	// excused is how often each node may have given its replicas up, by ID.
	excused []int
	// restore takes the machine of snapshotOf back to before some episodes.
	restore    func(wholeMachine bool)
	snapshotOf int
	replaced   []int // the IDs of the datasets whose rows abandoned jobs pinned
}

// Storm injects overlapping faults until ctx ends, and undoes them all. Most are
// aimed at the newest shard's leader, which is also the scheduler.
func (c *Cluster) Storm(ctx context.Context, crowd *traffic.Crowd) {
	seedDice(c.Seed)
	s := &storm{Cluster: c, crowd: crowd, excused: make([]int, len(c.processes))}
	defer s.checkHonestRestarts()
	for traffic.Sleep(ctx, below(time.Second)) {
		status, err := crowd.Admin.Status(ctx)
		if err != nil {
			continue
		}
		if !slices.Contains(s.present, s.snapshotOf) {
			s.takeSnapshot()
		}
		switch {
		case below(5) == 0:
			s.ambush(status.Shards[crowd.BaitShard()])
		case below(3) == 0:
			err = s.undertake()
		default:
			err = s.episode(status, undertaking{})
		}
		if err != nil {
			s.log.Fail(err)
			return
		}
	}
	s.log.Fail(s.awaitDeletion())
}

// episode injects up to three faults, each into its own node, beside what is under way.
func (s *storm) episode(status client.Status, beside undertaking) (err error) {
	var running, recovering sync.WaitGroup
	calm, struck, lost := make(chan struct{}), slices.Clone(beside.struck), beside.losesData
	for i := range 1 + below(min(3, len(s.Others(struck...)))) {
		f := pick(faults)
		if f.alone && (i > 0 || len(struck) > 0) || f.losesData && (lost || f.alone && beside.name != "") {
			continue
		}
		node := pick([]int{leaderOf(status.Shards[s.crowd.NewestShard()]), leaderOf(status.Shards[s.crowd.NewestShard()]), leaderOf(status.Catalog), pick(s.Others())})
		if !slices.Contains(s.Others(struck...), node) {
			node = pick(s.Others(struck...))
		}
		if f.alone && f.losesData {
			if _, err := s.crowd.AwaitHealthy(context.Background()); err != nil {
				return err
			}
		}
		if f.losesData {
			s.checkHonestRestarts()
		}
		struck, lost = append(struck, node), lost || f.losesData
		running.Add(1)
		recovering.Go(func() {
			event := record.Event{Kind: record.Fault, Start: s.log.Now(), Name: f.name, Nodes: []int{node}}
			f.inject(s, node, &event)
			if running.Done(); f.losesData {
				<-calm
				err = s.awaitRecovery(event.Nodes[0])
				s.excused[event.Nodes[0]] = s.timesSetAside(event.Nodes[0])
			}
			s.log.Add(event)
		})
		if f.alone {
			break
		}
		time.Sleep(below(700 * time.Millisecond))
	}
	running.Wait()
	close(calm)
	recovering.Wait()
	return err
}

// awaitRecovery waits until a node has judged its disk, and the cluster is healthy. Health
// alone does not show the first, since a node that is draining need not even run.
func (s *storm) awaitRecovery(node int) error {
	ctx := context.Background()
	err := traffic.Persist(ctx, func() error {
		status, err := s.crowd.Admin.Status(ctx)
		for _, listed := range status.Nodes {
			if int(listed.ID) == node && !listed.Up {
				return fmt.Errorf("node %d is down", node)
			}
		}
		return err
	})
	if err == nil {
		_, err = s.crowd.AwaitHealthy(ctx)
	}
	return err
}

// checkHonestRestarts requires that no node gave up a disk that was not harmed, or
// that the cluster has called healthy since. With one more loss, that could freeze a shard.
func (s *storm) checkHonestRestarts() {
	for _, node := range s.Others() {
		if times := s.timesSetAside(node); times > s.excused[node] {
			s.log.Fail(fmt.Errorf("node %d set aside a disk that had passed as sound", node))
			s.excused[node] = times
		}
	}
}

// ambush strikes the home of three-year jobs between their holds and their
// decisions. It widens that moment by delaying the votes on their way back.
func (s *storm) ambush(home client.GroupStatus) {
	leader := leaderOf(home)
	event := record.Event{Kind: record.Fault, Nodes: []int{leader}}
	var undone sync.WaitGroup
	speedUp := s.Slow(leader, 40*time.Millisecond)
	s.crowd.Bait(context.Background(), leader, func() {
		defer speedUp()
		event.Start = s.log.Now()
		undo := func() { s.Restart(event.Nodes...) }
		switch event.Name = pick([]string{"home killed", "home paused", "home isolated", "home's majority killed"}); event.Name {
		case "home paused":
			s.Signal(syscall.SIGSTOP, leader)
			undo = func() { s.Signal(syscall.SIGCONT, leader) }
		case "home isolated":
			undo = s.Split(leader)
		case "home's majority killed":
			followers := slices.DeleteFunc(traffic.Members(home), func(node int) bool { return node == leader })
			event.Nodes = append(event.Nodes, followers[:s.Replicas/2]...)
			fallthrough
		default:
			s.Kill(event.Nodes...)
		}
		undone.Go(func() {
			time.Sleep(2 * time.Second)
			s.endure(undo)
			s.log.Add(event)
		})
	})
	undone.Wait()
}

func (s *storm) kill(node int, _ *record.Event) {
	s.Kill(node)
	s.endure(func() { s.Restart(node) })
}

func (s *storm) pause(node int, _ *record.Event) {
	s.Signal(syscall.SIGSTOP, node)
	s.endure(func() { s.Signal(syscall.SIGCONT, node) })
}

func (s *storm) rollBack(node int, wholeMachine bool) {
	s.Kill(node)
	restore := s.Copy(node)
	s.Restart(node)
	s.endure(func() { s.Kill(node) })
	restore(wholeMachine)
	s.Restart(node)
}

func (s *storm) takeSnapshot() {
	s.snapshotOf = pick(s.Others())
	event := record.Event{Kind: record.Fault, Start: s.log.Now(), Name: "kill", Nodes: []int{s.snapshotOf}}
	s.Kill(s.snapshotOf)
	s.restore = s.Copy(s.snapshotOf)
	s.Restart(s.snapshotOf)
	s.log.Add(event)
}

func (s *storm) restoreSnapshot(_ int, event *record.Event) {
	event.Nodes = []int{s.snapshotOf}
	s.Kill(s.snapshotOf)
	s.restore(true)
	s.Restart(s.snapshotOf)
	s.snapshotOf = 0
}

// endure lets a fault last: mostly around an election's time, and now and then past every timeout.
func (s *storm) endure(undo func()) {
	longest := 3 * time.Second
	if below(15) == 0 {
		longest = 12 * time.Second
	}
	time.Sleep(below(longest))
	undo()
}

func leaderOf(group client.GroupStatus) int {
	if group.Leader == 0 {
		return int(group.Wanted[0])
	}
	return int(group.Leader)
}

func pick[T any](choices []T) T { return choices[below(len(choices))] }
