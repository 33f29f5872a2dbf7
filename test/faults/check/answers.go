package check

import (
	"encoding/json"
	"slices"
	"time"

	"ration/client"
	"ration/test/faults/record"
)

// sumTolerance is ten times the largest σ of a sum.
const sumTolerance = record.MaxAmount

type table [len(record.Groups)]struct{ count, sum int }

type answer struct {
	days    client.Range
	values  table
	charged client.Rho
	reused  bool
	place   place

	slice       receiptSlice
	dataVersion uint64
}

// place is where a receipt puts its charge in its home's log, counting from 1.
type place struct{ Shard, Charges int }

func (c *checker) parseAnswer(j *job, event record.Event) *answer {
	var reply struct {
		From, To client.Day
		Rows     [][3]any
		Charged  client.Rho
		Reused   bool
		Receipt  struct {
			Charge  place
			Release struct {
				Slice       receiptSlice
				DataVersion uint64 `json:"data_version"`
			}
		}
	}
	err := json.Unmarshal(event.Body, &reply)
	a := &answer{days: client.Range{First: reply.From, Last: reply.To}, charged: reply.Charged, reused: reply.Reused}
	a.place, a.slice, a.dataVersion = reply.Receipt.Charge, reply.Receipt.Release.Slice, reply.Receipt.Release.DataVersion
	valid := err == nil && len(reply.Rows) == len(a.values)
	for group := 0; valid && group < len(a.values); group++ {
		count, _ := reply.Rows[group][1].(float64)
		sum, _ := reply.Rows[group][2].(float64)
		valid = reply.Rows[group][0] == record.Groups[group]
		a.values[group].count, a.values[group].sum = int(count), int(sum)
	}
	if !valid {
		c.violate("bad_reply", "%s has an answer of the wrong shape: %s", j.name, event.Body)
	}
	return a
}

// checkAnswers requires each answer to be right, and to be paid for by its own job or an earlier one.
func (c *checker) checkAnswers(d *dataset) {
	type release struct {
		days                    client.Range
		leastAmount, mostAmount int
		values                  table
	}
	paid := map[release]client.Rho{}
	for _, j := range d.jobs {
		if a := j.answer; a != nil {
			key := release{a.days, j.request.LeastAmount, j.request.MostAmount(), a.values}
			paid[key] = max(paid[key], a.charged)
		}
	}
	for _, j := range d.jobs {
		a, request := j.answer, j.request
		switch {
		case a == nil:
			continue
		case a.days != request.Days || !a.reused && a.charged != request.Cost || a.reused && (a.charged != 0 || !request.Reuse):
			c.violate("wrong_charge", "%s asked for %+v, and was charged %s on %s", j.name, *request, a.charged, a.days)
		case !a.slice.isRightFor(request) || !a.reused && a.slice.Cost >= a.charged: // a reused answer has the slice of the job that paid
			c.violate("wrong_charge", "%s asked for %+v, and was charged on the slice %+v", j.name, *request, a.slice)
		case a.reused && paid[release{a.days, request.LeastAmount, request.MostAmount(), a.values}] < request.Cost:
			c.violate("free_answer", "%s reused a release that no job paid as much for", j.name)
		case a.reused:
			c.report.Counts["answered by reuse"]++
		}
		if d.abandonedAndReplaced(j) {
			c.report.Counts["first read after their rows were replaced"]++
		}
		if !d.couldGive(j) {
			c.violate("wrong_value", "%s asked at %v for %+v, and got %v; the newest rows give %v", j.name, j.sent, *request, a.values, truth(*request, d.loads))
		}
	}
}

// abandonedAndReplaced reports whether nobody had a job's answer until other rows were loaded over its own.
func (d *dataset) abandonedAndReplaced(j *job) bool {
	last := d.loads[len(d.loads)-1]
	return last.End < j.final.start && !near(j.answer.values, truth(*j.request, d.loads))
}

// couldGive reports whether a job's answer is right for the data as it stood at some
// moment when the job can have been decided. A load changes all of its days at once.
func (d *dataset) couldGive(j *job) bool {
	for n := len(d.loads); n > 0; n-- {
		load := d.loads[n-1]
		if load.Start < j.decidedBy && near(j.answer.values, truth(*j.request, d.loads[:n])) {
			return true
		}
		if load.Ready && load.End < j.openAt && load.Days.Intersect(j.request.Days).Len() > 0 {
			break
		}
	}
	return false
}

func near(got, want table) bool {
	for group := range got {
		if got[group].count != want[group].count || max(got[group].sum-want[group].sum, want[group].sum-got[group].sum) > sumTolerance {
			return false
		}
	}
	return true
}

func truth(request record.Request, loads []record.Event) (values table) {
	generations := make([]int, request.Days.Len())
	for i := range loads {
		for day := max(loads[i].Days.First, request.Days.First); day <= min(loads[i].Days.Last, request.Days.Last); day++ {
			generations[day-request.Days.First] = loads[i].Generation
		}
	}
	for offset, generation := range generations {
		for group := range values {
			if rows, amount := record.Cell(request.Days.First+client.Day(offset), generation, group); request.LeastAmount <= amount && amount <= request.MostAmount() {
				values[group].count += rows
				values[group].sum += rows * amount
			}
		}
	}
	return values
}

// isReady reports whether, by some time, the ledger was confirmed to have opened a day.
func (d *dataset) isReady(day client.Day, by time.Duration) bool {
	return slices.ContainsFunc(d.loads, func(load record.Event) bool { return load.Ready && load.End < by && load.Days.Contains(day) })
}
