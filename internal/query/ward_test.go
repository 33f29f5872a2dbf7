package query

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// wardDays span a new year. A patient has at most 9 of them.
var wardDays = day.Range{First: day.Date(2026, 11, 10), Last: day.Date(2027, 3, 9)}

// ward has three tables whose lists of codes overlap, and lookups with and without a unique key.
var ward = func() *schema.Dataset {
	codes := func(values ...string) schema.Column {
		return schema.Column{Name: "code", Type: schema.Category, Values: values, Nullable: true}
	}
	texts := func(name, values string) schema.LookupColumn {
		return schema.LookupColumn{Name: name, Type: schema.Text, Values: strings.Split(values, ",")}
	}
	visit := schema.Column{Name: "visit_id", Type: schema.ID}
	d := &schema.Dataset{
		Name: "ward", Cap: privacy.Cap{Rho: privacy.One, Order: 4.291},
		Unit: schema.Unit{Column: "patient_id", DaysPerYear: 24, Burst: 3},
		Tables: []*schema.Schema{
			{Name: "visits", Unit: schema.Unit{RowsPerDay: 2}, Columns: []schema.Column{
				codes("c", "a", "b", "d", "e", "f", "g", "h", "i", "j", "k", "l"), {Name: "amount", Type: schema.Decimal, Max: 400, Places: 1, Nullable: true}, visit,
				{Name: "end_day", Type: schema.Date, Min: int64(wardDays.First), Max: int64(wardDays.Last) + 30, Nullable: true},
			}},
			{Name: "drugs", Unit: schema.Unit{RowsPerDay: 1}, Columns: []schema.Column{codes("a", "b", "x"), {Name: "amount", Type: schema.Integer, Min: 1, Max: 30}, visit}},
			{Name: "labs", Unit: schema.Unit{RowsPerDay: 3}, Columns: []schema.Column{
				codes("a", "b", "x"), {Name: "amount", Type: schema.Integer, Min: -5, Max: 20, Nullable: true}, visit, {Name: "urgent", Type: schema.Boolean, Nullable: true},
			}},
		},
		Lookups: []*schema.Lookup{
			{Name: "code_sets", Columns: []schema.LookupColumn{texts("name", "a,a,a,b,b,x,x,x"), texts("code", "a,b,c,a,x,a,zz,")}},
			{Name: "chapters", Columns: []schema.LookupColumn{texts("code", "a,b,c"), texts("name", "b,b,x")}},
		},
	}
	number := uint32(0)
	for position, table := range d.Tables {
		rows := table.Unit.RowsPerDay
		table.Position, table.Cap, table.Unit, table.Day.Column = position, d.Cap, d.Unit, "day"
		table.Unit.RowsPerDay, d.Unit.RowsPerDay = rows, d.Unit.RowsPerDay+rows
		for i := range table.Columns {
			number++
			table.Columns[i].Number = number
		}
	}
	return d
}()

// addPatient adds a history that is within a dataset's limits. Many are extreme: a single row, every place full, all rows alike, or all different.
func addPatient(rows cohort.Memory, dataset *schema.Dataset, days day.Range, patient uint32, random *rand.Rand) {
	oneOf := func(chances ...float64) float64 { return chances[random.IntN(len(chances))] }
	dayChance, rowChance, changeChance := oneOf(1, 4, 20, 1000)/float64(days.Len()), oneOf(0.3, 0.7, 1, 1), oneOf(0, 0.3, 1)
	codes := make([][]uint32, len(dataset.Tables))
	var kept []day.Day
	for today := days.First + day.Day(oneOf(0, random.Float64())*float64(days.Len())); today <= days.Last; today++ {
		mayKeep := kept == nil || random.Float64() < dayChance
		for i, earlier := range kept {
			mayKeep = mayKeep && len(kept)-i < dataset.Unit.MostDays(int(today-earlier)+1)
		}
		if !mayKeep {
			continue
		}
		kept = append(kept, today)
		for position, table := range dataset.Tables {
			for row := 0; row < table.Unit.RowsPerDay && table.HasEvents(); row++ {
				if codes[position] == nil || random.Float64() < changeChance {
					codes[position] = randomRow(table, patient, random)
				}
				if random.Float64() < rowChance && hasRoomInYear(rows[position], table, patient, today) {
					rows[position] = append(rows[position], cohort.Row{Patient: patient, Day: today, Codes: codes[position]})
				}
			}
		}
	}
}

