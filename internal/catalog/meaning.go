package catalog

import (
	"slices"

	"ration/internal/schema"
)

// What a query's text means follows from the datasets and their schemas alone. So it can change only
// when a dataset is created, updated or deleted. journal/one-meaning.md says what rests on that.

// Meanings returns the version of the last such change. Views that agree on it read every text alike.
func (v *datasetList) Meanings() (version uint64) {
	for _, d := range v.datasets {
		version = max(version, d.Created, d.Revision, d.Deleted)
	}
	return version
}

// MeaningsHaveChanged reports whether some text may have meant something else before.
func (v *datasetList) MeaningsHaveChanged() bool {
	return len(v.datasets) > 1 || slices.ContainsFunc(v.datasets, func(d *Dataset) bool { return d.Revision != 0 || d.IsDeleted() })
}

// SharesNames reports whether another dataset has a table or a lookup with the name of one of a dataset's.
func (v *datasetList) SharesNames(d *Dataset) bool {
	return slices.ContainsFunc(v.Datasets(), func(other *Dataset) bool {
		has := func(name string) bool { return other.Schema.Table(name) != nil || other.Schema.IsPublicTable(name) }
		return other.ID != d.ID && (slices.ContainsFunc(d.Schema.Tables, func(t *schema.Schema) bool { return has(t.Name) }) ||
			slices.ContainsFunc(d.Schema.PublicTables(), has))
	})
}
