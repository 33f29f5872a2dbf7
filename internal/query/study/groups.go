package study

import (
	"slices"
	"strconv"

	"ration/internal/cohort"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// levels numbers the values of an input in their order, with any NULL last.
type levels struct {
	*Input
	values []expr.Value
	// index is Null for a NULL that is not among them.
	index *cohort.Expr
}

func levelsOf(in *Input) levels {
	if in.Levels == nil && in.IsConcept {
		syntax.Refuse(syntax.TooLarge, in.Offset, "%.80q could be any of over %d concepts: name some, as in CASE WHEN %[1]s IN (8515, 8516, 8527) THEN %[1]s ELSE 0 END, or write a condition", in.Name, MaxLevels)
	} else if in.Levels == nil || in.Type == expr.Date {
		syntax.Refuse(syntax.TooLarge, in.Offset, "%.80q must be a condition, a text or a number with at most %d values: put it in bands with CASE", in.Name, MaxLevels)
	}
	l := levels{Input: in, index: &cohort.Expr{Kind: cohort.Map, Args: []*cohort.Expr{in.value}}}
	for _, level := range in.Levels {
		l.values = append(l.values, level.Value)
	}
	if in.Type != expr.Text || in.is060 { // a category's numbers follow its declared order, and any other text's are sorted
		slices.SortFunc(l.values, expr.Compare)
	}
	if in.IsConcept && len(l.values) > 0 && l.values[0] == expr.Whole(0) {
		l.values = append(l.values[1:], expr.Whole(0)) // it stands for no concept, so nothing should be compared with it
	}
	for _, level := range in.Levels {
		l.index.Spans = append(l.index.Spans, cohort.Span{First: level.Number, Last: level.Number, Value: int64(slices.Index(l.values, level.Value))})
	}
	if in.ShowsNull {
		l.index, l.values = choose(isGiven(in.value), l.index, number(int64(len(l.values)))), append(l.values, expr.Null)
	}
	return l
}

// texts returns the values of a category as texts.
func (l levels) texts() []expr.Value {
	texts := slices.Clone(l.values)
	for i, value := range texts {
		if l.IsConcept && !value.IsNull() {
			texts[i] = text(strconv.FormatInt(value.Int(), 10)).Value
		}
	}
	return texts
}

func (l levels) column() Column {
	c := Column{Name: l.Name, Type: l.Type}
	for _, value := range l.values {
		c.Width = max(c.Width, expr.TextWidth(value.Text()))
	}
	return c
}

// groups are the combinations of some inputs' levels, with the last varying fastest. With no input there is one.
type groups []levels

func (c *call) groups(argument string) (g groups) {
	for _, in := range c.list(argument) {
		if g = append(g, levelsOf(&in)); g.count() > MaxLevels {
			syntax.Refuse(syntax.TooLarge, in.Offset, "%s gives over %d groups: use fewer columns, or coarser bands", argument, MaxLevels)
		}
	}
	return g
}

func (g groups) count() int {
	count := 1
	for _, l := range g {
		count *= len(l.values)
	}
	return count
}

// index returns a patient's group, or Null.
func (g groups) index() *cohort.Expr {
	index := number(0)
	for _, l := range g {
		index = digits(index, len(l.values), l.index)
	}
	return index
}

func (g groups) columns() (columns []Column) {
	for _, l := range g {
		columns = append(columns, l.column())
	}
	return columns
}

// cells returns a group's value of each input.
func (g groups) cells(group int) []Cell {
	cells := make([]Cell, len(g))
	for i, l := range slices.Backward(g) {
		cells[i].Value, group = l.values[group%len(l.values)], group/len(l.values)
	}
	return cells
}
