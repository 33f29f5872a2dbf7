package traffic

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"ration/client"
	"ration/client/load"
	"ration/test/faults/record"
)

const schemaText = `name: %s
cap: {rho: %s}
unlock: %s
unit: {column: patient, rows_per_day: 1, protect: day}
day: {column: day, zone: UTC}
columns:
  kind: {type: category, values: [a, b, c]}
  amount: {type: integer, min: 0, max: %d}
`

// LargestCap is the most that a dataset may be given.
const LargestCap = 1e6 * record.Unit

// Dataset holds the rows that record.Cell gives.
type Dataset struct {
	Name string
	// abandoned is set if it is only for clients that never return.
	abandoned bool

	days client.Range // that are known to be loaded; guarded by the session's mutex
}

// NewDataset creates a dataset and loads its first days. Unlock is "paced" or "immediate".
func (s *Session) NewDataset(ctx context.Context, limit client.Rho, unlock string, days client.Range) (*Dataset, error) {
	return s.create(ctx, &Dataset{days: days}, limit, unlock)
}

func (s *Session) create(ctx context.Context, d *Dataset, limit client.Rho, unlock string) (*Dataset, error) {
	d.Name = fmt.Sprint(s.prefix, "_", s.log.Now().Nanoseconds())
	if err := s.declare(ctx, d.Name, fmt.Appendf(nil, schemaText, d.Name, limit, unlock, record.MaxAmount)); err != nil {
		return nil, err
	}
	if err := s.load(ctx, d, d.days, 0, &record.Event{Kind: record.Dataset, Dataset: d.Name, Cap: limit}); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.datasets = append(s.datasets, d)
	return d, nil
}

func (s *Session) declare(ctx context.Context, name string, text []byte) error {
	path := filepath.Join(s.dir, name+".yaml")
	defer os.Remove(path)
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return err
	}
	schema, err := client.ReadSchema(path)
	if err != nil {
		return err
	}
	return Persist(ctx, func() error { _, err := s.Admin.CreateDataset(ctx, schema); return err })
}

// Load loads days that touch or overlap the dataset's, and retries until that is confirmed.
func (s *Session) Load(ctx context.Context, d *Dataset, days client.Range, generation int) error {
	return s.load(ctx, d, days, generation, nil)
}

// load records first, if set, once it has succeeded; if it fails, it then records nothing.
func (s *Session) load(ctx context.Context, d *Dataset, days client.Range, generation int, first *record.Event) error {
	path := filepath.Join(s.dir, d.Name+".csv")
	defer os.Remove(path)
	if err := os.WriteFile(path, rowsOf(days, generation), 0o600); err != nil {
		return err
	}
	event := record.Event{Kind: record.Load, Start: s.log.Now(), Dataset: d.Name, Days: days, Generation: generation}
	options := load.Options{From: days.First, To: days.Last, AllowFewer: true}
	err := Persist(ctx, func() error {
		report, err := load.File(ctx, s.Admin, d.Name, path, options)
		if unknown, ok := errors.AsType[*load.UnknownOutcome](err); ok {
			options.Resume = unknown.ID // a second commit would be a fold that the record lacks
		} else if err == nil {
			event.Version, event.Ready = report.Version, report.Ready
		}
		return err
	})
	switch {
	case first != nil && err != nil:
		return err
	case first != nil:
		s.log.Add(*first)
	case err != nil:
		event.Error = err.Error()
	}
	s.log.Add(event)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		d.days.Last = max(d.days.Last, days.Last)
	}
	return err
}

func rowsOf(days client.Range, generation int) []byte {
	text, patient := []byte("patient,day,kind,amount\n"), 0
	for day := days.First; day <= days.Last; day++ {
		for group, kind := range record.Groups {
			rows, amount := record.Cell(day, generation, group)
			for range rows {
				patient++
				text = fmt.Appendf(text, "%d,%s,%s,%d\n", patient, day, kind, amount)
			}
		}
	}
	return text
}

// Days returns the days of a dataset whose load was confirmed.
func (s *Session) Days(d *Dataset) client.Range {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return d.days
}

func (s *Session) allDatasets() []*Dataset {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.datasets)
}

// export saves a dataset's audit export, whole or not at all.
func (s *Session) export(ctx context.Context, d *Dataset, path string) error {
	var export bytes.Buffer
	if err := s.Admin.ExportAudit(ctx, d.Name, &export); err != nil {
		return errors.Join(fmt.Errorf("exporting %s", d.Name), err)
	}
	return os.WriteFile(path, export.Bytes(), 0o600)
}

// Last returns the last n days of a range, or all of a shorter one.
func Last(n int, days client.Range) client.Range {
	return client.Range{First: max(days.First, days.Last-client.Day(n-1)), Last: days.Last}
}
