//go:build unix

package query

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/segment"
)

func TestAWaitingPlanIsSafeFromANewValueOnlyIfItsOwnFilterRulesThatOut(t *testing.T) {
	later, drugs := *ward, *ward.Tables[1]
	drugs.Columns = slices.Clone(drugs.Columns)
	drugs.Columns[0].Values = []string{"a", "b", "x", "new"}
	later.Tables = []*schema.Schema{ward.Tables[0], &drugs, ward.Tables[2]}
	for where, want := range map[string]bool{
		"code = 'a'": false, "code IN ('a', 'b', 'x')": false, "code <> 'a'": true,
		"code IN ('a', 'b', 'x') OR code IS NULL": true, "code IS DISTINCT FROM 'new'": true,
	} {
		statement := must(Parse("SELECT COUNT(*) FROM drugs WHERE " + where))
		if got := must(Prepare(statement, ward, wardDays, hugeRho)).MayMissRows(statement, ward, &later, wardDays, hugeRho); got != want {
			t.Errorf("%s: got %v", where, got)
		}
	}
}

func TestNULLIsANewValueOfAColumnThatBecomesNullable(t *testing.T) {
	earlier, drugs := *ward, *ward.Tables[1]
	drugs.Columns = slices.Clone(drugs.Columns)
	drugs.Columns[0].Nullable = false
	earlier.Tables = []*schema.Schema{ward.Tables[0], &drugs, ward.Tables[2]}
	if !HasMoreValues(&earlier, ward) {
		t.Error("the column has no more values")
	}
	for clause, want := range map[string]bool{"GROUP BY code": true, "WHERE code = 'a' OR code IS NULL": true, "WHERE code = 'a'": false, "": false} {
		statement := must(Parse("SELECT COUNT(*) FROM drugs " + clause))
		if got := must(Prepare(statement, &earlier, wardDays, hugeRho)).MayMissRows(statement, &earlier, ward, wardDays, hugeRho); got != want {
			t.Errorf("%s: got %v", clause, got)
		}
	}
}

func TestAWaitingCohortIsSafeFromANewValueIfEachOfItsReadsRulesThatOut(t *testing.T) {
	later := *members
	later.Tables = slices.Clone(later.Tables)
	for _, position := range []int{1, patientsTable} {
		table := *later.Tables[position]
		table.Columns = slices.Clone(table.Columns)
		table.Columns[0].Values, later.Tables[position] = []string{"a", "b", "x", "new"}, &table
	}
	const pairs, known = "drugs a JOIN drugs b USING (patient_id) WHERE ", "drugs d JOIN patients p USING (patient_id) WHERE "
	for source, want := range map[string]bool{
		pairs + "a.code = 'a'": false, pairs + "a.code = 'a' AND b.code IN ('a', 'b') AND a.code <> b.code": false,
		pairs + "a.code = 'a' AND b.code <> 'a'": true, pairs + "a.code = 'a' AND b.code > a.code": true, pairs + "a.code = 'a' OR b.code = 'a'": true,
		"drugs d JOIN labs l ON l.patient_id = d.patient_id AND l.day BETWEEN d.day AND d.day + 7 WHERE d.code = 'a'": false,

		pairs + "a.code = 'a' AND b.code IS DISTINCT FROM 'new'": true, pairs + "a.code IN ('a', 'new')": true,
		known + "p.amount > 1 AND patient_id NOT IN (SELECT patient_id FROM patients WHERE code = 'a')": true,
		known + "p.code = 'a' AND d.code = 'b'":                                                         false, known + "p.code <> 'a'": true, known + "p.code = d.code": true,
	} {
		statement := must(Parse("SELECT COUNT(*) FROM " + source))
		if got := must(Prepare(statement, members, memberDays, hugeRho)).MayMissRows(statement, members, &later, memberDays, hugeRho); got != want {
			t.Errorf("%s: got %v", source, got)
		}
	}
}

func TestACohortThatMissesNoRowsHasTheAnswerOfTheLaterSchema(t *testing.T) {
	t.Parallel()
	const newCodes = 0b10101
	later, safe := updatedWard(newCodes), 0
	rows, stored := randomPatients(later, wardDays, 60, 1), make(cohort.Segments, len(ward.Tables))
	for position, table := range later.Tables {
		byDay := map[day.Day]segment.Rows{}
		for i, row := range rows[position] {
			own := byDay[row.Day]
			own.Patients, own.Sources = append(own.Patients, row.Patient), append(own.Sources, 0)
			own.Values = append(own.Values, make([][]uint32, len(row.Codes)-len(own.Values))...)
			for c, code := range row.Codes {
				if c == 0 && i%3 == 0 {
					code = table.Columns[0].Size() - 1
				}
				own.Values[c] = append(own.Values[c], (code+1)%(table.Columns[c].Null()+1))
			}
			byDay[row.Day] = own
		}
		for _, of := range slices.Sorted(maps.Keys(byDay)) {
			header := segment.Header{Table: position, Days: day.Range{First: of, Last: of}, Patients: 64}
			stored[position] = append(stored[position], must(segment.Build(table, header, map[day.Day]segment.Rows{of: byDay[of]})))
		}
	}
	for seed := range uint64(400) {
		sql := randomCohortQuery(seed)
		statement := must(Parse(sql))
		plan, err := Prepare(statement, ward, wardDays, hugeRho)
		if err != nil || plan.Program == nil || plan.Cells > 2 || !strings.Contains(sql, "code =") || plan.MayMissRows(statement, ward, later, plan.Days, hugeRho) {
			continue
		}
		knowing := must(Prepare(statement, later, wardDays, hugeRho))
		if safe++; !slices.Equal(must(cohort.Run(ward.Tables, plan.Program, stored)).Cells(0), must(cohort.Run(later.Tables, knowing.Program, stored)).Cells(0)) {
			t.Error("the old plan has another answer:", sql)
		}
	}
	if safe < 10 {
		t.Errorf("only %d queries were compared", safe)
	}
}
