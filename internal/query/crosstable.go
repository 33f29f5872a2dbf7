package query

import (
	"crypto/sha256"
	"encoding/json"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/scan"
	"ration/internal/schema"
)

// MaxCrossTableName bounds the bytes of a CrossTable's Name.
const MaxCrossTableName = 1000

// CrossTable is what the purchase of a shared table asks for in place of SQL: one day's totals, for every combination of classes of some columns.
//
// Its measures are the count, then the sum of y = 2·code − Width over one column's codes from
// 0 to Width, then the sum of 2y² − Width². Those are the statistics of a paid variance.
type CrossTable struct {
	// Name stands for all the rest in the plan's hash, so no two tables may share one.
	Name     string
	Table    *schema.Schema
	Axes     []Axis // in the order of their columns' names
	Summed   int    // a column that is among the axes, if there is more than one measure
	Measures int    // from 1 to 3
}

// Axis divides a column's codes into classes of consecutive codes.
type Axis struct {
	Column int
	Starts []uint32 // of each class: ascending, from 0, and up to the code of NULL
}

// Width is the largest code of the summed column's values.
func (t *CrossTable) Width() int64 { return int64(t.Table.Columns[t.Summed].Size()) - 1 }

// MostPerRow returns the most that a row adds to a measure, in size.
func (t *CrossTable) MostPerRow(measure int) float64 {
	most := 1.0
	for range measure {
		most *= float64(t.Width())
	}
	return most
}

// purchaseSampler is the last one that changed what a purchase stores.
const purchaseSampler = expr.Sampler040

// Prepare plans and prices the job that buys the table for one day.
func (t *CrossTable) Prepare(of day.Day, cost privacy.Rho) (plan *Plan, err error) {
	defer syntax.Catch("", &err)
	p := t.plan(of)
	p.pricer().price(privacy.Ask{Rho: json.Number(cost.String())}, p.pricer().timePrice())
	p.DailyCost = p.Cost
	return p.Plan, nil
}

// PrepareCharged is the package's PrepareCharged, for a cross table.
func (t *CrossTable) PrepareCharged(charge Charge) (plan *Plan, err error) {
	defer syntax.Catch("", &err)
	p := t.plan(charge.Days.First)
	covers := func(noise privacy.Noise, s answer.Statistic) bool {
		return noise.Sensitivity == s.Sensitivity.Bound(noise.Mechanism) && noise.Days >= s.Sensitivity.Days
	}
	if charge.Sampler != purchaseSampler || charge.Days != p.Days || !slices.EqualFunc(charge.Noises, p.result.Statistics, covers) {
		return nil, errOtherNoise
	}
	p.Noises, p.Scan.Jitter = charge.Noises, p.pricer().timePrice().Jitter(charge.Cost)
	return p.Plan, nil
}

func (t *CrossTable) plan(of day.Day) *planner {
	statement := &boundStatement{Query: &tree.Query{}, digest: sha256.Sum256([]byte("shared table: " + t.Name)), rules: expr.Rules{Sampler: purchaseSampler}, flat: true}
	p := statement.newPlanner(&tree.Aggregate{Input: &tree.Relation{Op: tree.Table, Table: t.Table}, Select: &syntax.Select{}}, day.Range{First: of, Last: of})
	p.where, p.Scan = everyRow, &scan.Scan{Days: p.Days}
	for _, a := range t.Axes {
		key := scan.Key{Column: a.Column, Groups: len(a.Starts)}
		if null := a.Starts[len(a.Starts)-1]; int(null) >= len(a.Starts) {
			for class, start := range a.Starts[:len(a.Starts)-1] {
				key.Bands = appendBand(key.Bands, scan.Span{First: start, Last: a.Starts[class+1] - 1}, uint32(class))
			}
			key.Bands = append(key.Bands, scan.Band{First: null, Last: null, Group: uint32(len(a.Starts) - 1)})
		}
		p.Scan.Keys = append(p.Scan.Keys, key)
	}
	s := p.statisticPlanner()
	s.countOf(everyRow)
	if t.Measures > 1 {
		// The count of rows that are not NULL is a measure of its own, so a cell for NULL sums to 0.
		width := t.Width()
		rows := s.measure(scan.Measure{Kind: scan.Count, Where: scan.In(t.Summed, scan.Span{Last: uint32(width)})})
		sum := s.measure(scan.Measure{Kind: scan.Sum, Where: everyRow, Column: t.Summed})
		s.statistic([]answer.Term{{Measure: rows, Bin: 0, Weight: answer.Product(-1, width)}, {Measure: sum, Bin: 0, Weight: answer.Product(1, 2)}}, s.perRow(t.MostPerRow(1)))
		if t.Measures > 2 {
			squares := s.measure(scan.Measure{Kind: scan.SumOfSquares, Where: everyRow, Column: t.Summed})
			s.statistic([]answer.Term{{Measure: rows, Bin: 0, Weight: answer.Product(width, width)}, {Measure: sum, Bin: 0, Weight: answer.Product(-8, width)}, {Measure: squares, Bin: 0, Weight: answer.Product(1, 8)}}, s.perRow(t.MostPerRow(2)))
		}
	}
	p.Cells = p.Scan.Groups() * len(p.Scan.Measures)
	p.weigh()
	cells := &answer.Cells{Heading: p.result.Heading, Name: t.Name, Groups: p.Scan.Groups(), Statistics: p.result.Statistics}
	p.form = cells
	p.Work.AnswerBytes += MaxCrossTableName + cells.MostBytes()
	p.Work.ReleaseBytes += answerCopies * p.Work.AnswerBytes
	return p
}
