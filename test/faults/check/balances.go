package check

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"ration/client"
	"ration/test/faults/record"
)

// reading is a balance that a node gave.
type reading struct {
	start, end time.Duration
	blocks     []client.Block
}

func (r reading) holds() bool {
	return slices.ContainsFunc(r.blocks, func(block client.Block) bool { return block.Held != 0 })
}

func (c *checker) takeReading(event record.Event, d *dataset) error {
	if event.Status != http.StatusOK {
		return nil
	}
	var budget client.Budget
	if err := json.Unmarshal(event.Body, &budget); err != nil {
		return err
	}
	r := reading{event.Start, event.End, budget.Blocks}
	d.readings = append(d.readings, r)
	if event.Kind == record.Closing {
		d.closing = &r
	}
	c.report.Counts["balances"]++
	return nil
}

// tally adds up, by day, the charges of the jobs whose moment has passed.
type tally struct {
	*dataset
	jobs   []*job // still to come, in order
	moment func(*job) time.Duration
	byDay  map[client.Day]daySpend
}

func newTally(d *dataset, moment func(*job) time.Duration) *tally {
	jobs := slices.DeleteFunc(slices.Clone(d.jobs), func(j *job) bool { return j.answer == nil })
	slices.SortFunc(jobs, func(a, b *job) int { return cmp.Compare(moment(a), moment(b)) })
	return &tally{d, jobs, moment, map[client.Day]daySpend{}}
}

func (t *tally) advance(now time.Duration) {
	for ; len(t.jobs) > 0 && t.moment(t.jobs[0]) < now; t.jobs = t.jobs[1:] {
		t.charge(t.byDay, t.jobs[0])
	}
}

// checkBalances is promises 1 and 3 at every reading: a block is within its cap,
// covers every answer released before, and has spent nothing that no answer explains.
func (c *checker) checkBalances(name string, d *dataset) {
	byEnd := slices.SortedFunc(slices.Values(d.readings), func(a, b reading) int { return cmp.Compare(a.end, b.end) })
	released, earlier, spentBefore := newTally(d, func(j *job) time.Duration { return j.final.end }), byEnd, map[client.Day]client.Rho{}
	for _, r := range d.readings {
		released.advance(r.start)
		for ; len(earlier) > 0 && earlier[0].end < r.start; earlier = earlier[1:] {
			for _, block := range earlier[0].blocks {
				spentBefore[block.Day] = max(spentBefore[block.Day], block.Spent)
			}
		}
		for _, b := range r.blocks {
			switch {
			case b.Held < 0 || b.Held+b.Spent > b.Unlocked || b.Unlocked > b.Cap || b.Cap != d.limit:
				c.violate("over_cap", "%s at %v: %+v, with a cap of %s", name, r.end, b, d.limit)
			case b.Held+b.Spent < released.byDay[b.Day].total():
				c.violate("released_uncharged", "%s at %v: %+v, after answers that cost %s", name, r.end, b, released.byDay[b.Day].total())
			case b.Spent < spentBefore[b.Day]:
				c.violate("spend_fell", "%s at %v: %+v, after a spend of %s", name, r.end, b, spentBefore[b.Day])
			}
		}
	}
	asked := newTally(d, func(j *job) time.Duration { return j.sent })
	for _, r := range byEnd {
		asked.advance(r.end)
		for _, b := range r.blocks {
			if b.Spent > asked.byDay[b.Day].total() {
				c.violate("charged_unanswered", "%s at %v: %+v, and answers explain %s", name, r.end, b, asked.byDay[b.Day].total())
			}
		}
	}
}

// checkClosing is promise 2's all or nothing. With checkBalances, a closing
// balance that has every day and no hold equals the answers' charges to the last digit.
func (c *checker) checkClosing(name string, d *dataset) {
	if d.closing == nil || d.closing.holds() {
		c.violate("unsettled", "%s has no closing balance without holds", name)
		return
	}
	left := map[client.Day]client.Rho{}
	for _, block := range d.closing.blocks {
		left[block.Day] = block.Cap - block.Spent
		if left[block.Day] < 2*record.LeastCost {
			c.report.Counts["blocks spent to the cap"]++
		}
	}
	for _, load := range d.loads {
		for day := load.Days.First; day <= load.Days.Last && load.Error == ""; day++ {
			if _, ok := left[day]; !ok {
				c.violate("load_lost", "%s ends without %s", name, day)
			}
		}
	}
	all, onBase := newTally(d, func(j *job) time.Duration { return j.sent }), d.mostOnBase()
	all.advance(never)
	for _, j := range d.jobs {
		if j.final.state != refused {
			continue
		}
		short := false
		for day := j.request.Days.First; day <= j.request.Days.Last; day++ {
			short = short || left[day] < d.mostRise(all.byDay[day], day, j, onBase)
		}
		if !short {
			c.violate("wrong_refusal", "%s was %v, and fits %s even at the end", j.name, j.final, name)
		}
	}
}

// fits reports whether a job fits some balances, whole or by its slice. The tally must have every answer. Its counters
// are those of a balance that has all of its spend and no hold, since every job adds something to the base.
func (t *tally) fits(j *job, blocks []client.Block) bool {
	blocks, onBase := slices.Clone(blocks), t.mostOnBase()
	for i, b := range blocks {
		if spend := t.byDay[b.Day]; b.Held == 0 && b.Spent == spend.total() {
			blocks[i].Spent -= max(0, j.request.Cost-t.mostRise(spend, b.Day, j, onBase))
		}
	}
	return j.request.Fits(blocks)
}
