package health

import (
	"slices"
	"strings"
	"testing"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
)

func TestSummarize(t *testing.T) {
	view := &catalog.View{Version: 1, Members: catalog.Members{
		Shards:    1,
		Replicas:  2,
		Arranged:  7,
		Nodes:     []catalog.Node{{ID: 1}, {ID: 2}, {ID: 3, State: catalog.Draining}},
		Placement: replica.Placement{0: {1, 2}, 1: {2, 1}},
	}}
	for want, alter := range map[string]func(r []Report){
		"": func(r []Report) {
			r[0].Outpaced = true
			// A deposed leader that doesn't know it yet, on a node that is not needed.
			r[2].Replicas = []replica.Status{{Group: 1, Leader: 3, Leading: true, Term: 1, Members: []replica.Member{{Node: 3}}}}
		},
		"shard 0 has no leader":                         func(r []Report) { r[1].Replicas[1].Leading = false },
		"shard 0 is waiting for node 1 to catch up":     func(r []Report) { r[1].Replicas[1].Members[0].Learner = true },
		"shard 0 is moving from nodes [2 3] to [1 2]":   func(r []Report) { r[1].Replicas[1].Members[0].Node = 3 },
		"the catalog is waiting for node 2 to catch up": func(r []Report) { r[1].Replicas[0].Members = nil }, // its disk was emptied
		"the catalog is waiting for node 1 to catch up": func(r []Report) {
			// Node 2 leads, and node 1 has yet to learn that node 3 has left.
			r[0].Replicas[0].Leading, r[1].Replicas[0].Leading, r[1].Replicas[0].Leader = false, true, 2
			r[0].Replicas[0].Members = append(r[0].Replicas[0].Members, replica.Member{Node: 3})
		},
		"node 2 is behind on the catalog": func(r []Report) { r[1].OutOfTouch = true },
		"node 3 cannot reach the catalog or any shard, since it knows of another founding or restore than node 1, or of none": func(r []Report) {
			r[0].Lineage, r[1].Lineage, r[2].Node.Up, r[2].Answers.Version = 5, 5, true, 7
		},
		"node 2 is down":                     func(r []Report) { r[1].Node.Up = false },
		"node 1 cannot store rows: full":     func(r []Report) { r[0].RowsFault = "full" },
		"node 1 is fetching 4 files of rows": func(r []Report) { r[0].Node.BlocksMissing = 4 },
		"node 1 has yet to check its rows since the last load or change of nodes": func(r []Report) { r[0].BlocksVersion = 6 },
	} {
		reports := make([]Report, 3)
		for i := range 2 {
			reports[i] = Report{Node: apitypes.NodeStatus{Up: true}, BlocksVersion: 7, Answers: AnswersReport{Version: 7}}
			for group := range replica.GroupID(2) {
				reports[i].Replicas = append(reports[i].Replicas, replica.Status{
					Group: group, Leader: replica.NodeID(group + 1), Leading: int(group) == i, Term: 2, Members: []replica.Member{{Node: 1}, {Node: 2}},
				})
			}
		}
		alter(reports)
		_, found := Summarize(view, nil, reports)
		if got := found.Texts(); !slices.Equal(got, slices.DeleteFunc([]string{want}, func(s string) bool { return s == "" })) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAMovedNodeCountsOnItsNewMachine(t *testing.T) {
	view := &catalog.View{Members: catalog.Members{Replicas: 3, Nodes: []catalog.Node{{ID: 1, PeerAddress: "a:1"}, {ID: 2, PeerAddress: "b:1"}, {ID: 3, PeerAddress: "c:1"}}}}
	for moved, want := range map[string]int{"a:2": 0, "d:1": 1} {
		addresses := view.Peers()
		addresses[3] = moved
		if status, _ := Summarize(view, addresses, make([]Report, 3)); status.WhenHealthy.Machines != want {
			t.Errorf("with node 3 at %s: %+v", moved, status.WhenHealthy)
		}
	}
}

func TestOneProblemOfANodeHidesNoOther(t *testing.T) {
	r := Report{Node: apitypes.NodeStatus{Up: true, Slow: true}, AwaitsMerge: true, Scrubbing: true}
	if found := checkNode(&catalog.View{Members: catalog.Members{Arranged: 1}}, catalog.Node{ID: 1}, r); len(found) != 4 {
		t.Errorf("got only %q", found.Texts())
	}
}

func TestAWaitOverlooksOnlyLaterWork(t *testing.T) {
	view, wait := &catalog.View{Version: 30, Members: catalog.Members{Arranged: 5}}, apitypes.HealthWait{SinceVersion: 20, Waited: time.Minute}
	behind := func(whole uint64, age time.Duration) Report {
		return Report{Node: apitypes.NodeStatus{BlocksMissing: 1}, RowsWhole: whole, Answers: AnswersReport{Surplus: 1, SurplusAge: age}}
	}
	reports := []Report{behind(20, time.Second), behind(19, time.Hour), behind(0, 0)}
	OverlookNewWork(view, reports, wait)
	for i, want := range []int{0, 1, 1} {
		if r := reports[i]; r.Node.BlocksMissing != want || r.Answers.Surplus != want {
			t.Errorf("report %d is left with %d files and %d answers", i, r.Node.BlocksMissing, r.Answers.Surplus)
		}
	}
}

func TestABootedNodeAdvisesARestoreOnlyIfNoMemberHasTheVaultsEntries(t *testing.T) {
	member := func(id uint64, isBehind bool) Report {
		return Report{Disk: id, Replicas: []replica.Status{{Replica: id, BehindVault: isBehind, Members: []replica.Member{{Node: 1, Replica: 1}, {Node: 2, Replica: 2}}}}}
	}
	for why, c := range map[string]struct {
		peer             Report
		leader           uint32
		isNamed, advises bool
	}{
		"the peer leads":       {member(2, false), 2, false, false},
		"the peer could lead":  {member(2, false), 0, true, false},
		"the peer is silent":   {Report{}, 0, true, false},
		"the peer is behind":   {member(2, true), 0, true, true},
		"the peer was emptied": {Report{Disk: 3}, 0, true, true},
	} {
		said := strings.Join(checkConfirmed(catalog.Node{ID: 1}, []Report{member(1, true), c.peer}, []apitypes.GroupStatus{{Leader: c.leader}}).Texts(), "")
		if (said != "") != c.isNamed || strings.Contains(said, "ration restore") != c.advises {
			t.Errorf("if %s, the status says %q", why, said)
		}
	}
}
