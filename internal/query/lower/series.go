package lower

import (
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
)

// A row's own generate_series is a join to a public series that stops at the max of the row's last date: see tree.Column.Until.
// An open span's would go on. So a trial adds some later dates to that series, and the query is refused if any of them can matter.

// seriesTrial is the state of that trial.
type seriesTrial struct {
	// fields has the place of each series among the columns of its Expand, by that node's first public row, which its copies share.
	fields map[*[]int64]seriesField
	goesOn *tree.Column
}

type seriesField struct {
	series   *tree.Column
	position int
}

func seriesOf(r *tree.Relation) *tree.Column {
	if i := slices.IndexFunc(r.Columns, func(c *tree.Column) bool { return c.Until != nil }); i >= 0 {
		return r.Columns[i]
	}
	return nil
}

func (l *lowering) checkSeries(request Request) {
	public := request.Aggregate.Input.Find(func(r *tree.Relation) bool { return seriesOf(r) != nil })
	if public == nil || l.nearestEnd == nil {
		return
	}
	request.Rules = new(*request.Rules)
	trial, goesOn := newLowering(request).widening(), seriesOf(public)
	trial.series = &seriesTrial{fields: map[*[]int64]seriesField{}}
	syntax.RefuseOnlyIf(func() bool { return false }, func() {
		root := trial.root(request.Aggregate, needOf(request.Aggregate)).node
		trial.series.goesOn = nil // which an earlier pass may have found with wider domains
		trial.narrowed(root, trial.analysis.Columns(root))
		goesOn = trial.series.goesOn
	})
	if goesOn != nil && l.rules.Mends(expr.Sampler060) {
		l.refuseEndless(goesOn.Until.Offset)
	}
}

// rowsOf returns a copy of a public relation's rows. In a trial, the last ones of a series are repeated with later dates.
func (t *seriesTrial) rowsOf(public *tree.Relation) [][]expr.Value {
	const year, mostRows = 366, 5000
	rows, series := slices.Clone(public.Rows), seriesOf(public)
	if t == nil || series == nil {
		return rows
	}
	position := slices.Index(public.Columns, series)
	isLast := func(row []expr.Value) bool {
		return !row[position].IsNull() && row[position].Int() >= series.Latest.Int()-year
	}
	last := slices.DeleteFunc(slices.Clone(rows), func(row []expr.Value) bool { return !isLast(row) })
	if len(public.Columns) == 1 && (len(last) > 0 || series.Later != nil) {
		last = [][]expr.Value{{series.Latest}}
	}
	for _, date := range series.Beyond() {
		for _, row := range last {
			rows = append(rows, slices.Replace(slices.Clone(row), position, position+1, date))
		}
		if len(rows)-len(public.Rows) > mostRows {
			break
		}
	}
	return rows
}

// noteField records where an Expand yields a column.
func (t *seriesTrial) noteField(node *cohort.Node, column *tree.Column, field *cohort.Expr) {
	if t != nil && column.Until != nil {
		t.fields[&node.Public[0]] = seriesField{column, int(field.Value)}
	}
}

// noteWanted is told which of a node's values can matter.
func (t *seriesTrial) noteWanted(node *cohort.Node, wanted []bounding.Domain) {
	if t == nil || node.Public == nil {
		return
	}
	if field, isSeries := t.fields[&node.Public[0]]; isSeries {
		if _, high := wanted[field.position].Ends(); high > field.series.Latest.Int() {
			t.goesOn = field.series
		}
	}
}
