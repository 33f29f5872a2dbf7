package segmentstore

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/store/segmentstore/segmentstorepb"
)

// errErasureMeetsLoss refuses an erasure whoever its patients are. A refusal only where a file is needed would show who had rows in it.
var errErasureMeetsLoss = fmt.Errorf(`%w, so nobody was erased; mount any disk that is late, or else load again the days that "ration status" names, `+
	`and repeat this; if that load asks for it, give --restore`, bucket.ErrLostDays)

type lookupReply struct {
	bucket.Findings
	// NeedsLostDay is as in a trialReply.
	NeedsLostDay string
}

// LookUp asks a keeper of each bucket about its own patients, as they are after the loads of this Dataset value. The buckets share asked.MostBytes.
func (s *Store) LookUp(ctx context.Context, dataset *catalog.Dataset, asked bucket.Lookup) (found []bucket.Findings, err error) {
	version := headOf(dataset).version
	err = persist(ctx, func() error {
		view := s.view()
		now := view.DatasetByID(dataset.ID) // whose buckets may have been cut
		if len(s.lostFiles(now)) > 0 {
			return errErasureMeetsLoss
		}
		p, buckets := s.placementOf(view, now), bucketsOf(now)
		found = make([]bucket.Findings, len(buckets))
		calls, ctx := errgroup.WithContext(ctx)
		for i, b := range buckets {
			calls.Go(func() (err error) {
				request := &fileRequest{
					Verb: segmentstorepb.FileRequest_LOOK_UP, Dataset: dataset.ID, Bucket: uint32(b),
					CatalogVersion: view.Version, Version: version, History: dataset.History(version),
				}
				if request.Data, err = encodeGob(partOfLookup(asked, b)); err != nil {
					return err
				}
				reply, err := s.tryBucket(ctx, p.keepers(b), request, new(catalog.Load)) // as for a small load
				if err == nil {
					found[i], err = decodeFindings(reply.Data)
				}
				return err
			})
		}
		return calls.Wait()
	})
	return found, err
}

func partOfLookup(asked bucket.Lookup, b bucketID) bucket.Lookup {
	isOthers := func(patient uint64) bool { return !b.hashes().Contains(patient) }
	asked.Patients, asked.Leaving = slices.DeleteFunc(slices.Clone(asked.Patients), isOthers), slices.DeleteFunc(slices.Clone(asked.Leaving), isOthers)
	asked.MostBytes /= b.count()
	return asked
}

func encodeGob(value any) ([]byte, error) {
	var data bytes.Buffer
	err := gob.NewEncoder(&data).Encode(value)
	return data.Bytes(), err
}

func decodeFindings(data []byte) (bucket.Findings, error) {
	var reply lookupReply
	err := gob.NewDecoder(bytes.NewReader(data)).Decode(&reply)
	if reply.NeedsLostDay != "" {
		err = fmt.Errorf("%w%s", bucket.ErrLostDays, reply.NeedsLostDay)
	}
	return reply.Findings, err
}

// serveLookup puts a refusal into its reply, as serveTry does.
func serveLookup(ctx context.Context, s *Store, request *fileRequest) ([]byte, error) {
	dataset, b, err := s.subjectOf(ctx, request)
	if err != nil {
		return nil, err
	}
	var asked bucket.Lookup
	if err := gob.NewDecoder(bytes.NewReader(request.Data)).Decode(&asked); err != nil {
		return nil, err
	}
	// If a checkpoint has passed the caller's last load, the catalog will refuse its erasure whatever this finds.
	at := point{dataset.Storage.Newest, max(request.Version, dataset.Storage.Newest.Version)}
	base, state, err := s.stateWithout(ctx, dataset, b, at, nil)
	if err != nil {
		return nil, err
	}
	var reply lookupReply
	err = s.work(ctx, asked.ForMerge, func() (err error) {
		reply.Findings, err = state.LookUp(dataset.Schema, asked, s.filesOf(ctx, dataset, b, base))
		return err
	})
	if errors.Is(err, bucket.ErrLostDays) {
		reply.NeedsLostDay = strings.TrimPrefix(err.Error(), bucket.ErrLostDays.Error())
	} else if err != nil {
		return nil, err
	}
	return encodeGob(reply)
}
