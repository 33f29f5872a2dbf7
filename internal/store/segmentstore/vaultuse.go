package segmentstore

import (
	"context"
	"sync"
	"time"

	"ration/internal/catalog"
	"ration/internal/shipping"
	"ration/internal/vault"
)

// vaultUse is what spares the vault needless calls from this node. It is safe for concurrent use.
type vaultUse struct {
	takesWrites vault.Lease

	mutex     sync.Mutex
	shipments map[uint32]*shipment // by dataset
}

// A shipment has the keys of the files that this node has put in the vault for a checkpoint, so that a second try at it puts only the rest.
// No cleaner deletes those before that checkpoint is made.
type shipment struct {
	shipmentID
	files sync.Map
}

type shipmentID struct {
	checkpoint uint64
	// After a rebuild or a restore, the vault may no longer have them.
	backfill uint64
	epoch    shipping.Epoch
}

func (u *vaultUse) shippedFor(view *catalog.View, manifest key) *sync.Map {
	id := shipmentID{checkpoint: manifest.owner, epoch: view.EpochOf(catalog.Group)}
	if view.Vault != nil {
		id.backfill = view.Vault.BackfillStarted
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.shipments == nil {
		u.shipments = map[uint32]*shipment{}
	}
	if last := u.shipments[manifest.dataset]; last == nil || last.shipmentID != id {
		u.shipments[manifest.dataset] = &shipment{shipmentID: id}
	}
	return &u.shipments[manifest.dataset].files
}

type listingTimeKey struct{}

// TimingListings returns a context in which the time of each listing of the vault, less its stalls, is added to a sum. It is for one goroutine.
func TimingListings(ctx context.Context, sum *time.Duration) context.Context {
	return context.WithValue(ctx, listingTimeKey{}, sum)
}

// beginListing returns the context for one. Only silence ends it, since a large dataset's takes minutes.
func beginListing(ctx context.Context) (_ context.Context, end func()) {
	ctx, stop := vault.UntilSilent(ctx, transferTimeout)
	return ctx, func() {
		worked := stop()
		if sum, isTimed := ctx.Value(listingTimeKey{}).(*time.Duration); isTimed {
			*sum += worked
		}
	}
}
