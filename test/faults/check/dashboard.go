package check

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"ration/client"
	"ration/test/faults/record"
)

// dashboard has the events of the dataset that only a shared table answers.
type dashboard struct {
	nights []record.Event            // in order; they never overlap in time
	tries  map[string][]record.Event // by job
}

// takeDashboard requires each day to have paid for its shared table, and at most once for each load.
func (c *checker) takeDashboard(event record.Event) error {
	switch d := &c.dashboard; {
	case event.Kind == record.Night:
		d.nights = append(d.nights, event)
	case event.Kind == record.Report:
		d.tries[event.ID] = append(d.tries[event.ID], event)
	case event.Status == http.StatusOK:
		var budget client.Budget
		if err := json.Unmarshal(event.Body, &budget); err != nil {
			return err
		}
		for _, block := range budget.Blocks {
			loads := 0
			for _, night := range d.nights {
				if night.Days.Contains(block.Day) {
					loads += night.Tries
				}
			}
			if block.Spent == 0 || block.Spent > record.SharedCost*client.Rho(loads) {
				c.violate("purchase_not_charged_once", "%s has spent %s after up to %d loads", block.Day, block.Spent, loads)
			}
		}
	}
	return nil
}

// checkDashboard requires each answer to be free, the same on a retry, and right for a night that it can have seen.
func (c *checker) checkDashboard() {
	for id, tries := range c.dashboard.tries {
		sent := tries[0].Start
		tries = slices.DeleteFunc(tries, func(try record.Event) bool { return try.Status != http.StatusOK })
		if len(tries) == 0 {
			continue
		}
		c.report.Counts["answered from shared tables"]++
		var reply struct {
			Rows    [][2]any
			Charged client.Rho
		}
		switch first := tries[0]; {
		case !bytes.Equal(first.Body, tries[len(tries)-1].Body):
			c.violate("retry_differs", "%s got %s, and then %s", id, first.Body, tries[len(tries)-1].Body)
		case json.Unmarshal(first.Body, &reply) != nil || reply.Charged != 0 || !c.dashboard.couldGive(reply.Rows, first, sent):
			c.violate("wrong_shared_answer", "%s was sent at %v, and got %s", id, sent, first.Body)
		}
	}
}

func (d *dashboard) couldGive(rows [][2]any, try record.Event, sent time.Duration) bool {
	for n := len(d.nights); n > 0; n-- {
		night, right := d.nights[n-1], len(rows) == try.Days.Len()
		for i, row := range rows {
			right = right && row[1] == float64(record.DashboardRows(d.nights[:n], try.Days.First+client.Day(i)))
		}
		if right && night.Start < try.End {
			return true
		}
		if night.Ready && night.End < sent {
			break
		}
	}
	return false
}
