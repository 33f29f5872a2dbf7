package catalog

import (
	"context"
	"slices"

	"ration/internal/catalog/catalogpb"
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

// IDsSettled returns a version such that every shard has the ID of each job that was planned before it. See journal/intents.md.
func (v *View) IDsSettled() uint64 {
	if v.hasForgottenIDs {
		return 0
	}
	return v.idsSettled
}

// UnsettledUpdate returns the last update that may have moved a request to a shard which lacks its ID, and can be settled. Otherwise it returns 0.
func (v *View) UnsettledUpdate() (version uint64) {
	if v.Shards == 1 || v.hasForgottenIDs || !v.Allows(Release070) {
		return 0
	}
	for _, d := range v.Datasets() {
		if d.Revision > v.idsSettled && (len(d.Schema.Lookups) > 0 || d.Schema.Vocabulary != nil) {
			version = max(version, d.Revision)
		}
	}
	return version
}

// RecordSettledIDs raises IDsSettled.
func RecordSettledIDs(ctx context.Context, c *Catalog, before uint64) error {
	_, err := c.commit(ctx, ClusterActor, &catalogpb.Entry{Change: &catalogpb.Entry_SettleIds{SettleIds: &catalogpb.SettleIDs{Before: before}}})
	return err
}

// SharesNames reports whether another dataset has a table or a lookup with the name of one of a dataset's.
func (v *datasetList) SharesNames(d *Dataset) bool {
	return slices.ContainsFunc(v.Datasets(), func(other *Dataset) bool {
		has := func(name string) bool { return other.Schema.Table(name) != nil || other.Schema.IsPublicTable(name) }
		return other.ID != d.ID && (slices.ContainsFunc(d.Schema.Tables, func(t *schema.Schema) bool { return has(t.Name) }) ||
			slices.ContainsFunc(d.Schema.PublicTables(), has))
	})
}
