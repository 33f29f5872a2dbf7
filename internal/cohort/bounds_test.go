package cohort_test

import (
	"slices"
	"testing"

	. "ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/scan"
)

// The price of time, and which limits are skipped, both rest on these bounds.
func TestNoPatientExceedsABound(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		m := cohorttest.NewMaker(seed)
		p, days := m.Program(), cohorttest.OneOf(m, 1, 2, 5)
		if _, err := Check(m.Tables, p); err != nil {
			continue
		}
		patient := m.FullPatient(days)
		for _, n := range p.Root.All() {
			if CheckShape(t, m.Tables, n, cohorttest.Rows(m.Tables, n, patient), days); t.Failed() {
				t.Fatalf("seed %d, operator %d", seed, n.Op)
			}
		}
	}
}

func TestJoinsOnDays(t *testing.T) {
	t.Parallel()
	rows := &Node{Days: cohorttest.Days, Columns: []int{scan.DayColumn, 0}}
	for seed := range uint64(200) {
		m := cohorttest.NewMaker(seed)
		// Limits from the left row's day are walked, and those from its other column are searched.
		limits := cohorttest.Several(1+m.IntN(4), func() *Expr {
			sides := []*Expr{At(2), Apply(Add, At(cohorttest.OneOf(m, 0, 0, 1)), Number(m.Int64N(5)-2))}
			if m.IntN(2) == 0 {
				slices.Reverse(sides)
			}
			return Apply(cohorttest.OneOf(m, Less, AtMost), sides...)
		})
		join, bucket := &Node{Op: Join, Inputs: []*Node{rows, rows}, Where: AllOf(limits)}, m.FullPatient(12)
		p := &Program{Root: join, Day: At(2), Scan: &scan.Scan{
			Days: cohorttest.Days, Keys: []scan.Key{{Groups: cohorttest.Days.Len(), Column: scan.DayColumn}}, Measures: []scan.Measure{{}},
		}}
		agreesWithNaive(t, m.Tables, p, MustCheck(t, m.Tables, p), bucket)
		for _, n := range []*Node{join, {Op: Group, Inputs: []*Node{join}, Values: []*Expr{At(0), At(2)}}} {
			CheckShape(t, m.Tables, n, cohorttest.Rows(m.Tables, n, bucket), 12)
		}
	}
}

func TestKeysThatAreAlwaysNullAreAllTheSame(t *testing.T) {
	t.Parallel()
	m := cohorttest.NewMaker(1)
	rows := &Node{Op: Project, Inputs: []*Node{{Days: cohorttest.Days}}, Values: []*Expr{Number(Null)}}
	join := &Node{Op: Join, Inputs: []*Node{rows, rows}, Where: Apply(Same, At(0), At(1))}
	CheckShape(t, m.Tables, join, cohorttest.Rows(m.Tables, join, m.FullPatient(3)), 3)
}
