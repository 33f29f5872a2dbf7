package query

import (
	"errors"
	"testing"

	"ration/internal/schema"
)

func TestEveryUseOfAHiddenColumnIsDenied(t *testing.T) {
	hidden := schema.Hidden{{Table: "visits", Column: "risk"}, {Table: "notes"}}
	const count, star = "SELECT COUNT(*) FROM ", "(SELECT * FROM visits)"
	for denied, queries := range map[bool][]string{
		true: {
			"SELECT SUM(risk) FROM visits",
			`SELECT SUM("RISK") FROM health."Visits"`,
			"SELECT SUM(\"riſk\") FROM visits",
			"SELECT SUM(\"rİsk\") FROM " + star + " v",
			"SELECT COUNT(*) FILTER (WHERE risk > 1) FROM visits",
			"SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY risk) FROM visits",
			"SELECT COUNT(DISTINCT CASE WHEN risk > 1 THEN patient END) FROM visits",
			"SELECT * FROM visits",
			count + "visits v WHERE v.risk BETWEEN 1 AND 2",
			count + "visits WHERE (age, risk) IN ((1, 2))",
			count + "visits GROUP BY ROLLUP (age, risk)",
			count + "visits HAVING MAX(risk) > 1",
			count + "visits ORDER BY AVG(risk)",
			count + "notes",
			count + "labs WHERE EXISTS (SELECT 1 FROM notes)",
			count + "visits WHERE EXISTS (SELECT 1 FROM labs WHERE value > risk)",
			count + "labs WHERE value IN (SELECT risk FROM visits)",
			count + "labs WHERE value IN " + star,
			count + "labs l JOIN visits v ON l.value = v.risk",
			count + "labs JOIN visits USING (risk)",
			count + "labs NATURAL JOIN " + star + " v",
			count + "(labs JOIN visits USING (patient)) j WHERE j.risk > 1",
			count + "visits v, LATERAL (SELECT v.risk AS r) x",
			count + "visits v, LATERAL (VALUES (risk)) x",
			count + "visits v, generate_series(1, risk) x",
			count + "visits v, (labs l JOIN LATERAL (SELECT v.risk AS r) x ON true)",
			count + "visits v(a, b, c)",
			count + star + " v(a, b, c)",
			count + "(SELECT v.* FROM " + star + " v) w WHERE risk > 1",
			count + "(SELECT DISTINCT * FROM visits) v",
			count + "(SELECT DISTINCT ON (patient, 3) * FROM visits) v",
			count + "(SELECT DISTINCT ON (patient) * FROM visits ORDER BY patient, 3) v",
			count + "(SELECT DISTINCT ON (patient) * FROM visits ORDER BY patient, risk) v",
			count + "(SELECT * FROM visits GROUP BY 1, 2, 3) v",
			count + "(SELECT * FROM labs UNION ALL SELECT * FROM visits) v",
			count + "(SELECT rank() OVER (PARTITION BY patient ORDER BY risk) FROM visits) v",
			count + "(SELECT rank() OVER w FROM visits WINDOW w AS (PARTITION BY patient, risk)) v",
			"WITH v AS " + star + ", w AS (SELECT * FROM v) SELECT SUM(risk) FROM w",
			"WITH v(a, b, c) AS " + star + " SELECT SUM(c) FROM v",
			"WITH labs AS " + star + " SELECT SUM(labs.risk) FROM labs",
		},
		false: {
			"SELECT AVG(age) AS risk FROM visits WHERE sex = 'risk'",
			"SELECT SUM(risk) FROM labs",
			"SELECT SUM(l.risk) FROM labs l JOIN visits USING (patient)",
			"SELECT SUM(risk) FROM labs WHERE patient IN (SELECT patient FROM visits)",
			"SELECT SUM(risk) FROM (SELECT age AS risk FROM visits) v",
			"WITH notes AS " + star + " SELECT SUM(age) FROM notes",
			count + "labs l WHERE EXISTS (SELECT * FROM visits v WHERE v.patient = l.patient)",
			"SELECT * FROM (SELECT sex, COUNT(*) FROM visits GROUP BY 1) v",
		},
	} {
		for _, sql := range queries {
			statement, err := Parse(sql)
			if err == nil {
				err = statement.CheckAccess(hidden)
			}
			if fault, isFault := errors.AsType[*Error](err); denied != isFault || denied && fault.Code != AccessDenied {
				t.Errorf("%s: got %v", sql, err)
			}
		}
	}
}
