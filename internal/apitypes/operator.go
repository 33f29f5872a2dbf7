package apitypes

import (
	"ration/internal/day"
	"ration/internal/privacy"
)

// StrandedJob is charged, and can never be answered, since the rows that it pins are lost.
type StrandedJob struct {
	Analyst string      `json:"analyst"`
	ID      string      `json:"id"`
	Dataset string      `json:"dataset"`
	From    day.Day     `json:"from"`
	To      day.Day     `json:"to"`
	Charged privacy.Rho `json:"charged"`
}

// StrandedJobs lists such jobs.
type StrandedJobs struct {
	Jobs   []StrandedJob `json:"jobs"`
	Digest string        `json:"digest,omitempty" doc:"Names this list in the request that abandons its jobs."`
}
