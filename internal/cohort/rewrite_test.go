package cohort_test

import (
	"testing"

	. "ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/scan"
)

func TestCriteriaAndCountsOfPatientsAgreeWithTheNaiveTwin(t *testing.T) {
	t.Parallel()
	var telling uint64
	for seed := range *seeds {
		m := cohorttest.NewMaker(seed)
		p, bucket := m.Program(), m.Bucket()
		if p.Root = m.WithCriteria(p.Root); seed%2 == 0 {
			p.Scan.Measures = []scan.Measure{{Kind: scan.Distinct}}
		}
		if checked, err := Check(m.Tables, p); err == nil && agreesWithNaive(t, m.Tables, p, checked, bucket) {
			telling++
		}
		if t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
	if telling < *seeds/10 {
		t.Errorf("only %d programs counted anything", telling)
	}
}

func TestAReadingMayExcludeItself(t *testing.T) {
	t.Parallel()
	m, everything := cohorttest.NewMaker(1), &scan.Filter{Op: scan.OpTrue}
	rows := &Node{Days: cohorttest.Days, Stored: &scan.Filter{Op: scan.OpOr, Children: []*scan.Filter{everything}}}
	p := &Program{Root: &Node{Op: Anti, Inputs: []*Node{rows, {Days: cohorttest.Days, Stored: everything}}}, Scan: &scan.Scan{Days: cohorttest.Days, Measures: []scan.Measure{{}}}}
	agreesWithNaive(t, m.Tables, p, MustCheck(t, m.Tables, p), m.FullPatient(3))
}

func TestExclusionsFromOneTableAreOneReading(t *testing.T) {
	t.Parallel()
	rows := func(code uint32) *Node {
		return &Node{Days: cohorttest.Days, Stored: scan.In(0, scan.Span{First: code, Last: code})}
	}
	root := &Node{Op: Anti, Inputs: []*Node{rows(0), {Days: cohorttest.Days}}}
	for code := range uint32(20) {
		root = &Node{Op: Anti, Inputs: []*Node{root, rows(1 + code)}}
	}
	checked := MustCheck(t, cohorttest.NewMaker(1).Tables, &Program{Root: root, Scan: &scan.Scan{Days: cohorttest.Days, Measures: []scan.Measure{{Kind: scan.Distinct}}}})
	if len(checked.Readings()) != 2 || checked.Shelved() > 0 {
		t.Errorf("there are %d readings, and %d are shelved", len(checked.Readings()), checked.Shelved())
	}
}
