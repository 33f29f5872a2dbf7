package client

import (
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/privacy"
)

type (
	// Day is a calendar day. Make one with Date or ParseDay.
	Day = day.Day
	// Range holds the days from First to Last, both included.
	Range = day.Range
	// Rho is an exact amount of privacy budget, in units of 1e-12.
	Rho = privacy.Rho

	// Error is a refusal, or a cluster that is unavailable.
	Error = apitypes.Error
	// Reason says why a job waits or was not answered.
	Reason = apitypes.Reason
	// Offer says what would run now in place of a job that doesn't fit.
	Offer = apitypes.Offer
	// Reply is a status and a JSON body, exactly as a node sent them.
	Reply = apitypes.Reply

	// JobRequest asks for one noisy answer.
	JobRequest = apitypes.JobRequest
	// State is where a job stands.
	State = apitypes.State
	// Interval holds the low and high ends of a 95% interval.
	Interval = apitypes.Interval
	// JobList is one page of the caller's jobs.
	JobList = apitypes.JobList
	// JobSummary is a job without its answer.
	JobSummary = apitypes.JobSummary
	// Quote tells what a job would cost and when it would run.
	Quote = apitypes.Quote
	// ColumnError is the accuracy of one noisy column.
	ColumnError = apitypes.ColumnError

	// Budget lists the balances of the loaded days in a range.
	Budget = apitypes.Budget
	// Block is one day's balance.
	Block = apitypes.Block
	// Usage says who spent the budget of a range.
	Usage = apitypes.Usage
	// AnalystUsage is one analyst's spend over a range.
	AnalystUsage = apitypes.AnalystUsage
	// Holds lists the reservations in doubt.
	Holds = apitypes.Holds
	// Hold is one shard's part of a reservation in doubt.
	Hold = apitypes.Hold
)

// The states of a Job. A refused or unavailable job is reported as an *Error.
const (
	Answered  = apitypes.Answered
	Waiting   = apitypes.Waiting
	Cancelled = apitypes.Cancelled
	Expired   = apitypes.Expired
	Abandoned = apitypes.Abandoned
)

// FromWhere, as a JobRequest's From or To, takes that end of the range from the
// date conditions in the query's WHERE.
const FromWhere = apitypes.FromWhere

var (
	// Date returns the day of a calendar date.
	Date = day.Date
	// ParseDay reads a date written as 2026-12-01.
	ParseDay = day.Parse
)
