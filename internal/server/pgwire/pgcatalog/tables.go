package pgcatalog

import (
	_ "embed"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// The schemas of the catalog.
const (
	CatalogSchema     = "pg_catalog"
	InformationSchema = "information_schema"
)

//go:embed tables.txt
var tableList string

type table struct {
	name      string // with its schema, unless that is pg_catalog
	oid       uint32
	columns   []Column
	positions map[string]int
	blank     []expr.Value // a row that sets nothing
}

// tableOID is the column that every stored table has after its own, and that a star leaves out.
var tableOID = Column{Name: "tableoid", Type: pgtype.OIDOID, NotNull: true}

var tables = sync.OnceValue(func() map[string]*table {
	all := map[string]*table{}
	for line := range strings.Lines(tableList) {
		fields := strings.Fields(line)
		if fields[0] == "#" {
			continue
		}
		oid, _ := strconv.Atoi(fields[1]) // 0 for a view
		t := &table{name: fields[0], oid: uint32(oid), positions: map[string]int{}}
		for i, field := range fields[2:] {
			name, kind, _ := strings.Cut(field, ":")
			kind, notNull := strings.CutSuffix(kind, "!")
			c, blank := Column{name, typesByName()[kind], notNull}, expr.Null
			if notNull && classOf(c.Type) == expr.Text {
				blank = expr.String("")
			} else if notNull {
				blank = expr.Whole(0)
			}
			t.columns, t.blank, t.positions[name] = append(t.columns, c), append(t.blank, blank), i
		}
		if all[t.name] = t; oid != 0 {
			t.columns, t.blank = append(t.columns, tableOID), append(t.blank, expr.Whole(int64(oid)))
		}
	}
	return all
})

func tableNamed(namespace, name string) *table {
	if namespace == "" || namespace == CatalogSchema {
		return tables()[name]
	}
	return tables()[namespace+"."+name]
}

// cells are some columns of a row. Each is an expr.Value, a string, a bool, an int, a uint32 or nil.
type cells map[string]any

// add gives a table a row. Later cells take the place of earlier ones.
type add func(...cells)

func (t *table) row(parts []cells) []expr.Value {
	row := slices.Clone(t.blank)
	for _, part := range parts {
		for column, cell := range part {
			position, exists := t.positions[column]
			if !exists {
				panic(fmt.Sprintf("%s has no column %s", t.name, column))
			}
			row[position] = valueOf(cell)
		}
	}
	return row
}

func valueOf(cell any) expr.Value {
	switch cell := cell.(type) {
	case expr.Value:
		return cell
	case string:
		return expr.String(cell)
	case bool:
		return expr.Bool(cell)
	case int:
		return expr.Whole(int64(cell))
	case uint32:
		return expr.Whole(int64(cell))
	}
	return expr.Null
}

func (m *machine) table(namespace, name string, offset int) relation {
	t := tableNamed(namespace, name)
	if t == nil {
		syntax.Refuse(syntax.UnknownDataset, offset, "the catalog has no table %.80q, and a query of the catalog can read no other", name)
	}
	filler := fillers[t.name]
	m.need = max(m.need, filler.need)
	return relation{t.columns, func() [][]expr.Value {
		if _, isFilled := m.rows[t]; !isFilled && filler.fill != nil {
			m.rows[t] = nil
			filler.fill(m.database, func(parts ...cells) { m.rows[t] = append(m.rows[t], m.keep(t.row(parts))) })
		}
		return m.rows[t]
	}}
}
