package slab

import (
	"fmt"
	"maps"
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
)

// A Batch is some of a table's rows of one day, in any order. It is valid only during the call that gives it.
type Batch struct {
	Day      day.Day // ignored in a table of patients
	Patients []uint32
	// Values has 0 for NULL, and otherwise the code plus 1, by column and then by row. Columns past its end are NULL.
	Values [][]uint32
}

// A Source gives the rows of one state of a bucket, or those of some days of each table.
type Source interface {
	// Patients returns a number above that of every patient.
	Patients() int
	// Owners calls use with the patient of each of a table's rows, some at a time and in any order.
	Owners(table int, use func(patients []uint32)) error
	// Batches calls use with all of a table's rows, the oldest day first, until it returns an error.
	Batches(table int, use func(Batch) error) error
}

// Counts has the number of rows of each patient.
type Counts struct {
	tables   int
	rows     []int        // by patient, and then by table
	bySource [][][]uint32 // by source, then by table, and then by patient
}

// Count counts each patient's rows in one or more sources, which it reads at once. All must have the same Patients.
func Count(l *Layout, sources ...Source) (Counts, error) {
	return (&Builder{Layout: l, Sources: sources, Do: unpaused}).Count()
}

// Count counts each patient's rows in the builder's sources.
func (b *Builder) Count() (Counts, error) {
	l, sources := b.Layout, b.Sources
	c := Counts{len(l.Tables), make([]int, sources[0].Patients()*len(l.Tables)), make([][][]uint32, len(sources))}
	err := atOnce(len(sources), len(sources), func(i int) error {
		for table := range l.Tables {
			counted := make([]uint32, c.Patients())
			err := sources[i].Owners(table, func(patients []uint32) {
				for _, patient := range patients {
					counted[patient]++
				}
			})
			if err != nil {
				return fmt.Errorf("count the rows of %s: %w", l.Tables[table].Name, err)
			}
			c.bySource[i] = append(c.bySource[i], counted)
		}
		return nil
	})
	if err != nil {
		return Counts{}, err
	}
	return c, b.Do(func(proceed func() bool) error {
		for _, tables := range c.bySource {
			for table, counted := range tables {
				for patient := range paced(len(counted), proceed) {
					c.rows[patient*c.tables+table] += int(counted[patient])
				}
			}
		}
		return nil
	})
}

// mostWords returns what the rows of the largest table take when they are packed.
func (c Counts) mostWords(l *Layout) (most int) {
	for table := range l.Tables {
		rows := 0
		for patient := range c.Patients() {
			rows += c.Of(patient)[table]
		}
		most = max(most, (rows+1)*l.RowWords(table))
	}
	return most
}

// Patients returns a number above that of every patient.
func (c Counts) Patients() int { return len(c.rows) / c.tables }

// Of returns a patient's number of rows in each table.
func (c Counts) Of(patient int) []int { return c.rows[patient*c.tables:][:c.tables] }

// Memory returns a few plain rows as a Source.
func Memory(l *Layout, rows cohort.Memory) Source {
	return memory{l, append(slices.Clone(rows), make(cohort.Memory, max(len(l.Tables)-len(rows), 0))...)}
}

type memory struct {
	layout *Layout
	rows   cohort.Memory
}

func (m memory) Patients() int { return m.rows.Patients() }

func (m memory) Owners(table int, use func([]uint32)) error {
	patients := make([]uint32, len(m.rows[table]))
	for i, row := range m.rows[table] {
		patients[i] = row.Patient
	}
	use(patients)
	return nil
}

func (m memory) Batches(table int, use func(Batch) error) error {
	columns, byDay := m.layout.Tables[table].Columns, map[day.Day]*Batch{}
	for _, row := range m.rows[table] {
		batch := byDay[row.Day]
		if batch == nil {
			batch = &Batch{Day: row.Day, Values: make([][]uint32, len(columns))}
			byDay[row.Day] = batch
		}
		batch.Patients = append(batch.Patients, row.Patient)
		for i := range columns {
			value := row.Codes[i] + 1
			if row.Codes[i] == columns[i].Null() {
				value = 0
			}
			batch.Values[i] = append(batch.Values[i], value)
		}
	}
	for _, d := range slices.Sorted(maps.Keys(byDay)) {
		if err := use(*byDay[d]); err != nil {
			return err
		}
	}
	return nil
}
