package apitypes

import (
	"cmp"
	"encoding/json"
	"math"
	"net/http"
	"strings"
	"time"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/syntax"
)

// State is where a job stands.
type State string

// The states of a job.
const (
	Answered    State = "answered"
	Waiting     State = "waiting"
	Cancelled   State = "cancelled"
	Expired     State = "expired"
	Abandoned   State = "abandoned"
	Refused     State = "refused"
	Unavailable State = "unavailable"
)

// Status returns the HTTP status of a job that its home has in this state.
func (s State) Status() int {
	switch s {
	case Answered:
		return http.StatusOK
	case Waiting:
		return http.StatusAccepted
	case Refused:
		return http.StatusUnprocessableEntity
	case Cancelled, Expired, Abandoned:
		return http.StatusGone
	}
	return http.StatusServiceUnavailable
}

// Limits on a job request.
const (
	MaxIDBytes      = 128
	DefaultPatience = 24 * time.Hour
	MaxPatience     = 366 * 24 * time.Hour
	MaxWait         = 10 * time.Minute // a longer wait is cut to this
)

// BusyHeader is on the replies of a node that would rather be sent no jobs for now. It still takes them.
const BusyHeader = "Ration-Busy"

// FromWhere, as a request's From or To, stands for a field that is left out.
// The zero Day can't, as it is 1970-01-01.
const FromWhere day.Day = math.MinInt32

// JobRequest asks for one noisy answer. The API hands the job service only
// requests whose range is present and in order and whose patience is in bounds.
type JobRequest struct {
	SQL           string      `json:"sql" doc:"One aggregate SELECT over one dataset. Or a CREATE VIEW or DROP VIEW, which needs no other field, is free and leaves no job."`
	From          day.Day     `json:"from" required:"false" doc:"First day, included. Default: the first that the query's WHERE allows, or else the first that is loaded."`
	To            day.Day     `json:"to" required:"false" doc:"Last day, included. Default: the last that the query's WHERE allows, or else the last that is loaded."`
	Rho           json.Number `json:"rho,omitempty" doc:"Cost as ρ, for Gaussian noise. Give exactly one of rho, epsilon and error."`
	Epsilon       json.Number `json:"epsilon,omitempty" doc:"Cost as ε, for Laplace noise."`
	Error         json.Number `json:"error,omitempty" doc:"Largest 95% half-width of any cell. For counts and sums, or with min_group_size for means and rates."`
	MinGroupSize  int64       `json:"min_group_size,omitempty" doc:"With error: the fewest rows of a group whose means and rates must meet it."`
	MaxRowsPerDay int         `json:"max_rows_per_day,omitempty" doc:"Count at most so many matching rows of a patient's day, for a lower price. Default: all."`
	MaxDays       int         `json:"max_days,omitempty" doc:"Count a patient's matching rows on at most so many days, the earliest. Default: all."`
	MaxGroups     int         `json:"max_groups,omitempty" doc:"Count a patient in at most so many groups, the first that they reach. Default: all."`
	Daily         bool        `json:"daily,omitempty" doc:"Pay the daily price on the days that are read, and no wide charge on those around them."`
	Project       string      `json:"project,omitempty" doc:"One of your projects, whose reserve pays in place of the common budget."`
	Patience      *float64    `json:"patience,omitempty" doc:"Seconds that the job may wait for budget. Default: a day."`
	Reuse         *bool       `json:"reuse,omitempty" doc:"Accept an earlier answer to the same question, free. Default: true."`
	ReuseOnly     bool        `json:"reuse_only,omitempty" doc:"Refuse a new job unless it has a free answer."`
	Then          []string    `json:"then,omitempty" doc:"After a CREATE VIEW or DROP VIEW: more such statements. All of them apply, or none."`
	// Views has the definitions of the views that SQL reads. No client sends them: a node adds them, and the job keeps them.
	Views []syntax.View `json:"-"`
	// Today is what CURRENT_DATE is to stand for, or 0 for the node's date in UTC. If the query reads it, its definition is among the Views.
	Today day.Day `json:"-"`
	// Pinned, unless it is nil, has each saved view that SQL read when a connection gave it its meaning.
	// If the query has come to read others, it fails with pipeline.ErrViewsChanged.
	Pinned []PinnedView `json:"-"`
	// MaxCost, if above 0, has a new job refused that would cost more. It travels as the parameter max_cost.
	MaxCost privacy.Rho `json:"-"`
	// Mark, if above 0, lets the sender cancel the job only if its own copy got the ID. It travels as the parameter mark.
	Mark uint32 `json:"-"`
}

