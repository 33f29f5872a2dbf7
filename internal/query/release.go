package query

import (
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/scan"
)

// Sampler numbers the code that turns a plan, a scan's result and a seed into an
// answer's bytes. A charge pins it, and its answer may be computed again on any
// processor and by any later release. So a change to those bytes takes the next
// number, and keeps the old behaviour for the old one.
//
// Sampler 1 draws noise from the seed itself, and later ones from noiseKey. For their other differences, see expr.Rules.
const Sampler = expr.NewestSampler

// SamplerBeside050 is the newest sampler that a node of release 0.5.0 can finish.
const SamplerBeside050 = expr.Sampler050

// Sampler returns the sampler that the plan follows, which its charge must pin.
func (p *Plan) Sampler() uint32 { return p.rules.Sampler }

// Release adds a seed's noise to the result of the plan's Scan, and returns the
// answer as a canonical JSON object: columns, rows, intervals, partial (the
// indexes of the rows that cover part of a period, if any), unit and any notes.
//
// scanned names the data that the result came from. The same plan, result, seed and
// name give the same bytes. dataNotes follow the plan's notes, and must be public facts of that data.
func (p *Plan) Release(exact *scan.Partial, seed privacy.Seed, scanned []byte, dataNotes ...string) []byte {
	return p.ReleaseParts([]*scan.Partial{exact}, seed, scanned, dataNotes...)
}

// ReleaseParts is Release for any plan, given the result of each of its Parts.
func (p *Plan) ReleaseParts(exact []*scan.Partial, seed privacy.Seed, scanned []byte, dataNotes ...string) []byte {
	return p.release(exact, seed, scanned, slices.Concat(p.Notes, dataNotes))
}

func (p *Plan) release(exact []*scan.Partial, seed privacy.Seed, scanned []byte, notes []string) []byte {
	if p.outer != nil {
		return p.releaseParts(exact, seed, scanned, notes)
	}
	if p.shared != nil {
		return p.addNoise(exact[0], seed, scanned).encodeSharedTable()
	}
	return p.addNoise(exact[0], seed, scanned).answer(notes)
}

func (r *result) answer(notes []string) []byte {
	groups, writers := r.selectGroups(), r.cellWriters()
	notes = slices.Concat(notes, r.emptyRowsNotes(len(groups), func(row int) bool { return r.mayBeEmpty(groups[row]) }))
	return r.encode(len(groups), notes, func(values, intervals []byte, row int) ([]byte, []byte, bool) {
		values, intervals = r.appendRow(values, intervals, writers, int(groups[row]))
		return values, intervals, r.isPartial()
	})
}

// result is an answer in the making. It holds nothing exact.
type result struct {
	*Plan
	groups     int
	noisy      [][]privacy.Int128 // by statistic and group
	estimators []estimator

	// The variables of the group that was loaded last.
	values []expr.Value
	ranges []expr.Range
	digits []int // its group in each dimension
}

func (p *Plan) newResult() *result {
	return &result{
		Plan: p, groups: p.Scan.Groups(), noisy: make([][]privacy.Int128, len(p.statistics)), estimators: make([]estimator, len(p.aggregates)),
		values: make([]expr.Value, p.firstSlot()+p.slots), ranges: make([]expr.Range, p.firstSlot()+p.slots),
		digits: slices.Repeat([]int{-1}, len(p.dimensions)),
	}
}

func (r *result) estimate() {
	for i := range r.aggregates {
		r.estimators[i] = newEstimator(&r.aggregates[i], r.Noises, r.noisy)
	}
}

