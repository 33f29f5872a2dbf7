package slab

import (
	"fmt"
	"maps"
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
)

// A Batch is some of a table's rows of one day, in any order.
type Batch struct {
	Day      day.Day // ignored in a table of patients
	Patients []uint32
	// Values has 0 for NULL, and otherwise the code plus 1, by column and then by row. Columns past its end are NULL.
	Values [][]uint32
}

// A Source gives the rows of one state of a bucket.
type Source interface {
	// Patients returns a number above that of every patient.
	Patients() int
	// Owners calls use with the patient of each of a table's rows, some at a time and in any order.
	Owners(table int, use func(patients []uint32)) error
	// Batches calls use with all of a table's rows, the oldest day first, until it returns an error.
	Batches(table int, use func(Batch) error) error
}

// Counts has the number of rows of each patient, by patient and then by table.
type Counts struct {
	tables int
	rows   []int
}

// Count counts each patient's rows.
func Count(l *Layout, source Source) (Counts, error) {
	c := Counts{len(l.Tables), make([]int, source.Patients()*len(l.Tables))}
	ofTable := make([]uint32, source.Patients()) // which fits the cache better
	for table := range l.Tables {
		err := source.Owners(table, func(patients []uint32) {
			for _, patient := range patients {
				ofTable[patient]++
			}
		})
		if err != nil {
			return Counts{}, fmt.Errorf("count the rows of %s: %w", l.Tables[table].Name, err)
		}
		for patient, count := range ofTable {
			c.rows[patient*c.tables+table], ofTable[patient] = int(count), 0
		}
	}
	return c, nil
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
