package segmentstore

import (
	"slices"

	"ration/internal/catalog"
)

// This file alone says which files of rows a catalog needs. Repair, hand-overs, the status, the vault's
// backfill, watch and scrub, the drill and the cleaners all ask it, so a new kind of file is added only here.

// namedFiles returns the files of a bucket that the catalog itself names. Its manifests list the others.
func namedFiles(dataset *catalog.Dataset, b bucketID) []liveFile {
	files := parcelsOf(dataset.ID, b, dataset.LoadsWithFiles()...)
	for _, checkpoint := range checkpointsOf(dataset) {
		if checkpoint.Number > 0 {
			files = append(files, manifestFileOf(dataset.ID, checkpoint, b))
		}
	}
	return files
}

// liveFiles lists a bucket's live files. The list is complete only if its manifests are in memory.
func (mc *manifestCache) liveFiles(dataset *catalog.Dataset, b bucketID) (files []liveFile, isComplete bool) {
	files, isComplete = namedFiles(dataset, b), true
	for _, checkpoint := range checkpointsOf(dataset) {
		if m := mc.knownManifest(dataset.ID, checkpoint, b); m != nil {
			files = append(files, m.files...)
		} else {
			isComplete = false
		}
	}
	listed := make(map[liveFile]bool, len(files))
	return those(files, func(file liveFile) bool {
		isNew := !listed[file]
		listed[file] = true
		return isNew
	}), isComplete
}

// lostWith says what would be lost with a live file.
func lostWith(dataset *catalog.Dataset, file liveFile) LostDays {
	lost := LostDays{Dataset: dataset.Schema.Name, Days: dataset.LoadedDays()}
	if held := dataset.Held.WithID(file.owner); file.kind == parcelFile && held.KeepsRows(dataset) {
		lost.Days, lost.Held = held.Days, held.Version
	} else if file.days.Len() > 0 {
		lost.Days = lost.Days.Intersect(file.days)
	}
	return lost
}

// lostHeldLoads returns those that can never be accepted.
func (a *availability) lostHeldLoads(dataset *catalog.Dataset) (lost []LostDays) {
	for _, b := range bucketsOf(dataset) {
		for k := range a.doubts.of(bucketKey{dataset.ID, b}).lost {
			if load := lostWith(dataset, liveFile{key: k}); load.Held != 0 && !slices.Contains(lost, load) {
				lost = append(lost, load)
			}
		}
	}
	return lost
}
