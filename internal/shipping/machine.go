// Package shipping copies a Raft group's log to the vault, and reads it back for a restore.
// It treats entries, state and ceilings as opaque bytes.
package shipping

// An Epoch names one life of a Raft group. Each restore starts another, with a random name.
type Epoch uint64

// FirstEpoch is that of a group which has never been restored.
const FirstEpoch Epoch = 0

// Gated is a state machine whose leader holds its replies until the vault has the entries that
// they rest on. Its methods are called serially with those of the replica's machine.
type Gated interface {
	// Ceilings returns the ceilings of a record whose head is the last applied entry, given
	// those of the record that it is to replace. It is called only while leading.
	Ceilings(replaced []byte) []byte
	// Shipped tells a leader that a swap of its own has landed, or that it has read a record
	// whose head its log contains. Index is that of the head. It ends an outage.
	Shipped(index uint64, ceilings []byte)
	// Outage tells a leader that the vault has been silent for a second.
	Outage()
	// Restore turns a machine that has replayed a record's log into the first state of a new
	// epoch. A checkpoint follows, and the same input always gives the same state.
	Restore(epoch Epoch, ceilings []byte)
}
