package answer

import (
	"slices"

	"ration/internal/privacy"
	"ration/internal/query/domain"
	"ration/internal/query/expr"
	"ration/internal/scan"
)

// Select is the answer of one SELECT of aggregates, over one scan. It has a group for each combination of its dimensions' groups.
type Select struct {
	Heading
	domain.Variables

	Dimensions []Dimension // one for each key of the scan, in their order
	Statistics []Statistic
	Aggregates []*Aggregate
	Trees      []QuantileTree
	// Slots counts a group's variables, which begin at FirstSlot: one for each aggregate, and then one for each distinct key.
	Slots int

	Having      *expr.Node // may be nil
	Order       []SortKey
	Limit, Skip int

	// An outer query sees only the groups that pass all of GroupTests, and that are not RuledOut or left out by IfOccupied.
	GroupTests []*expr.Node
	RuledOut   []bool // by group, or nil
	IfOccupied IfOccupied

	PartialRows PartialRows
	CutEnds     RangeEnds // at which samplers 1 and 2 find a period cut short

	// QuotientError is the error that was promised for the means and rates, or 0.
	QuotientError float64
}

// SortKey is a term of ORDER BY.
type SortKey struct {
	Value                  *expr.Node // of a group's slots
	Descending, NullsFirst bool
}

// Dimension is one key of the scan. The GROUP BY terms that read the same column share a dimension,
// so that a year and a month, say, are listed only in the pairs that exist.
type Dimension struct {
	Key   scan.Key
	Slots []int
	// Values holds each group's value for each of the slots. It is nil for a
	// plain column, whose groups are its codes.
	Values []expr.Value
	// HasStray says that the last group is a stray one. See stray.go.
	HasStray bool
	// CutEnds has, by group, the ends whose cut period it can have rows in. It is nil if all can. Only samplers 1 and 2 mark rows by it.
	CutEnds []RangeEnds
}

// Groups counts the groups, which are numbered with the last dimension varying fastest.
func (s *Select) Groups() int {
	groups := 1
	for i := range s.Dimensions {
		groups *= s.Dimensions[i].Key.Groups
	}
	return groups
}

// KeySlot returns the variable of a distinct key.
func (s *Select) KeySlot(key int) int { return s.FirstSlot() + len(s.Aggregates) + key }

// IsNoisy reports whether a part of an expression of slots is an aggregate.
func (s *Select) IsNoisy(n *expr.Node) bool { return n.Op == expr.Variable && n.Reads < s.KeySlot(0) }

// LoadKeys sets a dimension's slots to the values of one of its groups.
func (s *Select) LoadKeys(d *Dimension, variables []expr.Value, group int) {
	if d.Values == nil {
		variables[d.Slots[0]] = s.Decode(d.Key.Column+1, uint32(group))
		return
	}
	for i, slot := range d.Slots {
		variables[slot] = d.Values[group*len(d.Slots)+i]
	}
}

// PassesGroupTests takes the variables of a group whose keys are loaded.
func (s *Select) PassesGroupTests(values []expr.Value) bool {
	return !slices.ContainsFunc(s.GroupTests, func(test *expr.Node) bool { return !test.Eval(values).IsTrue() })
}

// PlainTotal returns the index of the count or sum that an output shows as it
// is, or false if it shows anything else.
func (s *Select) PlainTotal(o Column) (int, bool) {
	i := o.Value.Reads - s.FirstSlot()
	return i, o.Noisy && o.Value.Op == expr.Variable && (s.Aggregates[i].Kind == Count || s.Aggregates[i].Kind == Sum)
}

// ShowsOnlyPlainTotals reports whether each noisy output is one statistic as it is.
func (s *Select) ShowsOnlyPlainTotals() bool {
	return !slices.ContainsFunc(s.Columns, func(o Column) bool {
		i, isPlain := s.PlainTotal(o)
		return o.Noisy && (!isPlain || s.Aggregates[i].Centred)
	})
}

// ColumnOf returns the position of the output that shows a variable as it is, or −1.
func (s *Select) ColumnOf(slot int) int {
	return slices.IndexFunc(s.Columns, func(o Column) bool { return o.Value.Op == expr.Variable && o.Value.Reads == slot })
}

// Errors is that of Form.
func (s *Select) Errors(noises []privacy.Noise) []ColumnError {
	return s.errors(func(column int) *float64 { return s.errorOf(column, noises) })
}

func (s *Select) errorOf(column int, noises []privacy.Noise) *float64 {
	if i, ok := s.PlainTotal(s.Columns[column]); ok {
		return new(s.Aggregates[i].HalfWidth(noises) / float64(s.Aggregates[i].Scale))
	} else if s.QuotientError > 0 {
		return new(s.QuotientError)
	}
	return nil
}

// Release is that of Form. The answer has columns, rows, intervals, partial (the indexes of the rows that cover part of a period, if any), unit and any notes.
func (s *Select) Release(job Job) []byte { return s.addNoise(job).answer(job.Notes) }
