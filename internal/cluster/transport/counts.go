package transport

import (
	"slices"
	"sync/atomic"
)

// kindNames has a name for each Kind, and for 0, which is that of pings, pongs and cancellations.
var kindNames = [...]string{"control", "raft", "route", "snapshot", "catalog", "job_reply", "scan", "block", "status", "answer", "job", "vault", "bucket_scan", "bucket_file", "load_queue", "waiters", "vault_key"}

type counts struct {
	frames [256]atomic.Uint64 // by Kind
	writes atomic.Uint64
}

func (c *counts) noteWrite(frames []frame) {
	if slices.ContainsFunc(frames, func(f frame) bool { return f.kind != Block && f.kind != BucketFile }) {
		c.writes.Add(1)
	}
	for _, f := range frames {
		c.frames[f.kind].Add(1)
	}
}

// Sent counts the frames that this node has sent, by the name of their kind, and the batches
// that they went in. It leaves out bytes and blocks, which would show the size of a load.
func (t *Transport) Sent() (frames map[string]uint64, batches uint64) {
	frames = map[string]uint64{}
	for kind, name := range kindNames {
		frames[name] = t.counts.frames[kind].Load()
	}
	delete(frames, kindNames[Block])
	delete(frames, kindNames[BucketFile])
	return frames, t.counts.writes.Load()
}
