package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/server/answerstore"
)

// answersReport is answerstore.Status as it travels.
type answersReport struct {
	Version          uint64
	Missing, Surplus int
	Fault            string
	Closed           bool // by that fault, so that it cannot be read either
	// Disk changes if the node's answers, or all of its data, are emptied, damaged or rolled back.
	Disk      uint64
	LaterDisk bool
}

func (r answersReport) disk() catalog.Disk { return catalog.Disk{ID: r.Disk, Later: r.LaterDisk} }

func (n *node) reportAnswers() answersReport {
	status := n.answers.Status()
	disk, _ := n.diskOf(status.Folder)
	r := answersReport{Version: status.Version, Missing: status.Missing, Surplus: status.Surplus, Disk: disk.ID, LaterDisk: disk.Later}
	if status.Fault != nil {
		r.Fault, r.Closed = diskFault(status.Fault), status.Folder == 0
	}
	return r
}

// checkAnswers finds nothing only if every answer that any node has is on all of its keepers.
func checkAnswers(view *catalog.View, reports []report) (found problems) {
	allReady := true
	for _, node := range view.NodesIn(catalog.Active) {
		r := reports[node.ID-1]
		allReady = allReady && r.isReady()
		if r.Answers.Fault != "" {
			found.add(answers, "node %d cannot store answers: %s", node.ID, r.Answers.Fault)
		}
	}
	if !allReady || len(found) > 0 {
		return found // the rest follows from that
	}
	_, mayBeNeeded := lostDisks(view, reports)
	for _, node := range view.NodesIn(catalog.Active, catalog.Draining) {
		r := reports[node.ID-1]
		switch {
		case !mayBeNeeded(node.ID) || isSilent(node, r):
		case r.Answers.Missing > 0:
			found.add(answers, "node %d is fetching %d answers", node.ID, r.Answers.Missing)
		case r.Answers.Surplus > 0:
			found.add(answers, "node %d is handing over %d answers", node.ID, r.Answers.Surplus)
		case r.Answers.Version < view.Arranged:
			found.add(answers, "node %d has yet to compare its answers with the other nodes'", node.ID)
		}
	}
	return append(found, checkSilentNodes(view, reports)...)
}

// isSilent reports whether a node is out of service, and cannot hand its answers over.
func isSilent(node catalog.Node, r report) bool {
	return node.State == catalog.Lost || node.State == catalog.Draining && (!r.Node.Up || r.Answers.Fault != "")
}

// lostDisks lists the nodes whose answers have gone since the cluster settled. If those could have
// held every copy of one, even a node that was accounted for may have its last copy.
func lostDisks(view *catalog.View, reports []report) (gone []transport.NodeID, mayBeNeeded func(transport.NodeID) bool) {
	for _, node := range view.Nodes {
		custody, r := view.CustodyOf(node.ID), reports[node.ID-1]
		mayLack := r.isReady() && r.Answers.disk().MayLack(custody.Disks)
		if !custody.Accounted && !isSilent(node, r) && (mayLack || node.State == catalog.Removed) {
			gone = append(gone, node.ID)
		}
	}
	anyMayBeLost := view.CouldHoldEveryCopy(gone)
	return gone, func(id transport.NodeID) bool {
		custody, r := view.CustodyOf(id), reports[id-1]
		return anyMayBeLost || !custody.Accounted || r.isReady() && r.Answers.disk().IsAmong(custody.Awaited)
	}
}

// checkSilentNodes applies the count that catalog.Custody explains.
func checkSilentNodes(view *catalog.View, reports []report) (found problems) {
	gone, mayBeNeeded := lostDisks(view, reports)
	var silent []transport.NodeID
	for _, node := range view.Nodes {
		if isSilent(node, reports[node.ID-1]) && mayBeNeeded(node.ID) {
			silent = append(silent, node.ID)
		}
	}
	isDraining := func(id transport.NodeID) bool { return view.Node(id).State == catalog.Draining }
	switch {
	case !view.CouldHoldEveryCopy(slices.Concat(silent, gone)):
	case len(silent) == 0:
		// A disk may only be late. It can come back to a node in service, but not to a removed one.
		if slices.ContainsFunc(gone, isDraining) {
			found.add(onEarlierDisks(reports), "nodes %v are without the disks that may have the only copies of some answers", gone)
		}
	case len(gone) == 0:
		found.add(answers, "nodes %v are silent, and may have the only copies of some answers", silent)
	default:
		found.add(answers, "nodes %v are silent, and may have the only copies of some answers now that nodes %v have lost theirs", silent, gone)
	}
	return found
}

// checkAwaitedDisk is for a node's removal, after which no disk can come back to it. It is no matter of health.
func checkAwaitedDisk(view *catalog.View, id transport.NodeID, reports []report) (found problems) {
	away := view.CustodyOf(id).Awaited
	if r := reports[id-1]; r.isReady() {
		away = r.Answers.disk().Others(away)
	}
	if away != nil {
		found.add(onEarlierDisks(reports), "nodes %v came back on other disks while further copies were gone, and their earlier ones may have the only copies of some answers", view.Awaiting())
	}
	return found
}

// onEarlierDisks is what only such disks may have. Blocks are listed, so those at stake show as lost days.
func onEarlierDisks(reports []report) stakes {
	if len(checkLostDays(reports)) > 0 {
		return answers | blocks
	}
	return answers
}

var errUnsettled = errors.New("some answers are not on all of their keepers")

// settle records in the catalog that the reports show every answer on all of its keepers.
func (n *node) settle(ctx context.Context, view *catalog.View, reports []report) error {
	disks := map[transport.NodeID]catalog.Disk{}
	for _, node := range view.NodesIn(catalog.Active) {
		if !reports[node.ID-1].isReady() {
			return errUnsettled
		}
		disks[node.ID] = reports[node.ID-1].Answers.disk()
	}
	if len(checkAnswers(view, reports)) > 0 {
		return errUnsettled
	}
	return n.catalog.Settle(ctx, view, disks)
}

// noteLostAnswer has reportLosses tell the cluster.
func (n *node) noteLostAnswer(key answerstore.Key) {
	if n.isNewLoss(key.Millis) {
		n.lostAnswer.Store(key.Millis)
	}
}

// isNewLoss is false for an answer from before a steward last acknowledged that some are lost.
func (n *node) isNewLoss(answerMillis int64) bool {
	return time.UnixMilli(answerMillis).After(n.catalog.View().LostAnswersAcknowledged)
}
