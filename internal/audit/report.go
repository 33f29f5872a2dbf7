package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
)

// The codes of problems. The Python verifier uses the same ones.
const (
	CodeMalformed      = "malformed"
	CodeIncomplete     = "incomplete"
	CodeBadSignature   = "bad_signature"
	CodeWrongKey       = "wrong_key"
	CodeBadEarlier     = "bad_earlier_export"
	CodeBrokenChain    = "broken_chain"
	CodeBadCharge      = "bad_charge"
	CodeWrongTotal     = "wrong_total"
	CodeWrongCap       = "wrong_cap"
	CodeOverCap        = "over_cap"
	CodeMissingCharge  = "missing_charge"
	CodeDoubleCharge   = "double_charge"
	CodeUnequalCharges = "unequal_charges"
	CodeRolledBack     = "rolled_back"
	CodeBadReceipt     = "bad_receipt"
	CodeRetiredKey     = "retired_key"
	CodeAlteredAnswer  = "altered_answer"
	CodeUnderpriced    = "underpriced"
	CodeTwoAnswers     = "two_answers"
)

// problemsPerCode keeps one fault's many effects from hiding another fault.
const problemsPerCode = 5

// Report is the outcome of an audit. Unless it is Valid, only its problems can be trusted.
type Report struct {
	Valid bool `json:"valid"`
	// Problems has the first few of each code, and ProblemCounts counts them all.
	Problems      []Problem      `json:"problems"`
	ProblemCounts map[string]int `json:"problem_counts,omitempty"`

	Dataset   string      `json:"dataset"`
	Taken     string      `json:"taken"`
	PublicKey string      `json:"public_key"`           // the first, which names the cluster
	LaterKeys []string    `json:"later_keys,omitempty"` // the last of them is in force
	Unit      string      `json:"unit"`
	Cap       privacy.Cap `json:"cap"`
	Shards    int         `json:"shards"`
	Changes   uint64      `json:"changes"`
	// Charges counts log entries, of which a job has one on each of its shards.
	Charges int `json:"charges"`
	Jobs    int `json:"jobs"`
	Holds   int `json:"holds"`
	// UndecidedJobs have holds and no charge, so no answer was released before the export began.
	UndecidedJobs int `json:"undecided_jobs"`
	// JobsDuringExport show on only some of their shards. They count on all.
	JobsDuringExport int           `json:"jobs_during_export"`
	Answers          *AnswerCounts `json:"answers,omitempty"`
	// SharedIDs name two requests, which an outage of the analyst's index allows.
	SharedIDs []JobName `json:"shared_ids,omitempty"`
	Patients  []Patient `json:"patients"`
	Blocks    []Block   `json:"blocks"`
}

// Problem is one reason to reject an export.
type Problem struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// AnswerCounts sorts the lines of the answers.
type AnswerCounts struct {
	Charged       int `json:"charged"`
	Reused        int `json:"reused"`
	Repeated      int `json:"repeated"`
	OtherDatasets int `json:"other_datasets"`
	NotAnswers    int `json:"not_answers"`
	// JobsWithout counts the charged jobs whose answer was not shown.
	JobsWithout int `json:"jobs_without"`
}

// JobName is an analyst's job ID.
type JobName struct {
	Analyst string `json:"analyst"`
	ID      string `json:"id"`
}

func (n JobName) String() string { return fmt.Sprintf("job %q of %s", n.ID, n.Analyst) }

// Guarantee is a privacy loss as (ε, δ).
type Guarantee struct {
	Epsilon float64 `json:"epsilon"`
	Delta   float64 `json:"delta"`
}

// Block is one day's committed spend.
type Block struct {
	Day   day.Day     `json:"day"`
	Spent privacy.Rho `json:"spent"`
	Guarantee
}

// Patient bounds the loss of a patient who is seen on so many days: so far, and
// once every block is spent.
type Patient struct {
	Days int `json:"days"`
	Guarantee
	EpsilonAtCap float64 `json:"epsilon_at_cap"`
}

func (v *verifier) fail(code, format string, args ...any) {
	r := v.report
	if r.ProblemCounts == nil {
		r.ProblemCounts = map[string]int{}
	}
	if r.ProblemCounts[code]++; r.ProblemCounts[code] <= problemsPerCode {
		r.Problems = append(r.Problems, Problem{code, fmt.Sprintf(format, args...)})
	}
}

func (v *verifier) conclude(patientDays []int) {
	r, limit, unit := v.report, v.schema.Cap, v.schema.Unit
	r.Valid, r.Cap, r.Changes = len(r.Problems) == 0, limit, v.changes.length
	if r.Answers != nil {
		r.Answers.JobsWithout = r.Jobs - r.Answers.Charged
	}
	r.Unit = fmt.Sprintf("patient-day: the rows of one %s on one day, of which at most %d are kept", unit.Column, unit.RowsPerDay)
	r.SharedIDs = slices.SortedFunc(maps.Keys(v.shared), func(a, b JobName) int {
		return cmp.Or(cmp.Compare(a.Analyst, b.Analyst), cmp.Compare(a.ID, b.ID))
	})
	guarantee := func(spent privacy.Rho, days int) Guarantee {
		epsilon, delta := limit.Guarantee(spent, days)
		return Guarantee{epsilon, delta}
	}
	days, most := slices.AppendSeq(v.days, maps.Keys(v.spent)), privacy.Rho(0)
	slices.Sort(days)
	for _, d := range slices.Compact(days) {
		r.Blocks, most = append(r.Blocks, Block{d, v.spent[d], guarantee(v.spent[d], 1)}), max(most, v.spent[d])
	}
	for _, k := range patientDays {
		r.Patients = append(r.Patients, Patient{k, guarantee(most, k), guarantee(limit.Rho, k).Epsilon})
	}
}
