package lanes

import (
	"slices"
	"sync"

	"ration/internal/cohort"
	"ration/internal/lanes/integer"
	"ration/internal/lanes/slab"
	"ration/internal/lanes/total"
	"ration/internal/scan"
	"ration/internal/schema"
)

// A plan is the part of a job that does not depend on heights, and so is worked out once for all of its circuits.
type plan struct {
	tables []*schema.Schema // of the program's revision
	layout *slab.Layout
	// nodes has each node after its inputs, and the root last. None is a FullJoin, and an Expand has no input.
	nodes []*cohort.Node
	// reads has the Reads among those, and then the anchors.
	reads   []*cohort.Node
	anchors []*cohort.Node // at least one
	// storedTables are those that are read, and that the layout has.
	storedTables []int
	// countsPatients says that the result stays the same if a row of the root is repeated.
	countsPatients bool
	hasLimits      bool
	conditions     sync.Map // from a node to its *cohort.Condition, as the first circuit that needs it takes it apart
	shared         integer.Shared
	total          *total.Plan
	methods        methods
}

// methods says how a circuit's methods are picked. Only tests and benchmarks change it.
type methods uint8

const (
	cheapestMethods methods = iota
	generalMethods          // every pair, and full sorts
	specialMethods          // any other wherever it is right, however few the slots are
)

func newPlan(tables []*schema.Schema, given *cohort.Program, layout *slab.Layout) (*plan, error) {
	program, err := cohort.Normalized(tables, given)
	if err != nil {
		return nil, err
	}
	p := &plan{
		tables: tables, layout: layout, nodes: rewritten(program.Root).All(), anchors: program.Anchors,
		hasLimits: program.Limits != cohort.Limits{},
	}
	p.countsPatients = !p.hasLimits && !slices.ContainsFunc(program.Scan.Measures, func(m scan.Measure) bool { return m.Kind != scan.Distinct })
	for _, n := range slices.Concat(p.nodes, program.Anchors) {
		if n.Op != cohort.Read {
			continue
		}
		if p.reads = append(p.reads, n); len(program.Anchors) == 0 && !tables[n.Table].IsUndated() {
			p.anchors = append(p.anchors, n)
		}
		if n.Table < len(layout.Tables) && !slices.Contains(p.storedTables, n.Table) {
			p.storedTables = append(p.storedTables, n.Table)
		}
	}
	if len(p.anchors) == 0 {
		return nil, cohort.ErrNoDays
	}
	p.total, err = total.New(program)
	return p, err
}

func each[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}
