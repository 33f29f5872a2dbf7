package postgres

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

// startWithNorth adds a second dataset, which has no days.
func startWithNorth(t *testing.T) *fixture {
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	north := synth.WholeHealthSchema()
	north.Name = "north"
	_, err := f.Admin.CreateDataset(t.Context(), north)
	clustertest.Must(t, err)
	return f
}

func TestTheSearchPathChoosesTheDataset(t *testing.T) {
	t.Parallel()
	f := startWithNorth(t)
	c := f.connect(1, "SET ration.rho = 1")
	for _, test := range []struct{ path, sql, state string }{
		{"north", count, "55000"}, // it has no days yet
		{`'nowhere', "north", public`, "WITH v AS (SELECT patient_id" + week + ") SELECT COUNT(*) FROM v", "55000"},
		{"nowhere", count, "42P01"},
		{"nowhere", "SELECT * FROM visits WHERE 0 = 1", "42P01"},
	} {
		f.expect(c, "SET search_path = "+test.path+";"+test.sql, test.state)
	}
	f.expectSpent("0")
	f.expect(c, `SET search_path = "$user", public, north;`+count, "")
	f.expect(c, "SET search_path = north; SELECT COUNT(*) FROM public.visits WHERE visit_date BETWEEN '2024-01-01' AND '2024-01-07'", "")
	var current string
	if err := c.QueryRow(t.Context(), "SELECT current_schema()").Scan(&current); err != nil || current != "north" {
		t.Error(current, err)
	}
}

func TestAQueryOfTheSameTableIsOneJobUnderAnyPath(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET ration.rho = 1;"+count)
	f.expect(c, "SET search_path = visits;"+count, "")
	f.expectSpent("1")
	if _, err := f.exec(c, "SET search_path = nowhere;"+count); err == nil || !strings.Contains(err.Error(), "DATASET.visits") {
		t.Errorf("a path without the table gave %v", err)
	}
}

func TestParametersKeepTheirTypesWhereThePathChoosesTheDataset(t *testing.T) {
	t.Parallel()
	f := startWithNorth(t)
	described, err := f.connect(1, "SET search_path = north").PgConn().Prepare(t.Context(), "", count+"AND age > $1 AND visit_date > $2", nil)
	clustertest.Must(t, err)
	if !slices.Equal(described.ParamOIDs, []uint32{pgtype.Int4OID, pgtype.DateOID}) {
		t.Errorf("the types are %v", described.ParamOIDs)
	}
}

func TestAnInstantIsReadInTheSessionsZone(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET ration.rho = 500") // which leaves no noise on a count
	twoDays := strconv.FormatInt(f.number(c, count+"AND visit_date <= '2024-01-02'"), 10)
	for _, test := range []struct {
		zone, value string
		oid         uint32
		isRefused   bool
	}{
		{"America/New_York", "2024-01-03 00:00:00+00", pgtype.TimestamptzOID, false},
		{"America/New_York", "2024-01-02 05:00:00+00", pgtype.TimestamptzOID, false},
		{"CET", "2024-01-01 23:00:00+00", pgtype.TimestamptzOID, false},
		{"localtime", "2024-01-02 00:00:00+00", pgtype.TimestamptzOID, true},
		{"GMT-05:30", "2024-01-01 18:30:00Z", pgtype.TimestamptzOID, false},
		{"Nowhere/Known", "2024-01-02 00:00:00+00", pgtype.TimestamptzOID, true},
		{"Nowhere/Known", "2024-01-02 00:00:00-05", 0, false}, // a date ignores its zone
	} {
		f.expect(c, "SET TIME ZONE '"+test.zone+"'", "")
		rows, err := f.withValues(c, count+"AND visit_date <= $1", test.value, test.oid)
		if (err != nil) != test.isRefused || err == nil && string(rows[0][0]) != twoDays {
			t.Errorf("%+v: got %s, %v, and two days have %s", test, rows, err, twoDays)
		}
	}
	const overlaps = count + "AND (visit_date, visit_date) OVERLAPS ('2023-12-01 00:00:00+01', $1)"
	f.expect(c, "SET timezone = 'Europe/Berlin'", "")
	if rows, err := f.withValues(c, overlaps, "2024-01-02 23:00:00+00"); err != nil || string(rows[0][0]) != twoDays {
		t.Errorf("a period that ends after two days has %s, %v, and those have %s", rows, err, twoDays)
	}
	if rows, err := f.withValues(c, overlaps, "2024-01-02 00:00:00+00"); err == nil {
		t.Errorf("a period that ends at 01:00 has %s", rows)
	}
	const elapsed = count + "AND EXTRACT(day FROM date_trunc('day', visit_date) - DATE '2023-07-01') > 185"
	f.expect(c, "SET timezone = 'America/New_York';"+elapsed, "0A000")
	f.expect(c, "SET TIME ZONE LOCAL;"+elapsed, "")
}

