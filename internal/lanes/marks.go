package lanes

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/slab"
	"ration/internal/scan"
)

const (
	// A filter gets a mark only if that spares its Read so many planes.
	leastSparedPlanes = 6
	// mostFilterMarks bounds the memory that a job needs for marks that nobody keeps.
	mostFilterMarks = 64
)

// A Mark is a plane of one bit. It is set in a table's rows of some days, or else in the slots whose columns pass a filter. A circuit
// reads it in place of a dozen planes. Equal marks have equal bits in all jobs on the same slabs, so their caller may keep them.
type Mark struct {
	Table int
	Days  day.Range
	// Filter is zero in a mark of days. Otherwise it is the hash of all that the filter's result follows from, beside the slabs.
	Filter [sha256.Size]byte
}

// IsOfDays reports whether the mark tells nothing of a query but its table and range.
func (m Mark) IsOfDays() bool { return m.Filter == [sha256.Size]byte{} }

// A tableFilter is a filter of one table's stored columns.
type tableFilter struct {
	table  int
	filter *scan.Filter
}

// findMarks lists the marks of some nodes' Reads.
func (p *plan) findMarks(nodes []*cohort.Node) {
	p.filterMarks, p.markedFilters = map[tableFilter]int{}, map[Mark]*scan.Filter{}
	for _, n := range nodes {
		if n.Op != cohort.Read || n.Table >= len(p.layout.Tables) || p.tables[n.Table].IsUndated() {
			continue
		}
		yieldsDays := func(other *cohort.Node) bool {
			return other.Op == cohort.Read && other.Table == n.Table && slices.Contains(other.Columns, scan.DayColumn)
		}
		if m := p.markOf(n); m.Days.Len() > 0 && m.Days != p.layout.Days && !slices.ContainsFunc(nodes, yieldsDays) {
			p.addMark(m)
		}
		for _, f := range conjuncts(n.Stored) {
			if m, isWorthwhile := p.markOfFilter(n, f); isWorthwhile && len(p.markedFilters) < mostFilterMarks {
				p.filterMarks[tableFilter{n.Table, f}], p.markedFilters[m] = p.addMark(m), f
			}
		}
	}
}

// addMark returns a mark's position among the plan's.
func (p *plan) addMark(m Mark) int {
	if !slices.Contains(p.marks, m) {
		p.marks = append(p.marks, m)
	}
	return slices.Index(p.marks, m)
}

func (p *plan) markOf(read *cohort.Node) Mark {
	return Mark{Table: read.Table, Days: read.Days.Intersect(p.layout.Days)}
}

// conjuncts returns the filters that a row must pass in order to pass one, which may be nil.
func conjuncts(f *scan.Filter) (all []*scan.Filter) {
	if f == nil {
		return nil
	} else if f.Op != scan.OpAnd {
		return []*scan.Filter{f}
	}
	for _, child := range f.Children {
		all = append(all, conjuncts(child)...)
	}
	return all
}

// markOfFilter returns the mark of one of a Read's conjuncts. A test of the day has none, since its codes count from the Read's first day.
func (p *plan) markOfFilter(read *cohort.Node, f *scan.Filter) (_ Mark, isWorthwhile bool) {
	table := p.tables[read.Table]
	usage := scan.Domains{Table: table, Days: read.Days.Len()}.NewUsage()
	if usage.AddFilter(f); usage.Day {
		return Mark{}, false
	}
	// A column's size in the program's revision is the code of its NULL, and the first code that is unknown to the filter.
	var sizes []byte
	spared := 0
	for position, isRead := range usage.Columns {
		if !isRead {
			continue
		}
		sizes = binary.BigEndian.AppendUint32(sizes, table.Columns[position].Size())
		if position < len(p.layout.Tables[read.Table].Columns) && !slices.Contains(read.Columns, position) {
			spared += p.layout.Column(read.Table, position).Bits
		}
	}
	if spared < leastSparedPlanes && p.methods != specialMethods || p.methods == generalMethods {
		return Mark{}, false
	}
	encoded, err := (&scan.Scan{Where: f}).MarshalBinary()
	return Mark{Table: read.Table, Filter: sha256.Sum256(append(encoded, sizes...))}, err == nil
}