// hasRoomInYear takes rows that end in the patient's own, in order.
func hasRoomInYear(rows []cohort.Row, table *schema.Schema, patient uint32, today day.Day) bool {
	earlier := len(rows) - table.RowsPerYear
	return table.RowsPerYear == 0 || earlier < 0 || rows[earlier].Patient != patient || today-rows[earlier].Day >= schema.YearDays
}

func randomRow(table *schema.Schema, patient uint32, random *rand.Rand) (codes []uint32) {
	for _, c := range table.Columns {
		code := random.Uint32N(c.Size())
		switch draw := random.IntN(10); {
		case c.Type == schema.ID:
			code = 4*patient + random.Uint32N(4)
		case draw == 0 && c.Nullable:
			code = c.Null()
		case draw < 8 && c.Type == schema.Category:
			code %= 3
		case draw < 4:
			code = c.Size() - 1
		}
		codes = append(codes, code)
	}
	return codes
}

func randomPatients(dataset *schema.Dataset, days day.Range, count uint32, seed uint64) cohort.Memory {
	rows, random := make(cohort.Memory, len(dataset.Tables)), rand.New(rand.NewPCG(seed, 3))
	for patient := range count {
		addPatient(rows, dataset, days, patient, random)
	}
	return rows
}

// questioner writes random questions about the ward. In a template, {name} stands for a random phrase of that name, and $a, $b and $c for aliases.
type questioner struct {
	random  *rand.Rand
	aliases int
	// moreRows are further forms of "rows", which are taken half of the time.
	moreRows []string
}

const allOf = "$a.patient_id, $a.day, $a.code, $a.amount"

