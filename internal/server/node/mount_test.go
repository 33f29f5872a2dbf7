package node

import (
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica"
)

// Nodes 1 to 3 have the catalog, and node 1 is leaving. The shard has no leader, and is not on node 1's folder.
func TestANodeLeavesAHiddenFolderOnlyIfTheClusterCanSpareIt(t *testing.T) {
	type scene struct {
		view      *catalog.View
		reports   []report
		stateless bool
	}
	shardIsLed := func(s *scene) {
		shard := s.reports[1].Replicas[0]
		shard.Group = 1
		s.reports[1].Replicas = append(s.reports[1].Replicas, shard)
		shard.Leading = false
		s.reports[2].Replicas = append(s.reports[2].Replicas, shard)
	}
	full := func(s *scene) { s.reports[0].Answers.Fault, s.reports[0].Answers.Missing = "its disk is full", 1 }
	stopped := func(s *scene) { s.reports[0].Node.NotReady, s.reports[0].Replicas = "its replicas have stopped", nil }
	lacksBlocks := func(s *scene) { s.reports[3].Node.BlocksMissing = 1 }
	lacksAnswers := func(s *scene) { s.reports[3].Answers.Missing = 1 }
	isNew := func(s *scene) { s.reports[2].Replicas = nil }
	hidden := func(s *scene) { s.reports[3].HiddenFolder = true }
	bothStopped := func(s *scene) {
		stopped(s)
		s.stateless, s.reports[3].Node.NotReady = true, "its replicas have stopped"
	}
	outdated := func(s *scene) {
		s.reports[1].Replicas[0].Leading, s.reports[1].Replicas[0].Applied = false, 2
		s.reports[0].Replicas[0].Replica = 7
	}
	stillAMember := func(s *scene) { s.reports[1].Replicas[0].Members[0].Replica = 7 }
	standsIn := func(s *scene) { s.reports[0].Answers.Surplus, s.reports[0].Answers.Disk = 1, originalDisk }
	settledOn := func(disk uint64) func(*scene) {
		return func(s *scene) {
			var err error
			change := &catalogpb.Settle{Disks: map[uint32]uint64{1: disk}}
			if s.view, err = s.view.Apply(&catalogpb.Entry{Change: &catalogpb.Entry_Settle{Settle: change}}); err != nil {
				t.Fatal(err)
			}
		}
	}
	type changes = []func(*scene)
	for name, c := range map[string]struct {
		changes changes
		want    bool
	}{
		"the others have everything":     {nil, true},
		"a node with no vote is leaving": {changes{func(s *scene) { s.reports[3].LeavingDisk = true }}, false},
		"a node with no vote is down":    {changes{func(s *scene) { s.reports[3] = report{} }}, false},
		"two are counted lost": {changes{func(s *scene) {
			s.view.Nodes = append(s.view.Nodes, catalog.Node{ID: 5, State: catalog.Lost}, catalog.Node{ID: 6, State: catalog.Lost, Zone: "b"})
			s.reports = append(s.reports, report{}, report{})
		}}, true},
		"a member is new":                          {changes{isNew}, false},
		"a node lacks blocks":                      {changes{lacksBlocks}, false},
		"a node lacks answers":                     {changes{lacksAnswers}, false},
		"it stands in for a keeper":                {changes{standsIn, settledOn(originalDisk)}, false},
		"it has answers from before it last left":  {changes{standsIn, settledOn(originalDisk + nextDisk)}, true},
		"there is one copy of everything":          {changes{func(s *scene) { s.view.Replicas = 1 }}, false},
		"it is full":                               {changes{full}, true},
		"it is full, and a node lacks answers":     {changes{full, lacksAnswers}, false},
		"it stopped":                               {changes{shardIsLed, stopped}, true},
		"it stopped, and a node lacks blocks":      {changes{shardIsLed, stopped, lacksBlocks}, false},
		"it stopped, and a member is new":          {changes{shardIsLed, stopped, isNew}, false},
		"it stopped, and may be what is missed":    {changes{stopped}, false},
		"its answers cannot be opened":             {changes{full, lacksAnswers, func(s *scene) { s.reports[0].Answers.Closed = true }}, true},
		"its replica was removed long ago":         {changes{outdated}, true},
		"its replica is only behind":               {changes{outdated, stillAMember}, false},
		"it is full, and another stands in":        {changes{full, func(s *scene) { s.reports[3].Answers.Surplus = 1 }}, true},
		"another hidden folder is full":            {changes{hidden, lacksBlocks, lacksAnswers}, true},
		"two hidden folders stopped without votes": {changes{hidden, bothStopped}, true},
		"a voter on a hidden folder stopped":       {changes{func(s *scene) { s.reports[2].HiddenFolder, s.reports[2].Node.NotReady = true, "stopped" }}, false},
	} {
		s := &scene{view: &catalog.View{Replicas: 3, Shards: 1, Nodes: []catalog.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}}}
		for _, node := range s.view.Nodes {
			r := report{Node: apitypes.NodeStatus{Up: true}, LeavingDisk: node.ID == 1}
			if node.ID <= 3 {
				r.Replicas = []replica.Status{{Applied: 1, Leader: 2, Leading: node.ID == 2, Members: []replica.Member{{Node: 1}, {Node: 2}, {Node: 3}}}}
			}
			s.reports = append(s.reports, r)
		}
		for _, change := range c.changes {
			change(s)
		}
		if got := canSpare(s.view, 1, s.reports, s.stateless); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
