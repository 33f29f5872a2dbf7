package tree

import (
	"crypto/sha256"
	"slices"
	"strconv"
	"sync"

	"ration/internal/query/expr"
	"ration/internal/query/memo"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// maxSeries allows every day of a hundred years.
const maxSeries = 40_000

// parsedLookup is a lookup, or its rows that pass a filter, in the form that queries use. All queries share it.
type parsedLookup struct {
	rows      [][]expr.Value
	variables []*expr.Node
	// These are worked out at their first use.
	indexes  []func() *index // by column
	digest   func() string
	filtered *memo.Recent[*parsedLookup] // nil unless it has all of the lookup's rows
}

func newParsedLookup(rows [][]expr.Value, variables []*expr.Node) *parsedLookup {
	p := &parsedLookup{rows: rows, variables: variables, digest: sync.OnceValue(func() string { return expr.Digest(rows...) })}
	for position := range variables {
		p.indexes = append(p.indexes, sync.OnceValue(func() *index {
			values := make([]expr.Value, len(rows))
			for i, row := range rows {
				values[i] = row[position]
			}
			return newIndex(values)
		}))
	}
	return p
}

var parsed = memo.Of(func(lookup *schema.Lookup) *parsedLookup {
	width := len(lookup.Columns)
	cells, variables := make([]expr.Value, width*lookup.Len()), make([]*expr.Node, width)
	rows := slices.AppendSeq(slices.Grow([][]expr.Value(nil), lookup.Len()), slices.Chunk(cells, width))
	for i, column := range lookup.Columns {
		var values []expr.Value
		values, variables[i] = expr.ReadColumn(column.Values, types[column.Type])
		for row, value := range values {
			rows[row][i] = value
		}
	}
	p := newParsedLookup(rows, variables)
	p.filtered = &memo.Recent[*parsedLookup]{Capacity: 2 * len(rows)}
	return p
})

// VariablesOf returns a variable for each column of a lookup, which can hold its values.
func VariablesOf(lookup *schema.Lookup) []*expr.Node { return parsed(lookup.WithRows()).variables }

func (b *binder) lookup(lookup *schema.Lookup, offset int) *Relation {
	if lookup = lookup.WithRows(); !slices.Contains(b.query.Lookups, lookup) {
		b.query.Lookups = append(b.query.Lookups, lookup)
	}
	b.allowFor(lookup.Len())
	r := b.relation(Public, offset)
	r.lookup = parsed(lookup)
	r.Rows = r.lookup.rows
	for i, variable := range r.lookup.variables {
		b.addColumn(r, lookup.Columns[i].Name, variable)
	}
	return r
}

// digest stands for the rows of a Public relation.
func (r *Relation) digest() string {
	if r.lookup != nil {
		return r.lookup.digest()
	}
	return expr.Digest(r.Rows...)
}

// oneRow returns what a SELECT without FROM reads.
func (b *builder) oneRow(offset int) *Relation {
	r := b.relation(Public, offset)
	r.Rows = make([][]expr.Value, 1)
	return r
}

// constants resolves expressions that may read no column.
func (b *binder) constants(written []*Expr, names *scope, refusal string) (list []*Expr) {
	k := &selectBinder{binder: b, scope: &scope{outer: names}}
	for _, e := range written {
		e = k.resolve(e, anyValue).Rewrite(func(part *Expr) *Expr {
			if c := ColumnOf(part); c != nil && c.Of.Op == Public && c.Of.isOneRow() && c.paddings == 0 {
				return b.constantLike(part, c.Of.Rows[0][c.Position])
			}
			return nil
		})
		if refuseAggregates(e, "FROM"); !isConstant(e) {
			syntax.Refuse(syntax.Unsupported, e.Offset, "%s", refusal)
		}
		list = append(list, e)
	}
	return list
}

// values binds VALUES.
func (b *binder) values(written [][]*Expr, outer *scope) *Result {
	r, rows := b.relation(Public, written[0][0].Offset), make([][]*Expr, len(written))
	for i, row := range written {
		if rows[i] = b.constants(row, outer, "VALUES can hold only constants: write SELECT ... UNION ALL SELECT ..."); len(row) != len(written[0]) {
			syntax.Refuse(syntax.BadSyntax, row[0].Offset, "the first row of VALUES has %d values: give this one as many", len(written[0]))
		}
	}
	for field := range rows[0] {
		b.addCommonColumn(r, "column"+strconv.Itoa(field+1), rows, field)
	}
	for _, row := range rows {
		r.Rows = append(r.Rows, evaluate(b.compile(&layout{}, row...), Row{}).Values)
	}
	return r.all()
}

// series binds generate_series, the only function that can stand in FROM.
func (b *binder) series(written *Expr, name string, beside *scope) *Result {
	const example = "generate_series(DATE '2026-01-01', DATE '2026-12-01', INTERVAL '1 month')"
	if written.Text != "generate_series" || len(written.Args) < 2 || len(written.Args) > 3 {
		syntax.Refuse(syntax.Unsupported, written.Offset, "the only function that can stand in FROM is %s: use that, or VALUES", example)
	}
	args := b.constants(written.Args, beside, "a series can depend on a row only if it starts at date_trunc of a declared date, and steps by that unit: join one of constants, as in JOIN "+example+" g(m) ON m BETWEEN ... AND ...")
	args = append(args, &Expr{Kind: syntax.Number, Offset: written.Offset, Text: "1"})
	r, arguments := b.relation(Public, written.Offset), [][]*Expr{{args[0]}, {args[1]}, {args[2]}}
	if b.typeOf(args[0]).Type.IsNumber() {
		b.addCommonColumn(r, name, arguments, 0)
	} else {
		for i, to := range []string{"timestamp", "timestamp", "interval"} {
			if args[i].Kind != syntax.Cast || args[i].Text != to {
				arguments[i][0] = &Expr{Kind: syntax.Cast, Offset: args[i].Offset, Text: to, Args: args[i : i+1]}
			}
		}
		b.addCommonColumn(r, name, arguments[:2], 0)
	}
	nodes := b.compile(layoutOf(r.Columns), arguments[0][0], arguments[1][0], operator("+", r.Columns[0].At(r.Offset), arguments[2][0]))
	row, last, next := []expr.Value{nodes[0].Value}, nodes[1].Value, nodes[2]
	direction := expr.Compare(next.Eval(row), row[0])
	for ; !last.IsNull() && !next.Eval(row).IsNull() && direction*expr.Compare(row[0], last) <= 0; row = []expr.Value{next.Eval(row)} {
		if b.spend(r.Offset, 2*next.Size); len(r.Rows) == maxSeries {
			syntax.Refuse(syntax.TooLarge, r.Offset, "a series has at most %d values: take longer steps", maxSeries)
		}
		r.Rows = append(r.Rows, row)
	}
	return r.all()
}

// isPublic reports whether a result can be computed at once.
func (cc *compiler) isPublic(result *Result) bool {
	r := result.Input
	return !r.has(Table) && !r.has(Noisy) && !cc.isCorrelated(r) && cc.readsOnly(operator("row", result.expressions()...), r)
}

// compute returns a public result's rows, and its first column.
func (sim *simplifier) compute(result *Result) (*Relation, *Expr) {
	sim.simplify(result)
	if result.Input.Op != Public {
		refuseLateral(result.Input.Offset)
	}
	return result.Input, result.Items[0].Expr
}

// eachRow computes an expression for each row of a Public relation.
func (cc *compiler) eachRow(r *Relation, e *Expr) []expr.Value {
	node, values := cc.compile(layoutOf(r.Columns), e)[0], make([]expr.Value, len(r.Rows))
	for i, row := range r.Rows {
		cc.spend(e.Offset, stepsOf(node))
		values[i] = node.on(row)
	}
	return values
}

// computed returns the rows of an operator all of whose inputs are Public, and any other relation as it is.
func (sim *simplifier) computed(r *Relation) *Relation {
	if r.Inputs == nil || slices.ContainsFunc(r.Inputs, func(input *Relation) bool { return input.Op != Public }) || sim.isCorrelated(r) {
		return r
	}
	if columns := r.Inputs[0].Columns; r.Op == Filter && len(columns) == 1 && columns[0].Until != nil {
		sim.filterLater(columns[0], r.Conditions)
	}
	whole := r.Inputs[0].lookup
	filtersLookup := r.Op == Filter && whole != nil && whole.filtered != nil
	var name [sha256.Size]byte
	if filtersLookup {
		name = sha256.Sum256([]byte(newPrinter().relation(r)))
		sim.narrow(r.Inputs[0], r.Conditions)
	}
	step := (&stepCompiler{&sim.compiler}).stepOf(r, nil)
	sim.spend(r.Offset, step.work)
	public := &Relation{Op: Public, Offset: r.Offset, Columns: step.columns}
	for position, column := range public.Columns {
		column.Of, column.Position, column.Value = public, position, nil
	}
	run := func() (rows [][]expr.Value) {
		for _, row := range step.run(nil) {
			rows = append(rows, row.Values)
		}
		return rows
	}
	if !filtersLookup {
		public.Rows = run()
		return public
	}
	public.lookup = whole.filtered.Get(sim.rules.Audience, string(name[:]), func() (*parsedLookup, int) {
		rows := run()
		return newParsedLookup(rows, whole.variables), len(rows)
	})
	public.Rows = public.lookup.rows
	sim.spend(r.Offset, stepsPerIndexedRow*len(public.Rows))
	return public
}

// narrow drops rows of a lookup that a condition such as set_name = 'asthma' rules out, without reading them.
func (cc *compiler) narrow(r *Relation, conditions []*Expr) {
	for _, test := range cc.compile(layoutOf(r.Columns), conditions...) {
		if test.Op != expr.In || test.Args[0].Op != expr.Variable {
			continue
		}
		var kept []int32
		for _, value := range slices.Compact(slices.Clone(test.Set)) {
			kept = append(kept, r.lookup.indexes[test.Reads]().rows()[value]...)
		}
		cc.spend(r.Offset, len(test.Set)+len(kept))
		slices.Sort(kept)
		r.Rows = make([][]expr.Value, len(kept))
		for i, row := range kept {
			r.Rows[i] = r.lookup.rows[row]
		}
		r.lookup = nil
		return
	}
}
