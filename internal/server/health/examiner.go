package health

import (
	"context"
	"slices"
	"sync"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/account"
	"ration/internal/server/pipeline"
)

// An Examiner makes the cluster's status.
type Examiner struct {
	*Survey
	ClusterID string
	Accounts  *account.Service
	Jobs      *pipeline.Service
	Answers   *AnswerCheck
}

// Status describes the cluster as its nodes do right now.
func (e *Examiner) Status(ctx context.Context, wait apitypes.HealthWait) apitypes.Status {
	var holds apitypes.Holds
	var holdsErr error
	var asking sync.WaitGroup
	asking.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, ReportTimeout)
		defer cancel()
		holds, holdsErr = e.Accounts.Holds(ctx)
	})
	var stranded, unsure int
	asking.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, ReportTimeout)
		defer cancel()
		stranded, unsure = e.Jobs.CountStranded(ctx) // a shard that is silent is named for that
	})
	view := e.Catalog.View()
	status, found := e.examine(ctx, view, wait)
	// A node that has just come back may not know of the loads whose blocks it lacks.
	newest := view.Version
	for _, node := range status.Nodes {
		newest = max(newest, node.CatalogVersion)
	}
	if newest > view.Version {
		catchingUp, cancel := context.WithTimeout(ctx, ReportTimeout)
		defer cancel()
		_ = e.Catalog.Await(catchingUp, newest) // the version shows a failure
		view = e.Catalog.View()
		status, found = e.examine(ctx, view, wait)
	}
	if newest > view.Version {
		found.Add(reportIsOld, "node %d, which made this report, has yet to hear of the last changes", e.Transport.Self())
	}
	asking.Wait()
	switch {
	case len(holds.Holds) > 0:
		found.Add(holdsInDoubt, "%d holds are in doubt until their home shards have a majority", len(holds.Holds))
	case holdsErr != nil || len(holds.Unreachable) > 0:
		found = append(found, explainSilentShards(status)...)
	}
	if stranded > 0 {
		found.Add(jobsStranded, "%d charged jobs can never be answered, as their rows are lost or no node has the memory for them", stranded).
			Advise(`a steward can give them up with "ration abandon"`)
	}
	if unsure > 0 {
		found.Add(jobsAwaitRows, "%d charged jobs wait for rows that node %d has yet to find", unsure, e.Transport.Self())
	}
	status.Cluster, status.InDoubt = e.ClusterID, append([]apitypes.Hold{}, holds.Holds...)
	status.Problems, status.Details, status.Healthy = found.Texts(), found.Details(), len(found) == 0
	return status
}

// slowVaultSeconds is a delay of the vault at which the few calls behind a shard's reply may outlast ReportTimeout.
const slowVaultSeconds = 0.3

// explainSilentShards names the vault if that is what the shards' leaders wait for.
func explainSilentShards(status apitypes.Status) (found Problems) {
	areLed := !slices.ContainsFunc(status.Shards, func(shard apitypes.GroupStatus) bool { return shard.Leader == 0 })
	if vault := status.Vault; areLed && vault != nil && vault.DelaySeconds >= slowVaultSeconds {
		found.Add(vaultSlow, "the vault takes %.1f s to answer, so some shards did not list their holds in doubt in time", vault.DelaySeconds)
	} else {
		found.Add(holdsUnknown, "some shards could not be asked for their holds in doubt")
	}
	return found
}

// examine asks the nodes.
func (e *Examiner) examine(ctx context.Context, view *catalog.View, wait apitypes.HealthWait) (apitypes.Status, Problems) {
	reports := e.Gather(ctx, view)
	OverlookNewWork(view, reports, wait)
	status, found := Summarize(view, e.Addresses(view), reports)
	found = append(found, e.Answers.checkList(ctx, view, reports, &status)...)
	return status, found
}

// OverlookNewWork takes out of the reports the copying and merging of what came after a wait began.
func OverlookNewWork(view *catalog.View, reports []Report, wait apitypes.HealthWait) {
	for i := range reports {
		r := &reports[i]
		if wait.SinceVersion > 0 && r.RowsWhole >= max(view.Arranged, wait.SinceVersion) {
			r.AwaitsMerge, r.Node.BlocksMissing, r.BlocksVersion = false, 0, view.Version
		}
		if age := r.Answers.SurplusAge; age > 0 && age < wait.Waited && wait.SinceVersion > 0 {
			r.Answers.Surplus = 0
		}
	}
}
