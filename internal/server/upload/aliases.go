package upload

import (
	"ration/internal/bucket"
	"ration/internal/catalog"
)

// followMerges gives an upload's rows of merged IDs to the kept ones, and notes each pair that it uses.
//
// A table of patients has one row of a person from each source, whose key is their ID. Where the upload has several, all but one keep their
// old IDs, so that the buckets leave them out. A deletion there doesn't follow either: a sender may well delete the record that it has merged away.
func followMerges(rows *bucket.DayRows, kind bucket.Kind, aliases *catalog.Aliases, used map[uint64]uint64) {
	index := aliases.Index()
	if len(index) == 0 || rows.Day == bucket.Undated && kind == bucket.Delete {
		return
	}
	if rows.Day == bucket.Undated {
		index = standInsAmong(rows.Patients, index)
	}
	for row, patient := range rows.Patients {
		if kept, isMerged := index[patient]; isMerged {
			if rows.Patients[row], used[patient] = kept, kept; rows.Day == bucket.Undated {
				rows.Keys[row] = kept
			}
		}
	}
}

// standInsAmong returns the part of an index that has, for each kept ID that some patients lack, the lowest of its old IDs among them.
func standInsAmong(patients []uint64, index map[uint64]uint64) map[uint64]uint64 {
	lowest := map[uint64]uint64{}
	for _, patient := range patients {
		if kept, isMerged := index[patient]; isMerged {
			if other, isFound := lowest[kept]; !isFound || patient < other {
				lowest[kept] = patient
			}
		}
	}
	for _, patient := range patients {
		delete(lowest, patient)
	}
	standIns := map[uint64]uint64{}
	for kept, patient := range lowest {
		standIns[patient] = kept
	}
	return standIns
}
