package lanes

import (
	"crypto/sha256"
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/day"
	"ration/internal/lanes/slab"
	"ration/internal/scan"
	"ration/internal/schema"
)

// Each program is asked again and again with other filters and days. The slabs have codes that its revision lacks.
func TestProgramsOfOneFormMayShareTheirCircuits(t *testing.T) {
	t.Parallel()
	var shared, differing uint64
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		m := cohorttest.NewMaker(seed)
		m.ProgramOnDays() // which makes the columns small
		p, how, tables := cohorttest.OneOf(m, m.Program, m.ProgramOnDays)(), cohorttest.OneOf(m, cheapestMethods, specialMethods), []*schema.Schema(nil)
		for i, table := range m.Tables {
			tables, m.Tables[i] = append(tables, revised(table, 30)), revised(table, cohorttest.OneOf[int64](m, 30, 90))
		}
		if m.IntN(2) == 0 {
			p.Root = m.WithCriteria(p.Root)
		}
		layout, filters := slab.NewLayout(m.Tables, cohorttest.Days), cohorttest.Several(4, func() *scan.Filter { return m.Filter(3, 1) })
		slabs, models := must(slab.FromMemory(layout, m.Bucket(), nil, [32]byte{})), map[[sha256.Size]byte]*Job{}
		compile := func(like *Job) (*Job, error) {
			planned, err := newPlan(tables, p, layout, how)
			if err != nil {
				return nil, err
			}
			return planned.compile([][]int{slabs[0].Heights}, Quote{Gates: 5e6, ScratchBytes: 16 << 20}, like)
		}
		for range 16 {
			changeARead(m, p, filters)
			own, err := compile(nil)
			if err != nil {
				continue
			}
			form := must(Draft{own.plan}.Form())
			model := models[form]
			if model == nil {
				models[form] = own
				continue
			}
			sharing, want := must(compile(model)), must(run(own, slabs))
			if shared++; !equalTotals(p, must(run(sharing, slabs)), want) || sharing.Quote != own.Quote {
				t.Fatalf("seed %d: another program's circuits give other totals, or the quote %v for %v", seed, sharing.Quote, own.Quote)
			} else if !equalTotals(p, must(run(model, slabs)), want) {
				differing++
			}
		}
	}
	if differing < *seeds/100 {
		t.Errorf("of %d programs that shared circuits, only %d had totals of their own", shared, differing)
	}
}

func changeARead(m *cohorttest.Maker, p *cohort.Program, filters []*scan.Filter) {
	reads := slices.DeleteFunc(p.Root.All(), func(n *cohort.Node) bool { return n.Op != cohort.Read || m.Tables[n.Table].IsUndated() })
	if len(reads) == 0 {
		return
	}
	switch n := cohorttest.OneOf(m, reads...); m.IntN(8) {
	case 0:
		n.Days = cohorttest.OneOf(m, cohorttest.Days, day.Range{First: 2, Last: 12}, day.Range{First: 2, Last: 9})
	case 1:
		n.Stored = &scan.Filter{Op: scan.OpAnd, Children: []*scan.Filter{cohorttest.OneOf(m, filters...), cohorttest.OneOf(m, filters...)}}
	default:
		n.Stored = cohorttest.OneOf(m, filters...)
	}
}

func equalTotals(p *cohort.Program, a, b *scan.Partial) bool {
	for measure := range p.Scan.Measures {
		if !slices.Equal(a.Cells(measure), b.Cells(measure)) {
			return false
		}
	}
	return true
}

// A Read that yields the filter's column has no mark, and its later codes remove rows from another Read only if their filters are equal.
func TestAFormSaysWhichReadsShareTheirLaterCodes(t *testing.T) {
	t.Parallel()
	table := &schema.Schema{Day: schema.Day{Column: "day"}, Unit: schema.Unit{RowsPerDay: 1}, Columns: []schema.Column{{Max: 99}, {}}}
	tables, layout := []*schema.Schema{revised(table, 0)}, slab.NewLayout([]*schema.Schema{revised(table, 1)}, cohorttest.Days)
	formWith := func(code uint32) [sha256.Size]byte {
		marked := &cohort.Node{Days: cohorttest.Days, Stored: scan.In(0, scan.Span{First: code, Last: code})}
		unmarked := &cohort.Node{Days: cohorttest.Days, Stored: scan.In(0, scan.Span{First: 1, Last: 1}), Columns: []int{0}}
		root := &cohort.Node{Op: cohort.Join, Inputs: []*cohort.Node{marked, unmarked}}
		p := &cohort.Program{Root: root, Scan: &scan.Scan{Days: cohorttest.Days, Measures: []scan.Measure{{}}}}
		return must(must(NewDraft(tables, p, layout)).Form())
	}
	if formWith(1) == formWith(2) || formWith(2) != formWith(3) {
		t.Error("forms are equal where the circuits differ, or differ where those are equal")
	}
}
