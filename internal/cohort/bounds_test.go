package cohort

import (
	"maps"
	"slices"
	"testing"

	"ration/internal/day"
	"ration/internal/scan"
)

// fullPatient returns a patient with up to three rows of each table, as the limits allow, on each of so many days.
func (m *maker) fullPatient(days int) Memory {
	rows := make(Memory, len(m.tables))
	for position, table := range m.tables {
		for d := range day.Day(choose(hasDays(table), int64(days), 1)) {
			for range min(3, table.Unit.RowsPerDay) {
				rows[position] = append(rows[position], Row{0, d, each(table.Columns, m.code)})
			}
		}
	}
	return rows
}

// checkShape checks what is claimed of a node against the rows of a patient with so many days.
func checkShape(t *testing.T, s shape, rows []tuple, days int) {
	t.Helper()
	if int64(len(rows)) > min(s.rows.total, s.rows.perDay*int64(days)) {
		t.Errorf("%d days gave %d rows, and the bound is %+v", days, len(rows), s.rows)
	}
	for c, f := range s.columns {
		counts := map[int64]int64{}
		for _, row := range rows {
			counts[row[c]]++
		}
		if f.nullable {
			delete(counts, Null)
		}
		for x, count := range counts {
			if x < f.least || x > f.most || count > f.alike || int64(len(counts)) > f.distinct {
				t.Errorf("column %d has the values %v, against %+v", c, counts, f)
				break
			}
		}
	}
}

// The price of time, and which limits are skipped, both rest on these bounds.
func TestNoPatientExceedsABound(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		m := newMaker(seed)
		p, days := m.program(), oneOf(m, 1, 2, 5)
		if _, err := Check(m.tables, p); err != nil {
			continue
		}
		v, c := &validator{tables: m.tables, widths: map[*Node]int{}}, &compiler{tables: m.tables, steps: map[*Node]*step{}}
		v.node(p.Root)
		patient := naive{m.tables, m.fullPatient(days), v.widths}
		for n := range maps.Keys(v.widths) {
			if checkShape(t, c.step(n).shape, patient.run(n), days); t.Failed() {
				t.Fatalf("seed %d, operator %d", seed, n.Op)
			}
		}
	}
}

func TestJoinsOnDays(t *testing.T) {
	t.Parallel()
	rows := &Node{Days: testDays, Columns: []int{scan.DayColumn, 0}}
	for seed := range uint64(200) {
		m := newMaker(seed)
		// Limits from the left row's day are walked, and those from its other column are searched.
		limits := several(1+m.IntN(4), func() *Expr {
			sides := []*Expr{At(2), Apply(Add, At(oneOf(m, 0, 0, 1)), Number(m.Int64N(5)-2))}
			if m.IntN(2) == 0 {
				slices.Reverse(sides)
			}
			return Apply(oneOf(m, Less, AtMost), sides...)
		})
		join, bucket := &Node{Op: Join, Inputs: []*Node{rows, rows}, Where: allOf(limits)}, m.fullPatient(12)
		p := &Program{Root: join, Day: At(2), Scan: &scan.Scan{
			Days: testDays, Keys: []scan.Key{{Groups: testDays.Len(), Column: scan.DayColumn}}, Measures: []scan.Measure{{}},
		}}
		agreesWithNaive(t, m.tables, p, mustCheck(t, m.tables, p), bucket)
		for _, n := range []*Node{join, {Op: Group, Inputs: []*Node{join}, Values: []*Expr{At(0), At(2)}}} {
			checkShape(t, (&compiler{tables: m.tables}).shapeOf(n), naive{tables: m.tables, rows: bucket}.run(n), 12)
		}
	}
}

func TestKeysThatAreAlwaysNullAreAllTheSame(t *testing.T) {
	t.Parallel()
	m := newMaker(1)
	rows := &Node{Op: Project, Inputs: []*Node{{Days: testDays}}, Values: []*Expr{Number(Null)}}
	join := &Node{Op: Join, Inputs: []*Node{rows, rows}, Where: Apply(Same, At(0), At(1))}
	checkShape(t, (&compiler{tables: m.tables}).shapeOf(join), naive{tables: m.tables, rows: m.fullPatient(3)}.run(join), 3)
}
