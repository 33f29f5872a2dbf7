package answer

import (
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/expr"
)

func (r *result) answer(notes []string) []byte {
	groups, writers := r.selectGroups(), r.cellWriters()
	notes = slices.Concat(notes, emptyRowsNotes(r, len(groups), func(row int) bool { return r.mayBeEmpty(groups[row]) }))
	return r.encode(len(groups), notes, func(values, intervals []byte, row int) ([]byte, []byte, bool) {
		values, intervals = r.appendRow(values, intervals, writers, int(groups[row]))
		return values, intervals, r.isPartial()
	})
}

// result is an answer in the making. It holds nothing exact.
type result struct {
	*Select
	noises     []privacy.Noise
	groups     int
	estimators []estimator
	hidden     []bool // see hiddenStrays

	// The variables of the group that was loaded last.
	values []expr.Value
	ranges []expr.Range
	digits []int // its group in each dimension
}

// newKeys returns a result that can load only keys.
func (s *Select) newKeys() *result {
	return &result{Select: s, groups: s.Groups(), values: make([]expr.Value, s.FirstSlot()+s.Slots), digits: slices.Repeat([]int{-1}, len(s.Dimensions))}
}

// newResult takes the noisy totals, by statistic and group.
func (s *Select) newResult(noises []privacy.Noise, noisy [][]privacy.Int128) *result {
	r := s.newKeys()
	r.noises, r.estimators, r.ranges = noises, make([]estimator, len(s.Aggregates)), make([]expr.Range, len(r.values))
	for i, a := range s.Aggregates {
		r.estimators[i] = newEstimator(a, noises, noisy)
	}
	return r
}

func (r *result) loadAggregates(group int) {
	first := r.FirstSlot()
	for i := range r.estimators {
		e := r.estimators[i].estimate(group)
		r.values[first+i], r.ranges[first+i] = e.value, e.interval
	}
}

// exactly is expr.Node.Exactly for the group that is loaded.
func (r *result) exactly(n *expr.Node) (expr.Value, bool) {
	if n.Op == expr.Variable || !r.Rules.Has(expr.Sampler070) {
		return expr.Null, false
	}
	r.loadRangesOfKeys()
	return n.Exactly(r.ranges)
}

func (r *result) eval(n *expr.Node) expr.Value {
	if value, isExact := r.exactly(n); isExact {
		return value
	}
	return n.Eval(r.values)
}

func (r *result) loadRangesOfKeys() {
	for slot := r.KeySlot(0); slot < len(r.values); slot++ {
		r.ranges[slot] = expr.Only(r.values[slot])
	}
}

func (r *result) loadKeys(group int) {
	for i := len(r.Dimensions) - 1; i >= 0; i-- {
		d := &r.Dimensions[i]
		digit := group % d.Key.Groups
		if group /= d.Key.Groups; digit != r.digits[i] {
			r.digits[i] = digit
			r.LoadKeys(d, r.values, digit)
		}
	}
}

// selectGroups applies HAVING, ORDER BY, OFFSET and LIMIT.
func (r *result) selectGroups() []int32 {
	type ranked struct{ group, firstKey int32 }
	wanted := min(r.Skip, r.groups) + min(r.Limit, r.groups)
	kept, sortKeys := make([]ranked, 0, min(2*wanted+1, r.groups)), make([]expr.Value, 0, min(8*wanted, r.groups)*len(r.Order))
	order := func(a, b ranked) int {
		for i, o := range r.Order {
			if order := expr.CompareInOrder(sortKeys[int(a.firstKey)+i], sortKeys[int(b.firstKey)+i], o.Descending, o.NullsFirst); order != 0 {
				return order
			}
		}
		return int(a.group - b.group)
	}
	// Under a small LIMIT the list is cut whenever it has doubled, and groups that
	// rank after the first one cut are passed over.
	firstCut, leading := ranked{group: -1}, r.leadingTotal()
	for group := range r.groups {
		if r.isHidden(group) || firstCut.group >= 0 && leading != nil && leading.ranksAfter(group, int(firstCut.group), r.Order[0].Descending) {
			continue
		}
		if r.Having != nil || r.Order != nil {
			r.loadKeys(group)
			r.loadAggregates(group)
		}
		next := ranked{int32(group), int32(len(sortKeys))}
		for _, o := range r.Order {
			sortKeys = append(sortKeys, r.eval(o.Value))
		}
		if r.Having != nil && !r.eval(r.Having).IsTrue() || firstCut.group >= 0 && order(next, firstCut) > 0 {
			sortKeys = sortKeys[:next.firstKey]
		} else if kept = append(kept, next); len(kept) > 2*wanted {
			slices.SortFunc(kept, order)
			kept, firstCut = kept[:wanted], kept[wanted]
		}
	}
	if r.Order != nil {
		slices.SortFunc(kept, order)
	}
	kept = kept[min(r.Skip, len(kept)):]
	groups := make([]int32, min(r.Limit, len(kept)))
	for i := range groups {
		groups[i] = kept[i].group
	}
	return groups
}

// leadingTotal returns the count or sum that the groups are first sorted by, or nil. That alone rules out most groups of a long list.
func (r *result) leadingTotal() *estimator {
	if len(r.Order) == 0 || r.Order[0].Value.Op != expr.Variable {
		return nil
	}
	if at := r.Order[0].Value.Reads - r.FirstSlot(); at >= 0 && at < len(r.estimators) && r.estimators[at].isTotal() {
		return &r.estimators[at]
	}
	return nil
}