func TestALocalCostEndsWithAChainedTransaction(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET ration.rho = 0.001; BEGIN; SET LOCAL ration.rho = 5; COMMIT AND CHAIN;"+count)
	f.expectSpent("0.001")
	if status := c.PgConn().TxStatus(); status != 'T' {
		t.Errorf("the status is %c", status)
	}
}

func TestAPoolTakesAConnectionBack(t *testing.T) {
	t.Parallel()
	start(t, clustertest.Options{Nodes: 1}, schema.Immediate).connect(1, "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;")
}

func TestWithNoCostTheCheapestAnswerIsFoundAgain(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	table := synth.Schema()
	table.Name, table.Unlock = "usual", schema.Immediate
	f.LoadVisits(table, visits)
	const sql = "SELECT COUNT(*) FROM usual WHERE patient_id IN (SELECT patient_id FROM usual WHERE sex = 'F')"
	c, least := f.connect(1, "SET ration.from = '2024-01-01'; SET ration.to = '2024-01-07'"), privacy.Rho(1)
	for ; least < privacy.One; least += 1 + least/4 {
		if _, err := f.exec(c, "SET ration.rho = "+least.String()+";"+sql); err == nil {
			break
		}
	}
	paid := f.number(c, sql)
	f.expect(c, "RESET ration.rho", "")
	if again := f.number(c, sql); again != paid {
		t.Errorf("at rho %v the answer was %d, and with no cost it is %d", least, paid, again)
	}
}

func TestARollbackUndoesACostThatWasSet(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	f.Run("dataset", "policy", "visits", "--reuse", "off")
	c := f.connect(1, "SET ration.rho = 0.001")
	f.expect(c, "BEGIN; SET ration.rho = 5; ROLLBACK;"+count, "")
	f.expectSpent("0.001")
	f.expect(c, "BEGIN; SET ration.rho = 0.01; SAVEPOINT A; SET ration.rho = 5; SAVEPOINT b; ROLLBACK TO SAVEPOINT a; RELEASE a; COMMIT; ROLLBACK;"+count, "")
	f.expectSpent("0.011")
	f.expect(c, "BEGIN; ROLLBACK TO b", "3B001")
}

func TestAClientIsToldOfEachChangeOfItsTimeZone(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "")
	for _, step := range [][2]string{
		{"SET timezone = 'Asia/Tokyo'", "Asia/Tokyo"}, {"BEGIN; SET LOCAL timezone = 'Europe/Paris'", "Europe/Paris"}, {"COMMIT", "Asia/Tokyo"}, {"DISCARD ALL", "UTC"},
	} {
		if f.expect(c, step[0], ""); c.PgConn().ParameterStatus("TimeZone") != step[1] {
			t.Errorf("after %s, the client takes its zone to be %s", step[0], c.PgConn().ParameterStatus("TimeZone"))
		}
	}
}

