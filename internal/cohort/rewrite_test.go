package cohort

import (
	"testing"

	"ration/internal/scan"
)

// withCriteria puts tests of whole patients at random places on the way to a node's first Read.
func (m *maker) withCriteria(n *Node) *Node {
	if n.Op != Read {
		n = withFirstInput(n, m.withCriteria(n.Inputs[0]))
	}
	for m.IntN(2) == 0 {
		right := m.read(m.IntN(len(m.tables))).Node
		right = oneOf(m, right, &Node{Op: Group, Inputs: []*Node{right}}, &Node{Op: Top, Inputs: []*Node{right}})
		n = &Node{Op: oneOf(m, Semi, Anti, Anti), Inputs: []*Node{n, right}}
	}
	return n
}

func TestCriteriaAndCountsOfPatientsAgreeWithTheNaiveTwin(t *testing.T) {
	t.Parallel()
	var telling uint64
	for seed := range *seeds {
		m := newMaker(seed)
		p, bucket := m.program(), m.bucket()
		if p.Root = m.withCriteria(p.Root); seed%2 == 0 {
			p.Scan.Measures = []scan.Measure{{Kind: scan.Distinct}}
		}
		if checked, err := Check(m.tables, p); err == nil && agreesWithNaive(t, m.tables, p, checked, bucket) {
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
	m, everything := newMaker(1), &scan.Filter{Op: scan.OpTrue}
	rows := &Node{Days: testDays, Stored: &scan.Filter{Op: scan.OpOr, Children: []*scan.Filter{everything}}}
	p := &Program{Root: &Node{Op: Anti, Inputs: []*Node{rows, {Days: testDays, Stored: everything}}}, Scan: &scan.Scan{Days: testDays, Measures: []scan.Measure{{}}}}
	agreesWithNaive(t, m.tables, p, mustCheck(t, m.tables, p), m.fullPatient(3))
}

func TestExclusionsFromOneTableAreOneReading(t *testing.T) {
	t.Parallel()
	rows := func(code uint32) *Node {
		return &Node{Days: tenYears, Stored: scan.In(0, scan.Span{First: code, Last: code})}
	}
	root := &Node{Op: Anti, Inputs: []*Node{rows(0), {Days: tenYears}}}
	for code := range uint32(20) {
		root = &Node{Op: Anti, Inputs: []*Node{root, rows(1 + code)}}
	}
	checked := mustCheck(t, eventTables(2), &Program{Root: root, Scan: &scan.Scan{Days: tenYears, Measures: []scan.Measure{{Kind: scan.Distinct}}}})
	if len(checked.readings) != 2 || len(checked.shelved) > 0 {
		t.Errorf("there are %d readings, and %d are shelved", len(checked.readings), len(checked.shelved))
	}
}
