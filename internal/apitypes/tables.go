package apitypes

import "ration/internal/privacy"

// FreeOffer says at which accuracy shared tables would answer a job.
type FreeOffer struct {
	Error  float64       `json:"error,omitempty" doc:"Ask with this error, and the job is free."`
	Rho    privacy.Rho   `json:"rho,omitempty" doc:"Ask with this rho in place of the job's cost, and it is free."`
	Errors []ColumnError `json:"errors" doc:"The accuracy that it would then have."`
}

// Tables describes a dataset's shared tables.
type Tables struct {
	Percent   uint32   `json:"percent" doc:"The most of each day's cap that tables may spend."`
	Forbidden []string `json:"forbidden" doc:"Columns that demand may not choose a table with."`
	Tables    []Table  `json:"tables" doc:"Those that are ordered, the most wanted first, and then those that only earlier days have."`
}

// Table is one shared table.
type Table struct {
	Table  string      `json:"table"`
	Source string      `json:"source" enum:"declared,demand,earlier"`
	Rho    privacy.Rho `json:"rho" doc:"What each day is to spend on it; 0 if it is no longer ordered."`
	Cells  int         `json:"cells"`
	Days   int         `json:"days" doc:"How many days have it, for their present rows."`
	Spent  float64     `json:"spent" doc:"ρ, summed over all days."`
	Jobs   uint64      `json:"jobs" doc:"How many jobs it has helped to answer."`
}

// TablesChange alters what it names.
type TablesChange struct {
	Percent *uint32            `json:"percent,omitempty" doc:"0 stops all buying."`
	Declare []TableDeclaration `json:"declare,omitempty"`
	Drop    []string           `json:"drop,omitempty" doc:"Declared tables to buy no more."`
	Forbid  []string           `json:"forbid,omitempty" doc:"Columns."`
	Allow   []string           `json:"allow,omitempty" doc:"Columns to forbid no longer."`
}

// TableDeclaration orders a table for every day.
type TableDeclaration struct {
	Table string      `json:"table" doc:"Such as: count by facility, age(18,65)"`
	Rho   privacy.Rho `json:"rho" doc:"What each day spends on it."`
	Days  uint32      `json:"days,omitempty" doc:"Of the days that are loaded, only the newest so many get it. Default: all."`
}
