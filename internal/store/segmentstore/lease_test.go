package segmentstore

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/bucket"
	"ration/internal/catalog/catalogpb"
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
		if !c.node(1).store.localFiles.has(parcelFileOf(1, &load, load.Parcels[0]).key) {
			c.t.Error("a node has deleted a parcel whose commit it could not have heard of")
		}
	}, func(c *cluster) { c.limits.lease = time.Minute })
}

func TestAHeldLoadKeepsItsParcelsUntilItIsDismissed(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.attachVault()
		s := c.node(1).store
		c.must(errors.Join(c.node(1).Await(s.ctx, c.view().Version), s.FillVault(s.ctx), c.load(1, allDays, bucket.Erase)))
		c.settle()
		load, name := c.hold(), c.dataset().Schema.Name
		cleaner, parcel := s.NewVaultCleaner(), parcelFileOf(1, &load, load.Parcels[0])
		expectKept := func(want bool) {
			for range 3 {
				time.Sleep(c.limits.lease)
				c.must(cleaner.Clean(s.ctx))
				c.expectPurged(true, "beside a load that began after the erasure")
			}
			if onNode, inVault := s.localFiles.has(parcel.key), must(s.listVault(s.ctx, ""))[parcel.vaultName()]; onNode != want || inVault != want {
				c.t.Errorf("a node has the parcel: %t, and the vault: %t; want %t", onNode, inVault, want)
			}
		}
		c.settle()
		expectKept(true)
		c.emptyEveryDisk() // as in a restore
		s = c.node(1).store
		cleaner = s.NewVaultCleaner()
		c.must(s.Confirm(s.ctx, c.dataset(), load))
		expectKept(true)
		c.must(c.commit(&catalogpb.Entry{Change: &catalogpb.Entry_DismissLoad{DismissLoad: &catalogpb.DismissLoad{Dataset: name, LoadId: load.ID}}}))
		expectKept(false)
	}, func(c *cluster) { c.limits.lease = time.Minute })
}
