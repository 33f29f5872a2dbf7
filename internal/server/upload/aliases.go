package upload

import (
	"slices"

	"ration/internal/bucket"
	"ration/internal/catalog"
)

// followMerges gives an upload's rows of merged IDs to the kept ones, and notes each pair that it uses.
func followMerges(rows *bucket.DayRows, kind bucket.Kind, aliases *catalog.Aliases, used map[uint64]uint64) {
	index := aliases.Index()
	if len(index) == 0 {
		return
	}
	follows := func(int) bool { return true }
	if rows.Day == bucket.Undated {
		dropOutranked(rows, kind, aliases)
		follows = keyByOrigin(rows, kind, aliases)
	}
	for row, patient := range rows.Patients {
		kept, isMerged := index[patient]
		if isMerged && follows(row) {
			rows.Patients[row], used[patient] = kept, kept
		} else if isMerged {
			rows.Keys[row] = patient // which no stored row has
		}
	}
}

// dropOutranked removes the rows of a held table of patients that have followed an earlier merge, and now lose.
// They no longer have their own IDs, by which the buckets could leave them out.
func dropOutranked(rows *bucket.DayRows, kind bucket.Kind, aliases *catalog.Aliases) {
	if !slices.ContainsFunc(rows.Keys, bucket.IsOldIDsKey) {
		return
	}
	tried := *rows
	follows := keyByOrigin(&tried, kind, aliases)
	var staying []int32
	for row, key := range rows.Keys {
		if !bucket.IsOldIDsKey(key) || follows(row) {
			staying = append(staying, int32(row))
		}
	}
	*rows = rowsAt(*rows, staying)
}

// keyByOrigin gives the rows of a table of patients the keys that say which IDs they came under, and returns which are to follow their merges.
// A source has one row of a person. So where it sends several, all but one keep their old IDs, and the buckets leave them out.
func keyByOrigin(rows *bucket.DayRows, kind bucket.Kind, aliases *catalog.Aliases) (follows func(row int) bool) {
	rows.Keys = slices.Clone(rows.Keys) // which may be the patients themselves
	type claim struct {
		catalog.Origin
		patient uint64
	}
	best := map[uint64]claim{} // by the kept ID
	for row, patient := range rows.Patients {
		kept := aliases.Kept(patient)
		if kept == patient && !aliases.IsKept(patient) {
			continue
		}
		own := claim{aliases.OriginOf(patient), patient}
		if bucket.IsOldIDsKey(rows.Keys[row]) { // the row is a held load's, and has followed a merge before
			own.Origin = catalog.Origin{Key: rows.Keys[row]}
		}
		rows.Keys[row] = own.Key
		other, isFound := best[kept]
		if !isFound || aliases.Ranks().Compare(own.Key, other.Key) > 0 || own.Key == other.Key && other.IsBorrowed && (!own.IsBorrowed || patient < other.patient) {
			best[kept] = own
		}
	}
	return func(row int) bool {
		patient := rows.Patients[row]
		if kind == bucket.Delete {
			return !aliases.OriginOf(patient).IsBorrowed
		}
		winner := best[aliases.Kept(patient)]
		return winner.patient == patient && winner.Key == rows.Keys[row]
	}
}
