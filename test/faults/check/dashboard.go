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
	nights    []record.Event            // in order; they never overlap in time
	tries     map[string][]record.Event // by job
	purchases map[string]purchase       // by job
}

// purchase is what a receipt says of a job that bought the shared table.
type purchase struct {
	Release struct {
		From client.Day
		Cost string
	}
	Request struct{ Load string }
}

func (c *checker) takeDashboard(event record.Event) error {
	switch d := &c.dashboard; {
	case event.Kind == record.Night:
		d.nights = append(d.nights, event)
	case event.Kind == record.Report:
		d.tries[event.ID] = append(d.tries[event.ID], event)
	case event.Kind == record.Purchase:
		var reply struct{ Receipt purchase }
		err := json.Unmarshal(event.Body, &reply)
		d.purchases[event.ID] = reply.Receipt
		return err
	case event.Status == http.StatusOK:
		var budget client.Budget
		if err := json.Unmarshal(event.Body, &budget); err != nil {
			return err
		}
		for _, block := range budget.Blocks {
			c.checkPurchases(block)
		}
	}
	return nil
}

// checkPurchases requires a day's spend to be exactly that of its purchases, each in full and for a load of its own.
func (c *checker) checkPurchases(block client.Block) {
	loads, boughtFor := 0, map[string]bool{}
	for _, night := range c.dashboard.nights {
		if night.Days.Contains(block.Day) {
			loads += night.Tries
		}
	}
	for id, p := range c.dashboard.purchases {
		if p.Release.From != block.Day {
			continue
		}
		if boughtFor[p.Request.Load] || p.Release.Cost != record.SharedCost.String() {
			c.violate("purchase_not_charged_once", "%s is not the one whole purchase for its load: %+v", id, p)
		}
		boughtFor[p.Request.Load] = true
	}
	if count := len(boughtFor); count == 0 || count > loads || block.Spent != record.SharedCost*client.Rho(count) {
		c.violate("purchase_not_charged_once", "%s has spent %s on %d purchases, after up to %d loads", block.Day, block.Spent, count, loads)
	}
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
