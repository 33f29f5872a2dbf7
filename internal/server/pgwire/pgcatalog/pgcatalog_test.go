package pgcatalog

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/syntax"
)

// test/postgres compares the answers with PostgreSQL's.

func someFacts(tables int) *Facts {
	facts := &Facts{
		User: "ada", Path: []string{"public"},
		Settings: func() map[string]string { return map[string]string{"timezone": "UTC"} }, Set: func(string, string, bool) error { return nil },
	}
	for i := range tables {
		r := Relation{Namespace: "public", Dataset: "health", Name: fmt.Sprint("t", i), IsOnPath: true, Key: []string{"c1", "c0"}}
		if i%2 == 1 {
			r.Definition, r.Key = "SELECT 1", nil
		}
		for column := range 20 {
			r.Columns = append(r.Columns, Column{Name: fmt.Sprint("c", column), Type: pgtype.TextOID})
		}
		facts.Relations = append(facts.Relations, r)
	}
	return facts
}

func ask(sql string, facts *Facts) (Description, []Row, error) {
	query, err := syntax.ParseCatalog(sql, syntax.Views(nil).On("2026-12-01"))
	if err != nil {
		return Description{}, nil, err
	}
	unpaced := func(int) error { return nil }
	described, err := Describe(query, unpaced)
	if err != nil {
		return described, nil, err
	}
	rows, err := Run(query, facts, unpaced)
	return described, rows, err
}

func TestEveryTableCanBeRead(t *testing.T) {
	for name, table := range tables() {
		described, rows, err := ask("SELECT * FROM "+name, someFacts(2))
		if err != nil || (len(rows) > 0) != (fillers[name].fill != nil) || len(described.Columns) != len(table.positions) {
			t.Errorf("%s has %d rows of %d columns: %v", name, len(rows), len(described.Columns), err)
		}
		for _, c := range table.columns {
			if c.Type == 0 {
				t.Errorf("%s.%s has an unknown type", name, c.Name)
			}
		}
	}
}

func TestAValueIsPostgreSQLsOrRefused(t *testing.T) {
	const refused = "refused"
	for sql, want := range map[string]string{
		"ARRAY[10] > ARRAY[9]":                "t",
		"ARRAY[-1, 5] < ARRAY[-1, NULL]":      "t",
		"ARRAY['a b'] < ARRAY['a', 'c']":      "f",
		"ARRAY[1, 2] IN ('{ 1, 2 }', '{3}')":  "t",
		"'{1, 02}'::int[]":                    "{1,2}",
		"'{1, 2}'::int[] = '{1,2}'::int[]":    "t",
		"ARRAY[1, 2.5]":                       "{1,2.5}",
		"format('%2$s %1$L %s %%', 'a', 'b')": "b 'a' b %",
		"(SELECT a FROM (SELECT ARRAY[10] a UNION ALL SELECT ARRAY[9]) t ORDER BY a LIMIT 1)": "{9}",

		"format('%5s', 'a')":            refused,
		"format('%s %s', 'a')":          refused,
		"'{a}'::int[]":                  refused,
		"ARRAY[ARRAY[1], ARRAY[2]]":     refused,
		"GREATEST(ARRAY[10], ARRAY[9])": refused,
		"'9:00'::time < '10:00'::time":  refused,
		"length('\\x0102'::bytea)":      refused,
		"(SELECT max(a) FROM (SELECT ARRAY[10] a UNION ALL SELECT ARRAY[9]) t)": refused,
	} {
		_, rows, err := ask("SELECT "+sql, someFacts(0))
		if _, isRefusal := errors.AsType[*syntax.Error](err); isRefusal != (want == refused) || !isRefusal && fmt.Sprintf("%s", rows) != "[["+want+"]]" {
			t.Errorf("%s: got %s, %v", sql, rows, err)
		}
	}
}

// FuzzQuery looks for a panic, and for an answer that depends on more than its query says that it needs.
func FuzzQuery(f *testing.F) {
	script, err := os.ReadFile("../../../../test/postgres/testdata/browse.sql")
	if err != nil {
		f.Fatal(err)
	}
	for sql := range strings.SplitSeq(string(script), ";\n") {
		f.Add(strings.ReplaceAll(sql, "pg_catalog.", ""))
	}
	f.Fuzz(func(t *testing.T, sql string) {
		described, rows, err := ask(sql, someFacts(2))
		if _, isRefusal := errors.AsType[*syntax.Error](err); err != nil && !isRefusal {
			t.Fatal(err)
		}
		if err == nil && described.Need == NoRelations {
			if _, alone, _ := ask(sql, someFacts(0)); fmt.Sprint(alone) != fmt.Sprint(rows) {
				t.Errorf("got %s, and with no relations %s", rows, alone)
			}
		}
	})
}

// BenchmarkColumns lists all columns with JDBC's joins.
func BenchmarkColumns(b *testing.B) {
	const sql = `SELECT n.nspname, c.relname, a.attname, row_number() OVER (PARTITION BY a.attrelid ORDER BY a.attnum), pg_get_expr(def.adbin, def.adrelid)
		FROM pg_namespace n JOIN pg_class c ON c.relnamespace = n.oid JOIN pg_attribute a ON a.attrelid = c.oid JOIN pg_type t ON a.atttypid = t.oid
		LEFT JOIN pg_attrdef def ON a.attrelid = def.adrelid AND a.attnum = def.adnum LEFT JOIN pg_description dsc ON c.oid = dsc.objoid AND a.attnum = dsc.objsubid
		WHERE c.relkind IN ('r', 'v') AND n.nspname LIKE 'public' ORDER BY 1, 2, 4`
	for _, tables := range []int{10, 2000} {
		b.Run(fmt.Sprint(tables), func(b *testing.B) {
			for facts := someFacts(tables); b.Loop(); {
				if _, rows, err := ask(sql, facts); err != nil || len(rows) != 20*tables {
					b.Fatal(len(rows), err)
				}
			}
		})
	}
}
