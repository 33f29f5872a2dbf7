package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/test/faults/record"
)

const (
	cost  = record.LeastCost
	limit = 3 * cost
)

// days are the last of shard 0 and the first of shard 1.
var days = client.Range{First: 700*record.RunDays + 27, Last: 700*record.RunDays + 28}

// story is a record whose events have names, so that a test can doctor them.
type story map[string]*record.Event

func at(second int, event record.Event) *record.Event {
	event.Start = time.Duration(second) * time.Second
	event.End = event.Start + time.Second/2
	return &event
}

func request(price client.Rho) *record.Request {
	return &record.Request{Dataset: "d", Days: days, Cost: price, PatienceSeconds: 10, Reuse: true}
}

func exchange(second int, id string, request *record.Request, status int, body string) *record.Event {
	method := "GET"
	if request != nil {
		method = "PUT"
	}
	return at(second, record.Event{Kind: record.Job, Node: 1, Method: method, Analyst: "a", ID: id, Request: request, Status: status, Body: []byte(body)})
}

// answerBody adds up the rows itself, so that the checker's sums are tested too.
func answerBody(id string, generation, noise int, charged client.Rho) string {
	var rows []string
	for group, name := range record.Groups {
		first, firstAmount := record.Cell(days.First, generation, group)
		last, lastAmount := record.Cell(days.Last, generation, group)
		rows = append(rows, fmt.Sprintf(`[%q,%d,%d]`, name, first+last, first*firstAmount+last*lastAmount+noise))
	}
	return fmt.Sprintf(`{"id":%q,"state":"answered","from":"%s","to":"%s","rows":[%s],"charged":%s,"reused":%t}`,
		id, days.First, days.Last, strings.Join(rows, ","), charged, charged == 0)
}

func reasonBody(id, state, code string) string {
	return fmt.Sprintf(`{"id":%q,"state":%q,"reason":{"code":%q,"message":"why"}}`, id, state, code)
}

func balance(second int, kind record.Kind, held, firstSpent, lastSpent client.Rho) *record.Event {
	body, _ := json.Marshal(client.Budget{Blocks: []client.Block{
		{Day: days.First, Cap: limit, Unlocked: limit, Held: held, Spent: firstSpent},
		{Day: days.Last, Cap: limit, Unlocked: limit, Spent: lastSpent},
	}})
	return at(second, record.Event{Kind: kind, Dataset: "d", Status: 200, Body: body})
}

func doubt(second int) *record.Event {
	body, _ := json.Marshal(client.Holds{Holds: []client.Hold{{Dataset: "d", Since: time.Unix(20, 0).UTC()}}})
	return at(second, record.Event{Kind: record.Holds, Status: 200, Body: body})
}

func lasting(from, to int, kind record.Kind, nodes ...int) *record.Event {
	return &record.Event{Kind: kind, Nodes: nodes, Start: time.Duration(from) * time.Second, End: time.Duration(to) * time.Second}
}

func honest() story {
	cancel := exchange(13, "waits", nil, 200, reasonBody("waits", cancelled, "cancelled"))
	cancel.Method = "DELETE"
	return story{
		"layout":   at(0, record.Event{Kind: record.Layout, Members: [][]int{{1, 2, 3}, {1, 4, 5}}, Began: time.Unix(0, 0)}),
		"dataset":  at(1, record.Event{Kind: record.Dataset, Dataset: "d", Cap: limit}),
		"load":     at(2, record.Event{Kind: record.Load, Dataset: "d", Days: days, Ready: true}),
		"reload":   at(3, record.Event{Kind: record.Load, Dataset: "d", Days: days, Generation: 1, Ready: true}),
		"outage":   exchange(4, "paid", request(cost), 503, reasonBody("", "unavailable", "no_majority")),
		"unknown":  exchange(5, "paid", nil, 404, reasonBody("", refused, "unknown_job")),
		"paid":     exchange(6, "paid", request(cost), 200, answerBody("paid", 1, 7, cost)),
		"conflict": exchange(7, "paid", request(2*cost), 409, reasonBody("", refused, "id_reused")),
		"held":     balance(8, record.Balance, cost, 0, cost),
		"spent":    balance(9, record.Balance, 0, cost, cost),
		"reused":   exchange(10, "reused", request(cost), 200, answerBody("reused", 1, 7, 0)),
		"refused":  exchange(11, "large", request(limit), 422, reasonBody("large", refused, "budget_exhausted")),
		"waits":    exchange(12, "waits", request(2*cost), 202, reasonBody("waits", waiting, "budget_held")),
		"cancel":   cancel,
		"fault":    lasting(19, 22, record.Fault, 1),
		"doubt":    doubt(21),
		"calm":     at(100, record.Event{Kind: record.Calm}),

		"paid again":      exchange(101, "paid", nil, 200, answerBody("paid", 1, 7, cost)),
		"reused again":    exchange(101, "reused", nil, 200, answerBody("reused", 1, 7, 0)),
		"refused again":   exchange(101, "large", nil, 422, reasonBody("large", refused, "budget_exhausted")),
		"cancelled again": exchange(101, "waits", nil, 410, reasonBody("waits", cancelled, "cancelled")),
		"closing":         balance(102, record.Closing, 0, cost, cost),
	}
}

