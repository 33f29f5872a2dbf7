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

// A PatientList is what a file says of whom to erase.
type PatientList struct {
	Hashes []uint64 // distinct, and in order
	Column string   // that held the IDs
	Form   IDForm   // that the dataset must keep
}

// ReadPatientList reads a file's IDs from the column that a load reads, with a load's checks.
// An ID that is missing or has another form is an error, since it would name nobody.
func ReadPatientList(ctx context.Context, path string, s *schema.Schema, hashKey []byte, options Options) (list PatientList, _ error) {
	options.OnlyKeys = true
	p, err := newPlan(s, hashKey, options)
	if err != nil {
		return list, err
	}
	if s.Unit.IDRules < schema.OneFormIDRules && p.ids.Form == "" { // those releases kept no trace of how their IDs were spelled
		return list, errors.New("this dataset is from release 0.1 or 0.2, in which case and leading zeros tell patients apart, so an ID in another spelling " +
			"would erase nobody; give --id-form once, with the form that the loaded files' IDs had, such as 'P<digits:4>'")
	}
	layout, err := p.openList(path)
	if err != nil {
		return list, err
	}
	defer layout.file.Close()
	var mutex sync.Mutex
	var coders []*coder
	err = layout.file.Scan(ctx, func() func(*table.Batch) error {
		mutex.Lock()
		defer mutex.Unlock()
		c := newCoder(p, layout)
		coders = append(coders, c)
		return func(batch *table.Batch) error {
			mutex.Lock()
			defer mutex.Unlock()
			err := c.hashListed(batch)
			list.Hashes = append(list.Hashes, c.hashes...)
			return err
		}
	})
	if err != nil || len(list.Hashes) == 0 {
		return list, cmp.Or(err, errors.New("the file lists no patient"))
	}
	if err := cmp.Or(checkHabits(coders), p.guess.check()); err != nil {
		return list, err
	}
	slices.Sort(list.Hashes)
	list.Hashes, list.Column = slices.Compact(list.Hashes), layout.key
	list.Form, err = (&Days{plan: p, hasIDs: true}).IDForm(options.IDForm)
	list.Form = list.Form.asOfList(options.IDForm)
	return list, err
}

// openList opens a list at the column that some table's loads read, or that SQL names. A file with two of those is in doubt.
func (p *plan) openList(path string) (list *layout, err error) {
	loaded, declared := p.visits.key, p.schema.Unit.Column
	list = &layout{key: loaded, encoding: p.visits.encoding}
	reading := table.Options{
		Wanted: []string{loaded}, Key: loaded, Rivals: append([]string{declared}, p.options.OtherHeaders...), IsRecord: func([][]byte) bool { return true },
		Encoding: list.encoding, Multiline: p.options.Multiline, Quoting: p.options.Quoting,
	}
	if p.schema.Unit.IDRules == schema.OneFormIDRules {
		reading.ID = loaded
	}
	if list.file, err = table.Open(path, reading); err != nil {
		return nil, err
	}
	list.key = list.file.Located(0)
	// Where tables differ, one's header for the patient may mean something else in a list, as it does in the others' files.
	name := schema.Identifier(list.key)
	differs := func(header string) bool { return schema.Identifier(header) != name }
	if len(list.file.Header) > 1 && slices.ContainsFunc(p.options.OtherHeaders, differs) && (name == "id" || differs(loaded) && differs(declared)) {
		list.file.Close()
		return nil, fmt.Errorf("only some tables have the patient's ID under %s, and erasing by the wrong column can't be undone; keep only the column that holds those IDs", list.key)
	}
	return list, nil
}

// hashListed is hashPatients for a list, where no row may be dropped or guessed at.
func (c *coder) hashListed(batch *table.Batch) error {
	for row, written := range batch.Columns[0] {
		if isBlank(written) {
			return fmt.Errorf("%s has no %s, so that patient would not be erased; fill it in, or remove the row", c.layout.file.Where(batch.Lines[row]), c.layout.key)
		}
		if !mayBeThousands.Match(written) {
			continue
		}
		if id, err := c.identify(written, batch.Kinds[0]); err == nil && !bytes.Equal(id, written) {
			return fmt.Errorf("%s: %s may be patient %s, or a number with a mark for thousands; write IDs with no point", c.layout.file.Where(batch.Lines[row]), written, id)
		}
	}
	if err := c.start(batch); err != nil {
		return err
	}
	return c.hashPatients()
}
