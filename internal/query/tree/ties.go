package tree

import (
	"slices"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// PostgreSQL works a subquery out once, so a query sees one order of its tied rows. Here a WITH query is bound anew for each use, and so is the
// FROM of grouping sets. Each copy would break ties by the columns that it happens to read. So all are made to sort by those that any reads.

// DependsOnTies reports whether the value of a window function can depend on the order of rows that tie.
func DependsOnTies(call *Expr) bool {
	if slices.Contains([]string{"rank", "dense_rank"}, call.Text) {
		return false
	}
	return call.Over.Rows || signatures[call.Text].needsWindow
}

// breakTiesAlike takes a statement that has not been simplified, in which copies still have the same shape.
func (b *builder) breakTiesAlike(result *Result) {
	// A place in the text can have several operators, but then one is above the other.
	type origin struct {
		op                     Op
		offset, under, columns int
	}
	reads, copies, origins := readColumns{}, map[origin][]*Relation{}, []origin(nil)
	for queue := []*Result{result}; len(queue) > 0; queue = queue[1:] {
		reads.note(queue[0].expressions()...)
		for r := range queue[0].Input.Walk {
			if reads.noteOperator(r); r.Op == Noisy {
				queue = append(queue, &Result{r.Aggregate.Input, r.Aggregate.Select.Items})
			} else if (r.Op == Top || r.Op == Window) && r.has(Table) {
				from := origin{r.Op, r.Offset, len(slices.Collect(r.Walk)), len(r.Inputs[0].Visible())}
				if copies[from] = append(copies[from], r); len(copies[from]) == 2 {
					origins = append(origins, from)
				}
			}
		}
	}
	for _, from := range origins {
		isRead := make([]bool, from.columns)
		for _, r := range copies[from] {
			for i, column := range r.Inputs[0].Visible() {
				isRead[i] = isRead[i] || reads[column] && column.Role == Plain
			}
		}
		for _, r := range copies[from] {
			for i, column := range r.Inputs[0].Visible() {
				if isRead[i] {
					b.breakTies(r, column.At(r.Offset))
				}
			}
		}
	}
}

// breakTies adds a last term to the order of a Top, or of those calls of a Window that depend on it.
func (b *builder) breakTies(r *Relation, term *Expr) {
	extend := func(partition []*Expr, order []syntax.Order) []syntax.Order {
		if b.indexOf(slices.Concat(partition, SortKeys(order)), term) >= 0 || !b.rules.Mends(expr.Sampler050) {
			return order
		}
		return append(slices.Clip(order), syntax.Order{Expr: b.use(term), NullsFirst: true})
	}
	if r.Op == Top {
		r.Order = extend(r.Partition, r.Order)
	}
	for _, column := range r.Columns {
		call, clauses, over := *column.Value, *column.Value.Clauses, *column.Value.Over
		// A frame of a RANGE that ends among the tied rows would shrink.
		usesPeers := !over.Rows && (call.Text == "first_value" && over.From >= 0 || call.Text == "last_value" && over.To <= 0)
		if DependsOnTies(&call) && !usesPeers {
			over.Order, clauses.Over, call.Clauses, column.Value = extend(over.Partition, over.Order), &over, &clauses, &call
		}
	}
}

// readColumns has the columns that a statement needs.
type readColumns map[*Column]bool

func (read readColumns) note(expressions ...*Expr) {
	for _, e := range expressions {
		e.Find(func(part *Expr) bool {
			column := ColumnOf(part)
			if column == nil || read[column] {
				return false
			}
			if read[column] = true; column.Value != nil {
				read.note(column.Value)
			}
			for _, arm := range column.Of.Arms {
				read.note(arm[column.Position])
			}
			return false
		})
	}
}

// noteOperator notes what a relation reads whichever of its columns are needed.
func (read readColumns) noteOperator(r *Relation) {
	if read.note(slices.Concat(r.Conditions, r.Partition, SortKeys(r.Order))...); r.Op == Group {
		read.note(r.definitions()[:r.Keys]...)
	}
}