func (s story) reply(status int, body string, names ...string) {
	for _, name := range names {
		s[name].Status, s[name].Body = status, []byte(body)
	}
}

// appended adds a confirmed append and an unconfirmed one, and the count of their rows.
func (s story) appended(counts string) {
	s["append"] = at(40, record.Event{Kind: record.Append})
	s["failed append"] = at(41, record.Event{Kind: record.Append, Generation: 1, Error: "unknown"})
	s["tally"] = at(103, record.Event{Kind: record.Tally, Body: []byte(counts)})
}

func (s story) broken(t *testing.T) []string {
	report, err := Events(func(yield func(record.Event, error) bool) {
		for _, event := range slices.SortedFunc(maps.Values(s), func(a, b *record.Event) int { return cmp.Compare(a.End, b.End) }) {
			yield(*event, nil)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Log(report)
	return slices.Sorted(maps.Keys(report.Violations))
}

func TestDoctoredRecordsBreakExactlyTheirRule(t *testing.T) {
	bait := func(s story, freed int) {
		s["bait"] = at(30, record.Event{Kind: record.Bait, Dataset: "d"})
		s["baited"], s["freed"] = balance(freed-1, record.Balance, cost, cost, cost), balance(freed, record.Balance, 0, cost, cost)
	}
	for _, test := range []struct {
		name, rules string
		doctor      func(story)
	}{
		{"nothing", "", func(story) {}},
		{"a block over its cap", "over_cap", func(s story) { s["spent"] = balance(9, record.Balance, limit, cost, cost) }},
		{"a charge lost on one block", "released_uncharged", func(s story) {
			delete(s, "spent")
			s["closing"] = balance(102, record.Closing, 0, 0, cost)
		}},
		{"a charge lowered by the last digit", "released_uncharged", func(s story) { s["held"] = balance(8, record.Balance, cost, 0, cost-1) }},
		{"a charge doubled", "charged_unanswered", func(s story) { s["closing"] = balance(102, record.Closing, 0, cost, 2*cost) }},
		{"a spend that turns back into a hold", "spend_fell", func(s story) { s["back"] = balance(10, record.Balance, cost, 0, cost) }},
		{"a retry with new noise", "retry_differs", func(s story) { s.reply(200, answerBody("paid", 1, 8, cost), "paid again") }},
		{"an answered job forgotten", "job_lost", func(s story) { s.reply(404, reasonBody("", refused, "unknown_job"), "paid again") }},
		{"an answered job that waits", "final_state_changed", func(s story) { s.reply(202, reasonBody("paid", waiting, "budget_held"), "paid again") }},
		{"a cancelled job that expires", "final_state_changed", func(s story) { s.reply(410, reasonBody("waits", expired, "expired"), "cancelled again") }},
		{"a job that nobody cancelled", "ended_early", func(s story) { delete(s, "cancel") }},
		{"a job that expires too soon", "ended_early", func(s story) { s.reply(410, reasonBody("waits", expired, "expired"), "cancel", "cancelled again") }},
		{"a second request under one ID", "id_reused", func(s story) { s.reply(200, answerBody("paid", 1, 7, cost), "conflict") }},
		{"an answer from replaced rows", "wrong_value", func(s story) { s["reload"].Generation = 2; s["load"].Generation = 1 }},
		{"an answer from rows being replaced", "", func(s story) { s["reload"].Generation, s["reload"].Ready, s["load"].Generation = 2, false, 1 }},
		{"half of a load", "wrong_value", func(s story) { s["reload"].Days.Last-- }},
		{"a sum that is far off", "wrong_value", func(s story) {
			s.reply(200, answerBody("paid", 1, 2*sumTolerance, cost), "paid", "paid again")
			s.reply(200, answerBody("reused", 1, 2*sumTolerance, 0), "reused", "reused again")
		}},
		{"new noise for free", "free_answer", func(s story) { s.reply(200, answerBody("reused", 1, 9, 0), "reused", "reused again") }},
		{"reuse that was declined", "wrong_charge", func(s story) { s["reused"].Request.Reuse = false }},
		{"a refusal of a job that fits", "wrong_refusal", func(s story) { s["refused"].Request.Cost = 2 * cost }},
		{"a loaded day denied", "load_lost", func(s story) { s.reply(422, reasonBody("", refused, "day_not_loaded"), "outage") }},
		{"a wait with no reason", "no_reason", func(s story) { s.reply(202, `{"id":"waits","state":"waiting"}`, "waits") }},
		{"an internal error", "bad_reply", func(s story) { s.reply(500, reasonBody("", "unavailable", "internal"), "outage") }},
		{"a grant with a majority of every shard", "", func(s story) { s["split"] = lasting(3, 7, record.Split, 2, 4) }},
		{"a grant with a majority of its home only", "minority_granted", func(s story) { s["split"] = lasting(3, 7, record.Split, 1, 4) }},
		{"a hold in doubt for too long", "hold_outlived", func(s story) { s["long"] = doubt(51) }},
		{"the same without a majority", "", func(s story) { s["long"], s["fault"] = doubt(51), lasting(19, 25, record.Fault, 1, 2) }},
		{"the same while another shard has none", "hold_outlived", func(s story) { s["long"], s["fault"] = doubt(51), lasting(19, 25, record.Fault, 4, 5) }},
		{"an abandoned hold that ends", "", func(s story) { bait(s, 59) }},
		{"one that ends too late", "hold_outlived", func(s story) { bait(s, 61) }},
		{"the same while its home has no majority", "", func(s story) { bait(s, 62); s["fault"] = lasting(31, 40, record.Fault, 4, 5) }},
		{"the same while a third shard has none", "hold_outlived", func(s story) {
			s["layout"].Members = [][]int{{1, 2, 3}, {1, 4, 5}, {1, 6, 7}, {1, 6, 7}}
			bait(s, 62)
			s["fault"] = lasting(31, 40, record.Fault, 6, 7)
		}},
		{"one that outlasts the calm", "hold_outlived", func(s story) { s["late"] = balance(131, record.Balance, cost, cost, cost) }},
		{"a job that fits and waits on", "starved unresolved", func(s story) {
			delete(s, "cancel")
			s["late"] = balance(401, record.Balance, 0, cost, cost)
			s["cancelled again"] = exchange(402, "waits", nil, 202, reasonBody("waits", waiting, "awaiting_pass"))
		}},
		{"appends that are stored once", "", func(s story) { s.appended("[1,1,0]") }},
		{"an unconfirmed one that is not stored", "", func(s story) { s.appended("[1,0,0]") }},
		{"a confirmed one that is lost", "append_miscounted", func(s story) { s.appended("[0,1,0]") }},
		{"one that is stored twice", "append_miscounted", func(s story) { s.appended("[1,2,0]") }},
		{"a row that nobody appended", "append_miscounted", func(s story) { s.appended("[1,1,1]") }},
		{"appends that are never counted", "unsettled", func(s story) { s.appended(""); delete(s, "tally") }},
		{"a job that was not read again", "unresolved", func(s story) { delete(s, "paid again") }},
		{"no closing balance", "unsettled", func(s story) { delete(s, "closing") }},
		{"a node that died", "problem", func(s story) { s["died"] = at(50, record.Event{Kind: record.Problem, Error: "exit status 2"}) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := honest()
			test.doctor(s)
			if got := strings.Join(s.broken(t), " "); got != test.rules {
				t.Errorf("the checker found %q, not %q", got, test.rules)
			}
		})
	}
}

func TestAJobThatFitsOnlyByItsSliceIsStarved(t *testing.T) {
	onBand := func(band int) *record.Request {
		return &record.Request{Days: days, Cost: 2 * cost, LeastAmount: band * record.BandWidth, OneBand: true}
	}
	paid := &job{request: onBand(0), answer: &answer{days: days, charged: 2 * cost, slice: receiptSlice{Cost: 2*cost - 1}}}
	blocks := []client.Block{{Day: days.First, Unlocked: limit, Spent: 2 * cost}, {Day: days.Last, Unlocked: limit, Spent: 2 * cost}}
	for band, want := range []int{0, 1} {
		waits := &job{request: onBand(band), sightings: []sighting{{state: waiting, start: time.Hour}}, final: sighting{end: never}}
		c := &checker{report: newReport()}
		c.checkProgress("d", &dataset{
			loads: []record.Event{{Days: days, Ready: true}}, jobs: []*job{paid, waits}, readings: []reading{{start: progressLimit, end: progressLimit, blocks: blocks}},
		})
		if len(c.report.Violations) != want {
			t.Errorf("a job on band %d gives %v", band, c.report.Violations)
		}
	}
}
