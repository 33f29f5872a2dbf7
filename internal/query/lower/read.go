package lower

import (
	"fmt"
	"slices"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/memo"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/scan"
	"ration/internal/schema"
)

var noStoredRow = &scan.Filter{Op: scan.OpFalse}

// read lowers the rows of a stored table that pass some conditions. The Read itself applies the tests of single columns, which is
// much faster than a Filter, and shows which slices the rows lie in.
func (l *lowering) read(table *tree.Relation, conditions []*tree.Expr, above need) rows {
	if table.Table.IsUndated() { // which is looked up, and has no slices
		r := l.correlate(l.storedRows(table, above.reading(conditions...).among(table.Columns)), columnsOf(conditions...))
		return filtered(r, l.on(r).test(conditions...))
	}
	var rest []*tree.Expr
	stored, days := &scan.Filter{Op: scan.OpAnd}, l.days
	for _, condition := range conditions {
		columns := columnsOf(condition)
		if slices.ContainsFunc(columns, func(c *tree.Column) bool { return c.Of != table }) {
			rest = append(rest, condition)
			continue
		}
		everyRow := l.storedRows(table, columns)
		test := l.on(everyRow).test(condition)
		if f := storedFilter(test, everyRow.node, table.Table); f != nil {
			stored.Children = append(stored.Children, f)
		} else if test.Kind == cohort.In && test.Args[0].Kind == cohort.Field && len(test.Spans) == 1 { // then the field is the day
			days = day.Range{First: max(days.First, day.Day(test.Spans[0].First)), Last: min(days.Last, day.Day(test.Spans[0].Last))}
		} else {
			rest = append(rest, condition)
		}
	}
	r := l.storedRows(table, above.reading(rest...).with(l.spanColumns(table)...).among(table.Columns))
	if len(stored.Children) > 0 {
		r.node.Stored = stored
	}
	if r.node.Days = days; days.Len() == 0 || slices.Contains(stored.Children, noStoredRow) {
		r.node.Days, r.node.Stored = l.days, noStoredRow
	}
	r = l.correlate(l.eachSpanOnce(r, table), columnsOf(rest...))
	return filtered(r, l.on(r).test(rest...))
}

func (l *lowering) storedRows(table *tree.Relation, columns []*tree.Column) rows {
	r := rows{node: &cohort.Node{Op: cohort.Read, Table: table.Table.Position, Days: l.days}, values: map[*tree.Column]value{}}
	if table.Table.IsUndated() {
		r.node.Days = day.UndatedRange
	}
	for _, c := range columns {
		field := cohort.At(len(r.node.Columns))
		switch c.Position {
		case tree.PatientPosition:
		case tree.DayPosition:
			r.values[c], r.node.Columns = value{field, whole}, append(r.node.Columns, scan.DayColumn)
		default:
			position := c.Position - tree.FirstDeclared
			v := l.decoded(field, &table.Table.Columns[position])
			if v.end = endOf(table.Table, position); v.end != nil && (l.nearestEnd == nil || v.end.Max < l.nearestEnd.Max) {
				l.nearestEnd = v.end
			}
			r.values[c], r.node.Columns = v, append(r.node.Columns, position)
		}
	}
	return r
}

// decoded returns the value of a stored code.
func (l *lowering) decoded(code *cohort.Expr, declared *schema.Column) value {
	switch declared.Type {
	case schema.ID:
		return value{code, encoding{role: tree.RoleOfID(declared), scale: 1}}
	case schema.Category:
		return value{code, encoding{scale: 1, texts: l.dictionaryOf(declared)}}
	}
	return value{plus(code, cohort.Number(declared.Min)), encoding{scale: expr.PowerOfTen(declared.Places)}}
}

var hasSortedValues = memo.Of(func(c *schema.Column) bool { return slices.IsSorted(c.Values) })

// dictionaryOf returns one dictionary for all columns with the same list, so that their codes are compared as they are.
func (l *lowering) dictionaryOf(c *schema.Column) *dictionary {
	list := c.Values
	i := slices.IndexFunc(l.dictionaries, func(d *dictionary) bool {
		return len(d.list) == len(list) && (&d.list[0] == &list[0] || slices.Equal(d.list, list))
	})
	if i < 0 {
		i, l.dictionaries = len(l.dictionaries), append(l.dictionaries, &dictionary{list: list, isSorted: hasSortedValues(c)})
	}
	return l.dictionaries[i]
}

// storedFilter returns a filter that passes the rows on which a test is true, or nil if the test is not made of lists of stored codes.
func storedFilter(test *cohort.Expr, read *cohort.Node, table *schema.Schema) *scan.Filter {
	switch test.Kind {
	case cohort.Constant:
		if test.Value == 1 {
			return &scan.Filter{Op: scan.OpTrue}
		}
		return noStoredRow
	case cohort.And, cohort.Or:
		f := &scan.Filter{Op: scan.OpAnd}
		if test.Kind == cohort.Or {
			f.Op = scan.OpOr
		}
		for _, term := range test.Args {
			f.Children = append(f.Children, storedFilter(term, read, table))
		}
		if slices.Contains(f.Children, nil) {
			return nil
		}
		return f
	case cohort.Field: // a boolean
		test = among(test, []cohort.Span{{First: 1, Last: 1}})
	}
	isNotNull := test.Kind == cohort.Not && test.Args[0].Kind == cohort.IsNull
	if isNotNull {
		test = test.Args[0]
	}
	switch {
	case test.Kind == cohort.In && len(test.Spans) == 0:
		return noStoredRow
	case test.Kind != cohort.In && test.Kind != cohort.IsNull || test.Args[0].Kind != cohort.Field || read.Columns[test.Args[0].Value] == scan.DayColumn:
		return nil
	}
	f := scan.In(read.Columns[test.Args[0].Value])
	if null := table.Columns[f.Column].Null(); isNotNull {
		f.Spans = []scan.Span{{First: 0, Last: null - 1}}
	} else if test.Kind == cohort.IsNull {
		f.Spans = []scan.Span{{First: null, Last: null}}
	}
	for _, span := range test.Spans {
		f.Spans = append(f.Spans, scan.Span{First: uint32(span.First), Last: uint32(span.Last)})
	}
	return f
}

// noteUndeclared notes each text that a condition compares with a stored category, and that the category lacks. It is probably misspelt.
func (l *lowering) noteUndeclared(condition *tree.Expr) {
	forEachPart([]*tree.Expr{condition}, func(part *tree.Expr) {
		if !isOperator(part, "=") && !isOperator(part, "<>") && !isOperator(part, "in") {
			return
		}
		c := tree.ColumnOf(part.Args[0])
		if c == nil || c.Of.Op != tree.Table || c.Role != tree.Plain || c.Variable.Type != expr.Text {
			return
		}
		texts := l.dictionaryOf(&c.Of.Table.Columns[c.Position-tree.FirstDeclared])
		for _, item := range part.Args[1:] {
			if _, found := texts.find(item.Text); item.Kind == syntax.String && !found {
				text := fmt.Sprintf("%.40q is not a declared value of %s, so no row has it.", item.Text, c.Name)
				if l.note("%s", text); len(l.undeclared.Notes) < mostNotes && !slices.Contains(l.undeclared.Notes, text) {
					l.undeclared.Notes = append(l.undeclared.Notes, text)
				}
			}
		}
	})
}
