package syntax

import "slices"

// groupBy reads the terms after GROUP. Each gives a list of sets of keys, and the query's sets are all the ways to take one from each.
func (p *parser) groupBy(s *Select) {
	p.expect("by")
	var always []int
	p.terms(func() {
		if !p.atSets() && !p.atKeyList() {
			always, s.GroupBy = append(always, len(s.GroupBy)), append(s.GroupBy, p.expr(lowest))
			return
		}
		earlier := s.Sets
		if s.Sets, p.flat = nil, false; earlier == nil {
			earlier = [][]int{nil}
		}
		sets := p.sets(s)
		for _, first := range earlier {
			for _, second := range sets {
				s.Sets = p.appendSets(s.Sets, slices.Concat(first, second))
			}
		}
	})
	for i := range s.Sets {
		s.Sets[i] = append(s.Sets[i], always...)
	}
}

func (p *parser) appendSets(sets [][]int, more ...[]int) [][]int {
	if len(sets)+len(more) > MaxSets {
		Refuse(TooComplex, p.peek().offset, "a GROUP BY has at most %d grouping sets, since they share the cost: list those that you need with GROUPING SETS", MaxSets)
	}
	return append(sets, more...)
}

func (p *parser) atSets() bool {
	t := p.peek()
	return t.is("grouping") && p.second().is("sets") || (t.is("rollup") || t.is("cube")) && p.second().is("(")
}

// atKeyList reports whether such as () or (sex, age) follows.
func (p *parser) atKeyList() bool {
	if !p.peek().is("(") || p.atSubquery() {
		return false
	}
	for at, depth := p.next+1, 1; depth > 0 && p.tokens[at].kind != end; at++ {
		switch t := p.tokens[at]; {
		case t.is("("):
			depth++
		case t.is(")"):
			depth--
		case t.is(",") && depth == 1:
			return true
		}
	}
	return p.second().is(")")
}

// keys reads one key or a list of them, and returns their indexes in s.GroupBy.
func (p *parser) keys(s *Select) (set []int) {
	read := func() { set, s.GroupBy = append(set, len(s.GroupBy)), append(s.GroupBy, p.expr(lowest)) }
	if !p.atKeyList() {
		read()
		return set
	}
	if p.expect("("); !p.peek().is(")") {
		p.terms(read)
	}
	p.expect(")")
	return set
}

// sets reads one term of GROUP BY or GROUPING SETS. The finest set comes first.
func (p *parser) sets(s *Select) (sets [][]int) {
	if !p.atSets() {
		return [][]int{p.keys(s)}
	}
	kind := p.take().text
	if !p.accept("sets") {
		sets = [][]int{nil}
	}
	p.deepen()
	p.expect("(")
	p.terms(func() {
		switch kind {
		case "grouping":
			sets = p.appendSets(sets, p.sets(s)...)
		case "rollup":
			sets = p.appendSets([][]int{slices.Concat(sets[0], p.keys(s))}, sets...)
		default:
			keys, without := p.keys(s), sets
			sets = nil
			for _, set := range without {
				sets = p.appendSets(sets, slices.Concat(set, keys), set)
			}
		}
	})
	p.expect(")")
	p.depth--
	return sets
}
