package segmentstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/store/segmentstore/segmentstorepb"
)

// A lost file may only be on a disk that is mounted late, so the store waits for it. Once a steward loads one of its days
// again, a checkpoint gives the file up. That checkpoint marks the file's days as lost, until loads have replaced them all.

func (a *availability) hasLostFiles(dataset *catalog.Dataset) bool {
	return slices.ContainsFunc(bucketsOf(dataset), func(b bucketID) bool { return len(a.doubts.of(bucketKey{dataset.ID, b}).lost) > 0 })
}

func (mc *manifestCache) hasGivenUpDays(dataset *catalog.Dataset, b bucketID) bool {
	return slices.ContainsFunc(checkpointsOf(dataset), func(checkpoint *catalog.Checkpoint) bool {
		m := mc.knownManifest(dataset.ID, checkpoint, b)
		return m != nil && len(m.givenUp) > 0
	})
}

// FindsAllFiles reports whether some node has each file of a dataset's newest rows. The Dataset value may be of a history that the catalog has lost.
func (f *fetcher) FindsAllFiles(ctx context.Context, dataset *catalog.Dataset) bool {
	if dataset.KeepsBlocks() {
		return false
	}
	p := f.placementOf(f.view(), dataset)
	return !f.anyNewestFiles(ctx, dataset, func(b bucketID, keys []key, isComplete bool) bool {
		return !isComplete || len(f.locate(ctx, p, b, keys)) < len(setOf(keys))
	})
}

// CopyAllFiles replicates those files of a dataset's newest rows that have too few copies. The Dataset value may be of a lost history.
func (f *fetcher) CopyAllFiles(ctx context.Context, dataset *catalog.Dataset) (err error) {
	p := f.placementOf(f.view(), dataset)
	f.anyNewestFiles(ctx, dataset, func(b bucketID, keys []key, isComplete bool) bool {
		if !isComplete {
			err = errNoCopy
		}
		// The manifest comes before its files, as it must, since a node keeps only those that one names.
		nodes := namedBy(dataset.ID, f.askEach(ctx, p.keepers(b), about(segmentstorepb.FileRequest_RENEW, b, keys...)))
		for _, k := range keys {
			if err == nil && !p.Survives(nodes[k]) {
				err = f.copyFile(ctx, dataset, b, k)
			}
		}
		return err != nil
	})
	return err
}

func (f *fetcher) copyFile(ctx context.Context, dataset *catalog.Dataset, b bucketID, k key) error {
	data, err := f.localDisk.localFiles.read(k)
	if err != nil {
		data, err = f.download(ctx, dataset, b, liveFile{key: k})
	}
	if err != nil {
		return err
	}
	return f.replicate(ctx, dataset, b, k, data)
}

// mayHaveAllFiles is FindsAllFiles, but takes a silent node to have every file.
func (f *fetcher) mayHaveAllFiles(ctx context.Context, dataset *catalog.Dataset) bool {
	everyone := slices.Collect(maps.Keys(f.view().Peers()))
	return !f.anyNewestFiles(ctx, dataset, func(b bucketID, keys []key, _ bool) bool {
		replies := f.askEach(ctx, everyone, about(segmentstorepb.FileRequest_SEEK, b, keys...))
		return len(replies) == len(everyone) && len(namedBy(dataset.ID, replies)) < len(setOf(keys))
	})
}

// anyNewestFiles reports whether the files of some bucket's newest rows pass a test. Their list is complete if the manifest could be read.
func (f *fetcher) anyNewestFiles(ctx context.Context, dataset *catalog.Dataset, pass func(b bucketID, keys []key, isComplete bool) bool) bool {
	defer f.localDisk.localFiles.beginTask()()
	newest := *dataset
	newest.Held, newest.Storage = nil, &catalog.Storage{Oldest: dataset.Storage.Newest, Newest: dataset.Storage.Newest}
	return slices.ContainsFunc(bucketsOf(dataset), func(b bucketID) bool {
		err := f.learnManifests(ctx, &newest, b)
		files, isComplete := f.manifestCache.liveFiles(&newest, b)
		return len(files) > 0 && pass(b, keysOf(files), isComplete && err == nil)
	})
}

// unconfirmedError is ErrUnavailable in words that also fit if every node is up.
type unconfirmedError struct{}

func (unconfirmedError) Unwrap() error { return ErrUnavailable }
func (unconfirmedError) Error() string {
	return "some of the dataset's rows are lost, or only on nodes that can't be reached, so nothing was changed"
}

