package lanes

import (
	"errors"
	"runtime"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lanes/shape"
	"ration/internal/lanes/slab"
	"ration/internal/scan"
	"ration/internal/schema"
)

// A decade has one table, with two rows on each of a hundred days a year.
type decade struct {
	tables  []*schema.Schema
	layout  *slab.Layout
	classes [][]int
}

func newDecade() decade {
	unit, days := schema.Unit{RowsPerDay: 2, DaysPerYear: 100, Burst: 8}, day.Range{First: day.Date(2017, 1, 1), Last: day.Date(2026, 12, 31)}
	d := decade{tables: []*schema.Schema{{Day: schema.Day{Column: "day"}, Unit: unit, Columns: []schema.Column{{Type: schema.Integer, Max: 999_999}, {Type: schema.Integer, Max: 1999}}}}}
	d.layout = slab.NewLayout(d.tables, days)
	d.classes = shape.NewLadder(&schema.Dataset{Tables: d.tables}).Classes(days)
	return d
}

func (d decade) read() *cohort.Node {
	return &cohort.Node{Days: d.layout.Days, Columns: []int{scan.DayColumn, 0, 1}}
}

func (d decade) count(root *cohort.Node) *cohort.Program {
	return &cohort.Program{Root: root, Scan: &scan.Scan{Days: d.layout.Days, Measures: []scan.Measure{{}}}}
}

func (d decade) check(p *cohort.Program, most Quote) (*Job, error) {
	return Compile(d.tables, p, d.layout, d.classes, most)
}

// Three copies of a patient's first 12 rows have 1,728 triples, however tall the class is.
func TestNoClassTakesMoreThanAProgramWasAllowed(t *testing.T) {
	t.Parallel()
	d, most := newDecade(), Quote{Gates: 100e6, ScratchBytes: 64 << 20}
	first := &cohort.Node{Op: cohort.Top, Inputs: []*cohort.Node{d.read()}, Count: 12}
	pairs := func(left *cohort.Node) *cohort.Node {
		return &cohort.Node{Op: cohort.Join, Inputs: []*cohort.Node{left, first}}
	}
	job := must(d.check(d.count(&cohort.Node{Op: cohort.Group, Inputs: []*cohort.Node{pairs(pairs(first))}, Values: []*cohort.Expr{cohort.At(2), cohort.At(5), cohort.At(8)}}), most))
	for _, heights := range d.classes {
		if gates := job.GatesOn(shape.Shape{{Heights: heights, Slabs: 1}}); gates > job.Gates || job.circuitFor(heights).ScratchBytes > job.ScratchBytes {
			t.Errorf("the heights %v take %d gates, and the quote is %+v", heights, gates, job.Quote)
		}
	}
}

func TestALongProgramIsRefusedBeforeItIsRecorded(t *testing.T) {
	d := newDecade()
	window := &cohort.Node{Op: cohort.Window, Inputs: []*cohort.Node{d.read()}, Order: []cohort.Sort{{Value: cohort.At(1)}}}
	marks := d.count(d.read())
	marks.Columns, marks.Scan.Keys = []cohort.Column{{Value: cohort.At(1), Size: 1e6}, {Value: cohort.At(2), Size: 2000}}, []scan.Key{{Column: 1, Groups: 2000}}
	for i := range uint32(900) {
		value := cohort.Apply(cohort.Multiply, cohort.At(1), cohort.Number(int64(i)+2))
		window.Aggregates = append(window.Aggregates, cohort.Aggregate{Function: cohort.Max, Value: value, Frame: cohort.Frame{From: -16, To: 16}})
		marks.Scan.Measures = append(marks.Scan.Measures, scan.Measure{Kind: scan.Distinct, Where: scan.In(0, scan.Span{First: i, Last: 3 * i})})
	}
	least := cohort.Apply(cohort.Least, fields(903)...)
	for name, p := range map[string]*cohort.Program{"marks": marks, "windows": d.count(&cohort.Node{Op: cohort.Filter, Inputs: []*cohort.Node{window}, Where: least})} {
		var before, after runtime.MemStats
		must(cohort.Check(d.tables, p))
		runtime.ReadMemStats(&before)
		_, err := d.check(p, Quote{Gates: 100e6, ScratchBytes: 64 << 20})
		if runtime.ReadMemStats(&after); !errors.Is(err, cohort.ErrTooLarge) || after.TotalAlloc-before.TotalAlloc > 512<<20 {
			t.Errorf("%s: checking allocated %d MB, and gave %v", name, (after.TotalAlloc-before.TotalAlloc)>>20, err)
		}
	}
}

func TestPublicRowsThatEachMatchAThirdOfAMillionAreRefusedBeforeTheirLayersAreMade(t *testing.T) {
	d := newDecade()
	expand := &cohort.Node{Op: cohort.Expand, Inputs: []*cohort.Node{d.read()}, Values: []*cohort.Expr{cohort.At(1)}}
	for i := range int64(1_000_000) {
		expand.Public = append(expand.Public, []int64{i % 3, i})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := d.check(d.count(expand), Quote{Gates: 100e6, ScratchBytes: 64 << 20})
	if runtime.ReadMemStats(&after); !errors.Is(err, cohort.ErrTooLarge) || after.TotalAlloc-before.TotalAlloc > 512<<20 {
		t.Errorf("checking allocated %d MB, and gave %v", (after.TotalAlloc-before.TotalAlloc)>>20, err)
	}
}
