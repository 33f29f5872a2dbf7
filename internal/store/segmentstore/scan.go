package segmentstore

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/admission"
	"ration/internal/bug"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
	"ration/internal/store/scanning"
	"ration/internal/store/segmentstore/segmentstorepb"
)

// A question is what a scan asks of each bucket: a plain scan of one table, or a program over each patient's rows.
type question struct {
	scan    *scan.Scan
	schema  *schema.Dataset  // that it was checked against
	table   int              // of a plain scan
	scanner *segment.Scanner // likewise
	steady  *segment.Scanner // likewise, if it may be steady
	even    *segment.Scanner // or even
	program *cohort.Program  // nil for a plain scan
	cohort  *cohort.Checked  // nil for a program in lanes too

	result *scan.Checked // whose partial results add up across buckets
	cost   scan.Cost
	// reads has the days that are read of each table, and days is the range that spans them all.
	reads []day.Range
	days  day.Range

	counters []rowCounter // one for each of reads
}

func plainQuestion(revision *schema.Dataset, table int, spec *scan.Scan) (q *question, err error) {
	if table >= len(revision.Tables) {
		return nil, errors.New("the dataset has no such table")
	}
	q = &question{scan: spec, schema: revision, table: table, days: spec.Days, reads: append(slices.Repeat([]day.Range{noDays}, table), spec.Days)}
	if q.result, err = scan.Check(revision.Tables[table], spec); err != nil {
		return nil, err
	}
	q.cost, q.scanner = spec.Cost(), segment.NewScanner(q.result)
	if q.followsPatients() {
		q.addCounters(revision, spec.Shift(revision.Tables[table]))
	} else if !privacy.IsBrief(spec.Jitter) {
		q.steady, q.even = segment.NewSteadyScanner(q.result), segment.NewEvenScanner(q.result)
	}
	return q, nil
}

func cohortQuestion(revision *schema.Dataset, program *cohort.Program) (q *question, err error) {
	q = &question{scan: program.Scan, schema: revision, program: program, days: noDays, reads: slices.Repeat([]day.Range{noDays}, len(revision.Tables))}
	if program.Scan.InLanes() {
		return q, q.prepareForLanes()
	}
	if q.cohort, err = cohort.Check(revision.Tables, program); err != nil {
		return nil, err
	}
	q.result, q.cost = q.cohort.Result(), q.cohort.Result().Cost()
	for _, reading := range q.cohort.Readings() {
		q.addRead(reading.Table, reading.Days)
	}
	q.addCounters(revision, q.cohort.Shift(revision.Unit.MostDays(q.days.Len())))
	return q, nil
}

func (q *question) addRead(table *schema.Schema, days day.Range) {
	if q.reads[table.Position] = spanning(q.reads[table.Position], days); !table.IsUndated() {
		q.days = spanning(q.days, days)
	}
}

func spanning(a, b day.Range) day.Range {
	switch {
	case a.Len() == 0:
		return b
	case b.Len() == 0:
		return a
	}
	return day.Range{First: min(a.First, b.First), Last: max(a.Last, b.Last)}
}

// Scan returns the exact result of a scan of one table, over the loads and under the schema of this Dataset value.
// It counts each bucket exactly once, or fails: with ErrUnavailable, because the context has ended or may queue
// no longer, or because the scan is invalid. Its work counts against the context's user, on every node.
func (s *Store) Scan(ctx context.Context, dataset *catalog.Dataset, table int, spec *scan.Scan) (*scan.Partial, error) {
	q, err := s.questions.plain(dataset.Schema, table, spec)
	if err != nil {
		return nil, err
	}
	return s.answer(ctx, dataset, q)
}

// Run is Scan for a program.
func (s *Store) Run(ctx context.Context, dataset *catalog.Dataset, program *cohort.Program) (*scan.Partial, error) {
	q, err := s.programQuestion(ctx, dataset.Schema, program)
	if err != nil {
		return nil, err
	}
	return s.answer(ctx, dataset, q)
}

func (s *Store) programQuestion(ctx context.Context, revision *schema.Dataset, program *cohort.Program) (*question, error) {
	encoded, err := program.MarshalBinary()
	if err != nil {
		return nil, err
	}
	return s.compile(ctx, revision, program, len(encoded))
}

// compile is cohortQuestion in the time of the context's user. A program with long lists of codes takes milliseconds.
func (s *Store) compile(ctx context.Context, revision *schema.Dataset, program *cohort.Program, encodedBytes int) (q *question, err error) {
	const byteTime = 30 * time.Nanosecond
	ended := s.config.Admission.Cores.Compute(ctx, time.Duration(encodedBytes)*byteTime, func() { q, err = cohortQuestion(revision, program) })
	return q, errors.Join(ended, err)
}

func (s *Store) answer(ctx context.Context, pinned *catalog.Dataset, q *question) (*scan.Partial, error) {
	defer s.gathers.begin()()
	g := &gather{store: s, question: q, first: q, dataset: pinned.ID, revision: pinned.Revision}
	if last := pinned.LastLoad(q.days); last != nil {
		g.pinVersion, g.pinHistory = last.Version, last.History
	}
	unanswered, err := g.collect(ctx, bucketsOf(pinned))
	if err == nil {
		unanswered, err = g.collectThroughOthers(ctx, unanswered)
	}
	if err == nil && len(unanswered) > 0 {
		if g.isLastResort = true; g.scan.InLanes() {
			admission.StepAside(ctx)
		}
		unanswered, err = g.collect(ctx, unanswered)
	}
	if err != nil {
		return nil, err
	}
	admission.NoteQueue(ctx, g.longestQueue)
	for _, b := range unanswered {
		s.distrust(bucketKey{pinned.ID, b})
	}
	if len(unanswered) > 0 {
		return nil, errNoCopy
	}
	return g.total, nil
}

