package apitypes

import (
	"encoding/json"

	"ration/internal/day"
	"ration/internal/privacy"
)

// FreeOffer says at which accuracy a job would be free, from shared tables or from an earlier answer. It has the one amount that the request had.
type FreeOffer struct {
	Error   json.Number   `json:"error,omitempty" doc:"Ask with this error, and the job is free."`
	Epsilon json.Number   `json:"epsilon,omitempty" doc:"Ask with this epsilon, and the job is free."`
	Rho     json.Number   `json:"rho,omitempty" doc:"Ask with this rho, and the job is free."`
	Errors  []ColumnError `json:"errors" doc:"The accuracy that it would then have."`
}

// SharedTables describes a dataset's shared tables.
type SharedTables struct {
	Percent      uint32        `json:"percent" doc:"The most of each day's cap that they may spend."`
	Forbidden    []string      `json:"forbidden" doc:"Demand chooses none with these columns."`
	AfterErasure string        `json:"after_erasure" enum:"suspend,keep,end" doc:"What becomes of shared tables and reusable answers when patients are erased or merged. It is suspend until a steward chooses."`
	SharedTables []SharedTable `json:"shared_tables" doc:"Those that are ordered, the most wanted first, and then those that only earlier days have."`
}

// SharedTable is one of them.
type SharedTable struct {
	Name   string      `json:"name"`
	Source string      `json:"source" enum:"declared,demand,earlier"`
	Rho    privacy.Rho `json:"rho" doc:"What each day is to spend on it; 0 if it is no longer ordered."`
	Days   int         `json:"days" doc:"How many days have it, for their present rows."`
	From   *day.Day    `json:"from,omitempty" doc:"The first of those."`
	To     *day.Day    `json:"to,omitempty" doc:"The last of those."`
	Spent  float64     `json:"spent" doc:"ρ, summed over all days."`
	Jobs   uint64      `json:"jobs" doc:"How many jobs it has helped to answer. It is 0 unless the caller is a steward or an auditor."`
}

// SharingChange alters what it names.
type SharingChange struct {
	Percent *uint32       `json:"percent,omitempty" doc:"At most 80. 0 stops all buying."`
	Declare []Declaration `json:"declare,omitempty"`
	Drop    []string      `json:"drop,omitempty" doc:"Declared shared tables to buy no more."`
	Forbid  []string      `json:"forbid,omitempty" doc:"Columns."`
	Allow   []string      `json:"allow,omitempty" doc:"Columns to forbid no longer."`

	AfterErasure string `json:"after_erasure,omitempty" enum:"keep,end" doc:"With keep, shared tables and reusable answers stay in use until later erasures and merges have named 1% of the patients. With end, none outlives one."`
}

// The values of AfterErasure.
const (
	SuspendTotals = "suspend" // which can't be chosen
	KeepTotals    = "keep"
	EndTotals     = "end"
)

// Declaration orders a shared table for every day.
type Declaration struct {
	Name string      `json:"name" doc:"Such as: count by facility, age(18,65)"`
	Rho  privacy.Rho `json:"rho" doc:"What each day spends on it."`
	Days uint32      `json:"days,omitempty" doc:"Of the days that are loaded, only the newest so many get it. Default: all."`
}
