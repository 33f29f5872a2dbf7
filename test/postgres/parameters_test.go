package postgres

import (
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

// typedQueries have the types that PostgreSQL 18 gives their parameters, and values with which they run.
var typedQueries = []struct{ sql, types, values string }{
	{count + "AND POWER(age, $1) < $2 AND cost ^ $3 > $4", "float8 float8 numeric numeric", "0.5|5.5|2|10"},
	{count + "AND visit_date < $1::timestamp AND date_trunc('day', visit_date) < $2", "timestamp timestamptz", "2024-01-05 00:00:00|2024-01-04 00:00:00+00"},
	{count + "AND visit_date + INTERVAL '1 day' < $1 AND visit_date - $2 > 1", "timestamp date", "2024-01-06|2024-01-01"},
	{count + "AND visit_date + $1::interval < '2024-01-07' AND visit_date + $2 * INTERVAL '1 day' < '2024-01-07'", "interval float8", "2 days|3"},
	{count + "AND visit_date + ($1 || ' days')::interval < '2024-01-07' AND visit_date + make_interval(days => $2) < '2024-01-07'", "text int4", "2|3"},
	{count + "AND sex ~ $1 AND sex SIMILAR TO $2 AND split_part(diagnosis, $3, $4) LIKE $5", "text text text int4 text", "^F|F%|.|1|J%"},
	{count + "AND visit_date > to_date($1, $2) AND to_char(visit_date, $3) = $4 AND date_part($5, visit_date) > $6", "text text text text text float8", "20240102|YYYYMMDD|MM|01|dow|1"},
	{count + "AND age IN ($1, 2.5) AND age = ANY($2) AND visit_date <> ALL($3) AND age BETWEEN $4 AND $5", "numeric _int4 _date int4 int4", "30|{30,31}|{2024-01-02}|1|90"},
	{count + "AND COALESCE(cost, $1) > $2 AND CASE WHEN $3 THEN age ELSE $4 END > $5 AND substr(diagnosis, $6, $7) = $8", "numeric numeric bool int4 int4 int4 int4 text", "0|99.5|true|0|20|1|1|J"},
	{count + "AND daterange($1, $2, $3) @> visit_date AND sqrt(age) > $4 AND EXTRACT(day FROM visit_date) > $5", "date date text float8 numeric", "2024-01-02|2024-01-04|[]|1.5|1"},
	{"SELECT SUM(cost) / $1, COUNT(*) / $1" + week, "numeric", "1000"},
	{"SELECT COUNT(*) / $1" + week + "AND cost > $1", "int8", "1000"},
	{"SELECT ROUND(AVG(age), $1), PERCENTILE_CONT($2) WITHIN GROUP (ORDER BY age)" + week, "int4 float8", "1|0.9"},
	{"SELECT date_trunc($1, visit_date)::date, WIDTH_BUCKET(age, $2, $3, $4), COUNT(*)" + week + "GROUP BY 1, 2 ORDER BY 1, 2 LIMIT $5 OFFSET $6", "text float8 float8 int4 int8 int8", "week|0|100|4|3|1"},
	{"SELECT length_of_stay * $1, COUNT(*)" + week + "GROUP BY 1 HAVING COUNT(*) > $2 ORDER BY 1", "int4 int8", "3|10"},
	{"WITH g (s, n, m) AS (SELECT sex, COUNT(*), AVG(age)" + week + "GROUP BY 1) SELECT s, LAG(n, $1, $2) OVER (ORDER BY s) FROM g WHERE g.m > $3 ORDER BY 1", "int4 int8 numeric", "1|0|1.5"},
	{"SELECT COUNT(*)" + week + "UNION ALL SELECT $1 ORDER BY 1", "int8", "5"},
	{withinRange("visit_date RANGE $1 PRECEDING"), "interval", "3 days"},
	{withinRange("visit_date RANGE BETWEEN $1::interval PRECEDING AND $2 FOLLOWING"), "interval interval", "3 days|00:00:00"},
	{withinRange("age RANGE BETWEEN $1 PRECEDING AND $2 FOLLOWING"), "int4 int4", "3|1"},
	{withinRange("cost RANGE $1 PRECEDING"), "numeric", "3"},
	{withinRange("visit_date ROWS $1 PRECEDING"), "int8", "3"},
}

func withinRange(order string) string {
	return "SELECT COUNT(*) FROM (SELECT COUNT(*) OVER (PARTITION BY patient_id ORDER BY " + order + ") n" + week + ") t WHERE n > 1"
}

func valuesOf(list string) (values [][]byte) {
	for value := range strings.SplitSeq(list, "|") {
		values = append(values, []byte(value))
	}
	return values
}

func TestAParameterHasPostgreSQLsTypeAndPaysOnceWhetherDescribedOrNot(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	f.Run("dataset", "policy", "visits", "--reuse", "off")
	c := f.connect(1, "SET ration.rho = 1; SET ration.intervals = on")
	for _, test := range typedQueries {
		described, err := c.PgConn().Prepare(t.Context(), "", test.sql, nil)
		if err != nil {
			t.Errorf("%s: %v", test.sql, err)
			continue
		}
		var names []string
		for _, oid := range described.ParamOIDs {
			if known, ok := c.TypeMap().TypeForOID(oid); ok {
				names = append(names, known.Name)
			}
		}
		if got := strings.Join(names, " "); got != test.types {
			t.Errorf("%s: got the types %s, want %s", test.sql, got, test.types)
		}
		_, err = insist(func() (pgconn.CommandTag, error) {
			return c.PgConn().ExecPrepared(t.Context(), "", valuesOf(test.values), nil, nil).Close()
		})
		paid := f.spent()
		if _, again := f.withValues(c, test.sql, test.values); err != nil || again != nil || f.spent() != paid {
			t.Errorf("%s: got %v, and undescribed %v for %v more", test.sql, err, again, f.spent()-paid)
		}
	}
	rates, err := f.withValues(c, "SELECT SUM(cost) / $1 > 0, COUNT(*) / $1"+week, "100000")
	if err != nil || !strings.HasPrefix(string(rates[0][1]), "0.0") {
		t.Errorf("a parameter is numeric in both places, but the rate is %s, %v", rates, err)
	}
}

// withValues runs a statement that is not described, and returns its rows.
func (f *fixture) withValues(c *pgx.Conn, sql, values string, types ...uint32) ([][][]byte, error) {
	return insist(func() ([][][]byte, error) {
		result := c.PgConn().ExecParams(f.t.Context(), sql, valuesOf(values), types, nil, nil).Read()
		return result.Rows, result.Err
	})
}

func TestAnEmptyArrayLeavesItsConditionAsItIs(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET ration.rho = 500") // which leaves no noise on a count
	for with, plain := range map[string]string{
		"readmitted IS DISTINCT FROM sex = ANY($1)":                                       "readmitted",
		"readmitted IS NOT DISTINCT FROM CASE WHEN age > 1 THEN sex END <> ALL($1)":       "readmitted",
		"(readmitted IS DISTINCT FROM TRUE AND age BETWEEN 1 AND 50 OR sex = ANY($1))":    "NOT readmitted AND age BETWEEN 1 AND 50",
		"readmitted IS DISTINCT FROM age > 50 AND (sex) <> ALL($1) AND NOT sex = ANY($1)": "readmitted <> (age > 50)",
	} {
		if got, want := f.number(c, count+"AND "+with, []string{}), f.number(c, count+"AND "+plain); got != want {
			t.Errorf("%s: got %d, want %d", with, got, want)
		}
	}
}

func TestAStatementKeepsTheColumnsOfItsDescribedPortal(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	wire := f.connect(1, "SET ration.rho = 1").PgConn().Frontend()
	send := func(messages ...pgproto3.FrontendMessage) (failure string) {
		for _, message := range messages {
			wire.Send(message)
		}
		clustertest.Must(t, wire.Flush())
		for {
			reply, err := wire.Receive()
			clustertest.Must(t, err)
			switch reply := reply.(type) {
			case *pgproto3.ErrorResponse:
				failure = reply.Code + " " + reply.Routine
			case *pgproto3.ReadyForQuery:
				return failure
			}
		}
	}
	bind, describe, run, end := &pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{}
	send(&pgproto3.Parse{Name: "s", Query: "SELECT COUNT(*), SUM(age)" + week + "LIMIT 0"}, bind, describe, run, end)
	send(&pgproto3.Query{String: "SET ration.intervals = on"})
	for _, formats := range [][]int16{nil, {1, 1}} {
		if got := send(&pgproto3.Bind{PreparedStatement: "s", ResultFormatCodes: formats}, run, end); got != "0A000 RevalidateCachedQuery" {
			t.Errorf("with the formats %v, got %q", formats, got)
		}
	}
	if got := send(bind, describe, run, bind, run, end); got != "" {
		t.Errorf("once it is described again, got %q", got)
	}
}

func TestParametersRunWhereverTheirValuesDo(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET ration.rho = 1")
	for _, test := range []struct {
		sql, values string
		declared    uint32
	}{
		{"SELECT date_trunc($1::VARCHAR, visit_date), COUNT(*)" + week + "GROUP BY 1", "month", 0},
		{"SELECT width_bucket(age, $1::INTEGER, $2::INTEGER, $3::INTEGER), COUNT(*)" + week + "GROUP BY 1", "0|100|5", 0},
		{count + "AND visit_date BETWEEN $1 - 6 AND $2", "2024-01-07 -05|2024-01-07 -05", 0}, // as JDBC's setDate sends them
		{count + "AND 1 + $1 - 7 <= visit_date AND visit_date <= $1 AND age > $2 - 6", "2024-01-07|30", 0},
		{count + "AND visit_date >= to_date($1, 'MM/DD/YYYY')", "01/02/2024", 0},
		{"SELECT age, COUNT(*)" + week + "GROUP BY 1 ORDER BY 1 FETCH FIRST $1 ROWS ONLY", "2", 0},
		{"SELECT age, SUM(COUNT(*)) OVER (ORDER BY age ROWS BETWEEN $1 PRECEDING AND $2 FOLLOWING)" + week + "GROUP BY 1", "6|1", pgtype.Int4OID},
		{count + "AND visit_date + $1 >= DATE '2024-01-02'", "00:00:00", pgtype.IntervalOID},
	} {
		_, described := insist(func() (any, error) { return c.PgConn().Prepare(t.Context(), "", test.sql, []uint32{test.declared}) })
		if _, err := f.withValues(c, test.sql, test.values, test.declared); described != nil || err != nil {
			t.Errorf("%s: %v, %v", test.sql, described, err)
		}
	}
}

func TestARealRunsWherePostgreSQLMakesItADouble(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET ration.rho = 500") // which leaves no noise on a count
	// The real 17.3 is just under 17.3.
	for _, test := range []string{
		"age + 0.3 > $1", "$1 < age + 0.3", "age + 0.3 BETWEEN 10 AND $1", "age - $1 > -0.3", "age + 0.3 NOT IN ($1, $1)", "age + 0.3 > $1::float8",
		"POWER($1, 1) < age + 0.3", "LEAST(age * $1, 1000) > 17 * 17.2999999",
	} {
		sql := count + "AND " + test
		_, described := insist(func() (any, error) { return c.PgConn().Prepare(t.Context(), "", sql, []uint32{pgtype.Float4OID}) })
		got, err := f.withValues(c, sql, "17.3", pgtype.Float4OID)
		if want := f.number(c, strings.ReplaceAll(sql, "$1", "17.299999237060547::float8")); described != nil || err != nil || string(got[0][0]) != strconv.Itoa(int(want)) {
			t.Errorf("%s: got %s, %v, %v, want %d", test, got, described, err, want)
		}
	}
	inList, err := f.withValues(c, count+"AND age + 0.3 <> ALL($1)", "{17.3,18.3}", pgtype.Float4ArrayOID)
	if all := f.number(c, count); err != nil || string(inList[0][0]) != strconv.Itoa(int(all)) {
		t.Errorf("no age is in a list of reals, but got %s of %d, %v", inList, all, err)
	}
	for _, test := range []string{
		"age > $1::numeric", "LEAST(cost, $1) > 17", "age > $1 * $1", "cost IN ($1, 0.1)", "age > 1 OR $1 = '17.3'", "LEAST(cost, -$1) > -20", "age > $1 AND $1::text <> sex", "$1 IN (17.3, 1)",
	} {
		if _, err := f.withValues(c, count+"AND "+test, "17.3", pgtype.Float4OID); err == nil || !strings.Contains(err.Error(), "is a real") {
			t.Errorf("PostgreSQL computes %s with a real's digits, but got %v", test, err)
		}
	}
}
