package lanes

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
)

// A match is the two inputs of an operator, with its Where taken apart so that few pairs of rows need testing.
type match struct {
	*compiler
	test *cohort.Expr // the whole Where
	// right has only the rows that can match any left one, and lefts marks the left slots that can match any right one.
	// So where those are set, the comparisons below are never NULL.
	left, right relation
	lefts       circuit.Value

	equalities []comparison
	limits     []comparison // at most one lower and one upper on each key
	unequal    []comparison
	// separable says that those are all the tests of both rows.
	separable bool
	// needsOwnPlaces says that a probe must give each left row a slot that has its own value.
	needsOwnPlaces bool
}

// A comparison is of a right row's key with a left row's value. As a limit it says that the key
// is at most the value, or if it is lower, at least the value.
type comparison struct {
	key, value integer.Int
	lower      bool
}

func (l comparison) onKeyOf(other comparison) bool {
	return l.key.Least == other.key.Least && sameWires(l.key, other.key)
}

func (c *compiler) match(n *cohort.Node, left, right relation) *match {
	m := &match{compiler: c, test: n.Where, left: left, right: right, lefts: circuit.Yes, separable: true}
	if n.Where == nil && n.Op != cohort.Join && n.Op != cohort.LeftJoin {
		return m
	}
	m.left, m.right = c.compact(left), c.compact(right)
	if m.left.height() == 1 || m.right.height() == 1 || c.methods == generalMethods {
		m.separable = false
		return m
	}
	if !c.shareAnAscent(m.left, m.right) {
		m.left, m.right = c.closedUp(m.left), c.closedUp(m.right)
	}
	if n.Where != nil {
		m.left, m.right = c.merged(m.left), c.merged(m.right)
	}
	d := c.conditions[n]
	if d == nil {
		d = cohort.Split(n.Where, len(left.columns), func(list ...*cohort.Expr) bool {
			trial := integer.New(c.b, &c.shared)
			for _, e := range list {
				trial.Eval(e, slices.Concat(m.left.columns, m.right.columns))
			}
			return trial.Err() == nil
		})
		c.conditions[n] = d
	}
	m.lefts, m.separable = c.Test(cohort.AllOf(d.Left), m.left.columns), len(d.Rest) == 0
	m.right = c.where(m.right, c.Test(cohort.AllOf(d.Right), m.right.columns))
	for _, test := range slices.Concat(d.Equalities, d.Limits, d.Others) {
		m.add(test)
	}
	return m
}

func (m *match) add(test cohort.Comparison) {
	l := comparison{m.value(test.Key, m.right.columns), m.value(test.Value(), m.left.columns), test.Lower}
	if test.Kind != cohort.Same {
		m.right, m.lefts = m.where(m.right, l.key.Null.Not()), m.b.AndNot(m.lefts, l.value.Null)
		m.right.bounds = m.right.boundsWithout(l.key)
		l.key, l.value = withoutNull(l.key), withoutNull(l.value)
	}
	at := slices.IndexFunc(m.limits, func(other comparison) bool { return other.lower == l.lower && other.onKeyOf(l) })
	switch {
	case test.Kind == cohort.NotEqual:
		m.unequal = append(m.unequal, l)
	case test.Kind != cohort.AtMost:
		m.equalities = append(m.equalities, l)
	case at < 0:
		m.limits = append(m.limits, l)
	default:
		m.limits[at].value = m.tighter(l, m.limits[at].value)
	}
}

// boundsWithout returns a relation's bounds for a caller who has masked the rows in which a number is NULL.
func (r relation) boundsWithout(null integer.Int) []bound {
	return each(r.bounds, func(b bound) bound {
		return bound{most: b.most, values: each(b.values, func(x integer.Int) integer.Int {
			if sameWires(x, null) {
				return withoutNull(x)
			}
			return x
		})}
	})
}

// tighter returns the greater of two lower limits on a key, or the lesser of two upper ones. It ascends if both do.
func (m *match) tighter(l comparison, other integer.Int) integer.Int {
	x, kind := l.value, cohort.Least
	switch same := sameWires(x, other); {
	case same && (x.Least > other.Least) == l.lower:
		return x
	case same:
		return other
	case l.lower:
		kind = cohort.Greatest
	}
	// Values beyond the keys all compare alike, and each bit that they would take is dear in a network.
	key := m.inEverySlot(l.key)
	both := m.Clamp(m.Apply(kind, m.inEverySlot(x), m.inEverySlot(other)), key.Least-1, key.Most+1)
	if m.ascentOf(x) != nil && m.ascentOf(other) != nil {
		m.ascents = append(m.ascents, ascent{bits: both.Bits, span: both.Most - both.Least})
	}
	return both
}

// width returns how many keys lie between two limits, if that is the same for every left row.
func width(lower, upper comparison) (keys int64, known bool) {
	return max(upper.value.Least-lower.value.Least+1, 0), lower.lower && !upper.lower && lower.onKeyOf(upper) && sameWires(lower.value, upper.value)
}

// fan bounds the right rows that one left row matches. Where a band of keys decides that, it returns the band's upper limit.
func (m *match) fan() (most int, upper *comparison) {
	return m.fanOf(m.right, func(l comparison) integer.Int { return l.key })
}

// cover bounds the left rows that one right row matches.
func (m *match) cover() int {
	most, _ := m.fanOf(m.left, func(l comparison) integer.Int { return l.value })
	return most
}

func (m *match) fanOf(r relation, side func(comparison) integer.Int) (most int, upper *comparison) {
	equal := each(m.equalities, side)
	most = r.alike(equal...)
	for _, low := range m.limits {
		for i, high := range m.limits {
			if keys, known := width(low, high); known && keys < int64(most) {
				if rows := max(1, int(keys)*r.alike(append(equal, side(high))...)); rows < most {
					most, upper = rows, &m.limits[i]
				}
			}
		}
	}
	return most, upper
}
