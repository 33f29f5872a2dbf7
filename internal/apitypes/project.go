package apitypes

import (
	"time"

	"ration/internal/day"
	"ration/internal/privacy"
)

// ProjectState is where a project stands.
type ProjectState string

// The states of a project.
const (
	// ProjectPending lasts until every ledger shard has taken the reserve, which is usually a moment.
	ProjectPending ProjectState = "pending"
	ProjectOpen    ProjectState = "open"
	ProjectEnded   ProjectState = "ended"
)

// CodeReserveTooLarge refuses a reserve that does not fit.
const CodeReserveTooLarge = "reserve_too_large"

// NewProject asks for budget to be set aside for some analysts.
type NewProject struct {
	Name     string       `json:"name"`
	Dataset  string       `json:"dataset"`
	Members  []string     `json:"members"`
	From     *day.Day     `json:"from" doc:"First day that its jobs may read. It need not be loaded."`
	To       *day.Day     `json:"to"`
	Part     float64      `json:"part,omitempty" doc:"The reserve as a part of each day's cap, with the same part of the patient share. Give part or rho."`
	Rho      privacy.Rho  `json:"rho,omitempty" doc:"The reserve as ρ on each day, such as the sum of some quotes' costs."`
	WideRho  *privacy.Rho `json:"wide_rho,omitempty" doc:"How much of it wide charges may take. That much is also reserved on the year on each side. Default with rho: all of it, up to the patient share."`
	Approval string       `json:"approval" doc:"The reference of the approval, such as a review board's number."`
	Ends     time.Time    `json:"ends" doc:"When what is left returns to everybody."`
}

// MembersChange adds analysts to a project, and removes others.
type MembersChange struct {
	Add    []string `json:"add,omitempty"`
	Remove []string `json:"remove,omitempty"`
}

// Project describes one.
type Project struct {
	Name     string       `json:"name"`
	Dataset  string       `json:"dataset"`
	State    ProjectState `json:"state" enum:"pending,open,ended"`
	Members  []string     `json:"members"`
	From     day.Day      `json:"from"`
	To       day.Day      `json:"to"`
	Rho      privacy.Rho  `json:"rho" doc:"The whole reserve on each of those days."`
	Wide     *WideCharge  `json:"wide,omitempty" doc:"The part of it that wide charges may take, and the days on which that is reserved."`
	Approval string       `json:"approval"`
	Steward  string       `json:"steward" doc:"Who created it."`
	Created  time.Time    `json:"created"`
	Ends     time.Time    `json:"ends" doc:"When it is to end, or when it did."`
	Left     []Left       `json:"left,omitempty" doc:"What its jobs have neither spent nor hold. Not in a list, nor once it has ended."`
}

// Left is what consecutive days of a reserve have left, each the same.
type Left struct {
	From    day.Day     `json:"from"`
	To      day.Day     `json:"to"`
	Rho     privacy.Rho `json:"rho"`
	WideRho privacy.Rho `json:"wide_rho" doc:"The part of rho that wide charges may take."`
}

// ProjectList has projects, the oldest first.
type ProjectList struct {
	Projects []Project `json:"projects"`
}

// ChangedProject is the project that a Change is about. Its amounts are texts, as in the rest of an export.
type ChangedProject struct {
	// ID is the version that created it. Charges name it so.
	ID      uint64   `json:"id"`
	Name    string   `json:"name"`
	Added   []string `json:"added,omitempty"`
	Removed []string `json:"removed,omitempty"`
	// Only its creation has these.
	Rho      string    `json:"rho,omitempty"`
	WideRho  string    `json:"wide_rho,omitempty"`
	Approval string    `json:"approval,omitempty"`
	Ends     time.Time `json:"ends,omitzero"`
}
