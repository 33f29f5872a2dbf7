package catalog

import (
	"fmt"
	"math"
	"slices"
	"time"

	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/shipping"
)

// A catalog that has lost its majority and has no vault goes on from a node's copy. That may lack
// any number of changes, so it goes on only to wind the cluster down (journal/restarting-the-catalog.md).

// CheckNewDays refuses a load that would create a day, once the cluster winds down. A lost change may have loaded that day.
// A restoring load must span its gaps, so those are allowed on a shard that has forgotten nothing.
func (v *View) CheckNewDays(d *Dataset, days day.Range) error {
	if !v.WindsDown || days == day.UndatedRange {
		return nil
	}
	for run, part := range days.Runs() {
		wasRestarted := slices.ContainsFunc(d.Forfeits, func(forfeit Forfeit) bool { return forfeit.Shard == run.Shard(v.Shards) })
		if _, missing := d.Version(part); missing != nil && (wasRestarted || part.Intersect(d.LoadedDays()) != part) {
			return refuse(CodeInvalid, "this cluster's catalog was restarted without a vault, so it takes no new day such as %s: load later days into a new cluster", *missing)
		}
	}
	return nil
}

// Restart makes an empty store the first state of a new epoch, from the node's copy.
func (c *localCopy) Restart(epoch shipping.Epoch, store kv.Store, flush func()) error {
	entries, err := c.log().after(1, math.MaxInt)
	if err != nil {
		return err
	}
	for _, encoded := range entries {
		entry := decodeEntry(encoded)
		store.Set(entryKey(entry.Version), encoded)
		store.Set(outcomeKey(entry.Id), encode(&catalogpb.Outcome{Id: entry.Id, Version: entry.Version}))
		flush()
	}
	shipping.Restart(restarter{NewReplayer(c.config.Founding, store)}, store, epoch)
	return nil
}

type restarter struct{ Replayer }

func (r restarter) Restore(epoch shipping.Epoch, _ []byte) {
	r.decideRestore(restoreEntry(Group, epoch, true), Release050)
}

// windDown applies a restart, which has the time of the change before it.
func (v *draft) windDown(lastChange time.Time) {
	v.WindsDown = true
	for _, user := range v.users {
		if user.Roles.Has(Operator) || user.Roles.Has(Steward) || user.Roles.Has(Source) {
			v.setTokens(user, nil, v.Version)
		}
	}
	v.setProvider(&catalogpb.SetProvider{})
	v.reportLoss(&catalogpb.ReportLoss{Loss: fmt.Sprintf(
		"the catalog was restarted, and lacks any change after %s, so repeat later revocations, rules, erasures and removals", lastChange.UTC().Format(time.RFC3339))})
}
