package apitypes

import (
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/trim"
)

// Dataset is what every user may know of a dataset. None of it comes from the
// rows: the steward declares the schema and says which days exist.
type Dataset struct {
	Name         string            `json:"name"`
	Schema       *schema.Dataset   `json:"schema"`
	Loaded       []Span            `json:"loaded" doc:"The loaded days, oldest first, with a span for each unbroken run."`
	LoadedTables map[string][]Span `json:"loaded_tables,omitempty" doc:"With several tables, the days of each. A day is in loaded if any table has it."`
	Engine       Engine            `json:"engine,omitempty" enum:"lanes,rows" doc:"How its cohort queries run. Row by row, they need a delay."`
	HasShapes    bool              `json:"has_shapes,omitempty" doc:"It was created by release 0.6.0 or later, or has paid for lanes. Its jobs leave 2% of their charge unused."`

	MaxLoss trim.Bound `json:"max_loss,omitempty" doc:"The percentage of a year's rows that loading may have dropped or clamped. Absent if some loaded day was not measured."`
}

// SchemaUpdate says what an update of a dataset's schema changed.
type SchemaUpdate struct {
	Name    string   `json:"name"`
	Changes []string `json:"changes" doc:"A sentence for each change that a query can see. Empty if the dataset already had them all."`
}

// Span is a range of days, both ends included.
type Span struct {
	From day.Day `json:"from"`
	To   day.Day `json:"to"`
}

// Days returns s as a range.
func (s Span) Days() day.Range { return day.Range{First: s.From, Last: s.To} }

// DatasetList holds every dataset.
type DatasetList struct {
	Datasets []Dataset `json:"datasets"`
}

// Policy holds a steward's choices for a dataset. Nothing in it can raise a cap.
type Policy struct {
	Policy       string                 `json:"policy"`
	Parameter    uint32                 `json:"parameter" doc:"N for dpf-n, or the days of unlocking for dpf-t and dpack. 0 is the policy's default."`
	Unlock       schema.Unlock          `json:"unlock" enum:"paced,immediate"`
	HorizonDays  uint32                 `json:"horizon_days" doc:"The age by which a block's surplus is unlocked."`
	DaySeconds   uint32                 `json:"day_seconds" doc:"How long the scheduler takes a day to be. Only replays shorten it."`
	Reuse        string                 `json:"reuse" enum:"anyone,own,off" doc:"Whose earlier answers may be given again, free."`
	Weights      map[string]float64     `json:"weights" doc:"By analyst. Everyone else has 1."`
	Limits       map[string]privacy.Rho `json:"limits" doc:"By analyst: the most that they may spend on one block."`
	DefaultLimit *privacy.Rho           `json:"default_limit" doc:"The limit of every analyst not in limits, or null if they have none."`
}

// PolicyChange alters the fields of a Policy that it names.
type PolicyChange struct {
	Policy             *string                 `json:"policy,omitempty"`
	Parameter          *uint32                 `json:"parameter,omitempty"`
	Unlock             *schema.Unlock          `json:"unlock,omitempty" enum:"paced,immediate"`
	HorizonDays        *uint32                 `json:"horizon_days,omitempty"`
	DaySeconds         *uint32                 `json:"day_seconds,omitempty"`
	Reuse              *string                 `json:"reuse,omitempty" enum:"anyone,own,off"`
	Weights            map[string]*float64     `json:"weights,omitempty" doc:"null removes an analyst's weight."`
	Limits             map[string]*privacy.Rho `json:"limits,omitempty" doc:"null removes an analyst's limit."`
	DefaultLimit       *privacy.Rho            `json:"default_limit,omitempty" doc:"0 lets those analysts spend nothing."`
	RemoveDefaultLimit bool                    `json:"remove_default_limit,omitempty"`
}

// EarlyUnlock opens part of the cap of some blocks now. It cannot be undone.
type EarlyUnlock struct {
	From     *day.Day `json:"from"`
	To       *day.Day `json:"to"`
	Fraction float64  `json:"fraction" doc:"Each block is unlocked to at least this part of its cap: above 0, and at most 1."`
}
