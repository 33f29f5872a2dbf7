package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/store/answerstore"
)

const (
	// listTimeout bounds how long a request compares the answers with the ledger's list. The next goes on from there.
	listTimeout = 2 * reportTimeout
	// A new answer takes less than storingTime to reach its keepers and the list.
	storingTime = 5 * time.Second
	// With no request, a node compares at most every leastListPause, and the catalog's leader at least every mostListPause.
	leastListPause, mostListPause = 2 * time.Second, time.Minute
)

// answersReport is answerstore.Status as it travels.
type answersReport struct {
	Version          uint64
	Missing, Surplus int
	Fault            string
	Closed           bool   // by that fault, so that it cannot be read either
	RefilledForLoss  string // see node.refilledFor
	// SurplusAge is at least as long as the node has had any of its surplus, or 0 if that is unknown.
	SurplusAge time.Duration
}

func (n *node) reportAnswers() answersReport {
	status := n.answers.Status()
	r := answersReport{Version: status.Version, Missing: status.Missing, Surplus: status.Surplus, Closed: status.Closed}
	r.RefilledForLoss, _ = n.refilledFor.Load().(string)
	if at := n.answers.HandedOver(); !at.IsZero() {
		r.SurplusAge = time.Since(at)
	}
	if status.Fault != nil {
		r.Fault = diskFault(status.Fault)
	}
	return r
}

// checkAnswers finds nothing only if every answer that a running node has is on all of its keepers.
// Only a node's own copies can hold up its removal here. findMissing says whether any answer has none.
func checkAnswers(view *catalog.View, reports []report) (found problems) {
	for _, node := range view.NodesIn(catalog.Active) {
		if fault := reports[node.ID-1].Answers.Fault; fault != "" {
			found.add(nothing, "node %d cannot store answers: %s", node.ID, fault)
		}
	}
	if !allActiveAreReady(view, reports) || len(found) > 0 {
		return found // the rest follows from that
	}
	for _, node := range view.NodesIn(catalog.Active, catalog.Draining) {
		r, own := reports[node.ID-1], []uint32{uint32(node.ID)}
		switch {
		case !r.Node.Up || r.Answers.Fault != "":
		case r.Answers.Missing > 0:
			found.addOn(own, answers, "node %d is fetching %d answers", node.ID, r.Answers.Missing)
		case r.Answers.Surplus > 0:
			found.addOn(own, answers, "node %d is handing over %d answers", node.ID, r.Answers.Surplus)
		case r.Answers.Version < view.Arranged:
			found.addOn(own, answers, "node %d has yet to compare its answers with the other nodes'", node.ID)
		}
	}
	return found
}

func allActiveAreReady(view *catalog.View, reports []report) bool {
	return !slices.ContainsFunc(view.NodesIn(catalog.Active), func(node catalog.Node) bool { return !reports[node.ID-1].isReady() })
}

// missingAnswers describes the answers that the ledger lists, and that none of the nodes which were asked has.
type missingAnswers struct {
	count  int                // 0 also if a steward has acknowledged the loss of just these
	loss   string             // as that would be recorded
	silent []transport.NodeID // which could not be asked
}

// answerList leaves out the answers of a frozen shard, which no retry can reach.
func (n *node) answerList(view *catalog.View, reports []report) answerstore.List {
	var shards []int
	for shard := range view.Shards {
		if !frozen(view, catalog.ShardGroup(shard), reports) {
			shards = append(shards, shard)
		}
	}
	return n.ledger.AnswerList(shards)
}

// findMissing compares the ledger's list with the answers of all nodes but one, which may be 0.
func (n *node) findMissing(ctx context.Context, view *catalog.View, reports []report, without transport.NodeID) (found missingAnswers, err error) {
	var asked []transport.NodeID
	for _, node := range view.NodesIn(catalog.Active, catalog.Draining, catalog.Lost) {
		switch r := reports[node.ID-1]; {
		case node.ID == without:
		case r.isReady() && !r.Answers.Closed:
			asked = append(asked, node.ID)
		default:
			found.silent = append(found.silent, node.ID)
		}
	}
	slices.SortStableFunc(asked, func(a, b transport.NodeID) int { // those that have all of their share come first
		x, y := reports[a-1].Answers, reports[b-1].Answers
		return cmp.Or(cmp.Compare(x.Fault, y.Fault), cmp.Compare(x.Missing, y.Missing), cmp.Compare(min(y.Version, view.Arranged), min(x.Version, view.Arranged)))
	})
	var until time.Time
	if without == 0 {
		until = time.Now().Add(-storingTime)
	}
	missing, err := n.answerChecker.Check(ctx, n.answerList(view, reports), asked, until)
	if missing.Count > 0 && missing.Loss() != view.AcceptedLoss {
		found.count, found.loss = missing.Count, missing.Loss()
	}
	if err == nil && without == 0 {
		n.missingAnswers.Store(int64(found.count))
	}
	return found, err
}

