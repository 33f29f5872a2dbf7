// Package study has the statistics of a study: a Table 1, rates, survival curves, regressions and an adjusted effect. It knows no SQL and draws no noise,
// and it has no clock, disk or network.
//
// A Method reads one row for each patient, in one or more passes. In each, a patient falls in at most one cell and adds a few
// small integers to that cell's totals. A fixed linear map of the totals is then given Gaussian noise, and the Method sees only
// that. So its privacy rests on one fact, which each Method argues: the map of one patient's totals is no longer than the pass's Bound.
//
// Results must be the same on every processor. So a product is converted with float64 before it is added, which forbids
// a fused instruction, and logarithms come from package portable. journal/statistics.md has the argument.
package study

import (
	"ration/internal/cohort"
	"ration/internal/query/expr"
)

// A Method is a statistic with its arguments. It is immutable, and depends on no row.
type Method interface {
	Columns() []Column
	// MostRows bounds those of the Result.
	MostRows() int
	Passes() []Pass
	// Row returns what a patient adds in the pass after some others, as expressions of the inputs, which are at their positions in the Call.
	// The planner calls it before the job runs, with passes that have no Vector, for a Row of the same form.
	Row(earlier []Noisy) Row
	Result(passes []Noisy) Table
	Accuracy() Accuracy
}

// Accuracy is what to expect of a Method's main column, before any row is read.
type Accuracy struct {
	Column string
	// In a group of n patients, the column's noise is about PerPatient/n times that of the last pass, and its sampling error has the deviation Spread/√n.
	PerPatient, Spread float64
	// Supposing is what those take for granted about the patients.
	Supposing string
}

// usualRisk is the share of patients who are supposed to have an outcome.
const usualRisk = 0.1

// A Pass is one reading of the patients. Its totals are, for each cell in turn, the number of patients, the sum of each value, and then the Partial sums.
type Pass struct {
	Cells int
	// Sizes has that of each value, which is clamped from 0 to one less. A Null counts as 0.
	Sizes   []uint32
	Partial []PartialSum
	// Released is the length of the noisy vector.
	Released int
	// Bound is the greatest length that one patient can add to that vector.
	Bound float64
	// Share is the pass's part of the cost. Those of a Method add up to 1.
	Share float64
}

// A PartialSum adds up a value for the patients whose values at some Tests are all 1.
type PartialSum struct {
	Value int
	Tests []int
}

// Patients stands for a value that is 1 for every patient.
const Patients = -1

// Measures counts the totals of one cell.
func (p *Pass) Measures() int { return 1 + len(p.Sizes) + len(p.Partial) }

// Total returns the index of a cell's sum of a value. The partial sums count on from the last value.
func (p *Pass) Total(cell, value int) int { return cell*p.Measures() + 1 + value }

// A Row is a patient's part in a pass. They are in no cell if Cell is Null.
type Row struct {
	// Steps add columns after the inputs, which later steps and the other fields can read.
	Steps  [][]*cohort.Expr
	Cell   *cohort.Expr
	Values []*cohort.Expr
	// Weigh calls add for each term of the map from the pass's totals to its noisy vector.
	Weigh func(add func(released, total int, weight int64))
}

// steps builds those of a Row.
type steps struct {
	list  [][]*cohort.Expr
	width int // of the row so far
}

// let computes some values once, and returns the columns that have them.
func (s *steps) let(values ...*cohort.Expr) (columns []*cohort.Expr) {
	for range values {
		columns, s.width = append(columns, cohort.At(s.width)), s.width+1
	}
	s.list = append(s.list, values)
	return columns
}

// Noisy is what a pass has released.
type Noisy struct {
	Vector []float64
	// Deviation is that of each coordinate's noise.
	Deviation float64
	// fit is a model's search up to this pass, once a Method has worked it out. So passes must not change, or serve two jobs.
	fit *fit
}

// one is the weight of a count. It is large so that other weights are whole numbers, with no loss.
const one = 1 << 36

// counts returns what was released in units of one patient, and the variance of its noise.
func (n Noisy) counts() (vector []float64, variance float64) {
	vector = make([]float64, len(n.Vector))
	for i, x := range n.Vector {
		vector[i] = x / one
	}
	return vector, square(n.Deviation / one)
}

// A Column is one of a Result's.
type Column struct {
	Name string
	Type expr.Type
	// Width bounds the bytes of a text.
	Width       int
	HasInterval bool
}

func estimated(name string) Column { return Column{Name: name, Type: expr.Float, HasInterval: true} }

// A Table is a Method's result.
type Table struct {
	Rows  [][]Cell
	Notes []string
}

// A Cell has a 95% interval if its column does. An end may be infinite.
type Cell struct {
	Value     expr.Value
	Low, High float64
}