func TestAZonedLiteralBetweenADateAndAnInstantHasPostgreSQLsType(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET ration.rho = 500; SET timezone = 'Pacific/Auckland'") // which leaves no noise on a count
	// As a date this is 2 January, and as an instant the start of the 3rd.
	const zoned, month = "'2024-01-02 00:00:00-11'", "date_trunc('month', visit_date)"
	if got, want := f.number(c, count+"AND visit_date IN ("+zoned+", "+month+") AND visit_date <= '2024-01-02'"), f.number(c, count+"AND visit_date <= '2024-01-02'"); got != want {
		t.Errorf("the first two days have %d, and not %d", want, got)
	}
	f.expect(c, count+"AND "+zoned+" BETWEEN visit_date AND "+month+" + INTERVAL '1 month'", "0A000")
}

func TestAFailedTransactionUndoesItsSettings(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	const set, wrong = "SET ration.rho = 5", "SELECT COUNT(*) FROM nowhere"
	c := f.connect(1, "")
	var savepoints string
	for number := range 100 {
		savepoints += "; SAVEPOINT s" + strconv.Itoa(number)
	}
	for _, test := range []struct {
		steps [][2]string
		cost  string
	}{
		{[][2]string{{"BEGIN;" + set}, {wrong, "42P01"}, {count, "25P02"}, {"COMMIT"}}, "1"},
		{[][2]string{{set + ";" + wrong, "42P01"}}, "1"},
		{[][2]string{{set + "; BEGIN"}, {"ROLLBACK"}}, "1"},
		{[][2]string{{set + "; COMMIT; SET ration.rho = 7;" + wrong, "42P01"}}, "5"},
		{[][2]string{{"BEGIN;" + set + "; SAVEPOINT a; SET ration.rho = 7;" + wrong, "42P01"}, {"RELEASE a", "25P02"}, {"ROLLBACK TO a; COMMIT"}}, "5"},
		{[][2]string{{"BEGIN;" + wrong, "42P01"}, {set + "; COMMIT"}}, "5"},
		{[][2]string{{"BEGIN; SAVEPOINT a; SAVEPOINT a;" + set + savepoints + "; RELEASE a; ROLLBACK TO a; RELEASE a"}, {"RELEASE a", "3B001"}, {"COMMIT"}}, "1"},
	} {
		f.expect(c, "SET ration.rho = 1", "")
		for _, step := range test.steps {
			f.expect(c, step[0], step[1])
			if status := c.PgConn().TxStatus(); step[1] == "25P02" && status != 'E' {
				t.Errorf("%v: the status is %c", test.steps, status)
			}
		}
		var cost string
		if err := c.QueryRow(t.Context(), "SHOW ration.rho").Scan(&cost); err != nil || cost != test.cost {
			t.Errorf("%v: the cost is %s, %v", test.steps, cost, err)
		}
	}
	f.expectSpent("0")
}

