package lanes

import (
	"slices"
	"sync"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/slab"
	"ration/internal/scan"
)

// A Mark is a plane of one bit that is set in a table's rows of some days. A circuit that needs no more of their days reads
// that in place of a dozen planes. It is the same for all jobs on those days, so its caller may keep it.
type Mark struct {
	Table int
	Days  day.Range
}

// findMarks lists those of the tables whose days no Read yields.
func (p *plan) findMarks(nodes []*cohort.Node) {
	for _, n := range nodes {
		yieldsDays := func(other *cohort.Node) bool {
			return other.Op == cohort.Read && other.Table == n.Table && slices.Contains(other.Columns, scan.DayColumn)
		}
		if n.Op != cohort.Read || n.Table >= len(p.layout.Tables) || p.tables[n.Table].IsUndated() || slices.ContainsFunc(nodes, yieldsDays) {
			continue
		}
		if m := p.markOf(n); m.Days.Len() > 0 && m.Days != p.layout.Days && !slices.Contains(p.marks, m) {
			p.marks = append(p.marks, m)
		}
	}
}

func (p *plan) markOf(read *cohort.Node) Mark {
	return Mark{read.Table, read.Days.Intersect(p.layout.Days)}
}

// Marks returns those that the job reads. Among a slab's planes, they follow the layout's own in this order.
func (j *Job) Marks() []Mark { return j.plan.marks }

// markingGates is about what making all marks of one slab takes.
func (p *plan) markingGates(heights []int) (gates int64) {
	for _, m := range p.marks {
		gates += int64(heights[m.Table] * (p.layout.Day(m.Table).Bits + 2))
	}
	return gates
}

// markers are the circuits that make a job's marks. Most jobs need none, so each is compiled when it is first used.
type markers struct{ compiled sync.Map }

// Mark overwrites one of the job's marks among a slab's planes. It reads the table's real plane and its days.
func (j *Job) Mark(m *circuit.Machine, index int, planes []circuit.Plane) error {
	l, mark := j.plan.layout, j.plan.marks[index]
	position := l.Planes() + index
	key := [2]int{index, planes[position].Rows}
	compiled, isKnown := j.markers.compiled.Load(key)
	if !isKnown {
		b := circuit.NewBuilder()
		input := func(p slab.Place) circuit.Value { return b.Input(p.Position, planes[position].Rows, p.Bits) }
		last := uint64(mark.Days.Last - l.Days.First)
		if mark.Days.Last == l.Days.Last { // no slot has a later day
			last = 1<<l.Day(mark.Table).Bits - 1
		}
		b.Output(position, b.And(input(l.Real(mark.Table)), b.Within(input(l.Day(mark.Table)), uint64(mark.Days.First-l.Days.First), last)))
		compiled = b.Build()
		j.markers.compiled.Store(key, compiled)
	}
	return m.Run(compiled.(*circuit.Circuit), planes, nil)
}

// marked returns a slab's planes with the job's marks, unless it has them.
func (j *Job) marked(m *circuit.Machine, s slab.Slab) (planes []circuit.Plane, err error) {
	if planes = slices.Clip(s.Planes); len(planes) > j.plan.layout.Planes() {
		return planes, nil
	}
	for i, mark := range j.plan.marks {
		if planes = append(planes, circuit.NewPlane(s.Heights[mark.Table], 1)); err == nil {
			err = j.Mark(m, i, planes)
		}
	}
	return planes, err
}
