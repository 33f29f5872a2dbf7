package segmentstore

import (
	"context"
	"math/rand/v2"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/store/segmentstore/segmentstorepb"
)

// A disk that takes a second for each read never counts as stalled. So a scan takes an overdue section from another
// keeper, and asks there first until its own read has ended. Only bytes travel, so no scan is repeated.
const (
	overdueAfter = 250 * time.Millisecond
	peerPatience = time.Second
	// A section has this much longer for each of its bytes, both here and there.
	patiencePerByte = 50 * time.Nanosecond
)

// readOrBorrow returns a section from the disk, or from another node if that is sooner.
func (r *reading) readOrBorrow(wanted lateSection) (*section, error) {
	s, extra := r.shelf, time.Duration(wanted.length)*patiencePerByte
	if s.overtakenReads.Load() > 0 {
		if borrowed := s.borrowSection(wanted.stop.files.ctx, wanted, peerPatience+extra); borrowed != nil {
			return borrowed, nil
		}
		return s.readSection(wanted.span, r.mostChecks, wanted.check)
	}
	var read *section
	var err error
	ended, mostChecks := make(chan struct{}), r.mostChecks
	unread, cancel := context.WithCancel(wanted.stop.files.ctx)
	go func() {
		defer close(ended)
		defer cancel()
		read, err = s.readSection(wanted.span, mostChecks, wanted.check)
	}()
	select {
	case <-ended:
		return read, err
	case <-time.After(overdueAfter + extra):
	}
	borrowed := s.borrowSection(unread, wanted, peerPatience+extra)
	if borrowed == nil {
		<-ended
		return read, err
	}
	s.overtakenReads.Add(1)
	go func() {
		<-ended
		s.overtakenReads.Add(-1)
	}()
	return borrowed, nil
}

// borrowSection returns nil unless a random other keeper sends a sound section in time.
func (s *shelf) borrowSection(ctx context.Context, wanted lateSection, patience time.Duration) *section {
	files, store := wanted.stop.files, wanted.stop.files.store
	others := those(store.placementOf(store.view(), files.dataset).keepers(files.bucket), func(node transport.NodeID) bool {
		return node != store.self && store.config.Network.Up(node)
	})
	if len(others) == 0 || int64(wanted.length) > store.limits.pieceBytes {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request := about(segmentstorepb.FileRequest_FETCH, files.bucket, wanted.file.key)
	request.Offset, request.MostBytes = int64(wanted.offset), int64(wanted.length)
	reply, err := store.ask(ctx, others[rand.IntN(len(others))], request)
	if err != nil || len(reply.Data) != wanted.length || wanted.check(reply.Data) != nil { // release 0.4.0 sends the whole file
		return nil
	}
	borrowed, _ := s.newSection(wanted.span, func(data []byte) error {
		copy(data, reply.Data)
		return nil
	})
	return borrowed
}
