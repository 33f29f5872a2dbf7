package answer

import (
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strconv"

	"ration/internal/privacy"
	"ration/internal/query/expr"
)

// Nothing in this file sees an exact number or draws noise: it makes answers out of numbers that have been released.

// ErrNoExcerpt says that a plan's answer cannot be worked out from the one that was given.
var ErrNoExcerpt = errors.New("the answer does not hold all that the query asks")

// FromTotals returns the answer that some noisy totals give, by statistic and group. The Select must have no Trees.
func (s *Select) FromTotals(noises []privacy.Noise, noisy [][]privacy.Int128, notes []string) []byte {
	r := s.newResult(noises, noisy)
	r.hidden = r.hiddenStrays()
	return r.answer(notes)
}

// Source is a released answer that holds another, and where that other's numbers are in it.
type Source struct {
	// Select shows every group but the stray ones, and every aggregate as it is. It has only counts, sums and means.
	Select *Select
	Noises []privacy.Noise // that were drawn
	Text   []byte
	// Aggregates and Groups have, for each of the other answer's, the same one here. A group is −1 if no row can be in it.
	Aggregates, Groups []int
}

// Excerpt returns the answer that a source holds. The noises are the source's, for the Select's own statistics.
func (s *Select) Excerpt(noises []privacy.Noise, from Source, notes []string) ([]byte, error) {
	whole := from.Select
	var shown shownAnswer
	if err := json.Unmarshal(from.Text, &shown); err != nil {
		return nil, err
	}
	rowOf := whole.rowsOfGroups(shown)
	if rowOf == nil {
		return nil, ErrNoExcerpt
	}
	r := s.newResult(noises, nil)
	rows := slices.Repeat([]int{-1}, r.groups)
	r.hidden = make([]bool, r.groups)
	for group, same := range from.Groups {
		if same >= 0 {
			rows[group] = rowOf[same]
		}
		r.hidden[group] = rows[group] < 0 && s.IsStray(group)
	}
	for i, same := range from.Aggregates {
		if e, column := &r.estimators[i], whole.ColumnOf(whole.FirstSlot()+same); e.Kind == Mean {
			e.takeMeans(shown, column, rows, newEstimator(whole.Aggregates[same], from.Noises, nil))
		} else if !e.takeTotals(shown, column, rows) {
			return nil, ErrNoExcerpt
		}
	}
	return r.answer(notes), nil
}

// mostExactUnits is the largest total whose printed digits are sure to give its units back.
const mostExactUnits = 1e14

// shownAnswer is a whole answer.
type shownAnswer struct {
	Rows      [][]json.RawMessage
	Intervals [][][2]float64
}

// rowsOfGroups takes the Select's own answer. It returns the row of each group, or −1 for a hidden one. It returns nil if the answer does not tell which is which.
func (s *Select) rowsOfGroups(shown shownAnswer) []int {
	if len(shown.Rows) < s.DeclaredGroups() || len(shown.Intervals) != len(shown.Rows) {
		return nil
	}
	r := s.newKeys()
	rows, matched := slices.Repeat([]int{-1}, r.groups), 0
	if s.Order == nil && (len(shown.Rows) == r.groups || len(shown.Rows) == s.DeclaredGroups()) {
		for group := range rows {
			if len(shown.Rows) == r.groups || !s.IsStray(group) {
				rows[group], matched = matched, matched+1
			}
		}
		return rows
	}
	label := func(cell func(text []byte, output int) []byte) string {
		var text []byte
		for i, o := range s.Columns {
			if !o.Noisy {
				text = append(cell(text, i), ',')
			}
		}
		return string(text)
	}
	rowOf := map[string]int{}
	for row, cells := range shown.Rows {
		rowOf[label(func(text []byte, output int) []byte { return append(text, cells[output]...) })] = row
	}
	for group := range rows {
		r.loadKeys(group)
		row, found := rowOf[label(func(text []byte, output int) []byte {
			return s.appendValue(text, s.Columns[output].Value.Eval(r.values), s.Columns[output].Value.Type)
		})]
		if found {
			rows[group], matched = row, matched+1
		} else if !s.IsStray(group) {
			return nil
		}
	}
	if matched != len(shown.Rows) || len(rowOf) != matched {
		return nil
	}
	return rows
}

// takeTotals makes a count or a sum read a column of a whole answer. It reports false if that has lost digits.
func (e *estimator) takeTotals(shown shownAnswer, output int, groups []int) bool {
	units := make([]privacy.Int128, len(groups))
	for group, row := range groups {
		if row < 0 {
			continue
		}
		value, err := strconv.ParseFloat(string(shown.Rows[row][output]), 64)
		if value = float64(value * float64(e.Scale)); err != nil || math.Abs(value) > mostExactUnits {
			return false
		}
		units[group] = privacy.NearestInt128(value)
	}
	plain := *e.Aggregate
	plain.Centred, plain.Sum = false, 0
	e.Aggregate, e.noisy = &plain, [][]privacy.Int128{units}
	return true
}

// takeMeans makes a mean read a column of a whole answer, which paid had estimated.
//
// A mean's interval follows from its value and its noisy count, and narrows as that count grows. The answer need not show
// the count, but it is at least the smallest that gives the interval shown. So with that one, no interval is too narrow.
func (e *estimator) takeMeans(shown shownAnswer, output int, groups []int, paid estimator) {
	const mostBits, halvings = 53, 32
	width, middle, scale := float64(e.High-e.Low), float64(e.Low+e.High), 2*float64(e.Scale)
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
