package pgwire

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/apitypes"
	"ration/internal/query"
	"ration/internal/query/expr"
	"ration/internal/server/door"
	"ration/internal/server/pgwire/pgcatalog"
	"ration/internal/server/pipeline"
)

func (s *session) jobCommand(q question) (command, error) {
	known := s.meanings(s.Catalog.View())
	described, err := s.Describe(s.request.ctx, q.sql)
	if q.limit == 0 && err != nil { // by such a query tools learn the columns of a table, whose rows no job may show
		if columns, refusal := s.DescribeRows(s.request.ctx, q.sql); refusal == nil {
			described, err = columns, nil
		}
	}
	if err != nil {
		return command{}, err
	}
	job := command{tag: selectTag}
	withIntervals := isOn(s.settings.get("ration.intervals"))
	for _, c := range described {
		job.columns = append(job.columns, column{c.Name, pgcatalog.TypeOf(c.Type)})
		if withIntervals && c.HasInterval {
			kind := uint32(pgtype.NumericOID)
			if !c.Type.IsNumber() {
				kind = pgcatalog.TypeOf(c.Type)
			}
			job.columns = append(job.columns, column{c.Name + "_low", kind}, column{c.Name + "_high", kind})
		}
	}
	job.run = func() ([]row, error) {
		if q.limit == 0 {
			return nil, nil
		}
		return s.ask(q, func(q question, isNew bool) ([]row, error) {
			if q.withIntervals = withIntervals; isNew {
				known = meanings{}
			}
			if err := s.checkDescribed(q, described, known); err != nil {
				return nil, err
			}
			return s.answer(q, described, known)
		})
	}
	return job, nil
}

// checkDescribed refuses a query whose columns have changed since the client was told of them, as PostgreSQL does.
func (s *session) checkDescribed(q question, described []query.Column, meanings meanings) error {
	view := s.Catalog.View()
	if !q.implied.holdsIn(view) { // another dataset has since taken the tables' names
		return errOtherColumns
	}
	if s.meanings(view) == meanings {
		return nil
	}
	columns, err := s.Describe(s.request.ctx, q.sql)
	if err == nil && !slices.Equal(columns, described) {
		return errOtherColumns
	}
	return err
}

// checkAnswered is checkDescribed for a job that has paid. A job keeps its views and its schema, so its columns
// can differ only if those changed just before it was made. A whole number is checked as it is sent.
func (s *session) checkAnswered(outcome pipeline.Outcome, described []query.Column) error {
	fits := func(own, told query.Column) bool {
		if own.Type == expr.Bigint && told.Type == expr.Integer || own.Type == expr.Integer && told.Type == expr.Bigint {
			own.Type = told.Type
		}
		return own == told
	}
	columns, err := s.Jobs.ColumnsOf(s.request.ctx, outcome)
	if err == nil && !slices.EqualFunc(columns, described, fits) {
		err = errOtherColumns
	}
	if err != nil {
		s.notice("Job %s is answered, and has paid rho %v. Read it at no cost with: ration jobs get %[1]s", outcome.ID, outcome.Charged)
	}
	return err
}

func (s *session) answer(q question, columns []query.Column, meanings meanings) ([]row, error) {
	wanted, interrupt := context.WithCancel(s.wanted)
	defer interrupt()
	if timeout, _ := timeoutOf(s.settings.get("statement_timeout")); timeout > 0 {
		defer time.AfterFunc(timeout, interrupt).Stop()
	}
	q = s.asPaidFor(q)
	var c cut
	var outcome pipeline.Outcome
	request, err := s.requestOf(q.sql, q.views)
	if err == nil && q.moves.from != nil {
		err = s.checkMoves(q.moves, request)
	}
	if err == nil {
		c, err = s.cutFor(request, q)
	}
	if err == nil {
		outcome, err = s.runJob(wanted, c.request)
	}
	if door.IsForBrowsing(err) {
		if outcome, err = s.Browse(s.request.ctx, request); err == nil {
			err = s.checkDescribed(q, columns, meanings)
		}
	} else if err == nil && s.meanings(s.Catalog.View()) != meanings {
		err = s.checkAnswered(outcome, columns)
	}
	hasIntervals := false
	if err == nil {
		outcome, hasIntervals, err = s.topRows(c, q, outcome)
	}
	if err != nil {
		return nil, err
	}
	return s.rowsOf(outcome, columns, q, hasIntervals)
}

// requestOf gives a query the session's cost. Without one, the request can only reuse an answer.
func (s *session) requestOf(sql string, views []apitypes.PinnedView) (apitypes.JobRequest, error) {
	get := s.settings.get
	request := apitypes.JobRequest{
		SQL: sql, Pinned: views, Today: s.today(), From: endOfRange(get("ration.from")), To: endOfRange(get("ration.to")),
		Rho: json.Number(get("ration.rho")), Epsilon: json.Number(get("ration.epsilon")), Error: json.Number(get("ration.error")),
	}
	if request.Error != "" {
		request.MinGroupSize, _ = strconv.ParseInt(get("ration.min_group_size"), 10, 64) // SET has checked it
	}
	request.MaxRowsPerDay, _ = strconv.Atoi(get("ration.max_rows_per_day"))
	request.MaxDays, _ = strconv.Atoi(get("ration.max_days"))
	request.MaxGroups, _ = strconv.Atoi(get("ration.max_groups"))
	request.Daily, request.Project = isOn(get("ration.daily")), get("ration.project")
	if isOff(get("ration.reuse")) {
		request.Reuse = new(false)
	}
	if patience, err := strconv.ParseFloat(get("ration.patience"), 64); err == nil {
		request.Patience = &patience
	}
	if err := door.CheckFields(request); err != nil || request.Rho+request.Epsilon+request.Error != "" {
		return request, err
	}
	request.ReuseOnly = true
	return s.Jobs.AtLeastCost(s.request.ctx, s.user, request), nil
}

