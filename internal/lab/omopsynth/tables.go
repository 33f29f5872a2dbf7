package omopsynth

import (
	"math"
	"strings"
)

// A layout is a table's name and its columns.
type layout struct {
	name    string
	columns []column
}

type column struct {
	name string
	kind kind
	text func(cell int64) string // only for textKind
}

// A kind says what a column's cells stand for.
type kind uint8

const (
	integerKind kind = iota
	dateKind         // a day.Day
	hundredthsKind
	textKind
)

// null is the cell of a missing value, in a column of any kind.
const null = math.MinInt64

// columns takes names with space between them. The model's names show their kinds.
func columns(names string) (all []column) {
	for name := range strings.FieldsSeq(names) {
		c := column{name: name}
		if strings.HasSuffix(name, "_date") {
			c.kind = dateKind
		} else if name == "value_as_number" || name == "quantity" || strings.HasPrefix(name, "range_") {
			c.kind = hundredthsKind
		}
		all = append(all, c)
	}
	return all
}

// A table holds some rows, one after another.
type table struct {
	*layout
	cells []int64
}

func (t *table) add(cells ...int64) { t.cells = append(t.cells, cells...) }

func (t *table) count() int { return len(t.cells) / len(t.columns) }

type tables []table

func newTables(layouts []layout) tables {
	all := make(tables, len(layouts))
	for i := range all {
		all[i].layout = &layouts[i]
	}
	return all
}

func (all tables) count() (rows int) {
	for i := range all {
		rows += all[i].count()
	}
	return rows
}

func (all tables) reset() {
	for i := range all {
		all[i].cells = all[i].cells[:0]
	}
}
