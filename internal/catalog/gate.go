package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"ration/internal/catalog/catalogpb"
	"ration/internal/shipping"
)

// With a vault, a change reaches the nodes' copies only once it is shipped. So every copy, and all that a
// shard has logged from one, is a prefix of what a restore brings back. A restore therefore never forks the catalog.
//
// A revocation cannot wait for the vault. So until it is shipped its tokens are barred: see bars.go.

// gate is what a leader keeps from the proposers for now.
type gate struct {
	held         []heldOutcome // in the log's order
	shippedIndex uint64
	publishing   uint64 // the last version that it has proposed to publish
	outage       bool
}

type heldOutcome struct {
	index, version uint64 // the Raft entry that decided it, and the catalog's version then
	id, outcome    []byte
}

// publishable returns the last of the replica's versions that has taken effect. The change that attaches
// the vault does so unshipped, since it tells the nodes where the vault is.
func (m *machine) publishable() uint64 {
	if !m.Attached() {
		return m.view.Version
	}
	return min(m.view.Version, max(m.view.Vault.Attached, m.published))
}

// publish gives the node's copy the versions up to one that is shipped. That goes through the log before
// any proposer is told. So even in an outage a new leader knows what was confirmed, and can pass barriers.
func (m *machine) publish(shipped uint64) {
	var entries [][]byte
	for version := m.publishable() + 1; version <= shipped; version++ {
		entries = append(entries, m.store.Get(entryKey(version)))
	}
	if len(entries) > 0 {
		m.store.Set([]byte{publishedKey}, binary.AppendUvarint(nil, shipped))
		m.published, m.differs = shipped, m.differs || m.catalog.accept(entries)
		m.release()
	}
}

// mustBeShipped is false for a plain barrier, so reads and revocations go on during an outage.
func (m *machine) mustBeShipped(proposal *catalogpb.Entry) bool {
	barrier := proposal.GetBarrier()
	return m.Attached() && (barrier == nil || barrier.Shipped)
}

func (m *machine) release() {
	for ; len(m.held) > 0 && m.held[0].index <= m.shippedIndex && m.held[0].version <= m.publishable(); m.held = m.held[1:] {
		m.tell(m.held[0].id, m.held[0].outcome)
	}
}

func (m *machine) Attached() bool { return m.view.Vault != nil }

// Resume has nothing to do, as the store says which versions are shipped.
func (*machine) Resume(uint64) {}

// Ceilings names the last version that a record lets the nodes have.
func (m *machine) Ceilings([]byte) []byte { return binary.AppendUvarint(nil, m.view.Version) }

// HasAllOf reports whether a view has every version that the catalog's record in the vault has.
func (v *View) HasAllOf(record *shipping.Record) bool {
	shipped, _ := binary.Uvarint(record.GetCeilings())
	return record.GetHead() != nil && shipping.Epoch(record.Epoch) == v.EpochOf(Group) && shipped <= v.Version
}

// Extent is not needed, as the store says which versions are shipped.
func (*machine) Extent() uint64 { return 0 }

func (m *machine) Shipped(index uint64, ceilings []byte) {
	m.shippedIndex, m.outage = index, false
	if shipped, _ := binary.Uvarint(ceilings); shipped > max(m.publishable(), m.publishing) {
		barrier := &catalogpb.Entry_Barrier{Barrier: &catalogpb.Barrier{Publishes: shipped}}
		m.queue, m.publishing = append(m.queue, &catalogpb.Entry{Id: []byte("publish"), Change: barrier}), shipped
	}
	m.release()
}

func (m *machine) Outage(bool) { m.outage = true }

// Slow is an outage here: no change is confirmed before it is shipped, and its caller asks again.
func (m *machine) Slow() { m.outage = true }

func (*machine) CallTook(time.Duration) {}

func (*machine) Noted(uint64) {}

const turnedAwayMessage = "the vault is out of reach, so the change is not confirmed, " +
	`and may or may not be made once it is back: see "ration status". A revoked token is refused meanwhile`

// vaultPatience is how long a change that cost much work is proposed again, since the vault may only be slow.
const vaultPatience = 20 * time.Second

// submitCostly is submit for a load or a checkpoint, whose trial or merge would be lost to one slow write of the vault.
func (c *follower) submitCostly(ctx context.Context, entry *catalogpb.Entry) (uint64, error) {
	for began := time.Now(); ; {
		version, err := c.submit(ctx, entry, decideTimeout)
		if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Code != CodeUnavailable || c.View().Vault == nil || time.Since(began) > vaultPatience {
			return version, err
		}
		select {
		case <-time.After(resendInterval):
		case <-ctx.Done():
			return version, err
		}
	}
}

// turnAwayInOutage tells the proposers why they get no outcome. Only revocations and barriers are still decided.
func (m *machine) turnAwayInOutage() {
	if !m.outage {
		return
	}
	turnAway := func(id []byte) {
		m.tell(id, encode(&catalogpb.Outcome{Id: id, Code: CodeUnavailable, Message: turnedAwayMessage}))
	}
	for _, held := range m.held {
		turnAway(held.id)
	}
	m.held = nil
	m.queue = slices.DeleteFunc(m.queue, func(proposal *catalogpb.Entry) bool {
		mustWait := proposal.GetBarrier() == nil && !m.view.revokesTokens(proposal)
		if mustWait {
			turnAway(proposal.Id)
		}
		return mustWait
	})
}

// ConfirmShipped is Confirm, and also shows that the vault has the version which it returns, under this catalog's epoch.
func (c *Catalog) ConfirmShipped(ctx context.Context) (version uint64, err error) {
	return c.submit(ctx, &catalogpb.Entry{Change: &catalogpb.Entry_Barrier{Barrier: &catalogpb.Barrier{Shipped: true}}}, decideTimeout)
}
