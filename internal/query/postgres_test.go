//go:build unix

package query

import (
	"encoding/csv"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"ration/internal/query/syntax"
	"ration/internal/testing/clinic"
	"ration/internal/testing/postgrestest"
)

var (
	postgresQueries = flag.Uint64("postgres.queries", 1500, "random queries to compare with PostgreSQL")
	postgresSeed    = flag.Uint64("postgres.seed", 0, "seed of the first of them")
)

func (d *dataset) loadScript() string {
	var script strings.Builder
	script.WriteString(`CREATE TABLE visits (patient_id bigint, visit_date date, age int, sex text, diagnosis text,
		stay int, change int, cost numeric(7, 2), fever numeric(3, 1), readmitted boolean);
		COPY visits FROM STDIN (FORMAT csv);` + "\n")
	for _, row := range d.naiveRows() {
		fmt.Fprintf(&script, "%v,%v", row["patient_id"], row["visit_date"])
		for _, c := range d.Table.Columns {
			if script.WriteString(","); row[c.Name] != nil {
				fmt.Fprint(&script, row[c.Name])
			}
		}
		script.WriteString("\n")
	}
	script.WriteString(`\.
		CREATE TABLE codes (code text, chapter text, weight int, price numeric(4, 2), chronic boolean, since date);
		CREATE TABLE sets (name text, code text);`)
	for _, lookup := range clinic.Lookups {
		fmt.Fprintf(&script, "COPY %s FROM STDIN (FORMAT csv);\n", lookup.Name)
		for row := range lookup.Len() {
			var cells []string
			for _, c := range lookup.Columns {
				cells = append(cells, c.Values[row])
			}
			script.WriteString(strings.Join(cells, ",") + "\n")
		}
		script.WriteString("\\.\n")
	}
	return script.String()
}

// sameCell allows for the one difference in values: a sum of no rows is 0.
func sameCell(got any, want, heading string) bool {
	switch got := got.(type) {
	case nil:
		return want == "NULL"
	case bool:
		return want == strconv.FormatBool(got)[:1]
	case string:
		return want == got
	}
	number, err := strconv.ParseFloat(want, 64)
	return err == nil && clinic.Near(got.(float64), number) || want == "NULL" && got == 0.0 && heading == "sum"
}

func TestRandomQueriesAgreeWithPostgreSQL(t *testing.T) { compareRandomQueries(t, clinic.RandomQuery) }

func TestRandomLookupsAndOuterQueriesAgreeWithPostgreSQL(t *testing.T) {
	compareRandomQueries(t, clinic.RandomNestedQuery)
}

func compareRandomQueries(t *testing.T, randomQuery func(seed uint64) string) {
	t.Parallel()
	psql, data := postgrestest.Start(t, 0).Run, clinicData(2, 8)
	script := []string{data.loadScript()}
	for i := range *postgresQueries {
		script = append(script, randomQuery(*postgresSeed+i)+";\n\\echo ====\n")
	}
	outputs := strings.Split(psql(strings.Join(script, "")), "====\n")

	outcomes := map[string]uint64{}
	for i := range *postgresQueries {
		sql := randomQuery(*postgresSeed + i)
		want := must(csv.NewReader(strings.NewReader(outputs[i])).ReadAll())
		if len(want) == 0 {
			outcomes["refused by PostgreSQL"]++
			continue
		}
		_, err := prepare(sql, clinic.Visits, clinic.Days, hugeRho)
		if refusal, ok := errors.AsType[*Error](err); ok {
			// A query may be too much for Ration, but never wrong in its eyes.
			if outcomes[refusal.Code]++; !slices.Contains([]string{syntax.TooComplex, syntax.TooLarge, syntax.NoDays, syntax.NoRows}, refusal.Code) {
				t.Errorf("%s\n%v", sql, err)
			}
			continue
		}
		outcomes["compared"]++
		got := data.exactly(t, sql)
		if !slices.Equal(got.Columns, want[0]) || len(got.Rows) != len(want)-1 {
			t.Errorf("%s\ngot %d rows of %q, want %d of %q", sql, len(got.Rows), got.Columns, len(want)-1, want[0])
			continue
		}
	rows:
		for r, row := range got.Rows {
			for c, cell := range row {
				number, isNumber := cell.(float64)
				if interval := got.Intervals[r][c]; !sameCell(cell, want[r+1][c], got.Columns[c]) || isNumber && interval != nil && !clinic.Covers(interval, number) {
					t.Errorf("%s\nrow %d, column %d: got %v, want %q", sql, r+1, c+1, row, want[r+1])
					break rows
				}
			}
		}
	}
	if t.Log(outcomes); outcomes["compared"] < *postgresQueries*8/10 {
		t.Error("too few queries were compared")
	}
}