// runJob returns an answered job, or an error.
func (s *session) runJob(wanted context.Context, request apitypes.JobRequest) (pipeline.Outcome, error) {
	if request.ReuseOnly {
		// A quote stores nothing, so a tool that browses leaves no trail of refused jobs.
		if quote, err := s.Jobs.Quote(s.request.ctx, s.user, request); err != nil || !quote.Reused {
			return pipeline.Outcome{}, cmp.Or(err, noCost(quote))
		}
	}
	// An interrupt does not cut this step short, or the session could not tell whether its query had paid.
	outcome, err := s.Jobs.SubmitUnnamed(s.whileWanted(s.wanted), s.user, request)
	if errors.Is(err, pipeline.ErrClosed) {
		return outcome, refuse(stateCancelled, "%s", pipeline.ErrClosed.Message)
	}
	if isFinishing(err) || err == nil && outcome.State == apitypes.Waiting {
		s.noteOnce(apitypes.EventRead) // the connection or the node may not outlast the wait
	}
	if isFinishing(err) {
		outcome, err = s.await(wanted, outcome.ID, true)
	} else if err == nil && outcome.State == apitypes.Waiting {
		s.notice("Job %s waits. %s", outcome.ID, outcome.Reason.Message+s.advice(request))
		outcome, err = s.await(wanted, outcome.ID, false)
		if errors.Is(err, errJoinedTooLate) {
			return s.runJob(wanted, request)
		}
	}
	if err != nil || outcome.State == apitypes.Answered {
		return outcome, err
	}
	ended := &refusal{stateNoBudget, outcome.Reason.Message, "Reason: " + outcome.Reason.Code + ". Job " + outcome.ID + " is " + string(outcome.State) + "."}
	if outcome.State == apitypes.Cancelled {
		ended.state = stateCancelled
	}
	if outcome.State == apitypes.Refused {
		ended.detail += s.advice(request)
	}
	ended.detail += " Sending the query again makes a new job."
	return outcome, ended
}

// rowsOf sends an answer's notices, and returns its rows. Numbers keep their digits.
func (s *session) rowsOf(outcome pipeline.Outcome, columns []query.Column, q question, hasIntervals bool) ([]row, error) {
	var answer struct {
		Rows    [][]cell
		Partial []int
		Notes   []string
	}
	var bounds struct{ Intervals [][][2]cell }
	var err error
	const byteTime, rowsGrowth = 10 * time.Nanosecond, 8 // for each byte of the answer
	if err := s.Admission.Reserve(s.request.ctx, rowsGrowth*int64(len(outcome.Answer))); err != nil {
		return nil, err
	}
	ended := s.Admission.Cores.Compute(s.request.ctx, byteTime*time.Duration(len(outcome.Answer)), func() {
		if err = json.Unmarshal(outcome.Answer, &answer); err == nil && q.withIntervals {
			err = json.Unmarshal(outcome.Answer, &bounds)
		}
	})
	if err := errors.Join(ended, err); err != nil {
		return nil, err
	}
	answer.Rows = answer.Rows[:min(q.limit, len(answer.Rows))]
	rows := make([]row, len(answer.Rows))
	for i, cells := range answer.Rows {
		rows[i] = make(row, 0, len(cells))
		for j, value := range cells {
			if columns[j].Type == expr.Integer && passesInt32(value) {
				return nil, refuse(stateOutOfRange, "integer out of range: cast %q to bigint, or read this answer at no cost with: ration jobs get %s", columns[j].Name, outcome.ID)
			}
			if rows[i] = append(rows[i], value); q.withIntervals && columns[j].HasInterval {
				var ends [2]cell
				if hasIntervals {
					ends = bounds.Intervals[i][j]
				}
				rows[i] = append(rows[i], ends[0], ends[1])
			}
		}
	}
	switch {
	case outcome.From == nil: // it read only lookups
	case outcome.Reused:
		s.notice("Charged rho 0: job %s reuses an earlier answer.", outcome.ID)
	case outcome.Repeated:
		s.notice("Charged rho 0: job %s has already paid %v for this answer.", outcome.ID, outcome.Charged)
	default:
		s.notice("Charged rho %v on each day from %v to %v: job %s. %s", outcome.Charged, outcome.From, outcome.To, outcome.ID, s.Jobs.PriceOf(s.request.ctx, s.user, outcome).Sentence())
	}
	for _, note := range answer.Notes {
		s.notice("%s", note)
	}
	if partial, _ := slices.BinarySearch(answer.Partial, len(rows)); partial > 0 {
		s.notice("%d of the rows are of a period that is only partly in the range.", partial)
	}
	return rows, nil
}

// passesInt32 reports whether a whole number does not fit an int4. No bound can tell that of a noisy one in advance.
func passesInt32(number cell) bool {
	value, _ := strconv.ParseFloat(string(number), 64) // NULL gives 0
	return value < math.MinInt32 || value > math.MaxInt32
}

// cell is a JSON value in PostgreSQL's text format.
type cell []byte

func (c *cell) UnmarshalJSON(value []byte) (err error) {
	switch value[0] {
	case 'n':
	case 't', 'f':
		*c = cell{value[0]}
	case '"':
		var text string
		err = json.Unmarshal(value, &text)
		*c = append(cell{}, text...)
	default:
		*c = append(cell{}, value...)
	}
	return err
}
