package catalog

import (
	"bytes"
	"context"
	"slices"

	"ration/internal/catalog/catalogpb"
	"ration/internal/kv"
)

// A machine that is rolled back unnoticed can make the group lose changes that nodes
// still have in their copies. If the group has decided nothing else since, it takes them
// back. Otherwise a copy that has them is forked, and its node serves no clients.

// lostChanges returns, as proposals, what the node's copy has beyond this replica. A
// leader has every committed change, so it finds some only after a rollback, or if it
// has been deposed and can commit nothing.
func (m *machine) lostChanges() (proposals []*catalogpb.Entry) {
	if m.catalog.View().Version <= m.view.Version || m.catalog.forked.Load() {
		return nil
	}
	for _, encoded := range m.catalog.entriesAfter(m.view.Version) {
		entry := decodeEntry(encoded)
		if _, proposed := m.proposers[string(entry.Id)]; !proposed {
			entry.Version, m.proposers[string(entry.Id)] = 0, m.catalog.config.Self
			proposals = append(proposals, entry)
		}
	}
	return proposals
}

// passBarrier refuses a barrier that names an entry which the group does not have.
func (m *machine) passBarrier(proposal *catalogpb.Entry) *catalogpb.Outcome {
	barrier := proposal.GetBarrier()
	if barrier.Version > 1 {
		own := m.store.Get(entryKey(barrier.Version))
		if own == nil || !bytes.Equal(decodeEntry(own).Id, barrier.Id) {
			return &catalogpb.Outcome{Id: proposal.Id, Code: CodeStale, Message: "the catalog has lost a change"}
		}
	}
	return &catalogpb.Outcome{Id: proposal.Id, Version: m.view.Version}
}

// Salvage returns nil if the group has every change that is in a replica's kept state.
func (c *Catalog) Salvage(ctx context.Context, kept kv.Store) error {
	last := c.config.Founding
	for _, encoded := range kept.Range([]byte{entryPrefix}, []byte{entryPrefix + 1}) {
		last = decodeEntry(slices.Clone(encoded))
	}
	return c.submitBarrier(ctx, last)
}

// submitBarrier returns nil once the group has shown that it has an entry, and View has caught up.
func (c *Catalog) submitBarrier(ctx context.Context, known *catalogpb.Entry) error {
	barrier := &catalogpb.Barrier{Version: known.Version, Id: known.Id}
	_, err := c.submit(ctx, &catalogpb.Entry{Change: &catalogpb.Entry_Barrier{Barrier: barrier}}, barrierTimeout)
	return err
}

func (c *Catalog) noteFork() {
	if !c.forked.Swap(true) {
		c.config.Logger.Error("this node's copy of the catalog has changes that the cluster has lost; it serves no clients")
	}
}
