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
// An ID that is missing or has another form is an error, since it would name nobody. A header alone is an empty list.
func ReadPatientList(ctx context.Context, path string, s *schema.Schema, hashKey []byte, options Options) (list PatientList, err error) {
	open := func(p *plan) (*layout, error) {
		layout, err := p.openList(path)
		if err == nil {
			list.Column = layout.key
		}
		return layout, err
	}
	list.Form, err = readList(ctx, s, hashKey, options, open, func(_ *table.File, _ int64, hash uint64) error {
		list.Hashes = append(list.Hashes, hash)
		return nil
	})
	slices.Sort(list.Hashes)
	list.Hashes = slices.Compact(list.Hashes)
	return list, err
}

// readList visits the hash of each ID in one column, in any order, and returns the form that the dataset must keep.
func readList(
	ctx context.Context, s *schema.Schema, hashKey []byte, options Options, open func(*plan) (*layout, error), visit func(file *table.File, line int64, hash uint64) error,
) (none IDForm, _ error) {
	options.OnlyKeys = true
	p, err := newPlan(s, hashKey, options)
	if err != nil {
		return none, err
	}
	if s.Unit.IDRules < schema.OneFormIDRules && p.ids.Form == "" { // those releases kept no trace of how their IDs were spelled
		return none, errors.New("this dataset is from release 0.1 or 0.2, in which case and leading zeros tell patients apart, so an ID in another spelling " +
			"would erase nobody; give --id-form once, with the form that the loaded files' IDs had, such as 'P<digits:4>'")
	}
	layout, err := open(p)
	if err != nil {
		return none, err
	}
	defer layout.file.Close()
	var mutex sync.Mutex
	var coders []*coder
	isEmpty := true
	err = layout.file.Scan(ctx, func() func(*table.Batch) error {
		mutex.Lock()
		defer mutex.Unlock()
		c := newCoder(p, layout)
		coders = append(coders, c)
		return func(batch *table.Batch) error {
			mutex.Lock()
			defer mutex.Unlock()
			err := c.hashListed(batch)
			for i := 0; i < len(c.hashes) && err == nil; i++ {
				err, isEmpty = visit(layout.file, batch.Lines[c.selected[i]], c.hashes[i]), false
			}
			return err
		}
	})
	if err = cmp.Or(err, checkHabits(coders), p.guess.check()); err != nil || isEmpty {
		return options.IDForm, err
	}
	form, err := (&Days{plan: p, hasIDs: true}).IDForm(options.IDForm)
	return form.asOfList(options.IDForm), err
}

// openListAt opens a list at one column, which may have further names. mayBeID tells a row above the header, which is an error, from a title.
func (p *plan) openListAt(path, name string, rivals []string, mayBeID func(values [][]byte) bool) (list *layout, err error) {
	list = &layout{encoding: p.visits.encoding}
	reading := table.Options{
		Wanted: []string{name}, Key: name, Rivals: rivals, IsRecord: mayBeID,
		Encoding: list.encoding, Multiline: p.options.Multiline, Quoting: p.options.Quoting,
	}
	if p.schema.Unit.IDRules == schema.OneFormIDRules {
		reading.ID = name
	}
	if list.file, err = table.Open(path, reading); err != nil {
		return nil, err
	}
	list.key = list.file.Located(0)
	return list, nil
}

// openList opens a list at the column that some table's loads read, or that SQL names. A file with two of those is in doubt.
func (p *plan) openList(path string) (*layout, error) {
	loaded, declared := p.visits.key, p.schema.Unit.Column
	list, err := p.openListAt(path, loaded, append([]string{declared}, p.options.OtherHeaders...), func([][]byte) bool { return true })
	if err != nil {
		return nil, err
	}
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
			return fmt.Errorf("%s has no %s, so the row names nobody; fill it in, or remove the row", c.layout.file.Where(batch.Lines[row]), c.layout.key)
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
