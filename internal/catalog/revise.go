package catalog

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/schema"
)

// Updating a schema, erasing patients and retiring days all take two steps. An entry records the
// order, and binds every later load. Then loads that add no row rewrite the days that were stored
// before it. Until they have, those days are Unwritten, so whoever comes next can finish.

// lastDay is what a closed dataset is retired through.
var lastDay = day.Date(9999, 12, 31)

// UpdateSchema gives a dataset the schema that Schema.Updated makes of a file.
func (c *Catalog) UpdateSchema(ctx context.Context, actor string, file *schema.Schema) (*Dataset, error) {
	view, err := c.retryConflicts(ctx, func(view *View) (*View, error) {
		dataset := view.Dataset(file.Name)
		if dataset == nil {
			return nil, unknownDataset(file.Name)
		}
		var loadedThrough *day.Day
		if len(dataset.Loads) > 0 {
			loadedThrough = &dataset.Newest
		}
		updated, err := dataset.Schema.Updated(file, loadedThrough)
		if err != nil {
			return nil, refuse(CodeInvalid, "%v", err)
		}
		encoded, err := json.Marshal(updated)
		if err != nil {
			return nil, err
		}
		change := &catalogpb.UpdateSchema{Dataset: file.Name, SchemaJson: encoded, BaseVersion: view.Version}
		return c.change(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_UpdateSchema{UpdateSchema: change}})
	})
	if err != nil {
		return nil, err
	}
	return view.Dataset(file.Name), nil
}

func (d *Dataset) updateSchema(version uint64, change *catalogpb.UpdateSchema) error {
	if d.Revised > change.BaseVersion || d.LoadedSince(change.BaseVersion) {
		return refuse(CodeConflict, "%s changed meanwhile: try again", d.Schema.Name)
	}
	updated := new(schema.Schema)
	if json.Unmarshal(change.SchemaJson, updated) != nil || updated.Revision != d.Schema.Revision && updated.Revision != d.Schema.Revision+1 {
		return refuse(CodeInvalid, "the schema does not follow that of %s", d.Schema.Name)
	}
	if updated.Revision > d.Schema.Revision {
		d.rewriteBefore, d.SchemaVersion = version, version
	}
	d.Schema, d.schemas, d.Revised = updated, append(slices.Clone(d.schemas[:updated.Revision]), updated), version
	return nil
}

// Under returns the dataset as a job sees it that was planned under a revision of the schema.
// It returns nil if this version of the catalog lacks that revision.
func (d *Dataset) Under(revision int) *Dataset {
	if revision == d.Schema.Revision {
		return d
	}
	if revision >= len(d.schemas) {
		return nil
	}
	other := *d
	other.Schema = d.schemas[revision]
	return &other
}

// SchemaOfLoad returns the schema that a load's blocks are laid out by, or nil for an unknown load.
func (d *Dataset) SchemaOfLoad(id uint64) *schema.Schema {
	for _, load := range slices.Backward(d.Loads) {
		if load.ID == id {
			return d.schemas[load.revision]
		}
	}
	return nil
}

// Erase keeps patients, named by their hashes, out of every later load. If no ID has been
// loaded yet, theirs fix the form, so that later ones are spelled alike.
func (c *Catalog) Erase(ctx context.Context, actor, dataset string, patients []uint64, idForm []byte) error {
	change := &catalogpb.Erase{Dataset: dataset, Patients: patients, IdForm: idForm}
	_, err := c.commit(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_Erase{Erase: change}})
	return err
}

// erase has every day rewritten alike, so that nobody can tell which days the patients were on.
func (d *Dataset) erase(version uint64, change *catalogpb.Erase) error {
	if len(change.IdForm) > 0 {
		if len(d.IDForm) > 0 && !bytes.Equal(d.IDForm, change.IdForm) {
			return refuse(CodeConflict, "%s changed meanwhile: try again", d.Schema.Name)
		}
		d.IDForm = change.IdForm
	}
	d.erased = slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.erased, change.Patients))))
	d.Revised, d.rewriteBefore = version, version
	return nil
}

// IsErased reports whether a patient may have no rows.
func (d *Dataset) IsErased(patient uint64) bool {
	_, found := slices.BinarySearch(d.erased, patient)
	return found
}

// Retire ends the days up to one for jobs and loads. With nil it closes the dataset.
func (c *Catalog) Retire(ctx context.Context, actor, dataset string, through *day.Day) error {
	change := &catalogpb.Retire{Dataset: dataset, LastDay: int32(lastDay)}
	if through != nil {
		change.LastDay = int32(*through)
	}
	_, err := c.commit(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_Retire{Retire: change}})
	return err
}

func (d *Dataset) retire(version uint64, change *catalogpb.Retire) error {
	through := day.Day(change.LastDay)
	if through != lastDay && (len(d.Loads) == 0 || through >= d.Newest) {
		return refuse(CodeInvalid, "that would retire every day of %s; check the date, or close the dataset", d.Schema.Name)
	}
	if !d.IsRetired(through) {
		d.RetiredThrough, d.retiredAt, d.Revised = &through, version, version
	}
	return nil
}

// IsRetired reports whether a day is retired. If it is, so are all earlier ones.
func (d *Dataset) IsRetired(of day.Day) bool {
	return d.RetiredThrough != nil && of <= *d.RetiredThrough
}

// IsClosed reports whether every day is retired, future ones too.
func (d *Dataset) IsClosed() bool { return d.IsRetired(lastDay) }

// Unwritten returns the runs of days that an update, an erasure or a retirement has yet to rewrite.
func (d *Dataset) Unwritten() (unwritten []apitypes.Span) {
	for _, span := range d.spans {
		switch {
		case span.Load.Version < d.rewriteBefore:
			unwritten = appendRun(unwritten, span.Days)
		case span.Load.Version < d.retiredAt && d.IsRetired(span.Days.First):
			unwritten = appendRun(unwritten, day.Range{First: span.Days.First, Last: min(span.Days.Last, *d.RetiredThrough)})
		}
	}
	return unwritten
}

// DeleteDataset frees a dataset's name. The caller has seen that it is closed on every shard,
// and that nothing was charged.
func (c *Catalog) DeleteDataset(ctx context.Context, actor string, dataset *Dataset) error {
	change := &catalogpb.DeleteDataset{Dataset: dataset.Schema.Name, DatasetId: dataset.ID}
	_, err := c.commit(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_DeleteDataset{DeleteDataset: change}})
	return err
}

func (d *Dataset) delete(change *catalogpb.DeleteDataset) error {
	if d.ID != change.DatasetId || !d.IsClosed() || len(d.Unwritten()) > 0 {
		return refuse(CodeInvalid, "close %s before you delete it", d.Schema.Name)
	}
	d.Deleted = true
	return nil
}