// ConfirmFiles must pass before a change that later files would follow from, and that reads none. After an unnoticed
// rollback the rows may be only in a lost history's files, and such a change would keep the catalog from regaining them.
func (f *fetcher) ConfirmFiles(ctx context.Context, id uint32) error {
	return persist(ctx, func() error {
		view := f.view()
		if dataset := view.DatasetByID(id); view.Vault != nil || dataset.KeepsBlocks() || f.FindsAllFiles(ctx, dataset) {
			return nil
		}
		return unconfirmedError{}
	})
}

var errMayRegain = errors.New("some of the dataset's files are out of reach, and are not known to be lost")

// accountForFiles does for a bucket's next load or checkpoint what ConfirmFiles does for other changes.
// But it also passes if every node says that it can't regain the files.
func (f *fetcher) accountForFiles(ctx context.Context, dataset *catalog.Dataset, b bucketID, at point) error {
	view := f.view()
	if view.Vault != nil {
		return nil
	}
	absent := f.manifestCache.allNeeds(dataset, b, at)
	nodes := f.locate(ctx, f.placementOf(view, dataset), b, keysOf(absent))
	if !slices.ContainsFunc(absent, func(file liveFile) bool { return nodes[file.key] == nil }) {
		return nil
	}
	everyone := slices.Collect(maps.Keys(view.Peers()))
	if len(f.askEach(ctx, everyone, &fileRequest{Verb: segmentstorepb.FileRequest_CONFIRM_LOSS, Dataset: dataset.ID})) < len(everyone) {
		return errMayRegain
	}
	return nil
}

func (f *fetcher) confirmLoss(ctx context.Context, dataset uint32) error {
	if f.config.Catalog.MayRegain(ctx, dataset, f.mayHaveAllFiles) {
		return errMayRegain
	}
	return ctx.Err()
}

// allNeeds returns the files that a bucket's rows depend on, and that this node lacks.
func (mc *manifestCache) allNeeds(dataset *catalog.Dataset, b bucketID, at point) []liveFile {
	absent, _ := mc.needs(dataset, b, at, day.Range{First: day.Undated, Last: dataset.Newest})
	return absent
}

// lacksRetiredRecord reports whether the record of who was kept on retired days is lost. No job reads it, but loads do.
func (a *availability) lacksRetiredRecord(dataset *catalog.Dataset) bool {
	return dataset.Retired != nil && a.needsLostFile(dataset, day.Range{First: dataset.Oldest, Last: *dataset.Retired})
}

// lostDays returns the loaded days on which a new job could never be answered, the retired ones if they stop loads, and those of lost held loads.
func (a *availability) lostDays() (lost []LostDays) {
	for _, dataset := range datasetsOf(a.view()) {
		if a.lacksRetiredRecord(dataset) {
			lost = append(lost, LostDays{Dataset: dataset.Schema.Name, Days: day.Range{First: dataset.Oldest, Last: *dataset.Retired}})
		}
		var days []day.Range
		for _, span := range dataset.Stored() {
			days = a.appendLost(days, dataset, day.Range{First: span.From, Last: span.To})
		}
		for _, joined := range days {
			lost = append(lost, LostDays{Dataset: dataset.Schema.Name, Days: joined})
		}
		lost = append(lost, a.lostHeldLoads(dataset)...)
	}
	return lost
}

// appendLost finds the lost ones among some days by halving.
func (a *availability) appendLost(lost []day.Range, dataset *catalog.Dataset, days day.Range) []day.Range {
	switch last := len(lost) - 1; {
	case !a.needsLostFile(dataset, days):
		return lost
	case days.Len() > 1:
		middle := days.First + day.Day(days.Len()/2)
		lost = a.appendLost(lost, dataset, day.Range{First: days.First, Last: middle - 1})
		return a.appendLost(lost, dataset, day.Range{First: middle, Last: days.Last})
	case last >= 0 && lost[last].Last+1 == days.First:
		lost[last].Last = days.Last
		return lost
	}
	return append(lost, days)
}

// lostFiles returns the lost files of each bucket that still needs one.
func (a *availability) lostFiles(dataset *catalog.Dataset) map[bucketID][]key {
	files := map[bucketID][]key{}
	for _, b := range bucketsOf(dataset) {
		lost := a.doubts.of(bucketKey{dataset.ID, b}).lost
		if len(lost) == 0 {
			continue
		}
		if slices.ContainsFunc(a.manifestCache.allNeeds(dataset, b, headOf(dataset)), func(file liveFile) bool { return lost[file.key] }) {
			files[b] = slices.Collect(maps.Keys(lost))
		}
	}
	return files
}

