package ingest

import (
	"context"
	"errors"
	"slices"

	"ration/internal/ingest/table"
	"ration/internal/schema"
)

// ReadIDs returns the distinct hashes of the patients that a file lists under the unit's column,
// and the form that the dataset's IDs would have with them.
// An ID of another form than the dataset's is refused, since it would match nobody.
func ReadIDs(ctx context.Context, s *schema.Schema, hashKey []byte, path string, options Options) (patients []uint64, form IDForm, err error) {
	alone := *s
	alone.Columns, alone.PatientKey = nil, ""
	plan, err := newPlan(&alone, hashKey, options)
	if err != nil {
		return nil, form, err
	}
	list := &plan.visits
	list.fields = nil
	if err := plan.open(list, path); err != nil {
		// The header may be the unit's source, as in the files that are loaded, or its name.
		list.key = s.Unit.Column
		if plan.open(list, path) != nil {
			return nil, form, err
		}
	}
	defer list.file.Close()
	var coders []*coder
	var gathered []*[]uint64
	err = list.file.Scan(ctx, func() func(*table.Batch) error {
		c, hashes := newCoder(plan, list), new([]uint64)
		coders, gathered = append(coders, c), append(gathered, hashes)
		return func(batch *table.Batch) error {
			if err := c.start(batch); err != nil {
				return err
			}
			err := c.hashPatients()
			*hashes = append(*hashes, c.hashes...)
			return err
		}
	})
	if err != nil {
		return nil, form, err
	}
	read := &Days{plan: plan, shapes: newSightings()}
	if err := read.gather(coders); err != nil {
		return nil, form, err
	}
	for _, hashes := range gathered {
		patients = append(patients, *hashes...)
	}
	if len(patients) == 0 {
		return nil, form, errors.New("the file lists no patient")
	}
	slices.Sort(patients)
	form, err = read.IDForm(options.IDForm)
	return slices.Compact(patients), form, err
}
