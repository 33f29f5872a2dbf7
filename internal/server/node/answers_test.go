package node

import (
	"fmt"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
	"ration/internal/server/blockstore"
)

func TestHealthWaitsForAnswersOnActiveAndDrainingNodes(t *testing.T) {
	view := &catalog.View{Replicas: 3, Arranged: 5, Nodes: []catalog.Node{{ID: 1}, {ID: 2, State: catalog.Draining}}}
	settled := answersReport{Version: 5}
	for want, states := range map[string][2]answersReport{
		"":                                 {settled, settled},
		"node 1 is fetching 3 answers":     {{Version: 5, Missing: 3}, settled},
		"node 2 is handing over 4 answers": {settled, {Version: 5, Surplus: 4}},
		"node 2 has yet to compare its answers with the other nodes'": {settled, {Version: 4}},
		"node 1 cannot store answers: full":                           {{Fault: "full"}, {Fault: "full"}},
	} {
		up := apitypes.NodeStatus{Up: true}
		found := checkAnswers(view, []report{{Node: up, Answers: states[0]}, {Node: up, Answers: states[1]}})
		if got := strings.Join(found.texts(), "; "); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// TestSilentNodesAreNeededOnlyIfTheyCouldHoldEveryCopy runs scripts on nine nodes with three
// replicas. A step is a verb and a node. Only the active nodes answer.
func TestSilentNodesAreNeededOnlyIfTheyCouldHoldEveryCopy(t *testing.T) {
	const noZones, threeZones = "aaaaaaaaa", "aaabbbccc"
	for _, c := range []struct {
		zones, script string
		needed        bool
	}{
		{noZones, "drain1", false},
		{noZones, "drain1 drain2", true},
		{noZones, "lose1 lose2 lose3", true},
		{noZones, "lose1 settle lose2 settle lose3", false},
		{noZones, "lose1 settle resume1 lose1 lose2", true},
		{noZones, "lose1 empty2", true},
		{noZones, "empty2 settle lose1", false},
		{noZones, "lose1 damage2 list2", true},
		{noZones, "damage2 settle lose1", false},
		{noZones, "empty1 empty2", false},
		{noZones, "drain1 settle empty2", false},
		{noZones, "drain1 settle empty2 empty3", true},
		{noZones, "drain1 settle empty2 empty3 force1", false},
		{noZones, "lose1 lose2 force1", true},
		{noZones, "lose1 lose2 force1 force2", false},
		{threeZones, "lose1 lose2 lose3", false},
		{threeZones, "lose1 lose4", true},
		{threeZones, "drain7 drain8 drain9 settle lose1 lose2", true},
		{threeZones, "drain7 drain8 drain9 settle resume7 lose1 lose2", true},
		{threeZones, "drain7 drain8 drain9 settle resume7 settle lose1 lose2", false},
	} {
		view := playScript(t, c.zones, "settle "+c.script)
		if found := checkSilentNodes(view.View, view.reports()); len(found) > 0 != c.needed {
			t.Errorf("in zones %s, after %q: %v", c.zones, c.script, found.texts())
		}
	}
}

func TestDrainingNodesThatReturnOnOtherDisksAreStillNeeded(t *testing.T) {
	for script, needed := range map[string]bool{
		"drain1 empty1": false, "drain1 drain2": false, "drain1 drain2 empty1 empty2": true, "drain1 empty1 empty2": true,
	} {
		view := playScript(t, "aaaaaaaaa", "settle "+script)
		if found := checkSilentNodes(view.View, view.reports(catalog.Draining)); len(found) > 0 != needed {
			t.Errorf("after %q: %v", script, found.texts())
		}
	}
}

func TestANodeIsNeededWhileItsEarlierDiskMayHaveTheOnlyCopies(t *testing.T) {
	for script, needed := range map[string]bool{
		"empty1 empty4 settle drain1 settle":                                           true,
		"empty1 empty4 settle drain1 mount1":                                           false,
		"empty1 empty4 settle mount4 settle drain1":                                    false,
		"empty1 empty4 settle drain4 force4 settle lose1":                              true,
		"empty1 settle empty4 settle drain1":                                           false,
		"empty1 empty2 empty3 settle drain1":                                           false, // in one zone
		"drain1 drain4 settle resume1 resume4 list1 list4 empty1 empty4 settle drain1": true,
		"empty1 empty4 settle mount1 mount4 settle drain1":                             true,
		"empty1 empty4 settle mount1 settle mount4 settle drain1":                      false,
		"empty1 empty4 list1 list4 mount1 mount4 settle drain1":                        true,
		"empty1 empty4 mount1 mount4 settle drain1":                                    false, // they took no answers
		"empty1 damage4 settle drain1":                                                 true,
		"damage1 damage4 settle lose1":                                                 false,
		"damage1 empty1 empty4 settle mount1 settle lose1":                             false,
		"empty4 empty7 settle drain1":                                                  false,
	} {
		view := playScript(t, "aaabbbccc", "settle "+script)
		reports := view.reports(catalog.Draining)
		if found := checkAwaitedDisk(view.View, 1, reports); len(found) > 0 != needed {
			t.Errorf("after %q: %v", script, found.texts())
		}
		reports[8].LostDays = []blockstore.LostDays{{Dataset: "visits"}}
		if _, err := checkAwaitedDisk(view.View, 1, reports).checkRemoval(1, answers); err != nil != needed {
			t.Errorf("with lost days, after %q: %v", script, err)
		}
	}
}

func TestTheDisksOfAnEarlierReleaseAreAwaitedUnlisted(t *testing.T) {
	for script, needed := range map[string]bool{
		"settle drain1":                             false,
		"empty1 empty4 settle drain1":               true,
		"empty1 empty4 list1 list4 settle drain1":   true,
		"empty1 empty4 mount1 mount4 settle drain1": false,
		"empty1 empty4 settle mount1 settle drain1": false,
	} {
		view := playScript(t, "aaabbbccc", script)
		if found := checkAwaitedDisk(view.View, 1, view.reports(catalog.Draining)); len(found) > 0 != needed {
			t.Errorf("after %q: %v", script, found.texts())
		}
	}
}

// A scriptedView begins as a cluster of release 0.2.0.
type scriptedView struct {
	*catalog.View
	disks map[uint32]uint64
}

const originalDisk, nextDisk = 100 << 16, 1 << 16

func (v scriptedView) settle(disks map[uint32]uint64, onlyListing bool) *catalogpb.Entry {
	change := &catalogpb.Settle{BaseVersion: v.Arranged, Disks: disks, OnlyListing: onlyListing}
	for id, disk := range disks {
		if disk >= originalDisk+nextDisk {
			change.OnLaterDisks = append(change.OnLaterDisks, id)
		}
	}
	return &catalogpb.Entry{Change: &catalogpb.Entry_Settle{Settle: change}}
}

func (v scriptedView) reports(alsoUp ...catalog.NodeState) []report {
	reports := make([]report, len(v.Nodes))
	for _, node := range v.NodesIn(append(alsoUp, catalog.Active)...) {
		disk := v.disks[uint32(node.ID)]
		reports[node.ID-1] = report{Node: apitypes.NodeStatus{Up: true}, Answers: answersReport{Disk: disk, LaterDisk: disk >= originalDisk+nextDisk}}
	}
	return reports
}

func playScript(t *testing.T, zones, script string) scriptedView {
	v := scriptedView{new(catalog.View), map[uint32]uint64{}}
	apply := func(entry *catalogpb.Entry) {
		var err error
		v.View, err = v.Apply(entry)
		if err != nil {
			t.Fatal(err)
		}
	}
	var nodes []catalog.Node
	for i, zone := range zones {
		nodes = append(nodes, catalog.Node{ID: transport.NodeID(i + 1), Zone: string(zone), PeerAddress: fmt.Sprint(i)})
		v.disks[uint32(i+1)] = originalDisk
	}
	founding, _, err := catalog.Found(nodes, 1, 3)
	if err != nil {
		t.Fatal(err)
	}
	founding.Release = uint32(catalog.Release020)
	apply(founding)
	states := map[string]catalog.NodeState{"drain": catalog.Draining, "lose": catalog.Lost, "resume": catalog.Active, "force": catalog.Removed}
	for step := range strings.FieldsSeq(script) {
		verb, id := step[:len(step)-1], uint32(step[len(step)-1]-'0')
		switch {
		case step == "settle":
			apply(v.settle(v.disks, false))
		case verb == "list":
			apply(v.settle(map[uint32]uint64{id: v.disks[id]}, true))
		case verb == "empty":
			v.disks[id] += nextDisk
		case verb == "damage":
			v.disks[id]++
		case verb == "mount":
			v.disks[id] -= nextDisk
		default:
			node := &catalogpb.Node{Id: id, Zone: zones[id-1 : id], State: uint32(states[verb])}
			change := &catalogpb.Arrange{BaseVersion: v.Arranged, Nodes: []*catalogpb.Node{node}, LosesAnswers: verb == "force"}
			apply(&catalogpb.Entry{Change: &catalogpb.Entry_Arrange{Arrange: change}})
		}
	}
	return v
}
