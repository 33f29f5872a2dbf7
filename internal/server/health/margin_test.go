package health

import (
	"fmt"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

// soundCluster has a node in each of some zones, on a machine of its own. Its first nodes are the catalog's, which node 1 leads.
func soundCluster(zones string, replicas int) (*catalog.View, []Report) {
	view := &catalog.View{Version: 9, Members: catalog.Members{Replicas: replicas, Arranged: 7, Placement: replica.Placement{}}}
	var members []replica.Member
	for i, zone := range zones {
		id := transport.NodeID(i + 1)
		view.Nodes = append(view.Nodes, catalog.Node{ID: id, Zone: string(zone), PeerAddress: fmt.Sprintf("host%d:1", id)})
		if i < replicas {
			view.Placement[0], members = append(view.Placement[0], id), append(members, replica.Member{Node: id, Replica: uint64(id)})
		}
	}
	reports := make([]Report, len(zones))
	for i := range reports {
		reports[i] = Report{Node: apitypes.NodeStatus{Up: true}, BlocksVersion: 9, Answers: AnswersReport{Version: 9}}
		if i < replicas {
			reports[i].Replicas = []replica.Status{{Replica: uint64(i + 1), Leader: 1, Leading: i == 0, Term: 2, Applied: 9, Members: members}}
		}
	}
	return view, reports
}

func TestTheMarginCountsWhatHasFailedAlready(t *testing.T) {
	dead := func(ids ...int) func([]Report) {
		return func(r []Report) {
			for _, id := range ids {
				r[id-1] = Report{}
			}
		}
	}
	for why, c := range map[string]struct {
		zones    string
		replicas int
		alter    func([]Report)
		want     apitypes.Survives
		heals    int
	}{
		"all is well":                {"abcde", 5, dead(), apitypes.Survives{Nodes: 2, Machines: 2, Zone: true}, 0},
		"one of five is dead":        {"abcde", 5, dead(5), apitypes.Survives{Nodes: 1, Machines: 1, Zone: true}, 0},
		"and two are in one zone":    {"aabbc", 5, dead(5), apitypes.Survives{Nodes: 1, Machines: 1}, 0},
		"two of five are dead":       {"abcde", 5, dead(4, 5), apitypes.Survives{}, 0},
		"there is no leader":         {"abcde", 5, dead(1), apitypes.Survives{}, 0},
		"one has lost its replica":   {"abc", 3, func(r []Report) { r[2].Replicas = nil }, apitypes.Survives{}, 0},
		"one abstains":               {"abc", 3, func(r []Report) { r[2].Replicas[0].Abstaining = true }, apitypes.Survives{}, 0},
		"one is not ready":           {"abc", 3, func(r []Report) { r[2].Node.NotReady = "its disk is full" }, apitypes.Survives{}, 0},
		"a dead node has no vote":    {"abcabc", 3, dead(6), apitypes.Survives{Nodes: 1, Machines: 1, Zone: true}, 2},
		"two such share answers":     {"abcabc", 3, dead(5, 6), apitypes.Survives{}, 1},
		"two such are of one zone":   {"abcabcabc", 3, dead(6, 9), apitypes.Survives{Nodes: 1, Machines: 1, Zone: true}, 4},
		"two have yet to fetch them": {"abc", 3, func(r []Report) { r[1].Answers.Missing, r[2].Answers.Missing = 1, 1 }, apitypes.Survives{}, 0},
	} {
		view, reports := soundCluster(c.zones, c.replicas)
		c.alter(reports)
		if status, _ := Summarize(view, nil, reports); status.Survives != c.want || status.WhenHealthy != view.Survives(nil) || status.Heals != c.heals {
			t.Errorf("if %s, it survives %+v and heals %d", why, status.Survives, status.Heals)
		}
	}
}

func TestAKeeperThatLacksTheNewestRowsCountsOnlyAsFarAsTheyMustBeElsewhere(t *testing.T) {
	reports := []Report{{Node: apitypes.NodeStatus{BlocksMissing: 1}}, {Node: apitypes.NodeStatus{BlocksMissing: 1}}, {}}
	for want, running := range [][]transport.NodeID{{1, 3}, {1, 2, 3}} {
		if s := (support{running, 1}).lessNewestRows(reports, 1); len(s.nodes)-s.needed != want {
			t.Errorf("of the keepers %v, %d are needed", running, s.needed)
		}
	}
}

func TestAZoneCanBeSparedOnlyIfThePresentVotersCanSpareIt(t *testing.T) {
	for zones, want := range map[string]bool{"abcc": true, "accb": false} {
		view, reports := soundCluster(zones, 3)
		view.Placement[0] = []transport.NodeID{1, 2, 4}
		if status, _ := Summarize(view, nil, reports); status.Survives.Zone != want || !status.WhenHealthy.Zone {
			t.Errorf("with voters in the zones %s: %+v", zones[:3], status.Survives)
		}
	}
}

func TestOnlyADeadNodeThatNoGroupCountsOnIsRemovedBesideAnother(t *testing.T) {
	for why, c := range map[string]struct {
		alter     func([]Report)
		isRemoved bool
	}{
		"it is dead":                    {func([]Report) {}, true},
		"it runs":                       {func(r []Report) { r[5].Node.Up = true }, false},
		"a follower still lists it":     {func(r []Report) { r[1].Replicas[0].Members = []replica.Member{{Node: 6}} }, false},
		"the leader has lost its votes": {func(r []Report) { r[1], r[2] = Report{}, Report{} }, false},
		"a running node lacks rows":     {func(r []Report) { r[1].Node.BlocksMissing = 1 }, false},
	} {
		view, reports := soundCluster("abcdef", 5)
		view.Nodes[5].State, reports[4], reports[5] = catalog.Draining, Report{}, Report{}
		c.alter(reports)
		_, found := Summarize(view, nil, reports)
		if _, err := found.ForRemovalOf(6, view, reports).CheckRemoval(6, Nothing); (err == nil) != c.isRemoved {
			t.Errorf("if %s, the removal gives %v", why, err)
		}
	}
}
