// Package shipping copies a Raft group's log to the vault, and reads it back for a restore.
// It treats entries, state and ceilings as opaque bytes.
//
// Each group has three kinds of file in the vault:
//
//   - One record, which changes only by compare-and-swap. It names the group's epoch and the head,
//     which is the last entry that was shipped. It also holds the newest entries themselves, so
//     shipping an entry takes one round trip.
//   - Chunks, to which older entries are moved in the background.
//   - A snapshot of the group's state, which replaces all older chunks.
//
// journal/shipping.md argues why a restore never gives budget back.
package shipping

import "time"

// Gated is a state machine whose leader holds its replies until the vault has the entries that
// they rest on. Its methods are called serially with those of the replica's machine.
type Gated interface {
	// Attached is true from the applied entry on that tells the machine of a vault. Shipping starts there.
	Attached() bool
	// Resume tells a machine that was opened on a savepoint the index of the last entry in it, which may not be shipped.
	Resume(index uint64)
	// Ceilings returns the ceilings of a record whose head is the last applied entry, given
	// those of the record that it is to replace. It is called only while leading.
	Ceilings(replaced []byte) []byte
	// Extent is a number that grows with what the machine has logged. The log notes how much of it was shipped: see NotedExtent.
	Extent() uint64
	// Shipped tells a leader that a swap of its own has landed, or that it has read a record
	// whose head its log contains. Index is that of the head. It ends an outage.
	Shipped(index uint64, ceilings []byte)
	// Outage tells a leader to wait for the vault no longer. Unless it may use its allowance, nothing
	// that binds may leave it unshipped. It may be told again, once it may.
	Outage(mayUseAllowance bool)
	// Slow takes the place of Outage(false) while no call has failed, and the present one has not taken twice as long as the last.
	Slow()
	// CallTook follows each of a leader's readings and swaps of the record that succeeds.
	CallTook(time.Duration)
	// Noted gives any replica the index of a head that some record had. The vault's present one may be later.
	Noted(index uint64)
	// Restore turns a machine that has replayed a record's log into the first state of a new
	// epoch. The same input always gives the same state. With no ceilings, the cap is the ceiling.
	Restore(epoch Epoch, ceilings []byte)
}

// Machine is a Gated with the methods by which any replica's machine follows its log.
type Machine interface {
	Gated
	Apply(term, index uint64, data []byte)
	Savepoint()
}
