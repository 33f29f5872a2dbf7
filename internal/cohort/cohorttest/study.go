package cohorttest

import "ration/internal/cohort"

// Study draws a program of the kind that a cohort's definition gives. It takes events from several tables, finds the span that holds
// each, and then asks about other events in a window that the span cuts short. Every node starts with a day and two numbers.
func (m *Maker) Study() *cohort.Program {
	for _, table := range m.Tables {
		for i := range table.Columns {
			table.Columns[i].Max = min(table.Columns[i].Max, OneOf[int64](m, 2, 7, 30))
		}
	}
	index := m.withSpan(m.events())
	found := OneOf(m, m.events(), m.withSpan(m.events()), index)
	n := &cohort.Node{Op: cohort.Attach, Inputs: []*cohort.Node{index.Node, found.Node}, Where: m.window(index.width, found.width)}
	n.Aggregates = append(m.aggregates(index.width, index.width+found.width),
		cohort.Aggregate{Function: cohort.Exists}, cohort.Aggregate{Function: cohort.CountDistinct, Value: cohort.At(index.width + m.IntN(3))})
	root := made{n, index.width + len(n.Aggregates)}
	if m.IntN(3) == 0 {
		eras := &cohort.Node{Op: cohort.Window, Inputs: []*cohort.Node{n}, Order: []cohort.Sort{{Value: cohort.At(0)}}, Aggregates: m.aggregates(0, root.width, cohort.First)}
		root = made{eras, root.width + len(eras.Aggregates)}
	}
	return m.programOver(root)
}

func (m *Maker) events() made {
	arms := Several(OneOf(m, 1, 1, 2, 3), func() *cohort.Node {
		n := m.dated(0).Node
		switch m.IntN(6) {
		case 0, 1, 2:
			return &cohort.Node{Op: cohort.Group, Inputs: []*cohort.Node{n}, Values: []*cohort.Expr{m.dayOf(0)},
				Aggregates: []cohort.Aggregate{{Function: cohort.Max, Value: cohort.At(1)}, {Function: cohort.Min, Value: cohort.At(2)}}}
		case 3:
			return &cohort.Node{Op: cohort.Top, Inputs: []*cohort.Node{n}, Order: []cohort.Sort{{Value: cohort.At(0)}}, Count: 1}
		default:
			return n
		}
	})
	if len(arms) == 1 {
		return made{arms[0], 3}
	}
	return made{&cohort.Node{Op: cohort.Union, Inputs: arms}, 3}
}

// withSpan adds the least start of the spans that end from an event's day on, and the greatest end of those that start by then.
func (m *Maker) withSpan(in made) made {
	spans := m.dated(0).Node
	for _, function := range []cohort.Function{cohort.Min, cohort.Max} {
		start := cohort.Apply(cohort.Subtract, cohort.At(in.width), cohort.At(in.width+2))
		end := cohort.Apply(cohort.Add, cohort.At(in.width), cohort.At(in.width+1))
		where, value := cohort.Apply(cohort.AtMost, cohort.At(0), end), start
		if function == cohort.Max {
			where, value = cohort.Apply(cohort.AtMost, start, cohort.At(0)), end
		}
		if m.IntN(5) == 0 { // which gives a value that falls
			function = cohort.Min + cohort.Max - function
		}
		in = made{&cohort.Node{Op: cohort.Attach, Inputs: []*cohort.Node{in.Node, spans}, Where: where, Aggregates: []cohort.Aggregate{{Function: function, Value: value}}}, in.width + 1}
	}
	return in
}

func (m *Maker) window(lefts, rights int) *cohort.Expr {
	near := func(least int64) *cohort.Expr {
		return cohort.Apply(cohort.Add, cohort.At(0), cohort.Number(least+m.Int64N(6)))
	}
	day := cohort.At(lefts)
	var tests []*cohort.Expr
	add := func(odds int, kind cohort.Kind, a, b *cohort.Expr) {
		if m.IntN(4) < odds {
			tests = append(tests, cohort.Apply(kind, a, b))
		}
	}
	add(3, cohort.AtMost, near(-4), day)
	add(3, cohort.AtMost, day, near(-1))
	add(1, cohort.AtMost, cohort.At(3), day)
	add(1, cohort.AtMost, day, cohort.At(4))
	add(1, cohort.AtMost, near(-2), cohort.Apply(cohort.Add, day, cohort.At(lefts+1)))
	add(1, cohort.Equal, cohort.At(rights-1), cohort.At(lefts+rights-1))
	return cohort.AllOf(tests)
}
