package restore

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"ration/internal/cluster/replica"
	"ration/internal/shipping"
	"ration/internal/vault"
)

// UnsoundStores has an error for each of a vault's three stores that is not sound.
func (r Restorer) UnsoundStores(ctx context.Context) (faults []error) {
	if r.Stores == nil {
		return nil
	}
	for store, state := range r.Stores(ctx) {
		if state.Fault != "" {
			faults = append(faults, fmt.Errorf("store %d is %s: %s", store+1, state.Condition, state.Fault))
		} else if state.Condition != vault.Sound {
			faults = append(faults, fmt.Errorf("store %d is %s, and has yet to catch up", store+1, state.Condition))
		}
	}
	return faults
}

// CheckStores fails if an order for some groups would, for want of one of three stores.
func (r Restorer) CheckStores(ctx context.Context, groups []replica.GroupID) error {
	if r.WithoutStore < 0 || r.WithoutStore > 0 && r.WithoutStore > len(r.Stores(ctx)) {
		return fmt.Errorf("--without-store names one of a vault's three stores, and this vault has no such store as %d", r.WithoutStore)
	}
	for _, group := range groups {
		if _, err := r.Read(vault.Unanimous(ctx, r.WithoutStore), group); err != nil {
			return fmt.Errorf("nothing was changed: %w", withStoreAdvice(err))
		}
	}
	return nil
}

func withStoreAdvice(err error) error {
	needed, isNeeded := errors.AsType[vault.NeededStoreError](err)
	if !isNeeded {
		return err
	}
	return fmt.Errorf("%w. It may alone have the latest charges, so bring it back if you can. If its files are gone for good or out of date, "+
		"and no backup of either other store was put back, switch any old machines off and give --without-store %d, "+
		"with --lost-at and the time at which the cluster was lost", err, needed.Number)
}

// oldestRecord is twice the time in which a leader that reaches the vault renews its record.
const oldestRecord = 2 * time.Minute

// CheckAges fails if some group's record is from well before a time at which its leader still ran. Two of three
// stores can agree on an old record, if one was away and the other was rolled back. Only its time shows that.
func CheckAges(plans []Plan, lostAt time.Time) error {
	for _, plan := range plans {
		if !lostAt.IsZero() && lostAt.Sub(plan.ShippedAt) > oldestRecord {
			return fmt.Errorf("nothing was changed: the vault has %s as of %s before --lost-at. Unless that was down or cut off from the vault "+
				"for so long, a store was put back from a backup, and a restore would give spent budget back",
				plan.Group, lostAt.Sub(plan.ShippedAt).Round(time.Second))
		}
	}
	return nil
}

// ForOrder returns the context in which an order that a record has is claimed or given again.
func ForOrder(ctx context.Context, record shipping.Reading) context.Context {
	return vault.Unanimous(ctx, int(record.GetWithoutStore()))
}

// DrillEachStore is Drill, and also fails unless the cluster could be restored from each two of three stores.
func (r Restorer) DrillEachStore(ctx context.Context) (Drill, error) {
	var suspects sync.Map
	drill, err := r.Drill(vault.Inspecting(ctx, func(_ int, name string) { suspects.Store(name, nil) }))
	if err != nil {
		return drill, err
	}
	var withOneCopy int
	for name := range suspects.Range { // a copy may have been on its way
		var lacking int
		if _, _, err := r.Store.Get(vault.Inspecting(ctx, func(int, string) { lacking++ }), name.(string)); err != nil && !vault.IsLost(err) {
			return drill, err
		}
		if lacking == 1 {
			drill.WithTwoCopies++
		} else if lacking > 1 {
			withOneCopy++
		}
	}
	faults := r.UnsoundStores(ctx)
	if withOneCopy > 0 {
		faults = append(faults, fmt.Errorf(`only one store has %d of the files, which the scrub or "ration vault rebuild --lost" copies again`, withOneCopy))
	}
	if len(faults) > 0 {
		return drill, fmt.Errorf("the cluster can be restored, but perhaps not after the loss of another store: %w", errors.Join(faults...))
	}
	return drill, nil
}
