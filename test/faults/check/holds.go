package check

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"ration/client"
	"ration/test/faults/record"
)

// checkBaits bounds the holds that each strike abandoned: they began no sooner
// than the bait, and were over by the first balance that showed none.
func (c *checker) checkBaits(name string, d *dataset) {
	for _, bait := range d.baits {
		freed, seen := never, false
		for _, r := range d.readings {
			if r.start >= bait.End && r.start < freed {
				if r.holds() {
					seen = true
				} else {
					freed = min(freed, r.end)
				}
			}
		}
		c.report.Counts["strikes at a home"]++
		if seen {
			c.report.Counts["strikes whose holds outlasted a read"]++
		}
		c.checkHold(name, bait.Start, freed, nil) // a balance needs every shard, so the end may have been hidden
		for _, r := range d.readings {
			if r.start >= bait.End && r.start < freed {
				c.checkHoldsShown(name, d, bait.Start, r)
			}
		}
	}
	for _, r := range d.readings {
		if r.start-holdLimit > c.calm && r.holds() && !slices.ContainsFunc(d.jobs, func(j *job) bool { return j.answer != nil && j.final.end > r.start }) {
			c.violate("hold_outlived", "%s has holds at %v, and the faults ended at %v", name, r.start, c.calm)
		}
	}
}

// checkHoldsShown checks the holds that a balance still showed, each against its own two shards.
func (c *checker) checkHoldsShown(name string, d *dataset, from time.Duration, r reading) {
	shards := len(c.layouts[0].Members)
	home, holders := record.Shard(d.loads[0].Days.Last, shards), map[int]bool{}
	for _, block := range r.blocks {
		if block.Held != 0 {
			holders[record.Shard(block.Day, shards)] = true
		}
	}
	for holder := range holders {
		c.checkHold(name, from, r.start, []int{home, holder})
	}
}

// checkDoubts follows each hold that the cluster listed as in doubt, from its
// first listing to its last.
func (c *checker) checkDoubts() {
	lives := map[client.Hold][2]time.Duration{}
	for _, event := range c.holds {
		var listed client.Holds
		if event.Status != http.StatusOK || json.Unmarshal(event.Body, &listed) != nil {
			continue
		}
		for _, hold := range listed.Holds {
			born := min(hold.Since.Sub(c.began), event.End)
			lives[hold] = [2]time.Duration{born, max(lives[hold][1], born, event.Start)}
		}
	}
	for hold, life := range lives {
		c.report.Counts["holds in doubt"]++
		c.checkHold(hold.Dataset, life[0], life[1], []int{hold.Home, hold.Shard})
	}
}

// checkHold is promise 2. The clock starts again whenever one of some shards regains its majority,
// or any if they are nil. A hold can't end while its home or its holder has none.
func (c *checker) checkHold(dataset string, from, to time.Duration, shards []int) {
	since := from
	if len(c.faults) == 0 { // they came from elsewhere, and any of them may have cost a majority
		since = max(from, min(to, c.calm))
	}
	for _, fault := range c.faults {
		if moment := min(fault.End, to); moment > since && fault.Start < to && c.lacksMajority(moment, shards) {
			since = moment
		}
	}
	c.report.LongestHold, c.report.LongestHoldWithMajority = max(c.report.LongestHold, to-from), max(c.report.LongestHoldWithMajority, to-since)
	if to-since > holdLimit {
		c.violate("hold_outlived", "a hold on %s lasted from %v to %v, with its majorities there from %v", dataset, from, to, since)
	}
}

func (c *checker) lacksMajority(moment time.Duration, shards []int) bool {
	disturbed := map[int]bool{}
	for _, fault := range c.faults {
		for _, node := range fault.Nodes {
			disturbed[node] = disturbed[node] || fault.Start <= moment && moment <= fault.End
		}
	}
	var groups [][]int
	for _, layout := range c.layoutsDuring(moment, moment) {
		for shard, members := range layout.Members {
			if shards == nil || slices.Contains(shards, shard) {
				groups = append(groups, members)
			}
		}
	}
	return slices.ContainsFunc(groups, func(members []int) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(members), func(node int) bool { return disturbed[node] })) <= len(members)
	})
}
