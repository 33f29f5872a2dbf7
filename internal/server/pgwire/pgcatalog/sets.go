package pgcatalog

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// setOf compiles a call that gives several rows. It returns no rows for any other.
func (m *machine) setOf(call *syntax.Expr, in *scope) relation {
	single := func(kind uint32, values func() []expr.Value) relation {
		return relation{[]Column{{Name: call.Text, Type: kind}}, func() [][]expr.Value { return slices.Collect(slices.Chunk(m.keep(values()), 1)) }}
	}
	switch args := call.Args; {
	case call.Text == "generate_series" && (len(args) == 2 || len(args) == 3):
		var bounds []formula
		for _, arg := range args {
			bounds = append(bounds, m.compileAs(arg, in, pgtype.Int8OID))
		}
		return single(known(bounds[1].kind), func() []expr.Value {
			if v := append(m.values(bounds), expr.Whole(1)); !slices.Contains(v, expr.Null) {
				return m.series(v[0].Int(), v[1].Int(), v[2].Int())
			}
			return nil
		})
	case call.Text == "generate_subscripts" && len(args) == 2:
		array, dimension := m.compileArray(args[0], in, untyped), m.compileAs(args[1], in, pgtype.Int8OID)
		return single(pgtype.Int4OID, func() []expr.Value {
			if first := firstSubscript(array.kind); m.value(dimension) == expr.Whole(1) {
				return m.series(first, first+int64(len(m.elements(m.value(array), array.kind)))-1, 1)
			}
			return nil
		})
	case (call.Text == "unnest" || call.Text == "_pg_expandarray") && len(args) == 1:
		array := m.compileArray(args[0], in, untyped)
		r := single(elementOf(array.kind), func() []expr.Value { return m.elements(m.value(array), array.kind) })
		if call.Text == "_pg_expandarray" {
			r.columns[0].Name = "x"
			return numbered(r, Column{Name: "n", Type: pgtype.Int4OID})
		}
		return r
	case len(args) == 0 && tables()[call.Text+"()"] != nil:
		return m.table("", call.Text+"()", call.Offset)
	case call.Text == "pg_partition_ancestors" || call.Text == "pg_options_to_table" || call.Text == "aclexplode":
		m.compileAll(args, in) // nothing here has a partition, an option or a list of rights
		return m.table("", call.Text+"()", call.Offset)
	}
	return relation{}
}

func (m *machine) series(first, last, step int64) (values []expr.Value) {
	for at := first; step > 0 && at <= last || step < 0 && at >= last; at += step {
		values = append(values, m.keep([]expr.Value{expr.Whole(at)})...)
	}
	return values
}

// numbered adds a column that counts the rows from 1.
func numbered(r relation, counter Column) relation {
	return relation{append(slices.Clip(r.columns), counter), func() (rows [][]expr.Value) {
		for i, row := range r.rows() {
			rows = append(rows, append(slices.Clip(row), expr.Whole(int64(i+1))))
		}
		return rows
	}}
}

// rowsOfCall compiles a call that stands in FROM.
func (m *machine) rowsOfCall(item *syntax.FromItem, in *scope) relation {
	r := m.setOf(item.Call, in)
	if r.rows == nil {
		f := m.compile(item.Call, in)
		r = relation{[]Column{{Type: f.kind}}, func() [][]expr.Value { return [][]expr.Value{{m.value(f)}} }}
	}
	if len(r.columns) == 1 {
		r.columns = []Column{{Name: item.Alias, Type: r.columns[0].Type}}
	}
	if item.Ordinality {
		return numbered(r, Column{Name: "ordinality", Type: pgtype.Int8OID})
	}
	return r
}

// setAmongItems returns the column that takes each value of a set in turn. A row of several columns is one text, as in (3,1).
func (m *machine) setAmongItems(call *syntax.Expr, r relation, in *scope) term {
	if in.stages == nil {
		syntax.Refuse(syntax.Misplaced, call.Offset, "%s gives several rows: put it in FROM", call.Text)
	}
	result := name{Column: r.columns[0], slot: m.newSlot()}
	if len(r.columns) > 1 {
		result.Type = pgtype.RecordOID
	}
	in.stages.sets = append(in.stages.sets, set{result.slot, func() (values []expr.Value) {
		for _, row := range r.rows() {
			if values = append(values, row[0]); len(row) > 1 {
				values[len(values)-1] = expr.String("(" + strings.Join(m.texts(row, func(i int) uint32 { return r.columns[i].Type }), ",") + ")")
			}
		}
		return values
	}})
	return m.column(&result, call.Offset)
}

// field compiles (record).x and (record).n, which tools take from _pg_expandarray of an index's columns.
func (m *machine) field(e *syntax.Expr, in *scope) term {
	record, at := m.compile(e.Args[0], in), slices.Index([]string{"x", "n"}, e.Args[1].Text)
	if record.kind != pgtype.RecordOID || at < 0 {
		syntax.Refuse(syntax.Unsupported, e.Offset, "only _pg_expandarray has fields here: put any other call in FROM")
	}
	return m.applied(e.Offset, pgtype.Int4OID, []formula{record}, func(v []expr.Value) expr.Value {
		x, n, _ := strings.Cut(strings.Trim(v[0].Text(), "()"), ",")
		return m.read([]string{x, n}[at], pgtype.Int4OID)
	})
}
