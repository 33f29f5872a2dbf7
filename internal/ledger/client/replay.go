package client

import (
	"crypto/rand"

	"ration/internal/catalog"
	"ration/internal/kv"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/leader"
	"ration/internal/ledger/state"
	"ration/internal/shipping"
)

// A Replayer is a replica of a shard that belongs to no node, and never leads. It follows a log from the vault.
type Replayer = *leader.Machine

// NewReplayer opens one on a store.
func NewReplayer(shard, shards int, store kv.Store) Replayer {
	return leader.NewMachine(shard, shards, store, replayEnvironment{})
}

// replayEnvironment has the one method that a replica calls before it leads.
type replayEnvironment struct{ leader.Env }

func (replayEnvironment) Random(secret []byte) { rand.Read(secret) }

// Forfeit makes a store the first state of a shard that is restarted without a vault. The store is empty, or has any
// state of an earlier epoch, whose jobs are then kept. Each of the shard's days that the view has loaded is spent to its cap.
func Forfeit(shard int, view *catalog.View, epoch shipping.Epoch, store kv.Store) {
	machine := NewReplayer(shard, view.Shards, store)
	version, clockMillis := machine.Progress()
	if changes := changesAfter(view, version); changes != nil {
		configure := pb.Encode(&pb.Command{Kind: &pb.Command_Configure{Configure: changes}})
		machine.Apply(1, 1, pb.EncodeEntry(&pb.Batch{Format: state.FormatV4, ClockMillis: clockMillis, Commands: [][]byte{configure}}))
	}
	for begun := machine.Epoch(); begun.Restores()+1 < epoch.Restores(); { // an audit expects each restart that the catalog has
		begun, _ = begun.Next(0) // there is a later one
		machine.Restore(begun, nil)
	}
	shipping.Restart(machine, store, epoch)
}
