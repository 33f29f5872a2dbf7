package segmentstore

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/store/segmentstore/segmentstorepb"
)

// A Trial says what a load would do to one bucket.
type Trial struct {
	Hashes  bucket.Range
	Tallies []bucket.Tally // one for each of the load's days
}

// Try has a keeper of each bucket apply a load after the loads of this Dataset value, and changes nothing.
// The load's parcels must have been Put. The trials are in order of hash.
func (s *Store) Try(ctx context.Context, dataset *catalog.Dataset, load catalog.Load) (trials []Trial, err error) {
	version := headOf(dataset).version
	err = persist(ctx, func() error {
		view := s.view()
		now := view.DatasetByID(dataset.ID) // whose buckets may have been cut
		p := s.placementOf(view, now)
		trials = make([]Trial, len(bucketsOf(now)))
		calls, ctx := errgroup.WithContext(ctx)
		for i, b := range bucketsOf(now) {
			calls.Go(func() (err error) {
				request := &fileRequest{
					Verb: segmentstorepb.FileRequest_TRY, Dataset: dataset.ID, Bucket: uint32(b),
					CatalogVersion: view.Version, Version: version, History: dataset.History(version),
				}
				own := load
				own.Parcels = parcelsWithin(&load, b.hashes())
				if request.Data, err = json.Marshal(own); err != nil {
					return err
				}
				reply, err := s.tryBucket(ctx, p.keepers(b), request, isLarge(load))
				if err != nil {
					return err
				}
				trials[i].Hashes = b.hashes()
				return json.Unmarshal(reply.Data, &trials[i].Tallies)
			})
		}
		return calls.Wait()
	})
	return trials, err
}

// tryBucket has one keeper try a load. All of them try a large one, so that none has to apply it after the commit while jobs wait.
func (s *Store) tryBucket(ctx context.Context, keepers []transport.NodeID, request *fileRequest, isLarge bool) (*fileReply, error) {
	if isLarge {
		up := those(keepers, s.config.Network.Up)
		for _, other := range up[min(1, len(up)):] {
			go func() { _, _ = s.ask(s.ctx, other, request) }() // after a failure it applies the load later
		}
	}
	// Any node can fetch what a trial needs, so this one tries if no keeper can.
	return s.askInTurn(ctx, slices.Concat(keepers, []transport.NodeID{s.self}), request)
}

func (s *Store) serveTry(ctx context.Context, request *fileRequest) ([]byte, error) {
	dataset, b, err := s.subjectOf(ctx, request)
	if err != nil {
		return nil, err
	}
	var load catalog.Load
	if err := json.Unmarshal(request.Data, &load); err != nil {
		return nil, err
	}
	if load.Table < 0 || load.Table >= len(dataset.Schema.Tables) {
		return nil, errors.New("the dataset has no such table")
	}
	// If a checkpoint has passed the caller's last load, the catalog will refuse this trial whatever it finds.
	at := point{dataset.Storage.Newest, max(request.Version, dataset.Storage.Newest.Version)}
	base, err := s.manifestOf(ctx, dataset, at.base, b)
	if err != nil {
		return nil, err
	}
	before, err := s.stateAt(ctx, dataset, b, at)
	if err != nil {
		return nil, err
	}
	applied := bucketLoad(dataset.Schema, b, load)
	l, tried := s.states.line(dataset.ID, b, at.base), &attempt{input: input{dataset.History(at.version), applied}, ended: make(chan struct{})}
	defer close(tried.ended)
	s.states.mutex.Lock()
	l.tried = tried
	s.states.mutex.Unlock()
	var after *bucket.State
	var tallies []bucket.Tally
	err = s.work(ctx, isLarge(load), func() (err error) {
		after, tallies, err = before.Try(applied, s.filesOf(ctx, dataset, b, base, load))
		return err
	})
	if err != nil {
		return nil, err
	}
	s.states.mutex.Lock()
	tried.after = recent[*bucket.State]{after, time.Now()}
	s.states.mutex.Unlock()
	return json.Marshal(tallies)
}