// checkList adds to a status what findMissing finds. While a node is down or a shard has no leader, the status names that instead.
func (n *node) checkList(ctx context.Context, view *catalog.View, reports []report, status *apitypes.Status) (found problems) {
	for shard, group := range status.Shards {
		if group.Leader == 0 && !frozen(view, catalog.ShardGroup(shard), reports) {
			return nil
		}
	}
	if !allActiveAreReady(view, reports) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	switch missing, err := n.findMissing(ctx, view, reports, 0); {
	case err != nil && missing.count > 0:
		found.add(nothing, "%d or more stored answers are on no running node, and node %d has yet to count the rest", missing.count, n.transport.Self())
	case err != nil:
		status.Warnings = append(status.Warnings, fmt.Sprintf("node %d has yet to compare all stored answers with the ledger's list: %v", n.transport.Self(), err))
	case missing.count == 0:
	case len(missing.silent) > 0:
		found.add(nothing, "nodes %v are silent, and may have the only copies of %d answers", missing.silent, missing.count)
	case vaultMayHave(view, reports, missing):
		found.add(nothing, "%d stored answers are on no node, and are yet to be fetched from the vault", missing.count)
	default:
		found.add(nothing, `%s. Mount any disk that is late, or else see docs/recovery.md, then run "ration cluster acknowledge"`, missing.loss)
	}
	return found
}

// vaultMayHave is true until all of the vault's answers have been fetched, and some are missing all the same.
// An answer that the vault has yet to get still has its seed, and is computed again.
func vaultMayHave(view *catalog.View, reports []report, missing missingAnswers) bool {
	isRefilled := slices.ContainsFunc(reports, func(r report) bool { return r.Answers.RefilledForLoss == missing.loss })
	return view.Vault != nil && (!isRefilled || summarizeVault(view, reports, new(problems)).AnswersBehind > 0)
}

// checkListWithout finds nothing only if the other nodes have every answer, or all but those whose loss is acknowledged.
// One that this node lacks too counts all the same, since it may be on a disk that the node has yet to get back.
func (n *node) checkListWithout(ctx context.Context, view *catalog.View, reports []report, id transport.NodeID) (found problems) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	if missing, err := n.findMissing(ctx, view, reports, id); err != nil {
		found.add(answers, "the other nodes' answers have yet to be compared with the ledger's list (%v)", err)
	} else if missing.count > 0 {
		found.add(answers, "%d stored answers are on no other running node", missing.count)
	}
	return found
}

// lostAnswers returns the loss that a steward could acknowledge now, if there is one.
func (n *node) lostAnswers(ctx context.Context) []string {
	view := n.catalog.View()
	reports := n.gather(ctx, view)
	if !allActiveAreReady(view, reports) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	if missing, err := n.findMissing(ctx, view, reports, 0); err == nil && missing.count > 0 && len(missing.silent) == 0 && !vaultMayHave(view, reports, missing) {
		return []string{missing.loss}
	}
	return nil
}

// watchAnswers keeps n.missingAnswers up to date on the catalog's leader, for the alert and for the vault.
// That looks soon after any node has come or gone. Another node looks only until what it has found is over.
func (n *node) watchAnswers(ctx context.Context) {
	var nodesChanged atomic.Bool
	n.transport.OnChange(func(transport.NodeID, bool) { nodesChanged.Store(true) })
	for due, changedAt := time.Now(), time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(leastListPause):
		}
		if nodesChanged.Swap(false) {
			due, changedAt = time.Time{}, time.Now()
		}
		leads := n.host.Leader(catalog.Group) == n.transport.Self()
		if n.missingAnswers.Load() == 0 && (!leads || time.Now().Before(due)) {
			continue
		}
		view := n.catalog.View()
		if reports := n.gather(ctx, view); allActiveAreReady(view, reports) {
			// A comparison leaves the newest answers out, so one that is made too soon would miss their loss.
			coversChange := time.Since(changedAt) > storingTime
			if _, err := n.findMissing(ctx, view, reports, 0); err == nil && coversChange {
				due = time.Now().Add(mostListPause)
			}
		}
	}
}
