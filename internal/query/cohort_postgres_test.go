//go:build unix

package query

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/lanes/lanestest"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
	"ration/internal/testing/postgrestest"
)

var postgresTypes = map[schema.Type]string{
	schema.Integer: "int", schema.Concept: "int", schema.Decimal: "numeric", schema.Category: "text", schema.Text: "text", schema.Boolean: "boolean", schema.Date: "date", schema.ID: "bigint",
}

// scriptToLoad returns a psql script that creates a dataset's tables and lookups. An open span ends on 9999-12-31.
func scriptToLoad(dataset *schema.Dataset, days day.Range, rows cohort.Memory) string {
	var script strings.Builder
	create := func(name string, columns []string, rows [][]string) {
		fmt.Fprintf(&script, "CREATE TABLE %s (%s); COPY %[1]s FROM STDIN (FORMAT csv);\n", name, strings.Join(columns, ", "))
		_ = csv.NewWriter(&script).WriteAll(rows)
		script.WriteString("\\.\n")
	}
	for _, table := range dataset.Tables {
		columns, lines := []string{"patient_id bigint"}, [][]string{}
		stored := rows[table.Position]
		if table.HasEvents() {
			columns = append(columns, table.Day.Column+" date")
		} else if table.HasSpans() {
			stored = spansAsSent(table, days, stored)
		}
		for _, c := range table.Columns {
			columns = append(columns, c.Name+" "+postgresTypes[c.Type])
		}
		for _, row := range stored {
			line := []string{fmt.Sprint(row.Patient), row.Day.String()}[:len(columns)-len(table.Columns)]
			for i, c := range table.Columns {
				text := string(c.AppendText(nil, row.Codes[i]))
				if c.Type == schema.Date && text != "" {
					text = (day.Day(c.Min) + day.Day(row.Codes[i])).String()
				}
				if _, end, lasts := table.Ends(); lasts && i == end && row.Codes[i] == c.Size()-1 {
					text = "9999-12-31"
				}
				line = append(line, text)
			}
			lines = append(lines, line)
		}
		create(table.Name, columns, lines)
		fmt.Fprintf(&script, "CREATE INDEX ON %s (patient_id);\n", table.Name)
	}
	for _, lookup := range dataset.Lookups {
		columns, lines := []string{}, make([][]string, lookup.Len())
		for _, c := range lookup.Columns {
			columns = append(columns, c.Name+" "+postgresTypes[c.Type])
			for i, value := range c.Values {
				lines[i] = append(lines[i], value)
			}
		}
		create(lookup.Name, columns, lines)
	}
	return script.String() + "ANALYZE; SET statement_timeout = '20s';\n"
}

// compareWithPostgres answers queries both without noise and in PostgreSQL. It returns Ration's refusal of each, or nil.
// Ration lists every group that the schema allows, so a row that PostgreSQL lacks must have only zeros and NULL.
func compareWithPostgres(t *testing.T, dataset *schema.Dataset, days day.Range, rows cohort.Memory, queries []string) []*Error {
	outputs := strings.Split(postgrestest.Start(t, 0).Run(scriptToLoad(dataset, days, rows)+strings.Join(append(queries, ""), ";\n\\echo ====\n")), "====\n")
	refusals := make([]*Error, len(queries))
	for i, sql := range queries {
		if err := compareAnswers(dataset, days, rows, sql, outputs[i]); err != nil && !errors.As(err, &refusals[i]) {
			t.Errorf("%v: %s", err, sql)
		}
	}
	return refusals
}

func compareAnswers(dataset *schema.Dataset, days day.Range, rows cohort.Memory, sql, fromPostgres string) (err error) {
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("panic: %v", fault)
		}
	}()
	want := must(csv.NewReader(strings.NewReader(fromPostgres)).ReadAll())
	if len(want) == 0 {
		return errors.New("refused by PostgreSQL")
	}
	statement, err := Parse(sql)
	if err != nil {
		return err
	}
	plan, err := Prepare(statement, dataset, days, hugeRho)
	if isImpossible(err) && !bearsOut(want, statement, err) {
		return errors.New("refused as having no rows")
	} else if err != nil {
		return err
	}
	// The answer is made as a node that finishes the job would make it.
	charged := must(PrepareCharged(statement, dataset, Charge{Sampler: Sampler, Days: plan.Days, Noises: plan.Noises, Cost: plan.Cost, Slice: plan.Slice}))
	if charged.Hash() != plan.Hash() || !slices.Equal(charged.Notes, plan.Notes) {
		return errors.New("another plan once it is charged")
	}
	for _, part := range charged.Parts() {
		if err := lanestest.Agree(dataset, programOf(part), rows); err != nil {
			return err
		}
	}
	return sameRows(runExactly(charged, dataset, rows), want[1:])
}