func TestNoIntervalIsAddedToADayThatHasNoMidnight(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	f.LoadMore("visits", synth.Spec{From: day.Date(2024, 9, 8), Days: 1, Rows: 100, Seed: 2}) // which starts at 01:00 in Santiago
	const late, next = "SELECT COUNT(*) FROM visits WHERE visit_date = '2024-09-08' ", "AND date_trunc('day', visit_date) + interval '1 day' <= '2024-09-09'"
	c := f.connect(1, "SET ration.rho = 1; SET timezone = 'America/Sao_Paulo';"+late+next+"; SET timezone = 'America/Santiago'")
	for sql, state := range map[string]string{
		late + next: "0A000",
		late + "AND date_trunc('day', visit_date)::timestamp = visit_date":                                                                                      "0A000",
		late + "AND visit_date + 1 >= '2024-09-08'::timestamptz + interval '1 day'":                                                                             "0A000",
		late + "AND visit_date + 1 IN (SELECT * FROM generate_series(DATE '2024-09-01', DATE '2024-09-30', '1 day'))":                                           "0A000",
		"SELECT COUNT(*) FROM (SELECT visit_date::timestamptz AS at FROM visits WHERE visit_date = '2024-09-08') t WHERE at - interval '1 week' = '2024-09-01'": "0A000",

		late + "AND visit_date + 1 IN (SELECT * FROM generate_series(make_date(2024, 9, 1), '2024-9-30', '1 day'))": "0A000",
		late + "AND visit_date + 1 IN (SELECT * FROM generate_series(DATE '2024-09-01', '20240930', '1 day'))":      "0A000",

		late + "AND date_trunc('day', visit_date) + interval '1 month' - interval '1 day' = visit_date + 29":                                                         "0A000",
		late + "AND visit_date + 1 BETWEEN date_trunc('day', visit_date) + interval '1 day' AND '2024-12-31'":                                                        "0A000",
		"SELECT COUNT(*) FROM (SELECT date_trunc('day', visit_date) + interval '1 day' AS at FROM visits WHERE visit_date = '2024-09-08') t WHERE at = '2024-09-09'": "0A000",

		late + "AND date_trunc('day', visit_date) + interval '65 years' > visit_date":        "",
		late + "AND date_trunc('day', visit_date) + interval '1 day' >= '2024-09-09'":        "",
		late + "AND (date_trunc('day', visit_date) + interval '1 day')::date = '2024-09-09'": "",
		late + "AND EXTRACT(day FROM date_trunc('day', visit_date) + interval '1 day') = 9":  "",

		count + next: "",
		late + "AND EXTRACT(year FROM AGE(visit_date, make_date(2020, 1, 1))) = 4":                                                                       "",
		late + "AND EXTRACT(year FROM AGE(visit_date, to_date('20200101', 'YYYYMMDD'))) = 4":                                                             "",
		late + "AND date_trunc('month', visit_date) IN (SELECT * FROM generate_series(make_date(2024, 1, 1), make_date('2024'::int, 12, 1), '1 month'))": "",
		late + "AND visit_date + interval '1 day' = '2024-09-09'":                                                                                        "",
		late + "AND visit_date <= date_trunc('month', visit_date) + interval '1 month' - interval '1 day'":                                               "",
		late + "AND date_trunc('month', visit_date) IN (SELECT * FROM generate_series(DATE '2024-01-01', DATE '2024-12-01', interval '1 month'))":        "",
	} {
		if _, err := f.exec(c, sql); stateOf(err) != state || err != nil && !strings.Contains(err.Error(), "2024-09-08 has no midnight") {
			t.Errorf("%s: got %v", sql, err)
		}
	}
}

// The ages are PostgreSQL's. In Santiago, 2024-09-08 starts at 01:00, and so does 2019-09-08.
func TestAnAgeSinceADayThatStartsLateIsShortOnItsAnniversary(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	f.LoadMore("visits", synth.Spec{From: day.Date(2024, 9, 8), Days: 1, Rows: 100, Seed: 2})
	c := f.connect(1, "SET ration.rho = 0.01; SET timezone = 'america/santiago'")
	for age, want := range map[string]string{
		"year FROM AGE(DATE '2025-09-08', visit_date)":                         "0",
		"year FROM AGE('2025-09-09', visit_date)":                              "1",
		"year FROM AGE(DATE '2025-09-08', visit_date::timestamp)":              "1",
		"year FROM AGE(visit_date + 365, make_date(2024, 9, 8))":               "0",
		"year FROM AGE(visit_date + 365, to_date('09/08/2024', 'MM/DD/YYYY'))": "0",
		"year FROM AGE(visit_date, DATE '2019-09-08')":                         "5",
		"year FROM AGE(visit_date, DATE '2025-09-08')":                         "0",
		"month FROM AGE(DATE '2024-12-08', COALESCE(visit_date, visit_date))":  "2",
	} {
		sql := "SELECT EXTRACT(" + age + ")::text, COUNT(*) FROM visits WHERE visit_date = '2024-09-08' GROUP BY 1"
		var got string
		if err := c.QueryRow(t.Context(), sql).Scan(&got, nil); err != nil || got != want {
			t.Errorf("%s: got %q, want %s: %v", age, got, want, err)
		}
	}
}