// A PinnedView is a saved view, and the definition that means by itself what the view means in a connection's time zone.
type PinnedView struct {
	Saved, Local syntax.View
}

// Days returns the range that r asks about.
func (r JobRequest) Days() day.Range { return day.Range{First: r.From, Last: r.To} }

// PatienceOrDefault returns how long the job may wait for budget.
func (r JobRequest) PatienceOrDefault() time.Duration {
	if r.Patience == nil {
		return DefaultPatience
	}
	return time.Duration(*r.Patience * float64(time.Second))
}

// MayReuse reports whether an earlier answer may do for r.
func (r JobRequest) MayReuse() bool { return r.Reuse == nil || *r.Reuse }

// Interval holds the low and high ends of a 95% interval. An end that is
// unbounded, as for a ratio whose divisor may be 0, is empty, and null in JSON.
// An end of a date or a text is held as a JSON string, with its quotes. See Text.
type Interval [2]json.Number

// Text returns an end as its cell would be shown, and false if it is unbounded.
func (i Interval) Text(end int) (text string, isBounded bool) {
	if !strings.HasPrefix(string(i[end]), `"`) || json.Unmarshal([]byte(i[end]), &text) != nil {
		text = string(i[end])
	}
	return text, i[end] != ""
}

// UnmarshalJSON keeps each end as it is written.
func (i *Interval) UnmarshalJSON(text []byte) error {
	var ends [2]json.RawMessage
	err := json.Unmarshal(text, &ends)
	for at, end := range ends {
		if i[at] = json.Number(end); i[at] == "null" {
			i[at] = ""
		}
	}
	return err
}

// MarshalJSON writes an unbounded end as null, where json.Number would write 0.
func (i Interval) MarshalJSON() ([]byte, error) {
	return []byte("[" + cmp.Or(i[0], "null") + "," + cmp.Or(i[1], "null") + "]"), nil
}

// Job is a job that is answered, waiting, cancelled, expired or abandoned.
type Job struct {
	ID        string          `json:"id"`
	State     State           `json:"state" enum:"answered,waiting,cancelled,expired,abandoned"`
	SQL       string          `json:"sql,omitempty" doc:"Only while the job waits. An answer's receipt has it."`
	From      *day.Day        `json:"from,omitempty" doc:"First day that pays."`
	To        *day.Day        `json:"to,omitempty" doc:"Last day that pays."`
	Columns   []string        `json:"columns,omitempty"`
	Rows      [][]any         `json:"rows,omitempty" doc:"Group keys and noisy values, one array per row."`
	Intervals [][]*Interval   `json:"intervals,omitempty" doc:"Shaped like rows: [low, high] for a noisy cell and null for a key."`
	Partial   []int           `json:"partial,omitempty" doc:"Indexes of the rows whose week, month or other period is only partly in the range."`
	Noisy     []int           `json:"noisy,omitempty" doc:"Only if there are no rows: indexes of the columns that would have intervals."`
	Unit      string          `json:"unit,omitempty" doc:"What the noise protects."`
	Notes     []string        `json:"notes,omitempty"`
	Charged   privacy.Rho     `json:"charged" required:"false" doc:"ρ charged to each block; 0 if reused."`
	Reused    bool            `json:"reused,omitempty" doc:"The answer is an earlier one to the same question, or comes from shared tables."`
	Receipt   json.RawMessage `json:"receipt,omitempty" doc:"Signed record of the charge, for audits."`
	Reason    *Reason         `json:"reason,omitempty"`
	Offer     *Offer          `json:"offer,omitempty"`
}

// Offer says what would run now in place of a job that doesn't fit.
type Offer struct {
	Rho     privacy.Rho  `json:"rho,omitempty" doc:"Largest rho that would run now over the same days, or that a new project could reserve."`
	WideRho *privacy.Rho `json:"wide_rho,omitempty" doc:"For a new project: the most of rho that could be wide."`
	Error   json.Number  `json:"error,omitempty" doc:"For a request in error: the smallest, to three digits, that would run now over the same days."`
	Epsilon json.Number  `json:"epsilon,omitempty" doc:"For a request in epsilon: the largest, to three digits, that would run now over the same days."`
	From    *day.Day     `json:"from,omitempty" doc:"With to, the nearest range that would run now at the same cost."`
	To      *day.Day     `json:"to,omitempty"`
	Daily   privacy.Rho  `json:"daily,omitempty" doc:"For a job with a wide charge: its cost at the daily price, if it would then run now."`
	Free    *FreeOffer   `json:"free,omitempty" doc:"The best that shared tables would give at no cost."`
}

