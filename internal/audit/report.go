package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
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
	CodeOverShare      = "over_share"
	CodeOverReserve    = "over_reserve"
	CodeNotInProject   = "not_in_project"
	CodeMissingCharge  = "missing_charge"
	CodeDoubleCharge   = "double_charge"
	CodeUnequalCharges = "unequal_charges"
	CodeRolledBack     = "rolled_back"
	CodeBadReceipt     = "bad_receipt"
	CodeRetiredKey     = "retired_key"
	CodeAlteredAnswer  = "altered_answer"
	CodeUnderpriced    = "underpriced"
	CodeTwoAnswers     = "two_answers"
	CodeNotSeen        = "not_seen"
	CodeNoAnswers      = "no_answers"
)

// problemsPerCode keeps one fault's many effects from hiding another fault.
const problemsPerCode = 5

// Report is the outcome of an audit. Unless it is Valid, its spend is only the least
// that the evidence shows.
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
	// DaysPerYear is 0 if Cap is for a patient-day. Otherwise DayCap is one of so many parts of it.
	DaysPerYear int         `json:"days_per_year,omitempty"`
	DayCap      privacy.Rho `json:"day_cap"`
	// PatientShare is the most of DayCap that wide charges may spend.
	PatientShare float64 `json:"patient_share,omitempty"`
	Shards       int     `json:"shards"`
	Changes      uint64  `json:"changes"`
	// Charges counts log entries, of which a job has one on each of its shards.
	Charges int `json:"charges"`
	Jobs    int `json:"jobs"`
	Holds   int `json:"holds"`
	// UndecidedJobs have holds and no charge, so no answer was released before the export began.
	UndecidedJobs int `json:"undecided_jobs"`
	// JobsDuringExport show on only some of their shards. They count on all.
	JobsDuringExport int `json:"jobs_during_export"`
	// JobsOfUnseenHomes are those of Jobs that show only on other shards than their home.
	JobsOfUnseenHomes int `json:"jobs_of_unseen_homes,omitempty"`
	// NotSeen lists what the audit had to take on trust. A strict one fails on any of it.
	NotSeen []string `json:"not_seen,omitempty"`
	// Restores counts those of all shards. ForgottenJobs are in the answers or the earlier export, and paid for by their write-offs.
	Restores      int `json:"restores,omitempty"`
	ForgottenJobs int `json:"forgotten_jobs,omitempty"`
	// LostJobs are in the answers or the earlier export, and missing or cheaper in the ledger.
	LostJobs int           `json:"lost_jobs"`
	Answers  *AnswerCounts `json:"answers,omitempty"`
	// SharedIDs name two requests, which an outage of the analyst's index allows.
	SharedIDs []JobName      `json:"shared_ids,omitempty"`
	Projects  []ProjectSpend `json:"projects,omitempty"`
	Patients  []Patient      `json:"patients"`
	Blocks    []Block        `json:"blocks"`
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
	// ReceiptsAlone counts the lines that had a receipt and no answer to compare with it.
	ReceiptsAlone int `json:"receipts_alone"`
	// Unmarked counts the releases that could not be compared with the cluster's stored answer,
	// because it was not yet stored, or was stored by a release before 0.3.
	Unmarked int `json:"unmarked"`
	// Unseen counts the genuine answers whose charges are on days that the export lacks.
	Unseen int `json:"unseen"`
	// Forgotten counts those whose charges a restore has replaced by a write-off.
	Forgotten int `json:"forgotten"`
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
	// Lost is the part of Spent that the ledger lacks.
	Lost privacy.Rho `json:"lost,omitempty"`
	// WrittenOff is the part that restores and the fee for lanes added.
	WrittenOff privacy.Rho `json:"written_off,omitempty"`
	Guarantee
}

// Patient bounds the loss of a patient who is seen on so many days: so far, and
// once every block is spent. Guarantee and EpsilonAtCap are for whether they are in the data.
type Patient struct {
	Days int `json:"days"`
	// Years is set if the dataset has a patient share. The bounds then hold only if the days lie within so many years.
	Years int `json:"years,omitempty"`
	Guarantee
	EpsilonAtCap float64 `json:"epsilon_at_cap"`
	// These are for what their rows say on those days, such as one diagnosis against another.
	EpsilonChanged      float64 `json:"epsilon_changed"`
	EpsilonChangedAtCap float64 `json:"epsilon_changed_at_cap"`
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
	r.Unit, r.DaysPerYear, r.DayCap = unit.String(), unit.DaysPerYear, v.schema.DayCap()
	r.PatientShare = unit.PatientShare
	r.SharedIDs = slices.SortedFunc(maps.Keys(v.shared), func(a, b JobName) int {
		return cmp.Or(cmp.Compare(a.Analyst, b.Analyst), cmp.Compare(a.ID, b.ID))
	})
	guarantee := func(spent privacy.Rho, times int) Guarantee {
		epsilon, delta := limit.Guarantee(spent, times)
		return Guarantee{epsilon, delta}
	}
	spent, lost := v.committed.byDay(), v.lost.byDay()
	for d, stated := range v.restores.stated {
		if r.Restores > 0 { // answers that nobody has shown may have spent all of it
			spent[d] = max(spent[d], stated)
		}
	}
	for d := range v.unseen.days {
		spent[d] = max(spent[d], r.DayCap)
	}
	days, most := slices.AppendSeq(v.days, maps.Keys(spent)), privacy.Rho(0)
	slices.Sort(days)
	for _, d := range slices.Compact(days) {
		r.Blocks, most = append(r.Blocks, Block{d, spent[d], lost[d], v.uncharged(d), guarantee(spent[d], 1)}), max(most, spent[d])
	}
	if patientDays == nil {
		patientDays = usualPatientDays(unit, v.loaded.Len())
	}
	wide := v.mostWide()
	for _, k := range patientDays {
		years := 0
		if unit.PatientShare > 0 {
			years = v.yearsFor(k)
		}
		soFar, times := spentOnPatient(unit, k, years, most, wide)
		atCap := unit.Exposure(k, years)
		// A changed value moves a cell up to twice as far as a removal, which costs four times as much.
		r.Patients = append(r.Patients, Patient{
			Days: k, Years: years, Guarantee: guarantee(soFar, times), EpsilonAtCap: guarantee(r.DayCap, atCap).Epsilon,
			EpsilonChanged: guarantee(soFar, 4*times).Epsilon, EpsilonChangedAtCap: guarantee(r.DayCap, 4*atCap).Epsilon,
		})
	}
}

// usualPatientDays ends with the most days that one patient can have among the loaded ones.
func usualPatientDays(unit schema.Unit, loadedDays int) []int {
	most := max(1, unit.MostDays(loadedDays))
	days := []int{1, 2, 5, 10, 30, max(1, unit.DaysPerYear), most}
	slices.Sort(days)
	return slices.DeleteFunc(slices.Compact(days), func(k int) bool { return k > most })
}
