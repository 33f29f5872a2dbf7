package free

import (
	"encoding/json"
	"fmt"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query"
)

// Prepare plans and prices the job that buys the shared table for one day.
func (t *SharedTable) Prepare(of day.Day, cost privacy.Rho) (*query.Plan, error) {
	return t.crossTable().Prepare(of, cost)
}

// PrepareCharged is query.PrepareCharged, for a shared table.
func (t *SharedTable) PrepareCharged(charge query.Charge) (*query.Plan, error) {
	return t.crossTable().PrepareCharged(charge)
}

func (t *SharedTable) crossTable() *query.CrossTable {
	cross := &query.CrossTable{Name: t.Name, Table: t.schema, Summed: t.summed, Measures: t.measures}
	for _, a := range t.axes {
		cross.Axes = append(cross.Axes, query.Axis{Column: a.column, Starts: a.starts})
	}
	return cross
}

// Totals holds one day's noisy cells of a shared table, by measure.
type Totals [][]float64

// Read returns the cells in the answer of a job that bought the shared table. The job may have been
// planned under an earlier schema, as bought was. Values that are new since then count 0.
func (t *SharedTable) Read(answer []byte, bought *SharedTable) (Totals, error) {
	var read struct{ Rows Totals }
	if err := json.Unmarshal(answer, &read); err != nil {
		return nil, err
	}
	classes, ok := t.classesOf(bought)
	if !ok || len(read.Rows) != t.measures || slices.ContainsFunc(read.Rows, func(row []float64) bool { return len(row) != bought.Cells }) {
		return nil, fmt.Errorf("the answer is not of the shared table %s", t.Name)
	}
	totals := make(Totals, t.measures)
	for measure := range totals {
		totals[measure] = make([]float64, t.Cells)
	}
	for old := range bought.Cells {
		cell, stride := 0, 1
		for i, rest := len(classes)-1, old; i >= 0; i-- {
			cell += stride * classes[i][rest%len(classes[i])]
			rest, stride = rest/len(classes[i]), stride*len(t.axes[i].starts)
		}
		for measure := range totals {
			totals[measure][cell] = read.Rows[measure][old]
		}
	}
	return totals, nil
}

// CanRead reports whether Read takes the shared table as it was under another revision of the schema.
func (t *SharedTable) CanRead(bought *SharedTable) bool {
	_, ok := t.classesOf(bought)
	return ok
}

// classesOf returns, for each class of each of an older shared table's axes, the class of t with the same
// rows. It reports false unless each has one to itself.
func (t *SharedTable) classesOf(old *SharedTable) (classes [][]int, ok bool) {
	if old.Name != t.Name {
		return nil, false
	}
	for i, a := range old.axes {
		was, now := &old.schema.Columns[a.column], &t.schema.Columns[t.axes[i].column]
		if was.Type != now.Type || was.Min != now.Min || was.Max != now.Max || was.Places != now.Places {
			return nil, false
		}
		moved := make([]int, len(a.starts))
		for class := range moved {
			moved[class] = class
		}
		if !slices.Equal(was.Values, now.Values) {
			codeOf := now.Coder()
			for code, value := range was.Values {
				newCode, declared := codeOf(value)
				class, newClass := a.classOf(uint32(code)), t.axes[i].classOf(newCode)
				if !declared || a.starts[class] != uint32(code) && moved[class] != newClass {
					return nil, false
				}
				moved[class] = newClass
			}
			moved[len(moved)-1] = len(t.axes[i].starts) - 1
		}
		if len(slices.Compact(slices.Sorted(slices.Values(moved)))) < len(moved) {
			return nil, false
		}
		classes = append(classes, moved)
	}
	return classes, true
}
