package query

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strconv"

	"ration/internal/privacy"
	"ration/internal/query/expr"
)

// Nothing in this file sees an exact number or draws noise: it reads an answer that has been released.

// ErrNoExcerpt says that a plan's answer cannot be worked out from the one that was given.
var ErrNoExcerpt = errors.New("the answer does not hold all that the query asks")

// mostExactUnits is the largest total whose printed digits are sure to give its units back.
const mostExactUnits = 1e14

// shownAnswer is a whole answer, with its rows in the order of their groups.
type shownAnswer struct {
	Rows      [][]json.RawMessage
	Intervals [][][2]float64
}

// AsExcerptOf returns the plan with the noise of a whole plan that holds it. It returns nil if there is no such excerpt,
// or if the whole answer both paid less than the plan offers and has more noise than that buys.
func (p *Plan) AsExcerptOf(whole *Plan, paid privacy.Rho) *Plan {
	plan := p.withNoiseOf(whole)
	if plan == nil || paid < p.Cost && len(p.Searches) > 0 && !privacy.ScalesOf(plan.Noises).Within(p.Searches[0].Limits) {
		return nil
	}
	return plan
}

func (p *Plan) withNoiseOf(whole *Plan) *Plan {
	if !p.canExcerpt() || !whole.IsWhole() {
		return nil
	}
	own, theirs := p.shape(), whole.shape()
	plan := *p
	plan.Noises = nil
	for _, statistic := range own.statistics {
		same := slices.Index(theirs.statistics, statistic)
		if same < 0 {
			return nil
		}
		plan.Noises = append(plan.Noises, whole.Noises[same])
	}
	return &plan
}

// Excerpt returns the plan's answer, as Release does, from the answer of a whole plan. That plan has the noise that was drawn.
func (p *Plan) Excerpt(whole *Plan, answer []byte, notes ...string) ([]byte, error) {
	plan := p.withNoiseOf(whole)
	if plan == nil {
		return nil, ErrNoExcerpt
	}
	own, theirs := p.shape(), whole.shape()
	groups := p.groupsIn(whole, own, theirs)
	if groups == nil {
		return nil, ErrNoExcerpt
	}
	shown, err := whole.readShown(answer)
	if err != nil {
		return nil, err
	}
	r := plan.newResult()
	r.estimate()
	for i := range r.estimators {
		e, same := &r.estimators[i], slices.Index(theirs.aggregates, own.aggregates[i])
		if output := whole.outputOf(whole.firstSlot() + same); e.kind == averaged {
			e.takeMeans(shown, output, groups, newEstimator(&whole.aggregates[same], whole.Noises, nil))
		} else if !e.takeTotals(shown, output, groups) {
			return nil, ErrNoExcerpt
		}
	}
	return r.answer(slices.Concat(p.Notes, notes)), nil
}

// groupsIn returns, for each of the plan's groups, the same group of a whole plan, or −1 if WHERE leaves it no row.
// It returns nil if the whole plan adds up something else.
func (p *Plan) groupsIn(whole *Plan, own, theirs shape) []int {
	openedKey, codes := -1, []int(nil)
	meaning := p.meaningSince(whole.table, p.table)
	name := theirs.name(whole, meaningOf(whole.table))
	if p.table.Name != whole.table.Name {
		return nil
	} else if !bytes.Equal(own.name(p, meaning), name) {
		openable := p.openable()
		at := slices.IndexFunc(openable, func(condition int) bool { return bytes.Equal(p.opened(own, condition).name(p, meaning), name) })
		if at < 0 {
			return nil
		}
		condition := p.conditions()[openable[at]]
		own, codes, openedKey = p.opened(own, openable[at]), p.codesOfGroups(condition), p.keyOn(condition.Column)
		if openedKey < 0 {
			openedKey = len(own.keys) - 1
		}
	}
	groups, unmatched := []int{0}, slices.Clone(theirs.keys)
	for i, key := range own.keys {
		same, stride := slices.Index(unmatched, key), 1
		unmatched[same] = digest{}
		for _, later := range whole.Scan.Keys[same+1:] {
			stride *= later.Groups
		}
		digits := codes
		if i != openedKey {
			digits = make([]int, whole.Scan.Keys[same].Groups)
			for digit := range digits {
				digits[digit] = digit
			}
		}
		longer := make([]int, 0, len(groups)*len(digits))
		for _, group := range groups {
			for _, digit := range digits {
				if group < 0 || digit < 0 {
					longer = append(longer, -1)
				} else {
					longer = append(longer, group+stride*digit)
				}
			}
		}
		groups = longer
	}
	return groups
}

