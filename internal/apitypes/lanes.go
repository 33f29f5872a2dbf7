package apitypes

import (
	"fmt"
	"strings"

	"ration/internal/privacy"
)

// An Engine says how a dataset's cohort queries run.
type Engine string

// The engines.
const (
	EngineLanes Engine = "lanes"
	EngineRows  Engine = "rows"
)

// LanesRequest has a dataset of an earlier release pay for lanes.
type LanesRequest struct {
	DryRun bool `json:"dry_run,omitempty" doc:"Only give the price."`
}

// LanesPrice is what a dataset of an earlier release pays, once, to run in lanes.
type LanesPrice struct {
	HadShapes  bool        `json:"had_shapes,omitempty" doc:"The dataset had nothing to pay, since it is new or has paid before. All else is then empty."`
	Share      float64     `json:"share" doc:"The part of its spend that each day writes off."`
	Days       int         `json:"days" doc:"The days that have any spend. Retired ones pay nothing."`
	MostOfADay privacy.Rho `json:"most_of_a_day"`
	DayCap     privacy.Rho `json:"day_cap"`
	FullDays   []Span      `json:"full_days" doc:"The days that have too little left. If there is any, the dataset can't pay."`
}

// DescribeFullDays names the first few of them.
func (p LanesPrice) DescribeFullDays() string {
	const most = 8
	var named []string
	for _, span := range p.FullDays[:min(most, len(p.FullDays))] {
		named = append(named, span.Days().String())
	}
	if len(p.FullDays) > most {
		named = append(named, fmt.Sprint("more, up to ", p.FullDays[len(p.FullDays)-1].To))
	}
	return strings.Join(named, ", ")
}
