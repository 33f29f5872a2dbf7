package simulation

import (
	"fmt"
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/kv"
	"ration/internal/shipping"
)

// shippedCatalog is the production catalog's machine and shipper, as the one replica of its group. It always reaches
// the vault, and nodes learn of a change only once that has it.
type shippedCatalog struct {
	world    *world
	founding *catalogpb.Entry
	machine  catalog.Replayer
	shipper  *shipping.Shipper
	index    uint64 // of the last entry
	status   shipping.Status
}

func (c *shippedCatalog) open(store kv.Memory, index uint64) {
	c.machine, c.index = catalog.NewReplayer(c.founding, store), index
	c.shipper = shipping.New(shipping.Config{
		Group: shipping.Group(catalog.Group), Machine: c.machine, Store: store, Env: c, Sizes: c.world.vault.sizes,
		Export: func() shipping.Export { return export(maps.Clone(store)) },
	})
	c.shipper.Lead()
}

// apply decides a change, and fails unless it reaches the vault.
func (c *shippedCatalog) apply(entry *catalogpb.Entry) (*catalog.View, error) {
	if c.founding == nil {
		c.founding, entry.Version = entry, 1
		c.open(kv.Memory{}, 1)
		return c.machine.View(), nil
	}
	before := c.machine.View()
	entry.Id = fmt.Append(nil, c.Random())
	c.log(must(proto.Marshal(&catalogpb.Batch{Proposals: []*catalogpb.Entry{entry}})))
	const turns = 20 // enough for a snapshot and a record
	for range turns {
		if note := c.shipper.Turn(epoch.Add(c.world.now)); note != nil {
			c.log(note)
		}
	}
	if c.machine.View() == before || c.status.LagEntries > 0 {
		return nil, fmt.Errorf("it is not made, or not shipped: %+v", c.status)
	}
	return c.machine.View(), nil
}

func (c *shippedCatalog) log(data []byte) {
	c.index++
	c.shipper.Apply(1, c.index, data)
}

func (*shippedCatalog) HasVault() bool                  { return false }
func (*shippedCatalog) Wake()                           {}
func (c *shippedCatalog) Random() uint64                { return c.world.drawID() }
func (c *shippedCatalog) Report(status shipping.Status) { c.status = status }

func (c *shippedCatalog) Do(work func(shipping.Files), done func()) {
	work(c.world.vault)
	done()
}

// restoreCatalog goes on from what the vault alone has, and gives the new machines their lineage.
func (w *world) restoreCatalog() {
	old, before, store := w.shippedCatalog, w.latest(), kv.Memory{}
	record := w.orderAndClaim(catalog.Group)
	must(shipping.Replay(w.vault, record, store, func(store kv.Store) catalog.Replayer { return catalog.NewReplayer(old.founding, store) }, func() {}))
	w.shippedCatalog = &shippedCatalog{world: w, founding: old.founding}
	w.shippedCatalog.open(store, record.Head.Index)
	restored := w.shippedCatalog.machine.View()
	for uint64(len(w.views)) < restored.Version { // each order took a version
		w.views = append(w.views, restored)
	}
	w.checkRestored(before, restored)

	rival := &catalogpb.AddUser{Name: "rival", Roles: uint32(catalog.Analyst), Token: storedToken("rival")}
	if _, err := old.apply(&catalogpb.Entry{Change: &catalogpb.Entry_AddUser{AddUser: rival}}); err == nil {
		failf("the old catalog ships a change after its restore")
	}
	pick(w.random, w.inService()...).process.replicas.Recharter(shipping.Epoch(record.Epoch))
	for _, n := range w.nodes {
		n.catalogCuts--
		w.after(w.between(0, time.Second), func() { n.learn(restored) })
	}
}

func (c *catalogLog) checkRestored(before, restored *catalog.View) {
	was, is := before.DatasetByID(datasetID), restored.DatasetByID(datasetID)
	if restored.Version <= before.Version || is.History(before.Version) != was.History(before.Version) || !proto.Equal(is.Settings, was.Settings) {
		failf("the catalog was at version %d, and is restored at %d without all of its loads and settings", before.Version, restored.Version)
	}
	for _, user := range c.users {
		for _, issued := range user.tokens {
			if _, err := restored.Authenticate(issued.text, epoch); (err != nil) != (issued.revokedAt != 0) {
				failf("the token %s, revoked at version %d, gets %v from the restored catalog", issued.text, issued.revokedAt, err)
			}
		}
	}
}
