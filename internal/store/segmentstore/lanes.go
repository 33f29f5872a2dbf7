package segmentstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lanes/compiled"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/segment"
	"ration/internal/store/scanning"
	"ration/internal/store/segmentstore/segmentstorepb"
	"ration/internal/store/slabstore"
)

// A holder builds a bucket's slabs once all loads are merged, and a job takes any whose state has the rows that it pinned.
// A node without such slabs is not ready for the job. So the job goes to a holder that has them, and has them built only as its last resort.

func (q *question) prepareForLanes() (err error) {
	for _, n := range slices.Concat(q.program.Root.All(), q.program.Anchors) {
		if n.Op == cohort.Read {
			q.addRead(q.schema.Tables[n.Table], n.Days)
		}
	}
	if q.result, err = q.program.Result(); err == nil {
		q.cost = q.result.Cost()
	}
	return err
}

// slabsOf returns what the question needs of a bucket.
func (g *gather) slabsOf(b bucketID) slabstore.Need {
	need := slabKeeper{g.store}.need(g.dataset, b, g.days, g.pinVersion)
	need.Reads = g.reads
	return need
}

// longestHold bounds AwaitSlabs, since a build may hang on a disk.
const longestHold = 10 * time.Second

// MustAwaitSlabs reports whether a job in lanes would need a build beside one that is under way, or one of those that keep failing.
func (s *Store) MustAwaitSlabs(id uint32, days day.Range) bool {
	if status := s.slabs.Status(); status.Building == 0 && status.Fault == nil {
		return false
	}
	return slices.ContainsFunc(slabKeeper{s}.needs(id, days), func(need slabstore.Need) bool { return s.slabs.IsBehind(need) || s.slabs.Fails(need) })
}

// FailsSlabs reports whether such a job would need one of the builds that keep failing on this node.
func (s *Store) FailsSlabs(id uint32, days day.Range) bool {
	return s.slabs.Status().Fault != nil && slices.ContainsFunc(slabKeeper{s}.needs(id, days), s.slabs.Fails)
}

// AwaitSlabs is for such a job, before its charge. It waits for the build that is under way. All jobs that waited so then pin the same
// load, and share one build. Otherwise a stream of loads would queue a build for each. It is false if no node can build some bucket's slabs.
func (s *Store) AwaitSlabs(ctx context.Context, id uint32, days day.Range) bool {
	holding, cancel := context.WithTimeout(ctx, longestHold)
	defer cancel()
	for _, need := range (slabKeeper{s}).needs(id, days) {
		if s.slabs.AwaitBuild(holding, need); s.slabs.Fails(need) && !(slabKeeper{s}).anyOtherBuilds(ctx, need.Bucket, days) {
			return false
		}
	}
	return true
}

// needs returns what a job that is charged now would need.
func (k slabKeeper) needs(id uint32, days day.Range) (needs []slabstore.Need) {
	dataset := k.view().DatasetByID(id)
	if dataset == nil || !dataset.OnSegments() {
		return nil
	}
	pin, _ := dataset.Version(days)
	for _, b := range bucketsOf(dataset) {
		needs = append(needs, k.need(id, b, days, pin))
	}
	return needs
}

// anyOtherBuilds asks the other nodes with a bucket's rows whether they have its slabs for some days, or can expect to build them.
func (k slabKeeper) anyOtherBuilds(ctx context.Context, b slabstore.Bucket, days day.Range) bool {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	view := k.view()
	p := k.placementOf(view, view.DatasetByID(b.Dataset))
	request := &segmentstorepb.ScanRequest{
		OnlySlabFault: true, Dataset: b.Dataset, Batches: []*segmentstorepb.Batch{{Buckets: []uint32{b.Bucket}}}, FirstDay: int32(days.First), LastDay: int32(days.Last),
	}
	return slices.ContainsFunc(p.ranking(bucketID(b.Bucket))[:max(p.Holders, p.Durable)], func(node transport.NodeID) bool {
		if node == k.self || !k.config.Network.Up(node) {
			return false
		}
		reply, err := k.callForScan(ctx, node, request)
		return err == nil && !reply.HasSlabFault
	})
}

