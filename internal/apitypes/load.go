package apitypes

import (
	"ration/internal/day"
	"ration/internal/schema"
)

// Limits on a load.
const (
	MaxLoadDays    = 100_000
	MaxUploadDays  = 64
	MaxUploadBytes = 200 << 20
)

// The refusals after which beginning a load again may succeed.
const (
	CodeLoadConflict   = "concurrent_change" // another load changed the days of an append
	CodeLoadIncomplete = "load_incomplete"   // a day was never uploaded, or its copies are gone
)

// LoadRequest begins a load.
type LoadRequest struct {
	From        *day.Day       `json:"from" doc:"First day, included."`
	To          *day.Day       `json:"to" doc:"Last day, included."`
	Append      bool           `json:"append,omitempty" doc:"Keep the rows that the days already have, in place of replacing them."`
	KeepRepeats bool           `json:"keep_repeats,omitempty" doc:"Append a row even if it equals a stored one in every column."`
	IDRules     schema.IDRules `json:"id_rules,omitempty" doc:"The newest rules for spelling patients' IDs that the loader knows."`
}

// LoadTicket holds what a steward needs to code a file and upload it.
type LoadTicket struct {
	ID         string         `json:"id" doc:"Names the load, on any node."`
	Schema     *schema.Schema `json:"schema"`
	HashKey    []byte         `json:"hash_key" doc:"Secret key of the hashes of patient IDs."`
	LoadedDays int            `json:"loaded_days" doc:"How many of the days are already loaded."`
	PacedFrom  *day.Day       `json:"paced_from,omitempty" doc:"The later of today and the newest loaded day. A load past it ages every block for good. Absent if budget unlocks at once."`
}

// Upload counts what became of appended rows. It is all zero for other loads.
type Upload struct {
	Added     int `json:"added" doc:"Rows that the days did not have, and now do."`
	OverLimit int `json:"over_limit" doc:"Rows, stored or new, dropped because together they passed rows_per_day."`
	Repeats   int `json:"repeats" doc:"Rows left out because they equal a stored one in every column, though rows_per_day had room."`
}

// Add includes another upload's counts.
func (u *Upload) Add(other Upload) {
	u.Added, u.OverLimit, u.Repeats = u.Added+other.Added, u.OverLimit+other.OverLimit, u.Repeats+other.Repeats
}

// LoadCommit describes a published load.
type LoadCommit struct {
	Version uint64 `json:"version" doc:"The new version of each of the load's blocks."`
	Ready   bool   `json:"ready" doc:"Always true: a load that is not yet in force on every shard gets 503."`
}
