package pgwire

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/server/pgwire/typing"
)

// PostgreSQL takes the AGE of two dates from their starts in the session's zone. If the earlier day starts at 01:00, a whole month or year has not yet
// passed at midnight on its anniversary. The planner goes by the calendar, so on such an anniversary the door moves the first date a day towards the second.

// lateStarts lists, for each call of AGE in a query in turn, the days of its two dates that start late.
type lateStarts [][2][]time.Time

func isAge(sql tokens, i int) bool { return sql[i].Is("age") && sql.at(i+1).Is("(") }

func lateStartsOf(p passage, ages map[int][2]typing.Dates, zone *time.Location) (late lateStarts) {
	if zone == nil || len(ages) == 0 {
		return nil
	}
	everyDay, skipped := day.Range{First: expr.FirstDay, Last: expr.LastDay}, skippedMidnights(zone)
	for i, offset := range p.offsets {
		if !isAge(p.tokens, i) {
			continue
		}
		var own [2][]time.Time
		for side, dates := range ages[offset] {
			own[side] = slices.DeleteFunc(slices.Clone(skipped), func(start time.Time) bool { return !dates.Has(day.Of(start), everyDay) })
		}
		late = append(late, own)
	}
	return late
}

// respell rewrites each AGE that such a day can change. It starts with the last, which may be an argument of an earlier one.
func (late lateStarts) respell(sql tokens) (tokens, error) {
	for i := len(sql) - 1; i >= 0 && len(late) > 0; i-- {
		if !isAge(sql, i) {
			continue
		}
		own := late[len(late)-1]
		if late = late[:len(late)-1]; len(own[0])+len(own[1]) == 0 {
			continue
		}
		comma := endOfArgument(sql, i+2)
		a, b := "("+sql[i+2:comma].String()+")::date", "("+sql[comma+1:endOfArgument(sql, comma+1)].String()+")::date"
		// The day of the month is written as a difference, which takes far less planning than EXTRACT does.
		moved, err := syntax.Tokens(fmt.Sprintf("%s + CASE WHEN %[1]s - date_trunc('month', %[1]s)::date = %s - date_trunc('month', %[2]s)::date "+
			"AND (%s - %s) * (%[1]s - %[2]s) < 0 THEN CASE WHEN %[1]s > %[2]s THEN -1 ELSE 1 END ELSE 0 END", a, b, lateness(a, own[0]), lateness(b, own[1])))
		if err != nil {
			return nil, err
		}
		if sql = slices.Concat(sql[:i+2], moved, sql[comma:]); len(sql.String()) > syntax.MaxBytes {
			return nil, refuse(stateUnsupported, "this has too many ages for a time zone that skips midnights: cast their dates to timestamp, or SET timezone = 'UTC'")
		}
	}
	return sql, nil
}

// endOfArgument returns the place of the comma or parenthesis that ends an argument of a call.
func endOfArgument(sql tokens, i int) int {
	for depth := 0; i < len(sql); i++ {
		switch token := sql[i]; {
		case token.Is("(") || token.Is("["):
			depth++
		case depth == 0 && (token.Is(",") || token.Is(")")):
			return i
		case token.Is(")") || token.Is("]"):
			depth--
		}
	}
	return i
}

// lateness returns SQL for the minutes after midnight at which a date starts.
func lateness(date string, starts []time.Time) string {
	byMinutes := map[int][]string{}
	for _, start := range starts {
		minutes := 60*start.Hour() + start.Minute() + min(start.Second(), 1)
		byMinutes[minutes] = append(byMinutes[minutes], "'"+day.Of(start).String()+"'")
	}
	if len(starts) == 0 {
		return "0"
	}
	sql := "CASE"
	for _, minutes := range slices.Sorted(maps.Keys(byMinutes)) {
		sql += fmt.Sprintf(" WHEN %s IN (%s) THEN %d", date, strings.Join(byMinutes[minutes], ", "), minutes)
	}
	return sql + " ELSE 0 END"
}
