package query

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// guarded has a column risk in two tables. The tests hide that of visits, and the table notes.
func guarded(risks ...string) *schema.Dataset {
	number := func(name string) schema.Column { return schema.Column{Name: name, Type: schema.Integer, Max: 9} }
	text := func(name string, values ...string) schema.Column {
		return schema.Column{Name: name, Type: schema.Category, Values: values}
	}
	d := &schema.Dataset{Name: "health", Unit: schema.Unit{Column: "patient"}, Tables: []*schema.Schema{
		{Name: "visits", Columns: []schema.Column{number("risk"), number("age"), text("sex", "F", "M")}},
		{Name: "labs", Columns: []schema.Column{number("risk"), number("value"), text("test", "a")}},
		{Name: "notes"},
	}}
	if risks != nil {
		d.Tables[0].Columns = []schema.Column{text("risk", risks...), text("sex", "F", "M")}
	}
	for position, table := range d.Tables {
		table.Position, table.Unit, table.Day.Column = position, d.Unit, "day"
	}
	return d
}

var hiddenRisk = schema.Hidden{{Table: "visits", Column: "risk"}, {Table: "notes"}}

// accessTo returns CheckAccess's refusal, which is empty if there is none.
func accessTo(t *testing.T, sql string, dataset *schema.Dataset, hidden schema.Hidden) Error {
	statement, err := Parse(sql)
	if err == nil {
		err = statement.CheckAccess(dataset, hidden)
	}
	if fault, ok := errors.AsType[*Error](err); ok {
		return *fault
	} else if err != nil {
		t.Fatal(err)
	}
	return Error{}
}

func TestEveryUseOfAHiddenColumnIsDenied(t *testing.T) {
	const count, star = "SELECT COUNT(*) FROM ", "(SELECT * FROM visits)"
	for want, queries := range map[string][]string{
		AccessDenied: {
			"SELECT SUM(risk) FROM visits",
			`SELECT SUM("RISK") FROM health.visits`,
			`SELECT SUM("riſk") FROM visits`,
			`SELECT 1 AS "riſk", COUNT(*) FROM visits GROUP BY "riſk"`,
			`SELECT SUM("rİsk") FROM ` + star + " v",
			"SELECT 1 AS risk, COUNT(*) FROM " + star + " v GROUP BY risk",
			"SELECT COUNT(*) FILTER (WHERE risk > 1) FROM visits",
			"SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY risk) FROM visits",
			"SELECT COUNT(DISTINCT CASE WHEN risk > 1 THEN patient END) FROM visits",
			count + "visits v WHERE v.risk BETWEEN 1 AND 2",
			count + "visits WHERE (age, risk) IN ((1, 2))",
			count + "visits GROUP BY ROLLUP (age, risk)",
			count + "visits HAVING MAX(risk) > 1",
			count + "visits ORDER BY AVG(risk)",
			count + "notes",
			count + "labs WHERE EXISTS (SELECT 1 FROM notes)",
			count + "labs WHERE EXISTS (SELECT 1 FROM visits WHERE value > risk)",
			count + "labs WHERE value IN (SELECT risk FROM visits)",
			count + "labs WHERE (patient, day, risk, value, test) IN " + star,
			count + "labs l JOIN visits v ON l.value = v.risk",
			count + "labs JOIN visits USING (risk)",
			count + "labs NATURAL JOIN " + star + " v",
			count + "(visits JOIN (SELECT patient FROM labs) l USING (patient)) j WHERE j.risk > 1",
			count + "visits v, LATERAL (SELECT v.risk AS r) x WHERE r > 1",
			count + "visits v, LATERAL (VALUES (risk)) x",
			count + "visits v, generate_series(1, risk) x",
			count + "visits v, (labs l JOIN LATERAL (SELECT v.risk AS r) x ON r > 1)",
			count + "visits v(a, b, c) GROUP BY c",
			count + star + " v(a, b, c) WHERE c > 1",
			count + "(SELECT DISTINCT * FROM visits) v",
			count + "(SELECT DISTINCT ON (patient, 3) * FROM visits) v",
			count + "(SELECT DISTINCT ON (patient) * FROM visits ORDER BY patient, 3) v",
			count + "(SELECT DISTINCT ON (patient) * FROM visits ORDER BY patient, risk) v",
			count + "(SELECT * FROM visits GROUP BY 1, 2, 3, 4, 5) v",
			count + "(SELECT * FROM labs UNION ALL SELECT * FROM visits) v",
			count + "(SELECT * FROM visits UNION SELECT * FROM visits) v",
			count + "(SELECT * FROM visits EXCEPT SELECT * FROM visits WHERE age > 1) v",
			count + "(SELECT rank() OVER (PARTITION BY patient ORDER BY risk) FROM visits) v WHERE rank = 1",
			count + "(SELECT rank() OVER w FROM visits WINDOW w AS (PARTITION BY patient, risk)) v WHERE rank = 1",
			"WITH v AS " + star + ", w AS (SELECT * FROM v) SELECT SUM(risk) FROM w",
			"WITH v(a, b, c) AS " + star + " SELECT SUM(c) FROM v",
			"WITH v AS " + star + " (WITH w(a, b, c) AS (SELECT * FROM v) SELECT SUM(c) FROM w)",
			"WITH labs AS " + star + " SELECT SUM(labs.risk) FROM labs",
		},
		syntax.RawRows:       {"SELECT * FROM visits"},
		syntax.UnknownColumn: {"SELECT SUM(rusk) FROM " + star + " v"},
		"": {
			"SELECT AVG(age) AS risk FROM visits WHERE sex = 'risk' ORDER BY risk",
			"SELECT SUM(risk) FROM labs",
			"SELECT SUM(l.risk) FROM labs l JOIN visits USING (patient)",
			"SELECT SUM(risk) FROM labs WHERE patient IN (SELECT patient FROM visits)",
			"SELECT SUM(risk) FROM (SELECT age AS risk FROM visits) v",
			"WITH notes AS " + star + " SELECT SUM(age) FROM notes",
			count + "labs l WHERE EXISTS (SELECT * FROM visits v WHERE v.patient = l.patient)",
			count + "visits WHERE patient IN (SELECT patient FROM labs WHERE risk > 1)",
			count + "visits NATURAL JOIN (SELECT patient, value FROM labs) l",
			count + "(SELECT * FROM visits UNION ALL SELECT * FROM visits) v WHERE age > 1",
			count + "visits GROUP BY ROLLUP (age, sex)",
			"SELECT * FROM (SELECT sex, COUNT(*) FROM visits GROUP BY 1) v",
		},
	} {
		for _, sql := range queries {
			if got := accessTo(t, sql, guarded(), hiddenRisk); got.Code != want || want != AccessDenied && strings.Contains(got.Message, "risk") {
				t.Errorf("%s: got %+v, want %q", sql, got, want)
			}
		}
	}
}