// addNoise is the only reader of exact numbers. What it draws, and how much,
// follows from the plan alone.
func (p *Plan) addNoise(exact *scan.Partial, seed privacy.Seed, scanned []byte) *result {
	r := p.newResult()
	noisy := r.noisy
	for i := range p.statistics {
		if s := &p.statistics[i]; s.terms != nil {
			noisy[i] = s.exact(exact, r.groups)
		}
	}
	if p.rules.Has(expr.Sampler030) {
		seed = p.noiseKey(seed, scanned, noisy, exact)
	}
	stream := privacy.NewStream(seed)
	for i := range noisy {
		if noisy[i] != nil {
			p.Noises[i].Add(noisy[i], stream)
		}
	}
	r.estimate()
	for i := range p.trees {
		t := &p.trees[i]
		t.release(exact.Cells(t.measure), r.groups, p.Noises, stream, r.estimators)
	}
	return r
}

func (r *result) loadAggregates(group int) {
	first := r.firstSlot()
	for i := range r.estimators {
		e := r.estimators[i].estimate(group)
		r.values[first+i], r.ranges[first+i] = e.value, e.interval
	}
}

func (r *result) loadKeys(group int) {
	for i := len(r.dimensions) - 1; i >= 0; i-- {
		d := &r.dimensions[i]
		digit := group % d.key.Groups
		if group /= d.key.Groups; digit != r.digits[i] {
			r.digits[i] = digit
			d.load(r.Plan, r.values, digit)
		}
	}
}

// isPartial reports whether the group that was loaded last is marked as partial.
func (r *result) isPartial() bool {
	if r.rules.Has(expr.Sampler040) {
		return r.partialRows.has(r.values)
	}
	cut := r.cutEnds
	for i, digit := range r.digits {
		cut &= r.dimensions[i].endsReached(digit)
	}
	return cut != 0
}

// selectGroups applies HAVING, ORDER BY, OFFSET and LIMIT.
func (r *result) selectGroups() []int32 {
	type ranked struct{ group, firstKey int32 }
	wanted := min(r.skip, r.groups) + min(r.limit, r.groups)
	kept, sortKeys := make([]ranked, 0, min(2*wanted+1, r.groups)), make([]expr.Value, 0, min(8*wanted, r.groups)*len(r.order))
	order := func(a, b ranked) int {
		for i, o := range r.order {
			if order := expr.CompareInOrder(sortKeys[int(a.firstKey)+i], sortKeys[int(b.firstKey)+i], o.descending, o.nullsFirst); order != 0 {
				return order
			}
		}
		return int(a.group - b.group)
	}
	// Under a small LIMIT the list is cut whenever it has doubled, and groups that
	// rank after the first one cut are passed over.
	firstCut, leading := ranked{group: -1}, r.leadingTotal()
	for group := range r.groups {
		if firstCut.group >= 0 && leading != nil && leading.ranksAfter(group, int(firstCut.group), r.order[0].descending) {
			continue
		}
		if r.having != nil || r.order != nil {
			r.loadKeys(group)
			r.loadAggregates(group)
		}
		next := ranked{int32(group), int32(len(sortKeys))}
		for _, o := range r.order {
			sortKeys = append(sortKeys, o.value.Eval(r.values))
		}
		if r.having != nil && !r.having.Eval(r.values).IsTrue() || firstCut.group >= 0 && order(next, firstCut) > 0 {
			sortKeys = sortKeys[:next.firstKey]
		} else if kept = append(kept, next); len(kept) > 2*wanted {
			slices.SortFunc(kept, order)
			kept, firstCut = kept[:wanted], kept[wanted]
		}
	}
	if r.order != nil {
		slices.SortFunc(kept, order)
	}
	kept = kept[min(r.skip, len(kept)):]
	groups := make([]int32, min(r.limit, len(kept)))
	for i := range groups {
		groups[i] = kept[i].group
	}
	return groups
}

// leadingTotal returns the count or sum that the groups are first sorted by, or nil. That alone rules out most groups of a long list.
func (r *result) leadingTotal() *estimator {
	if len(r.order) == 0 || r.order[0].value.Op != expr.Variable {
		return nil
	}
	if at := r.order[0].value.Reads - r.firstSlot(); at >= 0 && at < len(r.estimators) && r.estimators[at].isTotal() {
		return &r.estimators[at]
	}
	return nil
}
