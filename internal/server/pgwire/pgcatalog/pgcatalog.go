// Package pgcatalog answers queries of pg_catalog and information_schema, and those of no table at all.
//
// The catalog is a set of ordinary tables (tables.txt), whose rows are made from the Facts of one session (rows.go). Ration's parser reads
// a query, and package expr computes its expressions. This package adds what a job never needs: arrays, PostgreSQL's functions about
// itself, and subqueries that run once for each row. It can reach no patient's row and no ledger. See journal/postgres-catalog.md.
package pgcatalog

import (
	"time"

	"ration/internal/query/syntax"
)

// Column is a column of a relation or of a result.
type Column struct {
	Name    string
	Type    uint32 // PostgreSQL's number for it
	NotNull bool
}

// Relation is a table, a lookup or a saved view.
type Relation struct {
	// It is listed under Namespace, and its Dataset's name finds it too.
	Namespace, Dataset, Name string
	IsOnPath                 bool
	Definition               string // empty unless it is a view
	Columns                  []Column
	Key                      []string // the columns of its primary key, if it has one
}

// Facts are all that a query can learn. They must hold only what the session's user may see.
type Facts struct {
	User, Version string
	ProcessID     uint32
	Now           time.Time
	// Path has those schemas of the search_path that exist.
	Path      []string
	Relations []Relation
	// Settings returns every setting's value, Set changes one, and Reset undoes that.
	Settings func() map[string]string
	Set      func(name, value string, isLocal bool) error
	Reset    func(name string, isLocal bool) error
}

// Need says how much of the Relations a query reads.
type Need uint8

// Each Need includes the earlier ones.
const (
	NoRelations Need = iota
	Names
	Columns
)

// Description is what is known of a query before it runs.
type Description struct {
	Columns []Column
	Need    Need
}

// Pace is called after about every quarter of a millisecond of work, with the bytes that the work has kept. Its error ends the query.
type Pace func(bytes int) error

// Describe checks a query from syntax.ParseCatalog.
func Describe(query *syntax.Select, pace Pace) (d Description, err error) {
	defer syntax.Catch(query.SQL, &err)
	m := newMachine(nil, pace)
	for _, c := range m.query(query, nil).columns {
		d.Columns = append(d.Columns, Column{Name: c.Name, Type: sentAs(c.Type)})
	}
	d.Need = m.need
	return d, nil
}

// A Row holds cells in PostgreSQL's text format. A nil cell is NULL.
type Row = [][]byte

// Run returns a query's rows.
func Run(query *syntax.Select, facts *Facts, pace Pace) (rows []Row, err error) {
	defer syntax.Catch(query.SQL, &err)
	m := newMachine(newDatabase(facts), pace)
	result := m.query(query, nil)
	for _, values := range result.rows() {
		cells := make([][]byte, len(values))
		for i, v := range values {
			if !v.IsNull() {
				cells[i] = append([]byte{}, m.text(v, result.columns[i].Type)...)
			}
		}
		rows = append(rows, cells)
	}
	return rows, nil
}

// ColumnsOf returns the columns of one of the catalog's tables, or nil if it has none of that name.
func ColumnsOf(namespace, name string) []Column {
	if t := tableNamed(namespace, name); t != nil {
		return t.columns
	}
	return nil
}
