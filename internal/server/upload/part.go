package upload

import (
	"context"
	"errors"
	"io"
	"math/bits"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/schema"
	"ration/internal/store/segmentstore"
)

const (
	// firstReadBytes is allocated before a body arrives. It has room for the largest part that a load makes of several days.
	firstReadBytes = 17 << 20
	// uploadCopies counts the body, its decoded rows, and the parcels that are made of them.
	uploadCopies = 6
	// byteTime is what cutting a body into parcels takes for each byte.
	byteTime = 3 * time.Nanosecond
	// parallelPuts bounds the parcels of one upload that are being stored at once.
	parallelPuts = 16
)

// A Part is some consecutive days of a load.
type Part struct {
	LoadID    string
	First     day.Day
	Body      io.Reader // what ingest.AppendDay wrote
	SizeBytes int64
}

// receive reads the body. Announcing a large one allocates little.
func (p Part) receive() ([]byte, error) {
	start := make([]byte, min(p.SizeBytes, firstReadBytes))
	if _, err := io.ReadFull(p.Body, start); err != nil || p.SizeBytes <= firstReadBytes {
		return start, err
	}
	whole := make([]byte, p.SizeBytes)
	_, err := io.ReadFull(p.Body, whole[copy(whole, start):])
	return whole, err
}

// Upload stores a part's rows, as one parcel for each bucket. It reads no stored row.
func (s *Service) Upload(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, part Part) (reply apitypes.UploadReply, err error) {
	if part.SizeBytes <= 0 || part.SizeBytes > apitypes.MaxUploadBytes {
		return reply, apitypes.Errorf(http.StatusRequestEntityTooLarge, "bad_upload_size", "an upload needs a Content-Length of 1 to %d bytes; send fewer days at once", apitypes.MaxUploadBytes)
	}
	if most := s.admission.MostUploadBytes() / uploadCopies; part.SizeBytes > max(most, firstReadBytes) {
		return reply, apitypes.Errorf(http.StatusRequestEntityTooLarge, "bad_upload_size", "the rows from %s take %d MiB, and this node has the memory for %d MiB at once; "+
			"check the day's column, or ask the operator for nodes with more memory", part.First, part.SizeBytes>>20, max(most, firstReadBytes)>>20)
	}
	dataset, t, err := s.open(ctx, user, dataset, part.LoadID)
	if err != nil {
		return reply, err
	}
	defer s.store.BeginStep(t.Dataset, t.loadID())()
	memory, err := s.bodies.Take(ctx, min(uploadCopies*part.SizeBytes, s.bodies.LargestTake()))
	if err != nil {
		return reply, err
	}
	defer memory.Release()
	received, err := part.receive()
	if err != nil {
		return reply, apitypes.Errorf(http.StatusServiceUnavailable, "upload_cut_short", "the upload was cut short; send it again")
	}
	if published(dataset, t) != 0 || dataset.HasReceived(t.loadID()) {
		return reply, apitypes.Errorf(http.StatusConflict, apitypes.CodeLoadPublished, "this load is already published; begin another")
	}
	giant, err := s.admission.TakeGiant(ctx, admission.Uploading, uploadCopies*part.SizeBytes) // only now, so that a slow sender holds up nobody
	if err != nil {
		return reply, err
	}
	defer giant.Release()
	var parcels []catalog.Parcel
	var files [][]byte
	merged := map[uint64]uint64{}
	cut := func() { parcels, files, err = t.cutIntoParcels(dataset, part.First, received, merged) }
	if ended := s.admission.Cores.Compute(ctx, time.Duration(part.SizeBytes)*byteTime, cut); ended != nil {
		return reply, ended
	} else if err != nil {
		return reply, err
	}
	giant.Release()
	if err := s.putAll(ctx, dataset, t, parcels, files); err != nil {
		return reply, explain(err)
	}
	for from, into := range merged {
		if !isToken(user) {
			reply.Merged = append(reply.Merged, apitypes.Pair{From: from, Into: into})
		}
	}
	reply.Part = s.seal(t, parcels)
	return reply, nil
}

// putAll stores some parcels' files, and gives the parcels their names.
func (s *Service) putAll(ctx context.Context, dataset *catalog.Dataset, t ticket, parcels []catalog.Parcel, files [][]byte) error {
	puts, running := errgroup.WithContext(ctx)
	puts.SetLimit(parallelPuts)
	for i := range parcels {
		puts.Go(func() (err error) {
			parcels[i], err = s.store.Put(running, dataset, t.named(), parcels[i], files[i])
			return err
		})
	}
	return puts.Wait()
}

