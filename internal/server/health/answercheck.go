package health

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/ledger/client"
	"ration/internal/store/answerstore"
)

const (
	// ListTimeout bounds how long a request compares the answers with the ledger's list. The next goes on from there.
	ListTimeout = 2 * ReportTimeout
	// A new answer takes less than StoringTime to reach its keepers and the list.
	StoringTime = 5 * time.Second
	// With no request, a node compares at most every leastListPause, and the catalog's leader at least every mostListPause.
	leastListPause, mostListPause = 2 * time.Second, time.Minute
)

// An AnswerCheck compares the nodes' answers with the ledger's list of them.
type AnswerCheck struct {
	*Survey
	Ledger  *client.Client
	Checker *answerstore.Checker

	RefilledFor atomic.Value // the loss, as a string, that has been looked for through the whole vault
	missing     atomic.Int64
}

// Missing is the number of answers that were on no node when FindMissing last counted them.
func (a *AnswerCheck) Missing() int64 { return a.missing.Load() }

// MissingAnswers describes the answers that the ledger lists, and that none of the nodes which were asked has.
type MissingAnswers struct {
	Count  int                // 0 also if a steward has acknowledged the loss of just these
	Loss   string             // as that would be recorded
	Silent []transport.NodeID // which could not be asked
}

// List leaves out the answers of a frozen shard, which no retry can reach.
func (a *AnswerCheck) List(view *catalog.View, reports []Report) answerstore.List {
	var shards []int
	for shard := range view.Shards {
		if !Frozen(view, catalog.ShardGroup(shard), reports) {
			shards = append(shards, shard)
		}
	}
	return a.Ledger.AnswerList(shards)
}

// FindMissing compares the ledger's list with the answers of all nodes but one, which may be 0.
func (a *AnswerCheck) FindMissing(ctx context.Context, view *catalog.View, reports []Report, without transport.NodeID) (found MissingAnswers, err error) {
	var asked []transport.NodeID
	for _, node := range view.NodesIn(catalog.Active, catalog.Draining, catalog.Lost) {
		switch r := reports[node.ID-1]; {
		case node.ID == without:
		case r.IsReady() && !r.Answers.Closed:
			asked = append(asked, node.ID)
		default:
			found.Silent = append(found.Silent, node.ID)
		}
	}
	slices.SortStableFunc(asked, func(a, b transport.NodeID) int { // those that have all of their share come first
		x, y := reports[a-1].Answers, reports[b-1].Answers
		return cmp.Or(cmp.Compare(x.Fault, y.Fault), cmp.Compare(x.Missing, y.Missing), cmp.Compare(min(y.Version, view.Arranged), min(x.Version, view.Arranged)))
	})
	var until time.Time
	if without == 0 {
		until = time.Now().Add(-StoringTime)
	}
	missing, err := a.Checker.Check(ctx, a.List(view, reports), asked, until)
	if missing.Count > 0 && missing.Loss() != view.AcceptedLoss {
		found.Count, found.Loss = missing.Count, missing.Loss()
	}
	if err == nil && without == 0 {
		a.missing.Store(int64(found.Count))
	}
	return found, err
}

// checkList adds to a status what FindMissing finds. While a node is down or a shard has no leader, the status names that instead.
func (a *AnswerCheck) checkList(ctx context.Context, view *catalog.View, reports []Report, status *apitypes.Status) (found Problems) {
	for shard, group := range status.Shards {
		if group.Leader == 0 && !Frozen(view, catalog.ShardGroup(shard), reports) {
			return nil
		}
	}
	if !AllActiveAreReady(view, reports) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ListTimeout)
	defer cancel()
	switch missing, err := a.FindMissing(ctx, view, reports, 0); {
	case err != nil && missing.Count > 0:
		found.Add(answersUncounted, "%d or more stored answers are on no running node, and node %d has yet to count the rest", missing.Count, a.Transport.Self())
	case err != nil:
		if apitypes.HasCode(err, "no_majority") { // although each shard has a leader
			err = errors.New("a shard did not answer in time")
		}
		status.Warnings = append(status.Warnings, fmt.Sprintf("node %d has yet to compare all stored answers with the ledger's list: %v", a.Transport.Self(), err))
	case missing.Count == 0:
	case len(missing.Silent) > 0:
		found.Add(answersUnreachable, "nodes %v are silent, and may have the only copies of %d answers", missing.Silent, missing.Count)
	case vaultMayHave(view, reports, missing):
		found.Add(answersInVault, "%d stored answers are on no node, and are yet to be fetched from the vault", missing.Count)
	default:
		found.Add(answersLost, "%s", missing.Loss).Advise(`mount any disk that is late, or else see docs/recovery.md, then run "ration cluster acknowledge"`)
	}
	return found
}

// vaultMayHave is true until all of the vault's answers have been fetched, and some are missing all the same.
// An answer that the vault has yet to get still has its seed, and is computed again.
func vaultMayHave(view *catalog.View, reports []Report, missing MissingAnswers) bool {
	isRefilled := slices.ContainsFunc(reports, func(r Report) bool { return r.Answers.RefilledForLoss == missing.Loss })
	return view.Vault != nil && (!isRefilled || summarizeVault(view, reports, new(Problems)).AnswersBehind > 0)
}

// CheckWithout finds nothing only if the other nodes have every answer, or all but those whose loss is acknowledged.
// One that this node lacks too counts all the same, since it may be on a disk that the node has yet to get back.
func (a *AnswerCheck) CheckWithout(ctx context.Context, view *catalog.View, reports []Report, id transport.NodeID) (found Problems) {
	ctx, cancel := context.WithTimeout(ctx, ListTimeout)
	defer cancel()
	if missing, err := a.FindMissing(ctx, view, reports, id); err != nil {
		found.Add(answersNeedNode, "the other nodes' answers have yet to be compared with the ledger's list (%v)", err)
	} else if missing.Count > 0 {
		found.Add(answersNeedNode, "%d stored answers are on no other running node", missing.Count)
	}
	return found
}

// Lost returns the loss that a steward could acknowledge now, if there is one.
func (a *AnswerCheck) Lost(ctx context.Context) []string {
	view := a.Catalog.View()
	reports := a.Gather(ctx, view)
	if !AllActiveAreReady(view, reports) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, ListTimeout)
	defer cancel()
	if missing, err := a.FindMissing(ctx, view, reports, 0); err == nil && missing.Count > 0 && len(missing.Silent) == 0 && !vaultMayHave(view, reports, missing) {
		return []string{missing.Loss}
	}
	return nil
}

// Watch keeps Missing up to date on the catalog's leader, for the alert and for the vault.
// That looks soon after any node has come or gone. Another node looks only until what it has found is over.
func (a *AnswerCheck) Watch(ctx context.Context) {
	var nodesChanged atomic.Bool
	a.Transport.OnChange(func(transport.NodeID, bool) { nodesChanged.Store(true) })
	for due, changedAt := time.Now(), time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(leastListPause):
		}
		if nodesChanged.Swap(false) {
			due, changedAt = time.Time{}, time.Now()
		}
		leads := a.LeadsCatalog()
		if a.missing.Load() == 0 && (!leads || time.Now().Before(due)) {
			continue
		}
		view := a.Catalog.View()
		if reports := a.Gather(ctx, view); AllActiveAreReady(view, reports) {
			// A comparison leaves the newest answers out, so one that is made too soon would miss their loss.
			coversChange := time.Since(changedAt) > StoringTime
			if _, err := a.FindMissing(ctx, view, reports, 0); err == nil && coversChange {
				due = time.Now().Add(mostListPause)
			}
		}
	}
}