func (k slabKeeper) serveFault(request *segmentstorepb.ScanRequest) bool {
	days := day.Range{First: day.Day(request.FirstDay), Last: day.Day(request.LastDay)}
	return slices.ContainsFunc(k.needs(request.Dataset, days), func(need slabstore.Need) bool {
		return len(request.Batches) > 0 && slices.Contains(request.Batches[0].Buckets, need.Bucket.Bucket) && k.slabs.Fails(need)
	})
}

// runInLanes is scanHere for a program in lanes.
func (g *gather) runInLanes(ctx context.Context, dataset *catalog.Dataset, at point, own batch) (skipped []batch, err error) {
	s, left, sets := g.store, batch{node: own.node, isUntouched: true}, make([]*slabstore.Set, len(own.buckets))
	var waits sync.WaitGroup
	for i, b := range own.buckets {
		need := g.slabsOf(b)
		acquire := func() {
			sets[i], _ = s.slabs.Acquire(ctx, need, func() (slabstore.Order, error) { return g.orderFor(ctx, dataset, b, at) }) // a failed build is logged
		}
		if s.slabs.Has(need) {
			acquire()
		} else if b.isOf(dataset) && (g.isLastResort || !g.isServed) {
			waits.Go(acquire)
		}
	}
	s.scansUnderWay.Add(-1) // a job that waits wants no core
	waits.Wait()
	s.scansUnderWay.Add(1)
	for i, set := range sets {
		if set == nil {
			left.buckets = append(left.buckets, own.buckets[i])
		} else {
			defer s.slabs.Release(set)
		}
	}
	if len(left.buckets) == len(own.buckets) {
		return []batch{left}, nil
	}
	job := slabstore.Job{Tables: g.schema.Tables, Program: g.program, Compile: compiled.For(dataset.Settings), IsPrivate: !compiled.IsShared(dataset.Settings)}
	partial := g.result.NewPartial()
	worked, err := s.slabs.Run(ctx, job, those(sets, func(set *slabstore.Set) bool { return set != nil }), partial)
	if errors.Is(err, slabstore.ErrUnusable) {
		return []batch{own}, nil
	} else if err != nil {
		return nil, err
	}
	return []batch{left}, g.addOwn(ctx, partial, worked)
}

// orderFor returns the build that a job needs. It first fetches the job's own segments, so that a job on lost days causes none.
func (g *gather) orderFor(ctx context.Context, dataset *catalog.Dataset, b bucketID, at point) (slabstore.Order, error) {
	s := g.store
	base, err := s.manifestOf(ctx, dataset, at.base, b)
	if err != nil {
		return slabstore.Order{}, err
	}
	if at.isDerived() {
		if head := headOf(dataset); head.base == at.base && lastLoadUpTo(dataset, g.days, head.version) == g.pinVersion {
			at = head // which serves more jobs
		}
		return slabKeeper{s}.order(dataset, b, at, g.days), nil
	}
	for table, days := range g.reads {
		parts, err := base.state.Segments(table, days)
		for i := 0; i < len(parts) && err == nil; i++ {
			if file, _ := parts[i].File(); !s.localFiles.has(key{name: file.Name, dataset: dataset.ID}) {
				_, err = s.filesOf(ctx, dataset, b, base).Read(file.Name)
			}
		}
		if err != nil {
			return slabstore.Order{}, err
		}
	}
	return slabKeeper{s}.order(dataset, b, at, g.days), nil
}

// slabKeeper decides which slabs a node should have, and gives their builds the rows.
type slabKeeper struct{ *Store }

// need is for any slabs whose last load of some days has a version.
func (k slabKeeper) need(id uint32, b bucketID, days day.Range, pin uint64) slabstore.Need {
	return slabstore.Need{Bucket: slabstore.Bucket{Dataset: id, Bucket: uint32(b)}, Agrees: func(state slabstore.State) bool {
		dataset := k.view().DatasetByID(id) // which is at least as new as any state here
		return state.Version >= pin && lastLoadUpTo(dataset, days, state.Version) == pin && dataset.History(state.Version) == state.History
	}}
}