// cutIntoParcels returns a parcel for each bucket, without its name, and that parcel's file. It adds to merged the pairs that the rows have followed.
func (t ticket) cutIntoParcels(dataset *catalog.Dataset, first day.Day, body []byte, merged map[uint64]uint64) (parcels []catalog.Parcel, files [][]byte, err error) {
	table, cutter, days := t.table(dataset), t.newCutter(dataset, dataset.Aliases), day.Range{First: first, Last: first - 1}
	for len(body) > 0 {
		if days.Last++; !t.Days.Contains(days.Last) || days.Len() > apitypes.MaxUploadDays {
			return nil, nil, apitypes.Errorf(http.StatusBadRequest, "day_outside_load", "send at most %d days at once, all within %s", apitypes.MaxUploadDays, t.Days)
		}
		rows := bucket.DayRows{Day: days.Last}
		if rows.Rows, body, err = ingest.CutDay(body); err == nil {
			rows.Rows, rows.Keys, err = ingest.CheckUploaded(table, rows.Rows)
		}
		if err == nil && table.HasSpans() && len(rows.Patients) > 0 && !rows.Day.IsNewYear() { // every price of the table relies on this
			err = errors.New("a span is stored on 1 January")
		}
		if err == nil && t.Kind.GoesByKey() && slices.Contains(rows.Keys, 0) {
			err = errors.New("a row has no key")
		}
		if err != nil {
			return nil, nil, apitypes.Errorf(http.StatusBadRequest, "bad_rows", "the rows of %s are refused (%v); load with the ration command of this cluster's version", rows.Day, err)
		}
		if err := t.checkFutureDay(dataset, rows); err != nil {
			return nil, nil, err
		}
		if len(rows.Patients) > 0 {
			cutter.add(rows, merged)
		}
	}
	return cutter.finish(days)
}

// A cutter makes a parcel for each bucket from the days of one part.
type cutter struct {
	ticket   ticket
	table    *schema.Schema
	aliases  *catalog.Aliases
	buckets  []bucket.Range
	byBucket [][]bucket.DayRows
}

func (t ticket) newCutter(dataset *catalog.Dataset, aliases *catalog.Aliases) *cutter {
	buckets := segmentstore.Buckets(dataset)
	return &cutter{t, t.table(dataset), aliases, buckets, make([][]bucket.DayRows, len(buckets))}
}

// add takes the next day that has rows.
func (c *cutter) add(rows bucket.DayRows, merged map[uint64]uint64) {
	followMerges(&rows, c.ticket.Kind, c.aliases, merged)
	for i, share := range deal(rows, c.buckets) {
		if len(share.Patients) > 0 {
			c.byBucket[i] = append(c.byBucket[i], share)
		}
	}
}

func (c *cutter) finish(days day.Range) (parcels []catalog.Parcel, files [][]byte, _ error) {
	for i, hashes := range c.buckets {
		header := bucket.ParcelHeader{Load: c.ticket.loadID(), Table: c.table.Position, Hashes: hashes, Days: days}
		file, err := bucket.EncodeParcel(c.table, header, c.byBucket[i])
		if err != nil {
			return nil, nil, err
		}
		parcels, files = append(parcels, catalog.Parcel{FirstHash: hashes.First, LastHash: hashes.Last, Days: days}), append(files, file)
	}
	return parcels, files, nil
}

// checkFutureDay guards against a mistyped --to. A day can't be taken back, and analysts could spend its budget before its visits exist.
// Under days_ahead it goes by no row, since analysts see which days exist: see journal/holding-one-patient.md.
func (t ticket) checkFutureDay(dataset *catalog.Dataset, rows bucket.DayRows) error {
	table := t.table(dataset)
	of, today, ahead := rows.Day, table.Day.Today(), table.Files.DaysAhead
	if of <= today {
		return nil
	}
	switch _, missing := dataset.Version(day.Range{First: of, Last: of}); {
	case missing == nil:
	case ahead == nil && len(rows.Patients) == 0:
		return stop(apitypes.CodeFutureDay, "%s is after today (%s) and the file has no rows on it; check --to, since a loaded day can't be taken back", of, today)
	case ahead != nil && of > today+day.Day(*ahead):
		return stop(apitypes.CodeFutureDay, "%s is after today (%s) by more than the days_ahead of %s, which is %d; check --to, since a loaded day can't be taken back. "+
			`If its files do reach that far, raise the setting with "ration dataset update"`, of, today, table.Name, *ahead)
	}
	return nil
}

// deal gives each bucket the rows of its patients, in their order. It takes each column from rows as it goes, so that they are not held twice.
func deal(rows bucket.DayRows, buckets []bucket.Range) []bucket.DayRows {
	positions, usual := make([][]int32, len(buckets)), len(rows.Patients)/len(buckets)
	for i := range positions {
		positions[i] = make([]int32, 0, usual+usual/8)
	}
	for row, patient := range rows.Patients {
		guess, _ := bits.Mul64(patient, uint64(len(buckets))) // buckets are about equally wide
		i := int(guess)
		for patient < buckets[i].First {
			i--
		}
		for patient > buckets[i].Last {
			i++
		}
		positions[i] = append(positions[i], int32(row))
	}
	shares := make([]bucket.DayRows, len(buckets))
	for i, own := range positions {
		shares[i] = rowsAt(bucket.DayRows{Day: rows.Day, Rows: column.Rows{Patients: rows.Patients}, Keys: rows.Keys}, own)
	}
	for c, codes := range rows.Codes {
		rows.Codes[c] = nil
		for i, own := range positions {
			shares[i].Codes = append(shares[i].Codes, pick(codes, own))
		}
	}
	return shares
}

func rowsAt(rows bucket.DayRows, positions []int32) bucket.DayRows {
	picked := bucket.DayRows{Day: rows.Day, Rows: column.Rows{Patients: pick(rows.Patients, positions)}}
	for _, codes := range rows.Codes {
		picked.Codes = append(picked.Codes, pick(codes, positions))
	}
	if rows.Keys != nil {
		picked.Keys = pick(rows.Keys, positions)
	}
	return picked
}

func pick[T any](values []T, positions []int32) []T {
	picked := make([]T, len(positions))
	for i, position := range positions {
		picked[i] = values[position]
	}
	return picked
}
