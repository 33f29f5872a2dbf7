package apitypes

import (
	"time"

	"ration/internal/day"
	"ration/internal/privacy"
)

// Budget lists the balances of the loaded days in a range.
type Budget struct {
	Blocks       []Block      `json:"blocks"`
	EqualShare   privacy.Rho  `json:"equal_share" doc:"The share that each of these days can give the caller: what shared tables leave of the cap, over the number of analysts, or less on a day that is nearly spent."`
	PatientShare privacy.Rho  `json:"patient_share,omitempty" doc:"The most that wide charges may spend of each day: the schema's patient_share times the cap."`
	Neighbours   []Neighbours `json:"neighbours,omitempty" doc:"The days in the range that are not loaded, and on which wide charges have spent or hold budget."`
}

// Neighbours are consecutive days that are not loaded, and have the same balance. Each keeps it when it is loaded.
type Neighbours struct {
	From  day.Day     `json:"from"`
	To    day.Day     `json:"to"`
	Held  privacy.Rho `json:"held"`
	Spent privacy.Rho `json:"spent"`
}

// Block is one day's balance. Held + Spent ≤ Unlocked ≤ Cap, unless a rollback let the cap be spent twice.
type Block struct {
	Day        day.Day     `json:"day"`
	Cap        privacy.Rho `json:"cap"`
	Unlocked   privacy.Rho `json:"unlocked" doc:"What is open to anyone, plus advances. Under contention it equals held plus spent, and jobs still run on advances: see available. It falls when an advance that was held is given back."`
	Held       privacy.Rho `json:"held"`
	Spent      privacy.Rho `json:"spent" doc:"It is above the cap only if a machine was rolled back, and charges that this lost have been put back."`
	WrittenOff privacy.Rho `json:"written_off,omitempty" doc:"The part of spent that no job was charged: the price of lanes, and what restores added since it may have been spent unrecorded. The latter counts against every analyst's limit."`
	Shared     privacy.Rho `json:"shared,omitempty" doc:"The part of spent that bought shared tables."`
	Wide       privacy.Rho `json:"wide,omitempty" doc:"The part of spent that went on wide charges, which counts against the patient share."`
	Projects   privacy.Rho `json:"projects,omitempty" doc:"The part of spent that came from projects' reserves. It is no part of mine."`
	Reserved   privacy.Rho `json:"reserved,omitempty" doc:"What projects have left. It is no part of unlocked."`
	Mine       privacy.Rho `json:"mine" doc:"The caller's own spend."`
	Share      privacy.Rho `json:"share" doc:"The equal share that this day can give the caller, counting mine."`
	Available  privacy.Rho `json:"available" doc:"The largest cost that this day would take from the caller now, in a job on the listed days. A job on fewer days may get more."`
}

// Usage says who spent the budget of a range, heaviest first.
type Usage struct {
	Analysts []AnalystUsage `json:"analysts"`
	Others   []AnalystUsage `json:"others,omitempty" doc:"The spend that is no analyst's: on shared tables, by projects, and written off by restores or for lanes."`
}

// AnalystUsage is one analyst's spend over a range.
type AnalystUsage struct {
	Name    string      `json:"name"`
	Largest privacy.Rho `json:"largest" doc:"Largest spend on any one block."`
	Total   float64     `json:"total" doc:"Spend summed over the blocks, in ρ."`
	Blocks  int         `json:"blocks" doc:"Blocks with any spend."`
}

// Holds lists the reservations that wait for a home shard with no majority.
type Holds struct {
	Holds       []Hold `json:"holds"`
	Unreachable []int  `json:"unreachable,omitempty" doc:"Shards that could not be asked."`
}

// Hold is one shard's part of a reservation in doubt.
type Hold struct {
	Shard   int         `json:"shard"`
	Home    int         `json:"home" doc:"The shard that decides the job."`
	Dataset string      `json:"dataset"`
	Analyst string      `json:"analyst"`
	From    day.Day     `json:"from"`
	To      day.Day     `json:"to"`
	Cost    privacy.Rho `json:"cost"`
	Since   time.Time   `json:"since"`
}

// Forecast says when blocks will run out, if each goes on being spent at its
// average rate since it was first loaded.
type Forecast struct {
	Runs []RunOut `json:"runs" doc:"Soonest first. Blocks that will last over ten years are left out."`
}

// RunOut is a run of days that will be spent at about the same time.
type RunOut struct {
	From     day.Day `json:"from"`
	To       day.Day `json:"to"`
	Spent    float64 `json:"spent" doc:"The largest part of its cap that any of these days has spent."`
	DaysLeft float64 `json:"days_left" doc:"Until the first of them is spent; 0 if it is already."`
}
