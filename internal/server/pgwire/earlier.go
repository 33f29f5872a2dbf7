package pgwire

import (
	"regexp"
	"slices"
	"strconv"

	"ration/internal/apitypes"
	"ration/internal/query/syntax"
)

// Release 0.4.0 gave some parameters another type than PostgreSQL does, and a type is part of a job's text. So a query that is sent
// again after the upgrade also looks for a job with those types, wherever they can change no value.

var (
	midnightInUTC = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)(?:[ T]00:00:00(?:Z|\+00|\+00:00)?)?$`)
	comparisons   = []string{"=", "<>", "!=", "<", "<=", ">", ">=", "between", "and"}
	arithmetic    = []string{"+", "-", "*", "/", "%", "^", "||", "::"}
)

// withEarlierTypes returns nil if no literal would have had another type.
func withEarlierTypes(sql tokens) (earlier tokens) {
	for at, value := range sql {
		if value.Kind != syntax.TextToken || !sql.at(at+1).Is("::") || sql.at(at+3).Is("[") {
			continue
		}
		cast, next := sql.at(at+2), sql.at(at+3)
		isCastAgain := next.Is("::") && sql.at(at+4).Is(cast.Text)
		isConverted := isCastAgain || slices.ContainsFunc(comparisons, sql.at(at-1).Is) && !slices.ContainsFunc(arithmetic, next.Is)
		_, notInt32 := strconv.ParseInt(value.Text, 10, 32)
		switch date := midnightInUTC.FindStringSubmatch(value.Text); {
		case cast.Is("int8") && notInt32 == nil:
			cast = word("int4")
		case cast.Is("float8") && notInt32 == nil && isConverted:
			cast = word("numeric")
		case (cast.Is("timestamp") || cast.Is("timestamptz")) && date != nil && isConverted:
			value, cast = literal(date[1]), word("date")
		default:
			continue
		}
		if earlier == nil {
			earlier = slices.Clone(sql)
		}
		earlier[at], earlier[at+2] = value, cast
	}
	return earlier
}

// asPaidFor returns a question with the earlier types if the user has an answer to it that way. A failure to find out is left for the job to meet.
func (s *session) asPaidFor(q question) question {
	if q.earlier == nil {
		return q
	}
	for _, sql := range slices.Compact([]string{q.earlier.whole, q.earlier.sql}) {
		if request, err := s.requestOf(sql, q.views); err == nil {
			if state, _ := s.Jobs.StateOfUnnamed(s.request.ctx, s.user, request); state == apitypes.Answered {
				q.sql, q.whole = q.earlier.sql, q.earlier.whole
				break
			}
		}
	}
	return q
}