// replacesLostFiles reports whether a load brings a lost day again, or the erased patients.
func (a *availability) replacesLostFiles(dataset *catalog.Dataset, load catalog.Load) bool {
	if load.Kind == bucket.Erase {
		return load.Restore == bucket.RestoreAll
	}
	if load.Kind != bucket.ReplaceAll && load.Kind != bucket.Prepare {
		return false
	}
	if load.Restore != "" && a.lacksRetiredRecord(dataset) {
		return true // no load can name those days
	}
	return slices.ContainsFunc(dataset.Stored(), func(span apitypes.Span) bool {
		return overlap(span.Days(), load.Days) && a.needsLostFile(dataset, span.Days().Intersect(load.Days))
	})
}

// GiveUpLostFiles makes a checkpoint without the dataset's lost files, if a load is to replace what one of them held.
// That can't be undone, so it is only for a load whose trial has passed every guard.
func (s *Store) GiveUpLostFiles(ctx context.Context, id uint32, load catalog.Load) error {
	view := s.view()
	dataset := view.DatasetByID(id)
	how := sealing{version: headOf(dataset).version, lost: s.lostFiles(dataset)}
	if len(how.lost) == 0 || !s.replacesLostFiles(dataset, load) {
		return nil
	}
	next, err := s.seal(ctx, view, dataset, how)
	if err == nil {
		err = s.config.Catalog.CommitStorage(ctx, dataset, catalog.Storage{Oldest: dataset.Storage.Oldest, Newest: next}, view.Version)
	}
	if err != nil {
		return fmt.Errorf("%w to give up the lost days: %w", ErrUnavailable, err)
	}
	return nil
}

// stateWithout returns a bucket's state at a point, as it would be if some files were given up, and the manifest that it builds on.
func (s *Store) stateWithout(ctx context.Context, dataset *catalog.Dataset, b bucketID, at point, lost []key) (base *manifest, state *bucket.State, err error) {
	base = emptyManifest(b)
	if !slices.Contains(lost, manifestFileOf(dataset.ID, at.base, b).key) {
		if base, err = s.manifestOf(ctx, dataset, at.base, b); err != nil {
			return nil, nil, err
		}
	}
	if err := s.accountForFiles(ctx, dataset, b, at); err != nil {
		return nil, nil, err
	}
	if len(lost) > 0 {
		state, err = s.withoutLost(s.filesOf(ctx, dataset, b, base), at, setOf(lost))
	} else {
		state, err = s.stateAt(ctx, dataset, b, at)
	}
	return base, state, err
}

// withoutLost returns a bucket's state at a point, in which the days that need some lost files are marked as lost.
// What a load keeps depends on all that came before it. So if one needs a lost file, its days and those of all later loads are lost too.
func (s *Store) withoutLost(files *bucketFiles, at point, lost map[key]bool) (*bucket.State, error) {
	dataset, revision := files.dataset, files.dataset.SchemaAsOf(at.version)
	state, version, loads := files.base.state, at.base.Version, at.loads(dataset)
	lacksManifest := lost[manifestFileOf(dataset.ID, at.base, files.bucket).key]
	if lacksManifest {
		state = bucket.Unknown(files.bucket.hashes(), dataset.HasErasedSince(0))
	}
	for ; len(loads) > 0 && !lacksManifest; loads = loads[1:] {
		next, err := s.stateAt(files.ctx, dataset, files.bucket, point{at.base, loads[0].Version})
		if err == nil {
			next, err = next.Merge(files)
		}
		if unfound, ok := errors.AsType[unfoundError](err); ok && lost[unfound.key] {
			break
		}
		if err != nil {
			return nil, err
		}
		state, version = next, loads[0].Version
	}
	var loaded []day.Range
	for _, span := range dataset.AsOf(version).Stored() {
		loaded = append(loaded, day.Range{First: span.From, Last: span.To})
	}
	var later []bucket.Load
	// Retired days can lose their record too. Retiring them again settles whom they count against.
	if spans := dataset.AsOf(version).Spans(); len(spans) > 0 && spans[0].Load.Retires() {
		again := bucketLoad(dataset, at.version, files.bucket, *spans[0].Load)
		again.Stamp ^= dataset.History(at.version) // so that no file gets an earlier name if its rows are unchanged
		loaded, later = append(loaded, again.Days), append(later, again)
	}
	for _, load := range loads {
		later = append(later, bucketLoad(dataset, at.version, files.bucket, load))
	}
	files.parcels = parcelsOf(dataset.ID, files.bucket, loads...)
	isLost := func(name bucket.Name) bool {
		return lost[key{name: name, dataset: dataset.ID}] ||
			slices.ContainsFunc(files.parcels, func(parcel liveFile) bool { return parcel.name == name && lost[parcel.key] })
	}
	left, err := state.Lose(revision, loaded, later, isLost, files)
	if err != nil || !revision.Tables[0].ReservesShapes {
		return left, err
	}
	return left.Recounted(revision, dataset.Storage.Losses+1, dataset.History(at.version), files)
}