func (s *Store) serveScan(ctx context.Context, from transport.NodeID, payload []byte) (_ []byte, err error) {
	defer bug.Catch(&err)
	request := new(segmentstorepb.ScanRequest)
	if err := proto.Unmarshal(payload, request); err != nil {
		return nil, err
	}
	s.standings.Seen(from)
	ctx = admission.For(ctx, request.User)
	reply := new(segmentstorepb.ScanReply)
	if request.OnlyProgress || request.IsOffer {
		reply.ScansPerCore = s.queueFor(request)
	}
	switch {
	case request.OnlyProgress:
		reply.IdleMillis, reply.IsWaiting = s.progress.Idle().Milliseconds(), s.peers.AnyFlying()
		for i := 1; i < len(request.Batches); i++ {
			s.expect(request.Batches[i : i+1])
		}
	case request.OnlySlabFault:
		reply.HasSlabFault = slabKeeper{s}.serveFault(request)
	case reply.ScansPerCore > 0: // which declines the offer
	case s.gathers.isStopping.Load():
		reply = skipAll(request, true)
	case len(request.Batches) == 1 && request.Batches[0].IsDispatched:
		reply = s.dispatch(ctx, request)
	default:
		if reply, err = s.serveBatches(ctx, request); err != nil {
			return nil, err
		}
	}
	reply.Scans, reply.Cores, reply.Slowness = s.scansUnderWay.Load(), int64(s.config.Admission.Cores.Count()), s.progress.Slowness()
	return proto.Marshal(reply)
}

// serveBatches scans a request's first batch, and passes the others on.
func (s *Store) serveBatches(ctx context.Context, request *segmentstorepb.ScanRequest) (*segmentstorepb.ScanReply, error) {
	g, err := s.gatherFor(ctx, request)
	if err != nil {
		return nil, err
	}
	// The caller of too large a scan has more memory. As a last resort it fetches the files.
	if g.cost.Cells > scanning.MostCells(s.config.Admission) {
		return skipAll(request, true), nil
	}
	defer s.gathers.begin()()
	role := admission.Scanning
	if len(request.Batches) > 1 {
		role = admission.Relaying
	}
	giant, err := s.config.Admission.TakeGiant(ctx, role, s.ScanBytes(g.cost))
	if err != nil {
		return nil, err
	}
	defer giant.Release()
	batches := decodeBatches(request.Batches)
	if len(batches) > 0 && !batches[0].isDispatched {
		batches[0].substitutes = nil // since this node was chosen
	}
	skipped, err := g.run(ctx, batches, 1)
	if errors.Is(err, errCold) {
		reply := skipAll(request, true)
		reply.IsCold = true
		return reply, nil
	} else if err != nil {
		return nil, err
	}
	reply := &segmentstorepb.ScanReply{Skipped: encodeBatches(skipped), WorkedMicros: g.worked.Microseconds(), LongestQueue: g.longestQueue, CatalogVersion: s.view().Version}
	if g.total != nil {
		if err := s.overCells(ctx, g.cost, func() (err error) {
			reply.Partial, err = g.total.MarshalBinary()
			return err
		}); err != nil {
			return nil, err
		}
	}
	return reply, nil
}

// gatherFor reads another node's request. It fails unless this node's catalog has the very loads that were pinned.
func (s *Store) gatherFor(ctx context.Context, request *segmentstorepb.ScanRequest) (*gather, error) {
	dataset, err := s.awaitDataset(ctx, request.Dataset, request.CatalogVersion)
	if err != nil {
		return nil, err
	}
	revision := dataset.SchemaAt(request.Revision)
	if revision == nil || dataset.History(request.PinVersion) != request.PinHistory {
		return nil, errOtherHistory
	}
	g := &gather{
		store: s, dataset: dataset.ID, revision: request.Revision, pinVersion: request.PinVersion, pinHistory: request.PinHistory,
		isLastResort: request.LastResort, isServed: true, onlyIfWarm: request.OnlyIfWarm,
	}
	if spec, program := new(scan.Scan), new(cohort.Program); len(request.Program) > 0 {
		if err = program.UnmarshalBinary(request.Program); err == nil {
			g.question, err = s.compile(ctx, revision, program, len(request.Program))
		}
	} else if err = spec.UnmarshalBinary(request.Scan); err == nil {
		g.question, err = plainQuestion(revision, int(request.Table), spec)
	}
	return g, err
}

// overCells runs work that passes once over a result's cells, such as merging or encoding it.
func (s *Store) overCells(ctx context.Context, cost scan.Cost, work func() error) (err error) {
	const cellTime = 5 * time.Nanosecond
	ended := s.config.Admission.Cores.Compute(ctx, time.Duration(cost.Cells)*cellTime, func() { err = work() })
	return errors.Join(ended, err)
}
