package query

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/testing/clinic"
)

// naiveRow maps a column's name to a float64, a string, a bool or nil.
type naiveRow map[string]any

func (d *dataset) naiveRows() (all []naiveRow) {
	for offset, rows := range d.Rows {
		for r, patient := range rows.Patients {
			row := naiveRow{"patient_id": float64(patient), "visit_date": (d.Days.First + day.Day(offset)).String()}
			for i := range d.Table.Columns {
				switch c, code := &d.Table.Columns[i], rows.Codes[i][r]; {
				case code == c.Null():
				case c.Type == schema.Category:
					row[c.Name] = c.Values[code]
				case c.Type == schema.Boolean:
					row[c.Name] = code == 1
				default:
					row[c.Name] = float64(c.Min+int64(code)) / math.Pow10(c.Places)
				}
			}
			all = append(all, row)
		}
	}
	return all
}

// naiveCondition is SQL and its meaning: 0 is false, 1 is NULL and 2 is true.
type naiveCondition struct {
	sql   string
	truth func(naiveRow) int
}

func naiveTest[T any](name string, passes func(T) bool, format string, args ...any) naiveCondition {
	return naiveCondition{name + fmt.Sprintf(format, args...), func(row naiveRow) int {
		if row[name] == nil {
			return 1
		} else if passes(row[name].(T)) {
			return 2
		}
		return 0
	}}
}

func randomCondition(random *rand.Rand, depth int) naiveCondition {
	if depth > 0 {
		a, b := randomCondition(random, depth-1), randomCondition(random, random.IntN(depth))
		switch random.IntN(3) {
		case 0:
			return naiveCondition{"NOT (" + a.sql + ")", func(r naiveRow) int { return 2 - a.truth(r) }}
		case 1:
			return naiveCondition{"(" + a.sql + " AND " + b.sql + ")", func(r naiveRow) int { return min(a.truth(r), b.truth(r)) }}
		}
		return naiveCondition{"(" + a.sql + " OR " + b.sql + ")", func(r naiveRow) int { return max(a.truth(r), b.truth(r)) }}
	}
	low, amount := float64(random.IntN(130)-10), float64(random.IntN(300000))/100
	switch random.IntN(8) {
	case 0:
		return naiveTest("age", func(v float64) bool { return v >= low }, " >= %v", low)
	case 1:
		return naiveTest("age", func(v float64) bool { return low <= v && v <= low+30 }, " BETWEEN %v AND %v", low, low+30)
	case 2:
		return naiveTest("cost", func(v float64) bool { return v < amount }, " < %v", amount)
	case 3:
		return naiveTest("change", func(v float64) bool { return v != -3 && v != 0 && v != 7 }, " NOT IN (7, -3, 0)")
	case 4:
		return naiveTest("diagnosis", func(v string) bool { return strings.HasPrefix(v, "J1") }, " LIKE 'J1%%'")
	case 5:
		return naiveTest("diagnosis", func(v string) bool { return v == "Z99" || v == "A01" }, " IN ('Z99', 'A01', 'none')")
	case 6:
		return naiveTest("sex", func(v string) bool { return v != "F" }, " <> 'F'")
	}
	return naiveTest("readmitted", func(v bool) bool { return v }, " = true")
}

func naiveKey(name string, row naiveRow) any {
	date := must(time.Parse(time.DateOnly, row["visit_date"].(string)))
	switch name {
	case "date_trunc('week', visit_date)":
		for date.Weekday() != time.Monday {
			date = date.AddDate(0, 0, -1)
		}
		return date.Format(time.DateOnly)
	case "date_trunc('month', visit_date)":
		return date.Format("2006-01") + "-01"
	}
	return row[name]
}

// naiveStatistics returns SUM, AVG, VARIANCE, STDDEV and MEDIAN, with NaN for NULL.
func naiveStatistics(values []float64) []float64 {
	sum, squares, n, median := 0.0, 0.0, float64(len(values)), math.NaN()
	for _, v := range values {
		sum += v
	}
	for _, v := range values {
		squares += (v - sum/n) * (v - sum/n)
	}
	variance := squares / max(n-1, 0)
	if slices.Sort(values); n > 0 {
		median = (values[(len(values)-1)/2] + values[len(values)/2]) / 2
	}
	return []float64{sum, sum / n, variance, math.Sqrt(variance), median}
}

func TestRandomQueriesAgreeWithANaiveEvaluator(t *testing.T) {
	data := clinicData(1, 15)
	rows := data.naiveRows()
	sizes := map[string]int{"sex": 3, "diagnosis": 12, "readmitted": 3, "age": 112, "date_trunc('week', visit_date)": 8, "date_trunc('month', visit_date)": 3}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 2))
		keys := []string{"sex", "diagnosis", "readmitted", "age", []string{"date_trunc('week', visit_date)", "date_trunc('month', visit_date)"}[seed%2]}
		random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
		keys = keys[:random.IntN(3)]
		where, measured := randomCondition(random, random.IntN(4)), []string{"age", "change", "cost", "fever"}[random.IntN(4)]
		aggregates := strings.ReplaceAll("COUNT(*), COUNT(DISTINCT patient_id), SUM(x), AVG(x), VARIANCE(x), STDDEV(x), MEDIAN(x)", "x", measured)
		sql := "SELECT " + strings.Join(append(slices.Clone(keys), aggregates), ", ") + " FROM visits WHERE " + where.sql
		groups := 1
		for i, key := range keys {
			sql += []string{" GROUP BY ", ", "}[i] + key
			groups *= sizes[key]
		}

		members := map[string][]naiveRow{}
		for _, row := range rows {
			var key []any
			for _, name := range keys {
				key = append(key, naiveKey(name, row))
			}
			if where.truth(row) == 2 {
				members[fmt.Sprint(key)] = append(members[fmt.Sprint(key)], row)
			}
		}
		got := data.exactly(t, sql)
		if len(got.Rows) != groups {
			t.Fatalf("%s: %d rows, want %d", sql, len(got.Rows), groups)
		}
		for r, row := range got.Rows {
			var values []float64
			patients, key := map[any]bool{}, fmt.Sprint(row[:len(keys)])
			for _, member := range members[key] {
				if patients[member["patient_id"]] = true; member[measured] != nil {
					values = append(values, member[measured].(float64))
				}
			}
			for i, want := range append([]float64{float64(len(members[key])), float64(len(patients))}, naiveStatistics(values)...) {
				value, isNumber := row[len(keys)+i].(float64)
				binned := measured == "cost" && i == 6 && math.Abs(value-want) <= want/32
				if isNumber == math.IsNaN(want) || isNumber && !(clinic.Covers(got.Intervals[r][len(keys)+i], want) && (binned || clinic.Near(value, want))) {
					t.Fatalf("%s: group %s has %v in column %d, want %v", sql, key, row[len(keys)+i], len(keys)+i+1, want)
				}
			}
			delete(members, key)
		}
		if len(members) > 0 {
			t.Fatalf("%s: %d groups are missing", sql, len(members))
		}
	}
}
