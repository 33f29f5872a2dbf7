package apitypes

import (
	"ration/internal/day"
	"ration/internal/privacy"
)

// Price puts a cost in terms that a person can judge.
type Price struct {
	Cost        privacy.Rho `json:"cost" doc:"ρ on each day."`
	Cap         privacy.Rho `json:"cap" doc:"A day's cap."`
	Share       privacy.Rho `json:"share" doc:"The caller's equal share of the job's last day, under today's analysts, weights and shared tables."`
	PartOfCap   float64     `json:"part_of_cap" doc:"cost over cap."`
	PartOfShare float64     `json:"part_of_share" doc:"cost over share. It can be above 1."`
	Project     string      `json:"project,omitempty" doc:"The project that pays. Share is then its whole reserve on a day."`
	Slice       *Slice      `json:"slice,omitempty" doc:"Absent if the whole cost is charged on all rows."`
	Wide        *WideCharge `json:"wide,omitempty" doc:"Absent if only the days that are read pay."`
}

// WideCharge is the part of a job's cost that the days within a year of its own pay too.
type WideCharge struct {
	From day.Day     `json:"from" doc:"First day that pays it, whether or not that is loaded."`
	To   day.Day     `json:"to"`
	Cost privacy.Rho `json:"cost" doc:"ρ on each of these days. It is a part of the job's cost, and the rest pays for running time on the days that are read."`
	// Limit usually runs out before the share or the cap does.
	Limit privacy.Rho `json:"limit,omitempty" doc:"The most that all wide charges may spend on a day: the patient share, or the wide part of the project's reserve."`
}

// Slice names the values of one column on which a job is charged.
type Slice struct {
	Column string      `json:"column"`
	Values string      `json:"values" doc:"For people, such as: F001, F003 to F007. A range follows the order in which the schema declares the values."`
	Cost   privacy.Rho `json:"cost" doc:"The part of the cost that is charged on these values only. The rest pays for running time, on all rows."`
}

// SliceBudget says what the held and spent budget of a range of days is made of.
// On each day it is the base plus the largest counter of each column.
type SliceBudget struct {
	Cap        privacy.Rho    `json:"cap" doc:"A day's cap."`
	FullestDay *day.Day       `json:"fullest_day,omitempty" doc:"The latest of the days with the most held and spent. Absent if no day is loaded."`
	Base       Level          `json:"base" doc:"What is charged on all rows."`
	Columns    []ColumnBudget `json:"columns" doc:"The columns that have a counter above 0, largest first."`
}

// Level is an amount that differs from day to day.
type Level struct {
	OnFullestDay privacy.Rho `json:"on_fullest_day"`
	Largest      privacy.Rho `json:"largest" doc:"The most on any one day of the range."`
}

// ColumnBudget describes the counters of one column.
type ColumnBudget struct {
	Column  string        `json:"column"`
	Counter Level         `json:"counter" doc:"The column's largest counter."`
	Fullest []ValueBudget `json:"fullest" doc:"Up to ten sets of values, fullest first. No value that is left out is fuller than the last."`
	More    bool          `json:"more,omitempty" doc:"The list is cut short: other values may have counters too, as high as the last."`
}

// ValueBudget is a set of values whose counters reach the same height.
type ValueBudget struct {
	Values  string      `json:"values" doc:"For people, such as: F001, F003 to F007."`
	Largest privacy.Rho `json:"largest" doc:"The most that each of these counters has on any one day of the range."`
}