// Each of events has the columns of allOf. Orders break every tie that could change a result.
var phrases = map[string][]string{
	"table": {"visits", "drugs", "labs"},
	"test": {
		"$a.code = 'a'", "$a.code = 'b'", "$a.code IN ('a', 'b')", "$a.code <> 'b'", "$a.code IS NULL", "$a.amount > 10", "$a.amount % 2 = 0", "TRUE", "$a.code LIKE 'a%'",
		"$a.day >= '2027-01-01'", "$a.day BETWEEN '2026-12-05' AND '2027-02-10'", "EXTRACT(dow FROM $a.day) < 4", "($a.code = 'a' OR $a.amount < 5)",
		"$a.code IN (SELECT code FROM code_sets WHERE name = 'b')", "COALESCE($a.code, 'a') < 'b'", "($a.day < '2026-12-01' OR $a.code = 'b')",
	},
	"near": {
		"TRUE", "TRUE", "$b.day = $a.day", "$b.day > $a.day", "$b.day BETWEEN $a.day - 20 AND $a.day - 1", "$b.day - $a.day BETWEEN 0 AND 30", "$b.code = $a.code",
		"$b.day > $a.day AND $b.day < $a.day + 3", "$a.day - $b.day BETWEEN -1 AND $a.amount",
		"$b.day >= $a.day AND $b.day < $a.day + INTERVAL '1 month'", "$b.amount > $a.amount", "ABS($a.day - $b.day) <= 7", "$b.code <> $a.code AND $b.day <= $a.day",
		"($b.code = 'a' OR $a.code = 'b')", "date_trunc('month', $b.day) = date_trunc('month', $a.day)", "$b.amount IS NOT DISTINCT FROM $a.amount",
	},
	"on":   {"$b.patient_id = $a.patient_id AND {near}"},
	"from": {"FROM ({events}) $b WHERE {on}"},
	"has": {
		"EXISTS (SELECT 1 {from})", "NOT EXISTS (SELECT 1 {from})", "$a.patient_id IN (SELECT patient_id FROM ({events}) $b)",
		"$a.patient_id NOT IN (SELECT patient_id FROM ({events}) $b)", "(SELECT COUNT(*) {from}) >= 2", "$a.day = (SELECT MAX(day) {from})",
		"$a.code IN (SELECT code {from})", "$a.amount NOT IN (SELECT amount {from})", "EXISTS (SELECT 1 {from} GROUP BY code HAVING COUNT(*) > 1)",
		"EXISTS (SELECT 1 {from} AND NOT EXISTS (SELECT 1 FROM {table} $c WHERE $c.patient_id = $b.patient_id AND $c.day > $b.day AND $c.code = $a.code))",
		"EXISTS (SELECT 1 FROM code_sets $b WHERE $b.code = $a.code AND ($b.name = 'x' OR $a.amount > 9))",
	},
	"figure": {"COUNT(*)", "COUNT(DISTINCT day)", "COUNT(DISTINCT code)", "SUM(amount)", "MIN(amount)", "MAX(day) - MIN(day)", "ROUND(AVG(amount), 1)", "COUNT(amount) FILTER (WHERE code = 'a')"},
	"order":  {"day, code, amount", "day DESC, amount NULLS FIRST, code", "amount DESC, code DESC, day"},
	"over":   {"PARTITION BY patient_id ORDER BY {order}", "PARTITION BY patient_id, code ORDER BY {order}"},
	"window": {
		"ROW_NUMBER() OVER ({over})", "day - LAG(day) OVER ({over})", "LEAD(amount, 2, 7) OVER ({over})", "RANK() OVER (PARTITION BY patient_id ORDER BY day)",
		"DENSE_RANK() OVER (PARTITION BY patient_id ORDER BY code)", "SUM(amount) OVER (PARTITION BY patient_id ORDER BY day)", "COUNT(*) OVER (PARTITION BY patient_id)",
		"FIRST_VALUE(amount) OVER ({over})", "MAX(amount) OVER ({over} ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING)",
		"COUNT(*) OVER (PARTITION BY patient_id ORDER BY day RANGE BETWEEN INTERVAL '20 days' PRECEDING AND CURRENT ROW)",
		"COUNT(*) OVER (PARTITION BY patient_id ORDER BY amount DESC RANGE BETWEEN 3 PRECEDING AND 1 FOLLOWING)",
		"COUNT(*) OVER (PARTITION BY patient_id ORDER BY amount RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING)",
		"ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY day, code, amount) * (LEAD(day) OVER (PARTITION BY patient_id ORDER BY day, code, amount) - day)",
	},
	"set":  {"UNION ALL", "UNION", "INTERSECT", "EXCEPT"},
	"join": {"JOIN", "LEFT JOIN"},
	"rows": {"SELECT " + allOf + " FROM {table} $a WHERE {test}"},
	"events": {
		"SELECT " + allOf + " FROM ({events}) $a WHERE {has}",
		"SELECT " + allOf + " FROM ({events}) $a WHERE {test} OR {has}",
		"SELECT " + allOf + " FROM ({events}) $a WHERE {test}",
		"({events}) {set} ({events})",
		"SELECT " + allOf + " FROM ({events}) $a JOIN (SELECT patient_id FROM (SELECT *, MAX(day) OVER (PARTITION BY patient_id ORDER BY day) AS latest " +
			"FROM (SELECT DISTINCT patient_id, day FROM {table}) $c) $c WHERE day = latest) $b USING (patient_id)",
		"SELECT DISTINCT " + allOf + " FROM ({events}) $a",
		"SELECT patient_id, MIN(day) AS day, MAX(code) AS code, {figure} AS amount FROM ({events}) $a GROUP BY patient_id",
		"SELECT patient_id, day, MIN(code) AS code, {figure} AS amount FROM ({events}) $a GROUP BY 1, 2",
		"SELECT patient_id, MAX(day) AS day, code, {figure} AS amount FROM ({events}) $a GROUP BY 1, 3 HAVING {figure} >= 1",
		"SELECT patient_id, date_trunc('month', day)::date AS day, MIN(code) AS code, {figure} AS amount FROM ({events}) $a GROUP BY 1, 2",
		"SELECT DISTINCT ON (patient_id) " + allOf + " FROM ({events}) $a ORDER BY patient_id, {order}",
		"SELECT patient_id, day, code, {window} AS amount FROM ({events}) $a",
		"SELECT " + allOf + " FROM (SELECT *, {window} AS place FROM ({events}) $b) $a WHERE place <= 2",
		"SELECT " + allOf + " FROM (SELECT *, {window} AS place FROM ({events}) $b) $a WHERE place = 1",
		"SELECT $a.patient_id, $a.day, $b.code, $a.amount - $b.amount AS amount FROM ({events}) $a {join} ({events}) $b ON {on}",
		"SELECT $a.patient_id, $b.day, $a.code, $b.day - $a.day AS amount FROM ({events}) $a {join} ({events}) $b ON {on}",
		"SELECT " + allOf + " FROM ({events}) $a LEFT JOIN ({events}) $b ON {on} WHERE $b.patient_id IS NULL",
		"SELECT patient_id, COALESCE($a.day, $b.day) AS day, $a.code, $b.amount FROM ({events}) $a FULL JOIN ({events}) $b USING (patient_id)",
		"SELECT patient_id, day, $b.code, $a.amount FROM ({events}) $a FULL JOIN ({events}) $b USING (patient_id, day)",
		"SELECT $a.patient_id, $b.day, $b.code, $a.end_day - $a.day AS amount FROM visits $a {join} labs $b ON $a.visit_id = $b.visit_id AND $b.urgent",
		"SELECT " + allOf + " FROM drugs $a, drugs $b, ({events}) $c WHERE $a.patient_id = $c.patient_id AND $b.patient_id = $c.patient_id AND $c.day = $b.day AND {near}",
		"SELECT patient_id, day, code, (SELECT {figure} {from}) AS amount FROM ({events}) $a",
		"SELECT $a.patient_id, $a.day, $c.code, $c.amount FROM ({events}) $a {join} LATERAL (SELECT * {from} ORDER BY {order} LIMIT 2) $c ON TRUE",
		"SELECT $a.patient_id, $c.day, $c.code, $c.amount FROM ({events}) $a {join} LATERAL (SELECT * {from} ORDER BY {order} LIMIT 1) $c ON TRUE",
		"SELECT patient_id, day, $b.name AS code, amount FROM ({events}) $a {join} code_sets $b USING (code)",
		"SELECT patient_id, day, $b.name AS code, amount FROM ({events}) $a {join} code_sets $b ON $b.code = $a.code AND ($b.name = 'a' OR amount > 5)",
		"SELECT patient_id, day, $b.name AS code, amount FROM ({events}) $a {join} chapters $b USING (code)",
	},
	"key": {"$a.code", "$a.code", "date_trunc('month', $a.day)::date", "$a.day", "FLOOR(LEAST($a.amount, 50) / 10.0)", "{has}", "$a.amount > 3 AND $a.code = 'a'"},
	"measure": {
		"COUNT(*)", "COUNT(*)", "COUNT(DISTINCT patient_id)", "COUNT(DISTINCT patient_id)", "SUM(amount)", "AVG(LEAST(amount, 12))", "COUNT(*) FILTER (WHERE {has})", "AVG(({has})::int)",
		"COUNT(DISTINCT CASE WHEN {test} THEN patient_id END)", "SUM(CASE WHEN code = 'a' THEN amount ELSE 1 END)",
	},
	"question": {
		"SELECT {measure} AS m FROM ({events}) $a",
		"SELECT {measure} AS m, {measure} AS n FROM ({events}) $a WHERE {has}",
		"SELECT {key} AS key, {measure} AS m FROM ({events}) $a GROUP BY 1",
		"SELECT {key} AS key, {measure} AS m, {measure} AS n FROM ({events}) $a WHERE {test} GROUP BY 1",
		"SELECT code AS key, {key} AS key, {measure} AS m FROM ({events}) $a GROUP BY 1, 2",
		"SELECT COUNT(*) AS m FROM (SELECT patient_id FROM ({events}) $a {set} SELECT patient_id FROM ({events}) $b) $c",
		"SELECT COUNT(DISTINCT $a.patient_id) AS m, COUNT(DISTINCT $b.patient_id) AS n FROM ({events}) $a {join} ({events}) $b ON {on}",
		"SELECT $b.day IS NULL AS key, COUNT(DISTINCT $a.patient_id) AS m FROM ({events}) $a LEFT JOIN ({events}) $b ON {on} GROUP BY 1",
		"SELECT {key} AS key, COUNT(DISTINCT $a.visit_id) AS m FROM {table} $a JOIN ({events}) $b ON {on} GROUP BY 1",
	},
}

func randomCohortQuery(seed uint64) string {
	q := questioner{random: rand.New(rand.NewPCG(seed, 7))}
	return q.phrase("question", 1+q.random.IntN(3))
}

func (q *questioner) phrase(name string, depth int) string {
	hasOwnAliases := name == "events" || name == "question"
	if name == "events" {
		if depth--; depth <= 0 || q.random.IntN(6) == 0 {
			name = "rows"
		}
	}
	var text strings.Builder
	forms := phrases[name]
	if name == "rows" && q.moreRows != nil && q.random.IntN(2) == 0 {
		forms = q.moreRows
	}
	for rest := forms[q.random.IntN(len(forms))]; rest != ""; {
		before, after, found := strings.Cut(rest, "{")
		inner, after, _ := strings.Cut(after, "}")
		if text.WriteString(before); found {
			text.WriteString(q.phrase(inner, depth))
		}
		rest = after
	}
	if !hasOwnAliases {
		return text.String()
	}
	q.aliases++
	return strings.NewReplacer("$a", fmt.Sprint("a", q.aliases), "$b", fmt.Sprint("b", q.aliases), "$c", fmt.Sprint("c", q.aliases)).Replace(text.String())
}