// Marks returns those that the job reads. Among a slab's planes, they follow the layout's own in this order.
func (j *Job) Marks() []Mark { return j.plan.marks }

func (p *plan) markPlace(index int) slab.Place {
	return slab.Place{Position: p.layout.Planes() + index, Bits: 1}
}

// A Marker makes some of a job's marks, in slabs of one class. It is safe for concurrent use.
type Marker struct{ circuit *circuit.Circuit }

// Marker compiles the making of the marks at some positions, for one of the job's classes. That is one step, which cannot pause.
func (j *Job) Marker(heights, positions []int) (Marker, error) {
	if len(positions) == 0 {
		return Marker{}, nil
	}
	j.marking.Lock()
	defer j.marking.Unlock()
	compiled, err := j.plan.marker(heights, positions)
	return Marker{compiled}, err
}

func (p *plan) marker(heights, positions []int) (*circuit.Circuit, error) {
	return p.record(heights, 0, func(c *compiler) error {
		for _, index := range positions {
			if table := p.marks[index].Table; heights[table] > 0 {
				c.b.Output(p.markPlace(index).Position, c.markBits(p.marks[index]).Broadcast(heights[table]))
			}
		}
		return c.failure()
	})
}

func (c *compiler) markBits(m Mark) circuit.Value {
	l := c.layout
	input := func(p slab.Place) circuit.Value { return c.b.Input(p.Position, c.heights[m.Table], p.Bits) }
	if !m.IsOfDays() {
		return c.Filter(c.markedFilters[m], c.storedCodes(m.Table, input))
	}
	last := uint64(m.Days.Last - l.Days.First)
	if m.Days.Last == l.Days.Last { // no slot has a later day
		last = 1<<l.Day(m.Table).Bits - 1
	}
	return c.b.And(input(l.Real(m.Table)), c.b.Within(input(l.Day(m.Table)), uint64(m.Days.First-l.Days.First), last))
}

// Reads reports whether the marker needs one of the layout's planes.
func (k Marker) Reads(plane int) bool { return k.circuit != nil && k.circuit.Reads(plane) }

// Run overwrites the marker's marks among a slab's planes.
func (k Marker) Run(m *circuit.Machine, planes []circuit.Plane) error {
	if k.circuit == nil {
		return nil
	}
	return m.Run(k.circuit, planes, nil)
}

// weighMarks compiles the making of each table's marks in its tallest class, so that no Marker fails later, and notes the gates of a row.
func (j *Job) weighMarks(classes [][]int) (circuits []*circuit.Circuit, _ error) {
	p := j.plan
	if len(p.marks) == 0 || len(classes) == 0 {
		return nil, nil
	}
	j.markingGates = make([]int64, len(p.layout.Tables))
	for _, table := range p.storedTables {
		tallest := slices.MaxFunc(classes, func(a, b []int) int { return a[table] - b[table] })
		positions := slices.DeleteFunc(p.allMarks(), func(index int) bool { return p.marks[index].Table != table })
		if len(positions) == 0 || tallest[table] == 0 {
			continue
		}
		compiled, err := p.marker(tallest, positions)
		if err != nil {
			return nil, err
		}
		circuits, j.markingGates[table] = append(circuits, compiled), (compiled.Gates-1)/int64(tallest[table])+1
	}
	return circuits, nil
}

func (p *plan) allMarks() (positions []int) {
	for index := range p.marks {
		positions = append(positions, index)
	}
	return positions
}

// marked returns a slab's planes with the job's marks, unless it has them. It adds to the markers, which go by their class's circuit.
func (j *Job) marked(m *circuit.Machine, s slab.Slab, markers map[*circuit.Circuit]Marker) (planes []circuit.Plane, err error) {
	if planes = slices.Clip(s.Planes); len(planes) > j.plan.layout.Planes() || len(j.plan.marks) == 0 {
		return planes, nil
	}
	for _, mark := range j.plan.marks {
		planes = append(planes, circuit.NewPlane(s.Heights[mark.Table], 1))
	}
	class := j.circuitFor(s.Heights)
	if _, isKnown := markers[class]; !isKnown {
		if markers[class], err = j.Marker(s.Heights, j.plan.allMarks()); err != nil {
			return nil, err
		}
	}
	return planes, markers[class].Run(m, planes)
}
