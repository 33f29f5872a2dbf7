// Package check tests a record against the promises. It sees only what clients
// sent and got, and when faults began and ended.
//
// Requests overlap, so a rule compares two only if one ended before the other began.
package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"net/http"
	"slices"
	"time"

	"ration/client"
	"ration/test/faults/record"
)

const (
	holdLimit     = 30 * time.Second
	progressLimit = 5 * time.Minute
	never         = time.Duration(math.MaxInt64)
)

type checker struct {
	report   Report
	layouts  []record.Event // in order
	datasets map[string]*dataset
	jobs     map[[2]string]*job
	faults   []record.Event
	splits   []record.Event
	holds    []record.Event
	appends  []record.Event // that no tally has covered yet
	calm     time.Duration
	began    time.Time

	dashboard dashboard

	revocations map[string][]record.Event // by analyst
	denials     []record.Event            // of a token
}

type dataset struct {
	limit    client.Rho
	loads    []record.Event // in order; they never overlap in time
	baits    []record.Event
	limits   map[string]record.Event // by analyst
	readings []reading
	closing  *reading
	jobs     []*job
}

// Events checks a whole record.
func Events(events iter.Seq2[record.Event, error]) (Report, error) {
	c := &checker{
		report: newReport(), datasets: map[string]*dataset{}, jobs: map[[2]string]*job{}, calm: never,
		revocations: map[string][]record.Event{}, dashboard: dashboard{tries: map[string][]record.Event{}, purchases: map[string]purchase{}},
	}
	for event, err := range events {
		if err == nil {
			err = c.take(event)
		}
		if err != nil {
			return Report{}, err
		}
	}
	if c.calm == never {
		c.violate("unsettled", "the record ends before the run did")
	}
	if len(c.appends) > 0 {
		c.violate("unsettled", "the appended rows were never counted")
	}
	for _, j := range c.jobs {
		if j.request != nil {
			d := c.datasets[j.request.Dataset]
			d.jobs = append(d.jobs, j)
			c.checkHistory(j, d)
		}
	}
	for name, d := range c.datasets {
		slices.SortFunc(d.readings, func(a, b reading) int { return cmp.Compare(a.start, b.start) })
		c.orderCharges(name, d)
		c.checkAnswers(d)
		c.checkRevokedJobs(d)
		c.checkLimits(name, d)
		c.checkBalances(name, d)
		c.checkClosing(name, d)
		c.checkBaits(name, d)
		c.checkProgress(name, d)
	}
	c.checkDashboard()
	c.checkDoubts()
	c.checkDenials()
	return c.report, nil
}

func (c *checker) take(event record.Event) error {
	if event.Kind == record.Night || event.Kind == record.Report || event.Kind == record.Purchase || event.Kind == record.SharedSpend {
		return c.takeDashboard(event)
	}
	name := event.Dataset
	if event.Request != nil {
		name = event.Request.Dataset
	}
	d := c.datasets[name]
	if d == nil && name != "" && event.Kind != record.Dataset {
		return fmt.Errorf("the record uses the dataset %s before it is created", name)
	}
	if event.Status >= http.StatusMultipleChoices || event.Status == http.StatusAccepted {
		c.checkReason(event)
	}
	switch event.Kind {
	case record.Layout:
		c.layouts, c.began = append(c.layouts, event), event.Began
	case record.Dataset:
		c.datasets[name] = &dataset{limit: event.Cap, limits: map[string]record.Event{}}
	case record.Revocation:
		c.takeRevocation(event)
	case record.Late:
		c.takeLate(event)
	case record.Append:
		c.appends = append(c.appends, event)
	case record.Tally:
		return c.checkAppends(event)
	case record.Limit:
		d.limits[event.Analyst] = event
	case record.Load:
		if event.Version == 0 && len(d.loads) > 0 { // it is unconfirmed, but any later version of the data must be its own
			event.Version = d.loads[len(d.loads)-1].Version + 1
		}
		d.loads = append(d.loads, event)
		c.report.Counts["loads"]++
	case record.Job:
		c.takeExchange(event)
	case record.Balance, record.Closing:
		return c.takeReading(event, d)
	case record.Holds:
		c.holds = append(c.holds, event)
	case record.Bait:
		d.baits = append(d.baits, event)
	case record.Fault:
		c.faults = append(c.faults, event)
		c.report.Faults[event.Name]++
	case record.Split:
		c.splits = append(c.splits, event)
	case record.Calm:
		c.calm = event.Start
	case record.Problem:
		c.violate("problem", "at %v: %s", event.End, event.Error)
	}
	return nil
}

// checkReason requires a wait, a refusal or an outage to be explained.
func (c *checker) checkReason(event record.Event) {
	var reply struct{ Reason client.Reason }
	if json.Unmarshal(event.Body, &reply) != nil || reply.Reason.Code == "" || reply.Reason.Message == "" {
		c.violate("no_reason", "at %v node %d replied %d to %s %s: %s%s", event.End, event.Node, event.Status, event.Kind, event.ID, event.Body, event.Error)
	}
	c.report.Reasons[reply.Reason.Code]++
}

func (c *checker) violate(rule, format string, arguments ...any) {
	c.report.violate(rule, fmt.Sprintf(format, arguments...))
}
