package apitypes

import "ration/internal/day"

// RestartRequest asks for a frozen shard to be started again without a vault.
type RestartRequest struct {
	DryRun bool `json:"dry_run"`
}

// Restart says what restarting a shard gives up.
type Restart struct {
	Restarted bool      `json:"restarted"`
	Forfeits  []Forfeit `json:"forfeits"`
}

// Forfeit counts a shard's loaded days of one dataset.
type Forfeit struct {
	Dataset string  `json:"dataset"`
	From    day.Day `json:"from"`
	To      day.Day `json:"to"`
	Days    int     `json:"days"`
	// ShareThrough is set if the dataset has a patient share. That is spent on the shard's other days, up to this one.
	ShareThrough *day.Day `json:"share_through,omitempty"`
}
