package synth

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"ration/internal/day"
)

// RowsPerPatientYear is about how many rows a patient of the health dataset has in a year, in all tables.
const RowsPerPatientYear = 25

// MaxPatients bounds a HealthSpec.
const MaxPatients = 1_000_000_000

// A HealthSpec says which rows of the health dataset to generate. A patient's history follows from
// the seed and their number alone, so specs with other days, or other parts, fit together.
type HealthSpec struct {
	Days     day.Range
	Patients int
	Seed     uint64
	// The patients are dealt out to Parts parts, and Part counts from 0. With no Parts, there is one.
	Part, Parts int
	// WithinLimits leaves out every row that the schema's limits on a patient might drop. A dataset that
	// is loaded with all of Days then has exactly these rows, whatever its key and the order of the loads.
	WithinLimits bool
}

// Health produces the visits, prescriptions and lab results of one HealthSpec. It is safe for concurrent use.
type Health struct{ spec HealthSpec }

// NewHealth checks a spec.
func NewHealth(spec HealthSpec) (*Health, error) {
	spec.Parts = max(spec.Parts, 1)
	switch {
	case spec.Days.Len() < 1 || spec.Days.Len() > MaxDays:
		return nil, fmt.Errorf("can't generate %d days; ask for 1 to %d", spec.Days.Len(), MaxDays)
	case spec.Patients < 0 || spec.Patients > MaxPatients:
		return nil, fmt.Errorf("can't generate %d patients; ask for 0 to %d", spec.Patients, MaxPatients)
	case spec.Part < 0 || spec.Part >= spec.Parts:
		return nil, fmt.Errorf("there is no such part; ask for one of the %d", spec.Parts)
	}
	return &Health{spec}, nil
}

// batchPatientYears sizes a batch, which is then a few hundred thousand rows.
const batchPatientYears = 10_000

func (h *Health) batchPatients() int { return max(1, batchPatientYears/(1+h.spec.Days.Len()/yearDays)) }

// Batches returns the number of batches, each of which has all rows of some patients.
func (h *Health) Batches() int { return h.spec.Patients/h.spec.Parts/h.batchPatients() + 1 }

// Batch returns a batch's rows for each table of HealthSchema, patient by patient.
func (h *Health) Batch(index int) (tables [healthTables]Rows) {
	declared := healthSchema()
	for t := range tables {
		tables[t].Codes = make([][]uint32, len(declared.Tables[t].Columns))
	}
	// A part has consecutive numbers. If it had every tenth, a load would take its IDs for rounded.
	first, end := h.spec.Patients*h.spec.Part/h.spec.Parts, h.spec.Patients*(h.spec.Part+1)/h.spec.Parts
	for i := range h.batchPatients() {
		if number := first + index*h.batchPatients() + i; number < end {
			var firsts [healthTables]int
			for t := range tables {
				firsts[t] = len(tables[t].Days)
			}
			if newHistory(h.spec, uint64(number), &tables).generate(); h.spec.WithinLimits {
				dropBeyondLimits(&tables, firsts)
			}
		}
	}
	return tables
}

// WriteFolder writes a file for each table of events, with an extension that WriteFile takes, two of CSV about members, and all that WriteHealthSchema does.
func (h *Health) WriteFolder(folder, extension string, progress func(rows int)) error {
	err := errors.Join(os.MkdirAll(folder, 0o777), WriteHealthSchema(folder), h.writeMembers(folder))
	for t, table := range healthSchema().Tables {
		out := output{table: table}
		for index := range h.Batches() {
			rows := h.batchPatients() * h.spec.Days.Len() * RowsPerPatientYear / yearDays / healthTables
			out.batches = append(out.batches, batch{rows, func() Rows { return h.Batch(index)[t] }})
		}
		if err == nil {
			err = out.writeFile(filepath.Join(folder, table.Name+"."+extension), progress)
		}
	}
	return err
}