// JobSummary is a job without its answer. If its State is Unavailable then only ID and Reason
// are known, and it may have been charged.
type JobSummary struct {
	ID        string      `json:"id"`
	SQL       string      `json:"sql" required:"false"`
	From      day.Day     `json:"from" required:"false" doc:"First day that pays."`
	To        day.Day     `json:"to" required:"false" doc:"Last day that pays."`
	State     State       `json:"state" doc:"If it is unavailable, the job's shard cannot be reached. Only id and reason are then given, and the job may have been charged."`
	Charged   privacy.Rho `json:"charged" required:"false"`
	Reason    *Reason     `json:"reason,omitempty"`
	Submitted time.Time   `json:"submitted" required:"false"`
}

// MarshalJSON leaves out what is not known.
func (s JobSummary) MarshalJSON() ([]byte, error) {
	type whole JobSummary
	var known any = whole(s)
	if s.State == Unavailable {
		known = map[string]any{"id": s.ID, "state": s.State, "reason": s.Reason}
	}
	return NewReply(http.StatusOK, known).Body, nil
}

// JobList is one page of the caller's jobs, newest first.
type JobList struct {
	Jobs       []JobSummary `json:"jobs"`
	Next       string       `json:"next,omitempty" doc:"Pass as before to get the next page. Absent on the last."`
	Incomplete string       `json:"incomplete,omitempty" doc:"On the first page, says why the list may lack jobs, paid ones too."`
}

// Quote tells what a job would cost and when it would run.
type Quote struct {
	Cost             privacy.Rho   `json:"cost" doc:"ρ that each block would be charged."`
	From             day.Day       `json:"from" doc:"First day that would pay."`
	To               day.Day       `json:"to" doc:"Last day that would pay."`
	Price            Price         `json:"price"`
	ViewsDigest      string        `json:"views_digest,omitempty" doc:"Only if the query reads views: it changes with their definitions."`
	Available        privacy.Rho   `json:"available" doc:"The largest cost that is open to the caller now on these days, on the job's slice if it has one."`
	DailyCost        privacy.Rho   `json:"daily_cost,omitempty" doc:"For a job with a wide charge: what the same noise costs each day that is read, at the daily price with no slice."`
	Saving           float64       `json:"saving,omitempty" doc:"For a job that lowers its limits: how many times as much the same accuracy would cost without them."`
	Hint             string        `json:"hint,omitempty" doc:"How to get more for the same cost, or what accuracy to expect of a statistic."`
	Errors           []ColumnError `json:"errors"`
	Notes            []string      `json:"notes,omitempty"`
	Reused           bool          `json:"reused,omitempty" doc:"An earlier answer would do, so it would be free. Cost is then the price of a new one."`
	FromSharedTables bool          `json:"from_shared_tables,omitempty" doc:"It would be free because shared tables answer it. Errors are then theirs."`
	NotFree          string        `json:"not_free,omitempty" doc:"Why the dataset's shared tables do not answer it."`
	RunsNow          bool          `json:"runs_now"`
	WaitSeconds      *float64      `json:"wait_seconds" doc:"The least wait: 0 if it runs now, null if the scheduler's next step may make room or it can never run."`
	MoreLikeThis     int64         `json:"more_like_this" doc:"How many more jobs of this cost on these days are open to the caller now, after this one."`
	Reason           *Reason       `json:"reason,omitempty"`
	Offer            *Offer        `json:"offer,omitempty"`
}

// ColumnError is the accuracy of one noisy column.
type ColumnError struct {
	Column string   `json:"column"`
	Error  *float64 `json:"error" doc:"95% half-width of each cell; null where it depends on the answer, as for a mean without min_group_size."`
}

// CheckID refuses a job ID that couldn't stand as it is in a URL's path.
func CheckID(id string) error {
	valid := id != "" && len(id) <= MaxIDBytes && id != "." && id != ".."
	for _, c := range []byte(id) {
		valid = valid && ('a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || strings.IndexByte("-_.:@+=~", c) >= 0)
	}
	if !valid {
		return Errorf(http.StatusBadRequest, "bad_id", "a job ID is 1 to %d letters, digits and marks from -_.:@+=~", MaxIDBytes)
	}
	return nil
}
