package catalog

import (
	"slices"

	"ration/internal/bucket"
	"ration/internal/schema"
)

// A withdrawal is a load that only takes rows away: an erasure of patients, or a retirement of days.
// It gives its loaded days a new version, and changes nothing else about them. journal/erasure.md has the argument.

// withdrawalNames has the kinds under which auditors see withdrawals.
var withdrawalNames = map[bucket.Kind]string{bucket.Erase: "erase", bucket.Retire: "retire"}

func (d *Dataset) noteWithdrawal(load Load) {
	if d.Withdrawn = load.Version; load.Kind == bucket.Erase {
		d.erased = load.Version
	}
}

// MayHaveLostErasures reports whether lost files were given up since the last erasure. A list of erased patients may have been among them.
func (d *Dataset) MayHaveLostErasures() bool { return d.erased != 0 && d.Storage.gaveUp > d.erased }

// RevisionsUpTo returns each schema that the dataset has had by a version, the newest first.
func (d *Dataset) RevisionsUpTo(version uint64) (revisions []*schema.Dataset) {
	if d.Revision <= version {
		revisions = append(revisions, d.Schema)
	}
	for _, older := range slices.Backward(d.earlier) {
		if older.version <= version {
			revisions = append(revisions, older.schema)
		}
	}
	return revisions
}
