package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync"

	"ration/internal/ingest/table"
	"ration/internal/schema"
)

var mayBeThousands = regexp.MustCompile(`^\D*[1-9]\d{0,2}\.000\D*$`)

// ReadPatientList returns the distinct hashes of the patients whom a file lists under the unit's column, and the form that the dataset must keep.
// It reads IDs as a load does. An ID of another form is an error, since it would name nobody.
func ReadPatientList(ctx context.Context, path string, s *schema.Schema, hashKey []byte, options Options) (hashes []uint64, form IDForm, _ error) {
	options.OnlyKeys = true
	p, err := newPlan(s, hashKey, options)
	if err != nil {
		return nil, form, err
	}
	if s.Unit.IDRules < schema.OneFormIDRules && p.ids.Form == "" { // those releases kept no trace of how their IDs were spelled
		return nil, form, errors.New("this dataset is from release 0.1 or 0.2, in which case and leading zeros tell patients apart, so an ID in another spelling " +
			"would erase nobody; give --id-form once, with the form that the loaded files' IDs had, such as 'P<digits:4>'")
	}
	list := &layout{key: s.Unit.Column, encoding: p.visits.encoding}
	reading := table.Options{Wanted: []string{list.key}, Key: list.key, Encoding: list.encoding, IsRecord: func([][]byte) bool { return true }}
	reading.Multiline, reading.Quoting = options.Multiline, options.Quoting
	if p.visits.key != list.key {
		reading.StandIns = map[string]string{list.key: p.visits.key}
	}
	if s.Unit.IDRules == schema.OneFormIDRules {
		reading.ID = list.key
	}
	if list.file, err = table.Open(path, reading); err != nil {
		return nil, form, err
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
					return fmt.Errorf("%s has no %s, so that patient would not be erased; fill it in, or remove the row", list.file.Where(batch.Lines[row]), list.key)
				}
				id, err := c.identify(written, batch.Kinds[0])
				if err == nil && mayBeThousands.Match(written) && !bytes.Equal(id, written) {
					return fmt.Errorf("%s: %s may be patient %s, or a number with a mark for thousands; write IDs with no point", list.file.Where(batch.Lines[row]), written, id)
				}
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
	if err = cmp.Or(err, p.guess.check()); err == nil {
		form, err = (&Days{plan: p, hasIDs: true}).IDForm(options.IDForm)
	}
	slices.Sort(hashes)
	return slices.Compact(hashes), form, err
}
