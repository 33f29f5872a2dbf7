package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"ration/internal/ingest/table"
	"ration/internal/schema"
)

// ReadPatientList returns the distinct hashes of the patients whom a file lists under the unit's column.
// It reads IDs as a load does. An ID of another form is an error, since it would name nobody.
func ReadPatientList(ctx context.Context, path string, s *schema.Schema, hashKey []byte, options Options) (hashes []uint64, _ error) {
	options.OnlyKeys = true
	p, err := newPlan(s, hashKey, options)
	if err != nil {
		return nil, err
	}
	list := &layout{key: s.Unit.Column, encoding: p.visits.encoding}
	reading := table.Options{Wanted: []string{list.key}, Key: list.key, Encoding: list.encoding, IsRecord: func([][]byte) bool { return true }}
	if p.visits.key != list.key {
		reading.StandIns = map[string]string{list.key: p.visits.key}
	}
	if s.Unit.IDRules == schema.OneFormIDRules {
		reading.ID = list.key
	}
	if list.file, err = table.Open(path, reading); err != nil {
		return nil, err
	}
	defer list.file.Close()
	var mutex sync.Mutex
	err = list.file.Scan(ctx, func() func(*table.Batch) error {
		c := newCoder(p, list)
		return func(batch *table.Batch) error {
			mutex.Lock()
			defer mutex.Unlock()
			for row, written := range batch.Columns[0] {
				if len(written) == 0 {
					continue
				}
				id, err := c.identify(written, batch.Kinds[0])
				if err != nil {
					return fmt.Errorf("%s: %s is %.80q, %w", list.file.Where(batch.Lines[row]), list.key, written, c.explain(err))
				}
				hashes = append(hashes, p.hash(id))
			}
			return nil
		}
	})
	if err == nil && len(hashes) == 0 {
		err = errors.New("the file lists no patient")
	}
	if err == nil {
		_, err = (&Days{plan: p, hasIDs: true}).IDForm(options.IDForm) // an older dataset may have no form to check them by
	}
	slices.Sort(hashes)
	return slices.Compact(hashes), err
}