// step begins the builds that are due, and drops the slabs that are not needed. A burst of loads has one checkpoint at its end, and so one build.
func (k slabKeeper) step() (pause time.Duration) {
	view, pause := k.view(), k.limits.round
	for _, dataset := range datasetsOf(view) {
		head := headOf(dataset)
		if k.limits.slabsOnDemand || dataset.Lanes() == nil || dataset.IsDeleted() || !dataset.HasDays() || head.isDerived() || k.isGrowing(dataset) {
			continue
		}
		p, reads := k.placementOf(view, dataset), allReads(slab.NewLayout(dataset.Schema.Tables, dataset.UnretiredDays()))
		for _, b := range bucketsOf(dataset) {
			if !slices.Contains(p.holders(b), k.self) {
				continue
			}
			m := k.knownManifest(dataset.ID, head.base, b)
			if m == nil || !k.localFiles.hasSegments(dataset.ID, m, reads) || !k.slabs.Prepare(k.order(dataset, b, head, dataset.UnretiredDays())) {
				pause = k.limits.round / 20
			}
		}
	}
	k.slabs.Sweep(func(state slabstore.State) slabstore.Fate { return k.fateOf(k.view(), state) })
	return pause
}

func (k slabKeeper) fateOf(view *catalog.View, state slabstore.State) slabstore.Fate {
	dataset, b := view.DatasetByID(state.Dataset), bucketID(state.Bucket.Bucket)
	switch {
	case dataset == nil || !dataset.OnSegments() || !b.isOf(dataset) || dataset.History(state.Version) != state.History:
		return slabstore.Drop
	case state.Version < dataset.Withdrawn && dataset.Storage.Oldest.Version >= dataset.Withdrawn:
		return slabstore.Drop
	case dataset.Lanes() == nil || dataset.IsDeleted() || !slices.Contains(k.placementOf(view, dataset).holders(b), k.self):
		return slabstore.Expire
	}
	return slabstore.Keep
}

// allReads returns the days that slabs have of each table.
func allReads(layout *slab.Layout) (reads []day.Range) {
	for table := range layout.Tables {
		reads = append(reads, layout.DaysOf(table))
	}
	return reads
}

// order is for a state that has at least some days.
func (k slabKeeper) order(dataset *catalog.Dataset, b bucketID, at point, needed day.Range) slabstore.Order {
	state := slabstore.State{Bucket: slabstore.Bucket{Dataset: dataset.ID, Bucket: uint32(b)}, Version: at.version, History: dataset.History(at.version)}
	return slabstore.Order{State: state, Open: func(ctx context.Context) (*slabstore.Rows, func(), error) {
		end := k.localFiles.beginTask()
		rows, err := k.rowsAt(ctx, dataset, b, at, needed)
		if err != nil {
			end()
		}
		return rows, end, err
	}}
}

// daysOfSlabs returns the days whose rows a state's slabs have, and those that they leave out.
//
// A job keeps its engine, though a load far from all others may since have made slabs too large. Only the job's own days are then built.
func daysOfSlabs(dataset *catalog.Dataset, ladder *shape.Ladder, version uint64, needed day.Range) (days day.Range, leftOut []day.Range) {
	days = dataset.AsOf(version).UnretiredDays()
	if slices.ContainsFunc(dataset.LoadsAfter(version), func(load catalog.Load) bool { return load.Retires() }) {
		days = dataset.AsOf(version).LoadedDays() // since AsOf takes no retirement back
	}
	if ladder.IsAffordable(days) {
		return days, nil
	}
	return needed, []day.Range{{First: days.First, Last: needed.First - 1}, {First: needed.Last + 1, Last: days.Last}}
}