// bearsOut reports whether PostgreSQL's answer agrees with a refusal for having no rows. The column of the aggregate that it names
// must be empty. If it names none, those of all aggregates must be.
func bearsOut(answer [][]string, statement *Statement, err error) bool {
	refusal, _ := errors.AsType[*Error](err)
	isNamed := func(e *syntax.Expr) bool {
		return tree.IsAggregate(e) && (!strings.Contains(refusal.Message, "of this aggregate") || utf8.RuneCountInString(statement.tree.SQL[:e.Offset])+1 == refusal.Position)
	}
	named := 0
	for column, item := range statement.tree.Items {
		if item.Expr.Find(isNamed) == nil {
			continue
		}
		if named++; slices.ContainsFunc(answer[1:], func(row []string) bool { return row[column] != "NULL" && strings.Trim(row[column], "0.") != "" }) {
			return false
		}
	}
	return named > 0
}

func sameRows(got clinic.Answer, want [][]string) error {
	same := func(cell any, text string) bool {
		if number, err := strconv.ParseFloat(text, 64); err == nil && cell != nil && fmt.Sprint(cell) != text {
			return math.Abs(cell.(float64)-number) <= 1e-5*(1+math.Abs(number))
		}
		return sameCell(cell, text, "sum")
	}
	for r, row := range got.Rows {
		agrees := func(onKeys bool) func([]string) bool {
			return func(wanted []string) bool {
				for c, cell := range row {
					if isKey := got.Intervals[r][c] == nil; isKey == onKeys && !same(cell, wanted[c]) {
						return false
					}
				}
				return true
			}
		}
		i := slices.IndexFunc(want, func(wanted []string) bool { return agrees(true)(wanted) && agrees(false)(wanted) })
		if i < 0 { // under ROLLUP, several rows can have the same keys
			i = slices.IndexFunc(want, agrees(true))
		}
		if i < 0 && !agrees(false)(slices.Repeat([]string{"NULL"}, len(row))) {
			return fmt.Errorf("got the row %v, which PostgreSQL lacks", row)
		} else if i >= 0 && !agrees(false)(want[i]) {
			return fmt.Errorf("got the row %v, want %v", row, want[i])
		} else if i >= 0 {
			want = slices.Delete(want, i, i+1)
		}
	}
	if len(want) > 0 {
		return fmt.Errorf("the row %v is missing", want[0])
	}
	return nil
}

func TestRandomCohortsAgreeWithPostgreSQL(t *testing.T) {
	t.Parallel()
	var queries []string
	for i := range *postgresQueries {
		queries = append(queries, randomCohortQuery(*postgresSeed+i))
	}
	outcomes := map[string]int{}
	for i, refusal := range compareWithPostgres(t, ward, wardDays, randomPatients(ward, wardDays, 25, *postgresSeed), queries) {
		code := cmp.Or(refusal, &Error{Code: "compared"}).Code
		// A query may be too much for Ration, but never wrong in its eyes.
		if outcomes[code]++; !slices.Contains([]string{"compared", syntax.TooComplex, syntax.TooLarge, syntax.TooSlow, syntax.NoDays, syntax.NoRows}, code) {
			t.Errorf("%v: %s", refusal, queries[i])
		}
	}
	if t.Log(outcomes); outcomes["compared"] < len(queries)*9/10 {
		t.Error("too few queries were compared")
	}
}

func TestACohortThatIsRefusedForAMisspeltValueHasNoRowsInPostgreSQL(t *testing.T) {
	t.Parallel()
	var queries []string
	for i := range *postgresQueries / 2 {
		sql := strings.ReplaceAll(randomCohortQuery(*postgresSeed+i), "code = 'a'", "code = 'misspelt'")
		if !strings.Contains(sql, "misspelt") {
			continue
		}
		if _, err := Prepare(must(Parse(sql)), ward, wardDays, hugeRho); isImpossible(err) {
			queries = append(queries, sql)
		}
	}
	if compareWithPostgres(t, ward, wardDays, randomPatients(ward, wardDays, 25, *postgresSeed), queries); len(queries) < int(*postgresQueries/100) {
		t.Errorf("only %d queries were refused", len(queries))
	}
}
