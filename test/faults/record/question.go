package record

import (
	"encoding/json"
	"fmt"

	"ration/client"
)

// Groups are the values of the column that every job groups by.
var Groups = [...]string{"a", "b", "c"}

const (
	// MaxAmount bounds the column that every job sums.
	MaxAmount = 1000
	// BandWidth divides the amounts into bands. Jobs on different bands have disjoint slices.
	BandWidth = 250
	// Unit is a cost of ρ = 1.
	Unit client.Rho = 1e12
	// LeastCost makes a count exact, but for a chance of 2e^-50, and leaves a sum
	// with noise of σ ≤ 100. So counts show a wrong scan, and sums a second draw.
	LeastCost = 100 * Unit
)

// Cell says how many rows a day has in a group, and the amount in each of them.
// Loading a day again with another generation gives it other rows.
func Cell(day client.Day, generation, group int) (rows, amount int) {
	mixed := uint64(int(day)*64+generation*len(Groups)+group) * 0x9e3779b97f4a7c15
	mixed = (mixed ^ mixed>>31) * 0xbf58476d1ce4e5b9
	return 1 + int(mixed>>48%3), int(mixed >> 20 % (MaxAmount + 1))
}

// Request asks for each group's count and sum, of the rows with at least some amount.
type Request struct {
	Dataset         string       `json:"dataset"`
	Days            client.Range `json:"days"`
	LeastAmount     int          `json:"least_amount"`
	OneBand         bool         `json:"one_band,omitempty"` // leaves out the amounts past BandWidth of them
	Cost            client.Rho   `json:"cost"`
	PatienceSeconds float64      `json:"patience_seconds"`
	Reuse           bool         `json:"reuse"`
}

// MostAmount returns the largest amount of a row that counts.
func (r Request) MostAmount() int {
	if r.OneBand {
		return r.LeastAmount + BandWidth - 1
	}
	return MaxAmount
}

// Body returns the request as the API takes it.
func (r Request) Body() []byte {
	body, _ := json.Marshal(client.JobRequest{ // these fields always encode
		SQL:  fmt.Sprintf("SELECT kind, COUNT(*), SUM(amount) FROM %s WHERE amount BETWEEN %d AND %d GROUP BY kind", r.Dataset, r.LeastAmount, r.MostAmount()),
		From: r.Days.First, To: r.Days.Last, Rho: json.Number(r.Cost.String()), Patience: &r.PatienceSeconds, Reuse: &r.Reuse,
	})
	return body
}

// Fits reports whether the request fits what is unlocked, unheld and unspent in
// these balances, which must include its days.
func (r Request) Fits(blocks []client.Block) bool {
	fitting := 0
	for _, block := range blocks {
		if r.Days.Contains(block.Day) && r.Cost <= block.Unlocked-block.Held-block.Spent {
			fitting++
		}
	}
	return fitting == r.Days.Len()
}

// RunDays is how many days in a row belong to one ledger shard.
const RunDays = 28

// Shard returns the shard that meters a day after 1969, by the documented rule.
func Shard(day client.Day, shards int) int { return int(day) / RunDays % shards }
