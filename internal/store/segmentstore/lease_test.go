package segmentstore

import (
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/bucket"
	"ration/internal/vault"
)

type vaultLink struct {
	vault.Link
	isAway *atomic.Bool
}

func (l vaultLink) Outage() error {
	if l.isAway.Load() {
		return vault.ErrNoLabel
	}
	return nil
}

func TestNoLeaseEndsInAnOutageOfTheVault(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.attachVault()
		c.settle()
		load := must(c.put(1, oldDays, bucket.Replace))
		c.vaultIsAway.Store(true)
		time.Sleep(3 * c.limits.lease)
		c.vaultIsAway.Store(false)
		time.Sleep(c.limits.lease / 2)
		if !c.node(1).store.shelf.has(parcelFileOf(1, &load, load.Parcels[0]).key) {
			c.t.Error("a node has deleted a parcel whose commit it could not have heard of")
		}
	}, func(c *cluster) { c.limits.lease = time.Minute })
}
