package query

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"ration/internal/canonical"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/scan"
)

// purchaseSampler is the last one that changed what a purchase stores.
const purchaseSampler = expr.Sampler040

// Prepare plans and prices the job that buys the shared table for one day.
func (t *SharedTable) Prepare(of day.Day, cost privacy.Rho) (plan *Plan, err error) {
	defer syntax.Catch("", &err)
	p := t.plan(of)
	p.price(privacy.Ask{Rho: json.Number(cost.String())}, p.timePrice())
	return p.Plan, nil
}

// PrepareCharged is the package's PrepareCharged, for a shared table.
func (t *SharedTable) PrepareCharged(charge Charge) (plan *Plan, err error) {
	defer syntax.Catch("", &err)
	p := t.plan(charge.Days.First)
	covers := func(noise privacy.Noise, s statistic) bool {
		return noise.Sensitivity == s.sensitivity.Bound(noise.Mechanism) && noise.Days >= s.sensitivity.Days
	}
	if charge.Sampler != purchaseSampler || charge.Days != p.Days || !slices.EqualFunc(charge.Noises, p.statistics, covers) {
		return nil, errOtherNoise
	}
	p.Noises, p.Scan.Jitter = charge.Noises, p.timePrice().Jitter(charge.Cost)
	return p.Plan, nil
}

func (t *SharedTable) plan(of day.Day) *planner {
	p := &planner{tree: &syntax.Select{}}
	p.steps, p.Plan = stepsFor(t.schema), &Plan{
		table: t.schema, digest: sha256.Sum256([]byte("shared table: " + t.Name)), rules: expr.Rules{Sampler: purchaseSampler}, Days: day.Range{First: of, Last: of},
	}
	p.source = storedRows{p}
	p.shared, p.where, p.Scan = t, everyRow, &scan.Scan{Days: p.Days}
	for _, a := range t.axes {
		key := scan.Key{Column: a.column, Groups: len(a.starts)}
		if null := a.starts[len(a.starts)-1]; int(null) >= len(a.starts) {
			for class, start := range a.starts[:len(a.starts)-1] {
				key.Bands = appendBand(key.Bands, scan.Span{First: start, Last: a.starts[class+1] - 1}, uint32(class))
			}
			key.Bands = append(key.Bands, scan.Band{First: null, Last: null, Group: uint32(len(a.starts) - 1)})
		}
		p.Scan.Keys = append(p.Scan.Keys, key)
	}
	p.merged = mergedDays(t.schema.Unit, p.Days, nil)
	p.countOf(everyRow)
	if t.measures > 1 {
		// The count of rows that are not NULL is a measure of its own, so a cell for NULL sums to 0.
		width := t.width()
		rows := p.measure(scan.Measure{Kind: scan.Count, Where: scan.In(t.summed, scan.Span{Last: uint32(width)})})
		sum := p.measure(scan.Measure{Kind: scan.Sum, Where: everyRow, Column: t.summed})
		p.statistic([]term{{rows, 0, product(-1, width)}, {sum, 0, product(1, 2)}}, p.perRow(t.reach(1)))
		if t.measures > 2 {
			squares := p.measure(scan.Measure{Kind: scan.SumOfSquares, Where: everyRow, Column: t.summed})
			p.statistic([]term{{rows, 0, product(width, width)}, {sum, 0, product(-8, width)}, {squares, 0, product(1, 8)}}, p.perRow(t.reach(2)))
		}
	}
	p.Cells = t.Cells * len(p.Scan.Measures)
	p.weigh()
	p.Work.AnswerBytes += int64(maxSharedName + t.Cells*t.measures*totalBytes)
	p.Work.ReleaseBytes += answerCopies * p.Work.AnswerBytes
	return p
}

// encodeSharedTable writes a shared table's noisy cells as an answer with one row for each measure.
func (r *result) encodeSharedTable() []byte {
	text := canonical.AppendString([]byte(`{"columns":[`), r.shared.Name)
	text = append(text, `],"rows":[`...)
	for _, cells := range r.noisy {
		text = append(text, '[')
		for _, cell := range cells {
			// A JSON reader keeps only a double, and the noise is far above its last digit.
			text = append(canonical.AppendFloat(text, cell.Float64()), ',')
		}
		text = append(closeList(text), ',')
	}
	text = append(closeList(text), `,"intervals":[],"unit":`...)
	return append(canonical.AppendString(text, r.unit()), '}')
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
