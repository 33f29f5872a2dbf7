package health

import (
	"maps"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/store/answerstore"
	"ration/internal/store/layout"
	"ration/internal/store/segmentstore"
)

// A support is the nodes that now keep one thing alive: a group's votes, or the copies of a stripe of rows or answers.
type support struct {
	nodes  []transport.NodeID
	needed int // of them
}

// spares returns how many of the fullest domains, such as zones, can fail together.
func (s support) spares(domainOf func(transport.NodeID) string) (domains int) {
	sizes, left := map[string]int{}, len(s.nodes)
	for _, node := range s.nodes {
		sizes[domainOf(node)]++
	}
	for _, size := range slices.Backward(slices.Sorted(maps.Values(sizes))) {
		if left -= size; left >= s.needed {
			domains++
		}
	}
	return domains
}

// margin returns the failures that the cluster would survive from now, which are at most those of its layout.
// While data moves, only the copies in their new places count.
func margin(view *catalog.View, addresses map[transport.NodeID]string, reports []Report) apitypes.Survives {
	var supports []support
	for group := range view.Placement {
		supports = append(supports, votes(group, reports))
	}
	hasItsRows := func(r Report) bool { return r.hasItsRows(view) }
	lacksAny := func(node catalog.Node) bool {
		r := reports[node.ID-1]
		return !r.IsReady() || !r.hasItsAnswers() || !hasItsRows(r)
	}
	if slices.ContainsFunc(view.NodesIn(catalog.Active), lacksAny) { // or the layouts, which are dear on many nodes, would change nothing
		supports = append(supports, copies(answerstore.Layout(view), reports, Report.hasItsAnswers)...)
		for _, rows := range segmentstore.Layouts(view) {
			for stripe, s := range copies(rows, reports, hasItsRows) {
				supports = append(supports, s.lessNewestRows(reports, len(rows.Keepers(stripe))-rows.Quorum))
			}
		}
	}
	now := view.Survives(addresses)
	for _, s := range supports {
		now.Nodes = max(0, min(now.Nodes, len(s.nodes)-s.needed))
		now.Machines = min(now.Machines, s.spares(func(id transport.NodeID) string { return view.MachineOf(id, addresses) }))
		now.Zone = now.Zone && s.spares(view.ZoneOf) > 0
	}
	return now
}

// votes has the voters of a group that could elect a leader now, by the members that its leader knows. It has none without a leader.
func votes(group replica.GroupID, reports []Report) support {
	var leader replica.Status
	for _, report := range reports {
		for _, r := range report.Replicas {
			if r.Group == group && r.Leading && r.Term >= leader.Term {
				leader = r
			}
		}
	}
	var s support
	voters := 0
	for _, member := range leader.Members {
		if member.Learner {
			continue
		}
		if voters++; !member.Gone && int(member.Node) <= len(reports) && reports[member.Node-1].votesIn(leader) {
			s.nodes = append(s.nodes, member.Node)
		}
	}
	s.needed = voters/2 + 1
	return s
}

func (r Report) votesIn(group replica.Status) bool {
	abstains := func(own replica.Status) bool { return own.Group == group.Group && own.Abstaining }
	return r.IsReady() && !r.denies(group) && !slices.ContainsFunc(r.Replicas, abstains)
}

func (r Report) hasItsAnswers() bool { return !r.Answers.Closed && r.Answers.Missing == 0 }

// hasItsRows overlooks the newest loads, which lessNewestRows allows for.
func (r Report) hasItsRows(view *catalog.View) bool {
	return r.Node.BlocksMissing == 0 || r.AwaitsMerge || r.RowsWhole >= view.Arranged
}

// lessNewestRows allows for the keepers that lack some of the newest rows. At most so many keepers lack any one file.
func (s support) lessNewestRows(reports []Report, mostLacking int) support {
	lacking := 0
	for _, id := range s.nodes {
		if r := reports[id-1]; r.Node.BlocksMissing > 0 && !r.AwaitsMerge {
			lacking++
		}
	}
	s.needed += max(0, min(lacking, mostLacking))
	return s
}

// copies has a support for each stripe of a layout.
func copies(l *layout.Layout, reports []Report, hasItsShare func(Report) bool) (supports []support) {
	for stripe := range l.Rankings {
		keepers := slices.DeleteFunc(slices.Clone(l.Keepers(stripe)), func(id transport.NodeID) bool {
			return !reports[id-1].IsReady() || !hasItsShare(reports[id-1])
		})
		supports = append(supports, support{keepers, 1})
	}
	return supports
}

// heals returns how many more dead nodes the cluster could replace by itself.
func heals(view *catalog.View, reports []Report) int {
	room := -view.Replicas
	for _, node := range view.Nodes {
		if (node.State == catalog.Active || node.IsIdleSpare()) && reports[node.ID-1].IsReady() {
			room++
		}
	}
	return max(0, room)
}