// rowsAt waits for the ticks that hide the time of applying loads, as a scan does.
func (k slabKeeper) rowsAt(ctx context.Context, dataset *catalog.Dataset, b bucketID, at point, needed day.Range) (*slabstore.Rows, error) {
	ladder := shape.NewLadder(dataset.Schema)
	days, leftOut := daysOfSlabs(dataset, ladder, at.version, needed)
	layout := slab.NewLayout(dataset.Schema.Tables, days)
	reads := allReads(layout)
	base, err := k.manifestOf(ctx, dataset, at.base, b)
	if err != nil {
		return nil, err
	}
	// A checkpoint of this very state makes the node forget what it has applied, which must not be done all over again.
	merged := func() *catalog.Checkpoint {
		if now := k.view().DatasetByID(dataset.ID); at.isDerived() && now.OnSegments() && b.isOf(now) && now.Storage.Newest.Version == at.version {
			return now.Storage.Newest
		}
		return nil
	}
	deriving, end := scanning.WhileAdvancing(ctx, overtakenCheckInterval, func(context.Context) bool { return merged() == nil })
	defer end()
	shown := k.scannables(deriving, dataset, at, []bucketID{b}, reads)[b]
	if checkpoint := merged(); shown == nil && checkpoint != nil && k.awaitTick(ctx, shortTick) == nil {
		return k.rowsAt(ctx, k.view().DatasetByID(dataset.ID), b, point{checkpoint, at.version}, needed)
	} else if shown == nil {
		return nil, errors.New("the bucket's loads could not be applied")
	}
	tiers, err := k.shapeAt(ctx, dataset, b, at, ladder, days)
	if err != nil {
		return nil, err
	}
	rows := rowsOf(shown, k.filesOf(ctx, dataset, b, base), layout, tiers, leftOut)
	rows.Follows = func(tried slabstore.State) bool { return follows(dataset, at.version, tried) }
	return rows, nil
}

func rowsOf(shown *scannable, files *bucketFiles, layout *slab.Layout, tiers shape.Shape, leftOut []day.Range) *slabstore.Rows {
	rows := &slabstore.Rows{Layout: layout, Shape: tiers, Patients: int(shown.state.Numbers())}
	for table, days := range allReads(layout) {
		parts, lost := partsOf(shown.state, table, days)
		if !layout.Tables[table].IsUndated() {
			lost = append(lost, leftOut...)
		}
		segments := make([]slabstore.Segment, len(parts))
		for i, part := range parts {
			built := shown.built[segmentID{table, part.Days().First}]
			segments[i] = slabstore.Segment{Days: part.Days(), Open: func(withColumns bool) (*segment.Decoder, error) {
				if built != nil {
					return built.Decoder(withColumns)
				}
				return files.decoder(part, withColumns)
			}}
			if file, isWritten := part.File(); isWritten && built == nil {
				segments[i].Name, segments[i].SizeBytes = file.Name, file.SizeBytes
			}
		}
		rows.Segments, rows.Lost = append(rows.Segments, segments), append(rows.Lost, lost)
	}
	return rows
}

// partsOf returns a table's segments that have some days, and those of the days that are lost.
func partsOf(state *bucket.State, table int, days day.Range) (parts []*bucket.Part, lost []day.Range) {
	parts, err := state.Segments(table, days)
	for of := days.First; err != nil && of <= days.Last; of++ {
		one := day.Range{First: of, Last: of}
		if found, err := state.Segments(table, one); err != nil {
			lost = append(lost, one)
		} else {
			parts = append(parts, found...)
		}
	}
	return slices.Compact(parts), lost
}

// decoder reads just the sections that slabs need, and leaves the cache to scans. If the node's own copy is slow or damaged, it takes a whole file.
func (f *bucketFiles) decoder(part *bucket.Part, withColumns bool) (*segment.Decoder, error) {
	localFiles := f.store.localFiles
	if file, isWritten := part.File(); isWritten && !localFiles.lastReadWasSlow.Load() {
		stops := new(route)
		opened, err := (&reading{localFiles: localFiles, mostChecks: scanning.StallChecks}).openFile(f, file, stops)
		if err == nil {
			if decoder, err := opened.From(localFiles.uncached(stops.last.file)).Decoder(withColumns); err == nil {
				return decoder, nil
			}
		}
	}
	whole, err := part.Build(f)
	if err != nil {
		return nil, err
	}
	return whole.Decoder(withColumns)
}

func (s *localFiles) uncached(c *fileCopy) segment.ReadFunc {
	return func(offset, length int, check func([]byte) error) ([]byte, error) {
		piece, _, err := s.readPiece(c.key, int64(offset), int64(length))
		if err != nil {
			return nil, err
		}
		data := make([]byte, length) // which check may rewrite, while others share the piece
		copy(data, piece)
		if err := check(data); err != nil {
			return nil, s.noteDamage(c, err)
		}
		return data, nil
	}
}
