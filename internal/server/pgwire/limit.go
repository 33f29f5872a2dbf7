package pgwire

import (
	"errors"
	"strconv"

	"ration/internal/apitypes"
	"ration/internal/query/syntax"
)

// question is a job's query. A tool such as dbplyr prints a result by adding LIMIT 21, and then collects it
// without. So where it can, a session runs the whole query as the job, and cuts the answer itself.
type question struct {
	sql   string
	whole string // without the LIMIT at its end
	limit int

	withIntervals bool
}

func questionOf(sql tokens) question {
	text, last := sql.String(), len(sql)-1
	if limit, err := strconv.Atoi(sql.at(last).String()); err == nil && sql.at(last-1).Is("limit") {
		return question{sql: text, whole: sql[:last-1].String(), limit: limit}
	}
	return question{sql: text, whole: text, limit: syntax.NoLimit}
}

// sqlToRun chooses between a request's own query and the whole one.
func (s *session) sqlToRun(request apitypes.JobRequest, q question) (string, error) {
	if q.whole == q.sql {
		return q.sql, nil
	}
	if err := s.checkFree(request); !errors.Is(err, errNoCost) {
		return q.sql, err // an earlier answer to the query as it is written will do
	}
	limited, err := s.Jobs.Plan(s.request.ctx, request)
	if err != nil {
		return "", err
	}
	request.SQL = q.whole
	whole, err := s.Jobs.Plan(s.request.ctx, request)
	if fault, ok := errors.AsType[*apitypes.Error](err); ok && !fault.Retryable() {
		return q.sql, nil // the whole answer would be too large
	}
	if err != nil || limited.PicksRows() == whole.PicksRows() {
		return q.whole, err
	}
	// The top rows by a noisy value need wider intervals than the whole answer has.
	if request.Error != "" || q.withIntervals {
		return q.sql, nil
	}
	s.notice("Noisy values pick the rows, so they tend to be those with the most noise, and some may be empty.")
	return q.whole, nil
}
