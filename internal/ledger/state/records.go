package state

import (
	"bytes"
	"slices"

	"ration/internal/kv"
	"ration/internal/kv/archive"
	"ration/internal/ledger/internal/pb"
)

// records has what a shard keeps under keys that analysts choose. A value that may still change, or
// that has a seed, is in the store under its own key. One that is final is in the archive, unless
// it was written before format 3.
type records struct {
	store   kv.Store
	archive *archive.Archive
	// The last key and value that were built, whose memory is used again.
	key, value []byte
}

func openRecords(store kv.Store, random func([]byte)) *records {
	return &records{store: store, archive: archive.Open(store, prefixArchive, random)}
}

// keyOf returns a job's storage key, which lasts until the next call.
func (r *records) keyOf(job pb.Key, prefix byte) []byte {
	r.key = appendJob(append(r.key[:0], prefix), job)
	return r.key
}

// lookUp returns nil if the key has no value.
func (r *records) lookUp(key []byte) []byte {
	if value := r.store.Get(key); value != nil {
		return value
	}
	return r.archive.Get(key)
}

// get returns a job's encoded Record, or nil.
func (r *records) get(job pb.Key) []byte { return r.lookUp(r.keyOf(job, prefixRecord)) }

// set is for a Record that is not final. The next one replaces it whole.
func (r *records) set(job pb.Key, encoded []byte) { r.store.Set(r.keyOf(job, prefixRecord), encoded) }

// unset undoes set.
func (r *records) unset(job pb.Key) { r.store.Delete(r.keyOf(job, prefixRecord)) }

// setFinal is for a Record that will never change, unless a veto reopens it. Any earlier one must be unset.
func (r *records) setFinal(record *pb.Record) {
	r.value = record.Append(r.value[:0])
	r.archive.Add(r.keyOf(record.Job.Key(), prefixRecord), r.value)
	if record.Job.IsReopened { // the archive gives a key's first value
		r.set(record.Job.Key(), slices.Clone(r.value))
	}
}

// wasReopened reports whether an archived Record is no longer its job's.
func (r *records) wasReopened(key, archived []byte) bool {
	stored := r.store.Get(key)
	return stored != nil && !bytes.Equal(stored, archived)
}