// readShown reads the plan's own answer, and undoes its ORDER BY.
func (p *Plan) readShown(answer []byte) (shown shownAnswer, err error) {
	if err := json.Unmarshal(answer, &shown); err != nil {
		return shown, err
	}
	r := p.newResult()
	if len(shown.Rows) != r.groups || len(shown.Intervals) != r.groups {
		return shown, ErrNoExcerpt
	}
	if p.order == nil {
		return shown, nil
	}
	label := func(cell func(text []byte, output int) []byte) string {
		var text []byte
		for i, o := range p.outputs {
			if !o.noisy {
				text = append(cell(text, i), ',')
			}
		}
		return string(text)
	}
	rowOf := map[string]int{}
	for row, cells := range shown.Rows {
		rowOf[label(func(text []byte, output int) []byte { return append(text, cells[output]...) })] = row
	}
	var ordered shownAnswer
	for group := range r.groups {
		r.loadKeys(group)
		row, found := rowOf[label(func(text []byte, output int) []byte {
			return p.appendValue(text, p.outputs[output].value.Eval(r.values), p.outputs[output].value.Type)
		})]
		if !found || len(rowOf) < r.groups {
			return shown, ErrNoExcerpt
		}
		ordered.Rows, ordered.Intervals = append(ordered.Rows, shown.Rows[row]), append(ordered.Intervals, shown.Intervals[row])
	}
	return ordered, nil
}

// takeTotals makes a count or a sum read a column of a whole answer. It reports false if that has lost digits.
func (e *estimator) takeTotals(shown shownAnswer, output int, groups []int) bool {
	units := make([]privacy.Int128, len(groups))
	for group, row := range groups {
		if row < 0 {
			continue
		}
		value, err := strconv.ParseFloat(string(shown.Rows[row][output]), 64)
		if value = float64(value * float64(e.scale)); err != nil || math.Abs(value) > mostExactUnits {
			return false
		}
		units[group] = privacy.NearestInt128(value)
	}
	plain := *e.aggregate
	plain.centred, plain.sum = false, 0
	e.aggregate, e.noisy = &plain, [][]privacy.Int128{units}
	return true
}

// takeMeans makes a mean read a column of a whole answer, which paid had estimated.
//
// A mean's interval follows from its value and its noisy count, and narrows as that count grows. The answer need not show
// the count, but it is at least the smallest that gives the interval shown. So with that one, no interval is too narrow.
func (e *estimator) takeMeans(shown shownAnswer, output int, groups []int, paid estimator) {
	const mostBits, halvings = 53, 32
	width, middle, scale := float64(e.high-e.low), float64(e.low+e.high), 2*float64(e.scale)
	e.given = slices.Repeat([]estimate{within(expr.Null, (middle-width)/scale, (middle+width)/scale, true)}, len(groups))
	for group, row := range groups {
		if row < 0 {
			continue
		}
		mean, err := strconv.ParseFloat(string(shown.Rows[row][output]), 64)
		if err != nil { // it is NULL
			continue
		}
		ends := shown.Intervals[row][output]
		endsOf := func(e *estimator, rows float64) (low, high float64) {
			low, high = e.centredMeans(rows, float64((float64(mean*scale)-middle)*rows), width)
			return (low + middle) / scale, (high + middle) / scale
		}
		few, enough := 1.0, float64(1<<mostBits)
		for range halvings {
			rows := math.Sqrt(few * enough)
			if low, high := endsOf(&paid, rows); low < ends[0] || high > ends[1] {
				few = rows
			} else {
				enough = rows
			}
		}
		low, high := endsOf(e, enough)
		e.given[group] = within(expr.Real(mean), min(low, ends[0]), max(high, ends[1]), enough <= e.rowsMargin)
	}
}
