package node

import (
	"testing"

	"ration/internal/apitypes"
	"ration/internal/cluster/replica"
)

// Node 1 has a vote in the first group, whose members are nodes 1 to 3.
func TestANodeLeavesAHiddenFolderOnlyIfTheClusterCanSpareIt(t *testing.T) {
	type scene struct {
		groups  []apitypes.GroupStatus
		reports []report
		found   problems
	}
	unsettled := func(s *scene) { s.found.add(answers, "some answers lack copies") }
	for name, c := range map[string]struct {
		alter func(*scene)
		want  bool
	}{
		"all is well":               {func(*scene) {}, true},
		"another member is leaving": {func(s *scene) { s.reports[1].LeavingDisk = true }, false},
		"another member is down":    {func(s *scene) { s.reports[1].Node.Up = false }, false},
		"another member is new":     {func(s *scene) { s.groups[0].Members[1].Learner = true }, false},
		"copies are missing":        {unsettled, false},
		"its own folder is full":    {func(s *scene) { unsettled(s); s.reports[0].Answers.Fault = "its disk is full" }, true},
		"a group waits for its disk, and an added node is not installed": {func(s *scene) {
			unsettled(s)
			s.groups[0].Wanted, s.groups[1].Leader = []uint32{1, 2, 4}, 0
		}, true},
	} {
		whole := apitypes.GroupStatus{Leader: 2, Wanted: []uint32{1, 2, 3}, Members: []apitypes.MemberStatus{{Node: 1}, {Node: 2}, {Node: 3}}}
		up := report{Node: apitypes.NodeStatus{Up: true}}
		s := &scene{groups: []apitypes.GroupStatus{whole, {Leader: 2}}, reports: []report{up, up, up, {}}}
		s.reports[0].Replicas = []replica.Status{{Applied: 1}}
		c.alter(s)
		if got := canSpare(1, s.groups, s.reports, s.found); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
