package bench

import (
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"time"
)

// Millis is a wait. It is infinite, and null in JSON, for a job with no answer.
type Millis float64

// MarshalJSON writes an infinite wait as null.
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(m)*100) / 100)
}

func (m Millis) String() string {
	if math.IsInf(float64(m), 1) {
		return "never"
	}
	return strconv.FormatFloat(float64(m), 'f', 1, 64)
}

// Waits sums up the waits of some jobs.
type Waits struct {
	Name     string `json:"name"`
	Jobs     int    `json:"jobs"`
	Answered int    `json:"answered"`
	P50      Millis `json:"p50_ms"`
	P99      Millis `json:"p99_ms"`
	P999     Millis `json:"p999_ms"`
	// Slowest is among the jobs that were answered.
	Slowest Millis `json:"slowest_ms"`
}

// Report says how the scored jobs of a trace fared.
type Report struct {
	Trace string `json:"trace"`
	// Rates are per second, from the first job's due time to the last one's
	// answer, so a cluster that falls behind shows a lower rate.
	Offered  float64 `json:"offered_per_second"`
	Answered float64 `json:"answered_per_second"`
	// Delivered counts the answers that arrived while the scored jobs were being
	// sent. In a short overload Answered is lower, by the time that the last take.
	Delivered float64        `json:"delivered_per_second"`
	Statuses  map[string]int `json:"statuses"`
	Queued    int            `json:"queued"`
	All       Waits          `json:"all"`
	// Narrow has the jobs of up to 90 days.
	Narrow   Waits   `json:"up_to_90_days"`
	ByWidth  []Waits `json:"by_width"`
	BySecond []Waits `json:"by_second"`
	// Others leaves out the analyst who sent the most jobs.
	Others Waits  `json:"without_busiest_analyst"`
	Checks Checks `json:"checks"`
}

var widths = []struct {
	name     string
	mostDays int
}{{"to 7 days", 7}, {"to 90 days", 90}, {"to a year", 366}, {"longer", math.MaxInt}}

func (r *replay) summarise() *Report {
	report := &Report{Trace: r.header.Name, Statuses: map[string]int{}}
	var all, others []Millis
	var bySecond [][]Millis
	byWidth := make([][]Millis, len(widths))
	var lastDue, lastAnswer time.Duration
	busiest := r.busiestAnalyst()
	for _, o := range r.outcomes {
		if o.At < r.header.Warmup {
			continue
		}
		wait := Millis(math.Inf(1))
		if lastDue = o.due(); o.answered() {
			wait, lastAnswer = Millis(o.took.Seconds()*1000), max(lastAnswer, o.due()+o.took)
		}
		report.Statuses[strconv.Itoa(o.reply.Status)]++
		if o.waited {
			report.Queued++
		}
		if all = append(all, wait); o.Analyst != busiest {
			others = append(others, wait)
		}
		class := 0
		for o.request.Days().Len() > widths[class].mostDays {
			class++
		}
		byWidth[class] = append(byWidth[class], wait)
		second := int(o.At - r.header.Warmup)
		bySecond = append(bySecond, make([][]Millis, max(0, second+1-len(bySecond)))...)
		bySecond[second] = append(bySecond[second], wait)
	}
	report.All, report.Others = summariseWaits("all", all), summariseWaits("without the busiest analyst", others)
	report.Narrow = summariseWaits("all up to 90 days", slices.Concat(byWidth[:2]...))
	for class, waits := range byWidth {
		if len(waits) > 0 {
			report.ByWidth = append(report.ByWidth, summariseWaits(widths[class].name, waits))
		}
	}
	for second, waits := range bySecond {
		report.BySecond = append(report.BySecond, summariseWaits("second "+strconv.Itoa(second), waits))
	}
	if seconds := lastDue.Seconds() - r.header.Warmup; seconds > 0 {
		report.Offered = float64(report.All.Jobs) / seconds
		report.Answered = float64(report.All.Answered) / max(seconds, lastAnswer.Seconds()-r.header.Warmup)
		for _, o := range r.outcomes {
			if at := o.due() + o.took; o.answered() && at.Seconds() >= r.header.Warmup && at <= lastDue {
				report.Delivered += 1 / seconds
			}
		}
	}
	return report
}

func (r *replay) busiestAnalyst() (busiest string) {
	jobs := map[string]int{}
	for _, o := range r.outcomes {
		if jobs[o.Analyst]++; jobs[o.Analyst] > jobs[busiest] {
			busiest = o.Analyst
		}
	}
	return busiest
}

func summariseWaits(name string, waits []Millis) Waits {
	summary := Waits{Name: name, Jobs: len(waits)}
	if len(waits) == 0 {
		return summary
	}
	slices.Sort(waits)
	rank := func(share float64) Millis { return waits[int(math.Ceil(share*float64(len(waits))))-1] }
	summary.P50, summary.P99, summary.P999 = rank(0.5), rank(0.99), rank(0.999)
	if summary.Answered, _ = slices.BinarySearch(waits, Millis(math.Inf(1))); summary.Answered > 0 {
		summary.Slowest = waits[summary.Answered-1]
	}
	return summary
}