// The binder drops this join if no declared value of its column is in both bands.
func TestADenialTellsNothingOfAHiddenColumnsValues(t *testing.T) {
	const sql = "SELECT COUNT(*) FROM visits v(a, b, c) LEFT JOIN (VALUES ('a', 'c'), ('b', 'd')) bands(low, high) ON c BETWEEN low AND high"
	if in, out := accessTo(t, sql, guarded("b"), hiddenRisk), accessTo(t, sql, guarded("z"), hiddenRisk); in != out {
		t.Errorf("one list of values gives %+v, and another %+v", in, out)
	}
}

// These queries have no star that is used, so each reads only the columns that it names.
func TestHidingAColumnDeniesNoQueryThatLeavesItAlone(t *testing.T) {
	t.Parallel()
	wider, hidden := *ward, schema.Hidden(nil)
	wider.Tables = nil
	for _, table := range ward.Tables {
		table := *table
		table.Columns = slices.Concat([]schema.Column{{Name: "secret", Type: schema.Integer, Max: 9}}, table.Columns)
		wider.Tables, hidden = append(wider.Tables, &table), append(hidden, schema.Part{Table: table.Name, Column: "secret"})
	}
	for seed := range uint64(1000) {
		if sql := randomCohortQuery(seed); accessTo(t, sql, &wider, hidden).Code == AccessDenied {
			t.Errorf("%s is denied", sql)
		}
	}
}

func TestAViewIsShownOnlyIfItNamesNothingHidden(t *testing.T) {
	const labs = "SELECT patient FROM labs WHERE patient IN "
	for want, definitions := range map[bool][]string{
		false: {
			"SELECT patient FROM visits WINDOW w AS (PARTITION BY patient ORDER BY risk = 1)",
			"SELECT patient, ROW_NUMBER() OVER w AS n FROM visits WINDOW w AS (PARTITION BY risk), w AS (PARTITION BY patient)",
			"SELECT patient FROM visits WHERE risk = 1",
			"SELECT patient FROM notes",
			labs + "(SELECT patient FROM visits WHERE risk = 1)",
			labs + "(SELECT patient FROM (SELECT patient, risk = 1 AS unused FROM visits) v)",
			labs + "(SELECT patient FROM (SELECT patient, c = 1 AS unused FROM visits v(patient, b, c)) v)",
			"WITH unused AS (SELECT 1 FROM visits WHERE risk = 1) SELECT patient FROM labs",
			"WITH unused AS (SELECT wrong FROM visits WHERE risk = 1) SELECT patient FROM labs",
			labs + "(WITH unused AS (SELECT 1 FROM visits WHERE risk = 1) SELECT patient FROM visits)",
		},
		true: {
			"SELECT * FROM visits",
			"SELECT sex, COUNT(*) FROM visits GROUP BY sex",
			"WITH unused AS (SELECT 1 FROM visits WHERE age = 1) SELECT patient FROM labs WHERE risk = 1",
			labs + "(SELECT patient FROM visits WHERE labs.risk = 1)",
			"SELECT patient, COUNT(*) AS n FROM visits GROUP BY patient WINDOW w AS (PARTITION BY patient ORDER BY MAX(age))",
		},
	} {
		for _, sql := range definitions {
			view := syntax.View{Dataset: "health", Name: "saved", SQL: sql}
			if got := must(MayShow(view, nil, guarded(), hiddenRisk, nil)); got != want {
				t.Errorf("%s: shown is %v", sql, got)
			}
			unread := must(ParseSharing("WITH w AS (SELECT * FROM saved) SELECT COUNT(*) FROM labs", syntax.Among([]syntax.View{view}), nil))
			if err := unread.CheckAccess(guarded(), hiddenRisk); (err == nil) != want {
				t.Errorf("%s: a job that names it gets %v", sql, err)
			}
		}
	}
}
