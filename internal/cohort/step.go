package cohort

import (
	"slices"

	"ration/internal/schema"
)

// compiler turns nodes into steps, and adds up their price as it goes. Every choice of method is made here, from the
// program and the schema. So the price is that of the very loops that will run.
type compiler struct {
	price
	tables   []*schema.Schema
	steps    map[*Node]*step
	readings []*Reading
	folds    int       // of all readings
	trial    *compiler // whose steps never run
	single   bool      // it only prices the program, for a patient with one row in each reading

	preparations []func()
	tableBytes   int64 // that those take
	err          error
}

// step is an operator that is ready to run on a batch.
type step struct {
	shape
	// needs lists sets of readings. The step yields nothing for a patient unless they have a row in some reading of each set.
	needs [][]*Reading
	run   func(w *worker) relation
}

// then returns a step that works on the rows of s.
func (s *step) then(out shape, work func(m *memory, r relation) relation) *step {
	return &step{out, s.needs, func(w *worker) relation { return work(&w.memory, s.run(w)) }}
}

// step compiles a node once, and has it run once for each batch, however many others use it.
func (c *compiler) step(n *Node) *step {
	if s := c.steps[n]; s != nil {
		return s
	}
	s := c.build(n)
	index := len(c.steps)
	c.steps[n] = &step{s.shape, s.needs, func(w *worker) relation {
		if !w.done[index] {
			w.results[index], w.done[index] = s.run(w), true
		}
		return w.results[index]
	}}
	return c.steps[n]
}

// shapeOf returns a node's shape, without adding the node to the program's work.
func (c *compiler) shapeOf(n *Node) shape {
	if c.trial == nil {
		c.trial = &compiler{tables: c.tables, steps: map[*Node]*step{}}
		c.trial.trial = c.trial
	}
	return c.trial.step(n).shape
}

func (c *compiler) build(n *Node) *step {
	switch n.Op {
	case Read:
		return c.read(n)
	case Filter, Project:
		return c.rowByRow(n, c.step(n.Inputs[0]))
	case Union:
		return c.union(each(n.Inputs, c.step))
	case Semi, Anti:
		return c.semi(c.step(n.Inputs[0]), n.Inputs[1], n.Where, n.Op == Anti)
	case Attach:
		s, _ := c.attach(c.step(n.Inputs[0]), n.Inputs[1], n.Where, n.Aggregates)
		return s
	case Join, LeftJoin:
		return c.join(c.step(n.Inputs[0]), c.step(n.Inputs[1]), n.Where, n.Op == LeftJoin)
	case FullJoin:
		return c.fullJoin(n)
	case Expand, LeftExpand:
		return c.expand(n, c.step(n.Inputs[0]))
	case Group:
		return c.group(n)
	case Window:
		return c.window(n, c.step(n.Inputs[0]))
	default:
		return c.top(n, c.step(n.Inputs[0]))
	}
}

// rowByRow compiles a Filter or a Project. Neither needs a patient's rows to be together.
func (c *compiler) rowByRow(n *Node, in *step) *step {
	if n.Op == Filter {
		return c.filter(in, n.Where)
	}
	return c.project(in, n.Values)
}

func (c *compiler) filter(in *step, where *Expr) *step {
	before := c.price
	test := c.value(where, in.shape)
	if test.alwaysTrue() {
		c.price = before
		return in
	}
	c.loops(in.rows, 2+len(in.columns))
	return in.then(in.shape, func(m *memory, r relation) relation { return m.pickRows(r, m.trueRows(test.of(m, r))) })
}

func (c *compiler) project(in *step, list []*Expr) *step {
	values := c.values(list, in.shape)
	return in.then(shape{in.rows, factsOfValues(values)}, func(m *memory, r relation) relation {
		return relation{r.patients, evaluate(m, values, r)}
	})
}

// fields returns count columns, from the one at first.
func fields(first, count int) []*Expr {
	list := make([]*Expr, count)
	for i := range list {
		list[i] = At(first + i)
	}
	return list
}

func (c *compiler) union(arms []*step) *step {
	out, needed := arms[0].shape, slices.Clone(arms[0].needs[0])
	for _, arm := range arms[1:] {
		out = shape{out.rows.plus(arm.rows), slices.Clone(out.columns)}
		for i, f := range arm.columns {
			out.columns[i] = out.columns[i].or(f)
		}
		for _, reading := range arm.needs[0] {
			needed, _ = include(needed, reading)
		}
	}
	c.loops(out.rows, 3+len(out.columns))
	c.time(out.rows, digitTime)
	return &step{out, [][]*Reading{needed}, func(w *worker) relation {
		return w.interleave(each(arms, func(arm *step) relation { return arm.run(w) }))
	}}
}

// interleave puts the rows of several relations in the order of their patients.
func (m *memory) interleave(parts []relation) relation {
	var next [shelfPatients]uint32
	for _, part := range parts {
		for _, patient := range paced(m.pacer, part.patients, loopTime) {
			next[patient]++
		}
	}
	rows := 0
	for patient, count := range &next {
		next[patient], rows = uint32(rows), rows+int(count)
	}
	all := relation{m.positions.take(rows), each(parts[0].columns, func(vector) vector { return m.values.take(rows) })}
	for _, part := range parts {
		places := m.positions.take(part.len())
		for i, patient := range paced(m.pacer, part.patients, loopTime) {
			places[i], all.patients[next[patient]] = next[patient], patient
			next[patient]++
		}
		for c, v := range part.columns {
			for i, at := range paced(m.pacer, places, loopTime) {
				all.columns[c][at] = v[i]
			}
		}
	}
	return all
}

// include appends an item unless it is there, and returns its position.
func include[Item comparable](items []Item, item Item) ([]Item, int) {
	if at := slices.Index(items, item); at >= 0 {
		return items, at
	}
	return append(items, item), len(items)
}

// bothNeeds returns the needs of a step that yields rows only where two others do.
func bothNeeds(a, b [][]*Reading) [][]*Reading {
	both := slices.Clone(a)
	for _, set := range b {
		if !slices.ContainsFunc(both, func(other []*Reading) bool { return slices.Equal(set, other) }) {
			both = append(both, set)
		}
	}
	return both
}
