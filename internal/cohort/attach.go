package cohort

import "slices"

func (c *compiler) semi(left *step, right *Node, where *Expr, anti bool) *step {
	marked, rightNeeds := c.attach(left, right, where, []Aggregate{{Function: Exists}})
	width := len(left.columns)
	test := At(width)
	if anti {
		test = Apply(Not, test)
	}
	passes := c.value(test, marked.shape)
	c.loops(left.rows, 2+width)
	s := marked.then(left.shape, func(m *memory, r relation) relation {
		return m.pickRows(relation{r.patients, r.columns[:width]}, m.trueRows(passes.of(m, r)))
	})
	if !anti {
		s.needs = bothNeeds(left.needs, rightNeeds)
	}
	return s
}

// attach compiles an Attach by the cheapest of three methods: a fold, if all of a patient's left rows match the same right
// rows; stretches, if a sort makes the matching rows neighbours; and otherwise pairs. It also returns the right input's needs.
func (c *compiler) attach(left *step, right *Node, where *Expr, list []Aggregate) (*step, [][]*Reading) {
	d, width := split(where, left.shape, c.shapeOf(right)), len(left.columns)
	last, ok := d.takeLastLimit(list)
	if !ok {
		return c.attachSplit(left, right, d, list)
	}
	// Some key is at most a value just when the least key is, and some key differs from it just when the least or the greatest does.
	key := Renumbered(last.Key, func(at int) int { return at + width })
	extremes, test := []Aggregate{{Function: Min, Value: key}}, Apply(AtMost, At(width), last.Value())
	if last.Kind == NotEqual {
		extremes = append(extremes, Aggregate{Function: Max, Value: key})
		test = Apply(Or, Apply(NotEqual, At(width), last.Value()), Apply(NotEqual, At(width+1), last.Value()))
	} else if last.Lower {
		extremes[0].Function, test = Max, Apply(AtMost, last.Value(), At(width))
	}
	s, needs := c.attachSplit(left, right, d, extremes)
	return c.project(s, append(fields(0, width), Apply(Coalesce, test, Number(0)))), needs
}

// takeLastLimit removes a limit from the condition of a plain EXISTS, if that allows a cheaper method.
func (d *Condition) takeLastLimit(list []Aggregate) (last Comparison, ok bool) {
	switch {
	case len(list) != 1 || list[0].Function != Exists || list[0].Value != nil || len(d.Rest) > 0:
	case len(d.Others) == 1:
		last, d.Others, ok = d.Others[0], nil, true
	case len(d.Others)+len(d.Equalities) == 0 && len(d.Limits) == 1:
		last, d.Limits, ok = d.Limits[0], nil, true
	}
	return last, ok
}

func (c *compiler) attachSplit(left *step, right *Node, d *Condition, list []Aggregate) (*step, [][]*Reading) {
	width := len(left.columns)
	l := layout{count: left.rows, fromStart: !d.limited(true), toEnd: !d.limited(false)}
	if len(d.Limits) > 0 {
		l.sortedBy = d.Limits[0].Key
	}
	needsPairs := d.paired() != nil
	ofRightRow := each(list, func(a Aggregate) Aggregate {
		needsPairs = needsPairs || sides(a.Value, width)&readsLeft != 0
		a.Value = ofRight(a.Value, width)
		needsPairs = needsPairs || a.Function == CountDistinct && l.sortedBy != nil && !sameExpr(a.Value, l.sortedBy)
		return a
	})
	if !needsPairs && len(d.Left)+len(d.Equalities)+len(d.Limits) == 0 && canFold(right, list) {
		return c.foldedAttach(left, &Node{Op: Filter, Inputs: []*Node{right}, Where: AllOf(d.Right)}, ofRightRow)
	}
	onlyFirst := !needsPairs && !slices.ContainsFunc(list, func(a Aggregate) bool { return a.Function != Exists || a.Value != nil })
	x := c.matcher(d, left.shape, c.step(right), onlyFirst)
	if needsPairs {
		return c.attachPairs(left, x, d.paired(), list), x.right.needs
	}
	l.rows, l.longest = x.right.shape, x.longest
	l.fromStart = l.fromStart && (l.sortedBy == nil || !l.rows.columns[len(l.rows.columns)-1].nullable)
	aggregates, firstKey := c.aggregates(ofRightRow, l), len(c.step(right).columns)
	usesRuns := slices.ContainsFunc(aggregates, func(a aggregate) bool { return a.usesRuns })
	if usesRuns {
		c.priceRuns(x.right.rows, len(d.Equalities))
	}
	return &step{shape{left.rows, slices.Concat(left.columns, factsOfAggregates(aggregates))}, left.needs, func(w *worker) relation {
		lefts, rights := left.run(w), x.right.run(w)
		var run []uint32
		if usesRuns {
			run, _ = w.runs(rights.patients, rights.columns[firstKey:][:len(d.Equalities)])
		}
		return lefts.with(aggregateAll(&w.memory, aggregates, rights, run, x.find(&w.memory, lefts, rights))...)
	}}, x.right.needs
}

// pairsAtOnce is about how many pairs attachPairs holds at a time.
const pairsAtOnce = 1024

// attachPairs tests and aggregates every pair in the stretches. It takes a few left rows at a time,
// so its memory does not grow with the number of pairs, though its time does.
func (c *compiler) attachPairs(left *step, x *matcher, test *Expr, list []Aggregate) *step {
	if test != nil {
		list = each(list, func(a Aggregate) Aggregate {
			if a.Value == nil {
				a.Value = Number(1)
			}
			return Aggregate{Function: a.Function, Value: Apply(Case, test, a.Value, Number(Null))}
		})
	}
	pairs, used := x.pairs(left.shape), []int(nil)
	for _, e := range arguments(list) {
		Renumbered(e, func(at int) int {
			used, _ = include(used, at)
			return at
		})
	}
	before := c.price
	c.pricePairs(left.rows, pairs.rows, len(used))
	aggregates := c.aggregates(list, layout{rows: pairs, count: left.rows, longest: x.longest, fromStart: true, toEnd: true})
	c.words = before.words.plus(amount{0, times(c.vectors-before.vectors, pairsAtOnce+x.longest)})
	c.loops(left.rows, len(list))

	return &step{shape{left.rows, slices.Concat(left.columns, factsOfAggregates(aggregates))}, left.needs, func(w *worker) relation {
		lefts, rights, m := left.run(w), x.right.run(w), &w.memory
		s, results := x.find(m, lefts, rights), each(list, func(Aggregate) vector { return m.values.take(lefts.len()) })
		for first, end := 0, 0; first < lefts.len(); first = end {
			for count := 0; end < lefts.len() && count < pairsAtOnce; end++ {
				count += 1 + int(s.to[end]-s.from[end])
			}
			mark := m.mark()
			leftRows, rightRows, each := m.pairUp(stretches{s.from[first:end], s.to[first:end]})
			some := relation{leftRows, make([]vector, len(pairs.columns))} // each left row stands for a patient here
			for _, at := range used {
				if at < len(lefts.columns) {
					some.columns[at] = m.pick(lefts.columns[at][first:], leftRows)
				} else {
					some.columns[at] = m.pick(rights.columns[at-len(lefts.columns)], rightRows)
				}
			}
			for i, v := range aggregateAll(m, aggregates, some, leftRows, each) {
				copy(results[i][first:], v)
			}
			m.release(mark)
			w.Pause()
		}
		return lefts.with(results...)
	}}
}
