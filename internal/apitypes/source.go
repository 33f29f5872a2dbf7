package apitypes

import (
	"time"

	"ration/internal/day"
	"ration/internal/trim"
)

// Source describes what one sender has loaded into one table.
type Source struct {
	Name     string       `json:"name"`
	Table    string       `json:"table" doc:"Empty for a source that is declared, and has loaded nothing."`
	IDsOf    string       `json:"ids_of,omitempty" doc:"The source whose own patient IDs it uses, in lower case. It is absent for the shared IDs."`
	Newest   *day.Day     `json:"newest,omitempty" doc:"The last day that it has loaded."`
	Expected *Expectation `json:"expected,omitempty"`
	LateDays int          `json:"late_days" doc:"How many of the last 31 days that are due it has not loaded."`
	Held     int          `json:"held,omitempty" doc:"How many of its loads wait for a steward. Only a steward is told."`
}

// SourceList holds a dataset's named sources.
type SourceList struct {
	Sources []Source `json:"sources"`
}

// An Expectation says which days a source is to load, and how soon.
type Expectation struct {
	From           *day.Day `json:"from,omitempty" doc:"First day, included. Default: today."`
	To             *day.Day `json:"to,omitempty" doc:"Last day, included. Default: none."`
	LateAfterHours *int     `json:"late_after_hours,omitempty" doc:"How long after the end of a day the source has to load it. Default: 24."`
}

// ExpectedSources replaces what is expected of some sources.
type ExpectedSources struct {
	Names []string `json:"names"`
	Table string   `json:"table,omitempty" doc:"Needed if the dataset has several."`
	Never bool     `json:"never,omitempty" doc:"Expect nothing of them, on any day."`
	Expectation
}

// SharedIDs stands for a dataset's shared IDs among the names of sources. No source can have that name.
const SharedIDs = "@shared"

// DeclaredIDs says whose patient IDs some senders use. It needs either ids or ids_of.
type DeclaredIDs struct {
	Names   []string `json:"names,omitempty"`
	Unnamed bool     `json:"unnamed,omitempty" doc:"Also the loads that name no source. They can only use the shared IDs."`
	All     bool     `json:"all,omitempty" doc:"Every sender that is not declared otherwise, also later ones, uses the shared IDs."`
	IDs     string   `json:"ids,omitempty" enum:"shared,own" doc:"With shared, an ID means the same person as in the other such sources. With own, each source's IDs are other people's."`
	IDsOf   string   `json:"ids_of,omitempty" doc:"A known source, whose IDs they use."`
}

// A HeldLoad is a load by a source's own token that a guard has stopped. Its rows are not loaded, and the token was not told.
type HeldLoad struct {
	Number       uint64    `json:"number"`
	Source       string    `json:"source"`
	User         string    `json:"user"`
	Table        string    `json:"table"`
	Kind         string    `json:"kind" enum:"replace,append,correct,delete"`
	From         *day.Day  `json:"from,omitempty" doc:"Absent for a table of patients, as to is."`
	To           *day.Day  `json:"to,omitempty"`
	Received     time.Time `json:"received"`
	Stop         Reason    `json:"stop"`
	Unacceptable string    `json:"unacceptable,omitempty" doc:"Why it can only be dismissed."`
}

// HeldLoadList holds the loads that wait for a steward, the oldest first.
type HeldLoadList struct {
	Loads   []HeldLoad         `json:"loads"`
	Folders []UnfinishedFolder `json:"folders,omitempty"`
}

// An UnfinishedFolder has had some of its tables committed. Its load may still be running.
type UnfinishedFolder struct {
	Number uint64   `json:"number" doc:"Dismissing it lets jobs join its tables as they are."`
	Source string   `json:"source,omitempty"`
	Left   []string `json:"left" doc:"The tables and days that it has not reached."`
}

// Acceptance has what a steward adds to a held load's commit.
type Acceptance struct {
	AllowFewer  bool       `json:"allow_fewer,omitempty" doc:"As in a commit, like the next three."`
	AllowNulls  bool       `json:"allow_nulls,omitempty"`
	SkipRepeats bool       `json:"skip_repeats,omitempty"`
	MaxLoss     trim.Bound `json:"max_loss,omitempty"`
	KeepRepeats bool       `json:"keep_repeats,omitempty" doc:"Appended rows whose keys differ from stored ones only by a merged ID are further rows."`
	DryRun      bool       `json:"dry_run,omitempty" doc:"Only say what the load would do, or why it would stop."`
}
