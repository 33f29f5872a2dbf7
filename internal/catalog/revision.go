package catalog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/schema"
)

// Each update of a dataset's schema makes a revision, which is named by the update's version of the catalog.
// The schema that the dataset was created with is revision 0. All revisions are kept, since a job
// is finished under the one that it was planned under. The lookups of earlier ones are shelved.

// CodeBadSchema refuses an invalid schema, or an update that would change the meaning of stored rows or of past charges.
const CodeBadSchema = "bad_schema"

type revision struct {
	version uint64
	schema  *schema.Dataset
}

// schemaHistory is a dataset's schema, with each revision that it has had.
type schemaHistory struct {
	Schema     *schema.Dataset
	Revision   uint64     // of Schema: see revision.go
	schemaJSON []byte     // Schema as it was logged, to which the next update is a patch
	earlier    []revision // in order of version
	schemaLog  schemaLog
	lists      []*codeList // of Schema
}

// SchemaAt returns a revision of the schema, or nil if this view has no such revision.
func (d *schemaHistory) SchemaAt(version uint64) *schema.Dataset {
	if version == d.Revision {
		return d.Schema
	}
	if i, found := slices.BinarySearchFunc(d.earlier, version, func(r revision, v uint64) int { return cmp.Compare(r.version, v) }); found {
		return d.earlier[i].schema
	}
	return nil
}

// RevisionAsOf returns the revision that was the newest at a version of the catalog.
func (d *schemaHistory) RevisionAsOf(version uint64) (newest uint64) {
	for _, r := range append(slices.Clip(d.earlier), revision{d.Revision, d.Schema}) {
		if r.version <= version {
			newest = max(newest, r.version)
		}
	}
	return newest
}

// SchemaAsOf returns the schema of RevisionAsOf.
func (d *schemaHistory) SchemaAsOf(version uint64) *schema.Dataset {
	return d.SchemaAt(d.RevisionAsOf(version))
}

// copyRevision makes a revision that equals the last, and returns it so that its tables can be marked.
func (d *schemaHistory) copyRevision(version uint64) *schema.Dataset {
	copied := *d.Schema
	copied.Tables = nil
	for _, table := range d.Schema.Tables {
		copied.Tables = append(copied.Tables, new(*table))
	}
	d.earlier = append(slices.Clip(d.earlier), revision{d.Revision, d.Schema})
	d.Schema, d.Revision = &copied, version
	return &copied
}

// FirstDeclared returns the table at a position, as the first revision that has it declares it.
func (d *schemaHistory) FirstDeclared(table int) *schema.Schema {
	for _, r := range d.earlier {
		if table < len(r.schema.Tables) {
			return r.schema.Tables[table]
		}
	}
	return d.Schema.Tables[table]
}

// Under returns the dataset with the same loads, and another revision as its Schema. It is nil if SchemaAt is.
func (d *Dataset) Under(version uint64) *Dataset {
	if version == d.Revision {
		return d
	}
	under := *d
	if under.Schema, under.Revision = d.SchemaAt(version), version; under.Schema == nil {
		return nil
	}
	under.earlier = append(slices.Clip(d.earlier), revision{d.Revision, d.Schema})
	return &under
}

// UpdateDataset gives a dataset what a newer schema file adds. The caller has validated the file.
// It returns the revision that the update was made against, and the dataset after it.
func (c *Catalog) UpdateDataset(ctx context.Context, actor string, file *schema.Dataset) (before *schema.Dataset, after *Dataset, err error) {
	err = c.retryConflicts(ctx, func(view *View) error {
		dataset := view.Dataset(file.Name)
		if dataset == nil {
			return unknownDataset(file.Name)
		}
		before = dataset.Schema
		updated, err := before.Updated(file)
		if err != nil {
			return c.unlessApplied(ctx, view, refuse(CodeBadSchema, "%v", err))
		}
		if err := view.CheckSchemaIsKnown(updated); err != nil {
			return err
		}
		was, _ := json.Marshal(before.Pack()) // it was read from JSON
		encoded, err := json.Marshal(updated.Pack())
		if err != nil {
			return err
		}
		change := &catalogpb.UpdateDataset{Dataset: file.Name, SchemaPatch: makePatch(dataset.schemaJSON, encoded), BaseRevision: dataset.Revision}
		entry := &catalogpb.Entry{Change: &catalogpb.Entry_UpdateDataset{UpdateDataset: change}}
		if bytes.Equal(was, encoded) {
			entry = view.restatementOf(entry)
		} else if err := view.checkRoomForSchema(entry, c.config.MostSchemaBytes); err != nil {
			return c.unlessApplied(ctx, view, err)
		}
		_, err = c.obey(ctx, actor, view, entry)
		return err
	})
	return before, c.View().Dataset(file.Name), err
}

// CheckSchemaIsKnown refuses a schema that has a setting which some node would drop.
func (v *View) CheckSchemaIsKnown(declared *schema.Dataset) error {
	if slices.ContainsFunc(declared.Tables, func(table *schema.Schema) bool { return table.Files != schema.Files{} }) && !v.Allows(Release070) {
		return refuse(CodeUpgrading, `the setting files needs release 0.7.0 on every node: leave it out, or finish the upgrade, which "ration status" shows`)
	}
	if declared.HasScopedID() && !v.Allows(Release070) {
		return refuse(CodeUpgrading, `the setting shared or global needs release 0.7.0 on every node: finish the upgrade, which "ration status" shows`)
	}
	return nil
}

func (d *Dataset) update(version uint64, change *catalogpb.UpdateDataset) error {
	if d.KeepsBlocks() {
		return refuse(CodeUpgrading, `%s can be updated once its rows have moved to this release's format: wait for the upgrade, which "ration status" shows`, d.Schema.Name)
	}
	if change.BaseRevision != d.Revision {
		return refuse(CodeConflict, "somebody updated %s meanwhile: try again", d.Schema.Name)
	}
	text, err := applyPatch(d.schemaJSON, change.SchemaPatch)
	if err != nil {
		return refuse(CodeConflict, "%s was deleted and created again meanwhile: try again", d.Schema.Name)
	}
	updated := new(schema.Dataset)
	if err := updated.UnmarshalJSON(text); err != nil { // json.Unmarshal would first scan its megabytes twice more
		return refuse(CodeInvalid, "the schema is unreadable: %v", err)
	}
	updated.Share(d.Schema)
	if updated.Unit.PatientShare != d.Schema.Unit.PatientShare {
		d.SettingsVersion = version // the shards have the share among the settings
	}
	markReserve(updated, d.Schema.Tables[0].ReservesShapes)
	d.schemaLog = d.schemaLog.then(d.schemaJSON, change.SchemaPatch)
	d.earlier = append(slices.Clip(d.earlier), revision{d.Revision, d.Schema.Shelved(d.schemaLog.beforeLast)})
	before := d.Schema
	d.Schema, d.Revision, d.schemaJSON = updated, version, text
	d.shareLists(before)
	d.extendRules()
	return nil
}

// RevisionOfRows returns the newest revision under which a table can have got rows that answers on some days read, as of a version.
func (d *Dataset) RevisionOfRows(table int, days day.Range, version uint64) uint64 {
	for _, load := range slices.Backward(d.Loads[:d.loadsUpTo(version)]) {
		if load.Table == table && !load.Kind.Withdraws() && load.Changed().Intersect(days).Len() > 0 {
			return d.RevisionAsOf(load.Version)
		}
		version = load.Version // earlier loads may be forgotten
	}
	return d.RevisionAsOf(version)
}
