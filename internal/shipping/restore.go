package shipping

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"ration/internal/kv"
)

// A restore has three steps. An operator's command calls Order, which fences the old group.
// One node wins Claim. That node calls Replay, and founds a new Raft group on the result.

// ErrNoLog means that the vault has nothing of a group to restore.
var ErrNoLog = errors.New("the vault has no record of it: see docs/recovery.md")

// Order starts a new epoch, over the very record that was read. The restore becomes the log's next
// entry, and carries that record's ceilings. It fails if the record has changed since.
func Order(files Files, r Reading, random func() uint64) (Reading, error) {
	if r.GetHead() == nil {
		return Reading{}, ErrNoLog
	}
	epoch, err := Epoch(r.Epoch).Next(random())
	if err != nil {
		return Reading{}, err
	}
	restore := &Entry{Index: r.Head.Index + 1, Term: r.Head.Term, Data: r.Ceilings, Epoch: uint64(epoch)}
	next := proto.CloneOf(r.Record)
	next.Epoch, next.Stage, next.Refusal = uint64(epoch), Stage_STAGE_ORDERED, ""
	next.Tail, next.Head = append(next.Tail, restore), r.Head.then(restore)
	if !r.canUndo() {
		next.Undo = &Undo{Epoch: r.Epoch, Head: r.Head, Stage: r.Stage}
	}
	next.Undo.Order = next.Epoch
	return r.replace(files, next, random())
}

// canUndo reports whether a record is an order that nobody has answered, and that can be taken back.
func (r *Record) canUndo() bool {
	return r.GetStage() == Stage_STAGE_ORDERED && r.Undo.GetOrder() == r.Epoch
}

var errNoOrder = errors.New("no restore is ordered")

// Claim gives its caller the sole right to found the Raft group of an ordered epoch, once.
func Claim(files Files, r Reading, nonce uint64) (Reading, error) {
	if r.GetStage() != Stage_STAGE_ORDERED {
		return Reading{}, errNoOrder
	}
	next := proto.CloneOf(r.Record)
	next.Stage, next.Undo = Stage_STAGE_CLAIMED, nil
	return r.replace(files, next, nonce)
}

// Refuse tells the operator why an ordered epoch gets no Raft group. It takes the order back if it can, which ends the
// old group's fence. The swap shows that nobody has claimed the epoch, and after it nobody can.
func Refuse(files Files, r Reading, reason string, nonce uint64) error {
	if r.GetStage() != Stage_STAGE_ORDERED {
		return errNoOrder
	}
	next := proto.CloneOf(r.Record)
	next.Stage, next.Refusal, next.Undo = Stage_STAGE_REFUSED, reason, nil
	if r.canUndo() {
		next.Epoch, next.Head, next.Stage = r.Undo.Epoch, r.Undo.Head, r.Undo.Stage
		next.Tail = slices.DeleteFunc(next.Tail, func(entry *Entry) bool { return entry.Index > next.Head.Index })
	}
	_, err := r.replace(files, next, nonce)
	return err
}

// Tries counts the orders since the group last ran.
func (r *Record) Tries() (count int) {
	for _, entry := range slices.Backward(r.GetTail()) {
		if entry.Epoch == 0 {
			break
		}
		count++
	}
	return count
}

// Replay fills an empty store with a record's snapshot, opens a machine on it, and applies the rest of
// the log. It leaves the store ready for a replica whose last entry is the record's head.
// It calls flush between files, so that a store need not keep all its writes in memory.
func Replay[M Machine](files Files, r Reading, store kv.Store, open func(kv.Store) M, flush func()) (machine M, err error) {
	if r.GetHead() == nil {
		return machine, ErrNoLog
	}
	chunks, err := chunksOf(files, r)
	if err != nil {
		return machine, err
	}
	parts, err := partsOf(files, r.Group, r.Snapshot)
	if err != nil {
		return machine, err
	}
	for _, name := range parts {
		part := new(Part)
		if err := fetch(files, name, part); err != nil {
			return machine, err
		}
		for i, key := range part.Keys {
			store.Set(key, part.Values[i])
		}
		flush()
	}
	machine = open(store)
	at := r.Snapshot.At
	for _, name := range chunks {
		chunk := new(Chunk)
		if err := fetch(files, name, chunk); err != nil {
			return machine, err
		}
		at = applyAfter(machine, at, chunk.Entries)
		flush()
	}
	if at = applyAfter(machine, at, r.Tail); !at.is(r.Head) {
		return machine, fmt.Errorf("the log under %s in the vault does not lead to its record's head", r.Group.folder())
	}
	machine.Savepoint()
	store.Set(progressKey, encode(&Progress{Epoch: r.Epoch, Applied: at, Noted: &Note{Serial: r.Serial, Head: at}}))
	return machine, nil
}

// applyAfter applies those of the entries that follow a position, and returns where they end.
func applyAfter(machine Machine, at *Position, entries []*Entry) *Position {
	for _, entry := range entries {
		switch {
		case entry.Index <= at.Index:
			continue
		case entry.Epoch != 0:
			machine.Restore(Epoch(entry.Epoch), entry.Data)
		default:
			machine.Apply(entry.Term, entry.Index, entry.Data)
		}
		at = at.then(entry)
	}
	return at
}

// Restart is a restore without a vault. With no record there are no ceilings, so the machine writes
// off all that it knows of. Like Replay, it leaves the store ready for the epoch's first replica.
func Restart(machine Machine, store kv.Store, epoch Epoch) {
	machine.Restore(epoch, nil)
	machine.Savepoint()
	store.Set(progressKey, encode(&Progress{Epoch: uint64(epoch)}))
}

// AskForRecord lets the leader of a group's epoch ship its state afresh, if the vault has lost the group's
// record. Only an operator may order that, since nothing then shows whether the group was rolled back.
func AskForRecord(files Files, group Group, epoch Epoch, nonce uint64) error {
	found, err := Read(files, group)
	if err == nil && found.Record == nil {
		_, err = found.replace(files, &Record{Epoch: uint64(epoch), Stage: Stage_STAGE_WANTED}, nonce)
	}
	return err
}

// GiveUpRecord is AskForRecord for a group whose record is of no use, if it has one.
func GiveUpRecord(files Files, group Group, epoch Epoch, nonce uint64) error {
	found, err := Read(files, group)
	if errors.Is(err, ErrDamaged) { // so it has no tag to swap it by
		found, err = Reading{Group: group}, files.Delete(group.recordName())
	}
	if err == nil {
		_, err = found.replace(files, &Record{Epoch: uint64(epoch), Stage: Stage_STAGE_WANTED}, nonce)
	}
	return err
}
