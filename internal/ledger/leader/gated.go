package leader

import (
	"maps"
	"time"

	"ration/internal/budget"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/shipping"
)

var _ shipping.Machine = (*Machine)(nil)

// Attached reports whether the shard has logged that a vault is attached.
func (m *Machine) Attached() bool { return m.shard.Attached() }

// Resume gives the index of the last entry in the savepoint, so that a leader waits for the vault to have that too.
func (m *Machine) Resume(index uint64) { m.applied, m.spend.chargedAt = index, index }

// Noted gives the index of a head that the log says the vault has had.
func (m *Machine) Noted(index uint64) { m.spend.head = max(m.spend.head, index) }

// Ceilings returns those of the vault's next record, given those of the record that it replaces.
func (m *Machine) Ceilings(replaced []byte) []byte {
	m.spend.noteRecord(m.applied)
	return m.shard.Ceilings(replaced)
}

// Extent counts the charges of all datasets.
func (m *Machine) Extent() uint64 { return m.spend.charges }

// Shipped tells a leader that the vault has its log up to an index, with these ceilings.
func (m *Machine) Shipped(index uint64, ceilings []byte) {
	if l := m.leader; l != nil {
		if index > l.head {
			l.headMovedAt = l.now
		}
		m.spend.noteShipped(index)
		l.inquiry = nil
		l.head, l.vaultCeilings = max(l.head, index), ceilings
		maps.DeleteFunc(l.endedAt, func(_ pb.Key, at uint64) bool { return at <= l.head })
		maps.DeleteFunc(l.withheld, func(_ pb.AttemptID, outcome withheldOutcome) bool { return !l.recently(outcome.askedAt, withheldLife) })
		l.setReach(budget.InReach)
	}
}

// Outage tells a leader that the vault is silent.
func (m *Machine) Outage(mayUseAllowance bool) {
	switch {
	case m.leader == nil:
	case mayUseAllowance:
		m.leader.setReach(budget.OnAllowance)
	default:
		m.leader.setReach(budget.Barred)
	}
}

// CallTook tells a leader how long the vault's last call took.
func (m *Machine) CallTook(duration time.Duration) {
	if m.leader != nil {
		m.leader.vaultCall = duration
	}
}

// Slow tells a leader that the vault is silent, but will probably take what is logged.
func (m *Machine) Slow() {
	if m.leader != nil {
		m.leader.setReach(budget.Slow)
	}
}

// WriteOffs lists what Restore would write off, and changes nothing.
func (m *Machine) WriteOffs(ceilings []byte) []ledger.WriteOff { return m.shard.WriteOffs(ceilings) }

// FoldedByRestore lists the datasets whose counters of slices Restore would fold.
func (m *Machine) FoldedByRestore(ceilings []byte) []uint32 { return m.shard.FoldedByRestore(ceilings) }

// Restore turns a replayed log into the first state of a new epoch. With no ceilings, every loaded day is spent to its cap.
func (m *Machine) Restore(epoch shipping.Epoch, ceilings []byte) { m.shard.Restore(epoch, ceilings) }

// Epoch returns that of the state.
func (m *Machine) Epoch() shipping.Epoch { return m.shard.Epoch() }
