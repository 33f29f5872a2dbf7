package apitypes

import (
	"time"

	"ration/internal/day"
	"ration/internal/privacy"
)

// SlowJob is one submission's time on one node.
type SlowJob struct {
	Analyst string             `json:"analyst"`
	ID      string             `json:"id"`
	Started time.Time          `json:"started"`
	Seconds float64            `json:"seconds"`
	Stages  map[string]float64 `json:"stages" doc:"Seconds in each of queue, plan, ledger, scan, noise and rest."`
}

// SlowJobs lists a node's slowest recent submissions, slowest first.
type SlowJobs struct {
	Jobs []SlowJob `json:"jobs"`
}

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
	Jobs []StrandedJob `json:"jobs"`
}
