package check

import (
	"fmt"
	"strings"
	"testing"

	"ration/client"
	"ration/test/faults/record"
)

func revocation(second int, method string, status int) *record.Event {
	event := record.Event{Kind: record.Revocation, Analyst: "a", Method: method, Status: status}
	if status != 200 {
		event.Body = []byte(reasonBody("", "unavailable", "catalog_unavailable"))
	}
	return at(second, event)
}

func late(status int) *record.Event {
	body := []byte(reasonBody("", refused, "concurrent_change"))
	return at(20, record.Event{Kind: record.Late, Analyst: "a", Method: "DELETE", Status: status, Body: body})
}

// reissue gives the analyst a second token, which every request from some second on has.
func (s story) reissue(second int) {
	s["revocation"] = revocation(second, "POST", 200)
	for _, event := range s {
		if event.Kind == record.Job && event.Start > s["revocation"].Start {
			event.Token = 1
		}
	}
}

func denial(second, token int) *record.Event {
	event := exchange(second, "paid", nil, 401, reasonBody("", refused, "token_revoked"))
	event.Token = token
	return event
}

func limitOf(second int, most client.Rho) *record.Event {
	return at(second, record.Event{Kind: record.Limit, Dataset: "d", Analyst: "a", Cap: most})
}

func placed(body string, charges int) string {
	return strings.TrimSuffix(body, "}") + fmt.Sprintf(`,"receipt":{"charge":{"shard":1,"charges":%d}}}`, charges)
}

// abandon adds a job that waits from second 14, and is first seen answered after the calm.
// Another analyst's job is charged at second 30, and the receipts say which came first.
func (s story) abandon(first bool) {
	own, others := 3, 2
	if first {
		own, others = 2, 3
	}
	s["left"] = exchange(14, "left", request(cost), 202, reasonBody("left", waiting, "budget_held"))
	s["left again"] = exchange(101, "left", nil, 200, placed(answerBody("left", 1, 1, cost), own))
	s["other"] = exchange(30, "other", request(cost), 200, placed(answerBody("other", 1, 2, cost), others))
	s["other again"] = exchange(101, "other", nil, 200, string(s["other"].Body))
	s["other"].Analyst, s["other again"].Analyst = "b", "b"
	s["closing"] = balance(102, record.Closing, 0, 3*cost, 3*cost)
}

// replace loads other rows at second 20, which the other analyst's job of abandon gets.
func (s story) replace(othersPlace int) {
	s["replace"] = at(20, record.Event{Kind: record.Load, Dataset: "d", Days: days, Generation: 2, Ready: true})
	s.reply(200, placed(answerBody("other", 2, 2, cost), othersPlace), "other", "other again")
}

func (s story) move(from, to int, members ...[]int) {
	s["move"] = lasting(from, to, record.Layout)
	s["move"].Members, s["move"].Began = members, s["layout"].Began
}

func TestDoctoredChangesBreakExactlyTheirRule(t *testing.T) {
	overLimit := reasonBody("large", refused, "over_limit")
	for _, test := range []struct {
		name, rules string
		doctor      func(story)
	}{
		{"a token that is replaced", "", func(s story) { s.reissue(20); s["denied"] = denial(21, 0) }},
		{"a revoked token that reads", "revoked_served", func(s story) { s.reissue(20); s["paid again"].Token = 0 }},
		{"a revoked token that pays", "revoked_served", func(s story) { s.reissue(5); s["paid"].Token = 0 }},
		{"the same before it is confirmed", "", func(s story) {
			s.reissue(5)
			s["paid"].Token, s["revocation"] = 0, revocation(5, "POST", 503)
		}},
		{"a token that nobody revoked", "token_denied", func(s story) { s["denied"] = denial(21, 0) }},
		{"a new token denied", "token_denied", func(s story) { s.reissue(20); s["denied"] = denial(21, 1) }},
		{"the same with an earlier revocation astray", "token_denied", func(s story) {
			s.reissue(20)
			s["denied"], s["astray"] = denial(21, 1), revocation(19, "DELETE", 503)
		}},
		{"a late change that is refused", "", func(s story) { s["late"] = late(409) }},
		{"one that is accepted", "late_change", func(s story) { s["late"] = late(200) }},
		{"a revocation that is refused", "bad_reply", func(s story) { s["revocation"] = revocation(20, "DELETE", 404) }},
		{"a waiting job that a revocation cancels", "", func(s story) { delete(s, "cancel"); s.reissue(20) }},
		{"one that a later token sent", "ended_early", func(s story) { delete(s, "cancel"); s.reissue(11) }},
		{"a waiting job charged before its revocation", "", func(s story) { s.abandon(true); s.reissue(20) }},
		{"one charged after", "revoked_spent", func(s story) { s.abandon(false); s.reissue(20) }},

		{"a limit that is kept", "", func(s story) { s["limit"] = limitOf(3, cost) }},
		{"one that is passed by the last digit", "over_limit", func(s story) { s["limit"] = limitOf(3, cost-1) }},
		{"one that was not confirmed", "", func(s story) {
			s["limit"] = limitOf(3, 0)
			s["limit"].Error = "not in force"
		}},
		{"a waiting job charged before a limit", "", func(s story) { s.abandon(true); s["limit"] = limitOf(20, cost) }},
		{"one charged past it", "over_limit", func(s story) { s.abandon(false); s["limit"] = limitOf(20, cost) }},
		{"a refusal for a limit", "", func(s story) {
			s["limit"] = limitOf(3, limit)
			s.reply(422, overLimit, "refused", "refused again")
		}},
		{"one that fits the limit", "wrong_refusal", func(s story) {
			s["limit"] = limitOf(3, limit+cost)
			s.reply(422, overLimit, "refused", "refused again")
		}},
		{"one with no limit", "wrong_refusal", func(s story) { s.reply(422, overLimit, "refused", "refused again") }},

		{"a job charged before a reload", "", func(s story) { s.abandon(true); s.replace(3) }},
		{"one charged after, with the old rows", "wrong_value", func(s story) { s.abandon(false); s.replace(2) }},
		{"one charged before, with the new rows", "wrong_value", func(s story) {
			s.abandon(true)
			s["replace"] = at(40, record.Event{Kind: record.Load, Dataset: "d", Days: days, Generation: 2, Ready: true})
			s.reply(200, placed(answerBody("left", 2, 1, cost), 2), "left again")
		}},
		{"reuse of replaced rows", "wrong_value", func(s story) {
			s["replace"] = at(9, record.Event{Kind: record.Load, Dataset: "d", Days: days, Generation: 2, Ready: true})
		}},
		{"two charges in one place", "log_forked", func(s story) {
			s.abandon(false)
			s.reply(200, placed(answerBody("left", 1, 1, cost), 2), "left again")
		}},
		{"a later charge in an earlier place", "log_forked", func(s story) {
			s.abandon(false)
			s.reply(200, placed(answerBody("paid", 1, 7, cost), 4), "paid", "paid again")
		}},

		{"a grant by a shard's new members", "", func(s story) {
			s.move(1, 2, []int{1, 4, 5}, []int{1, 4, 5})
			s["split"] = lasting(3, 7, record.Split, 1, 4)
		}},
		{"a grant by its old ones", "minority_granted", func(s story) {
			s.move(1, 2, []int{1, 3, 4}, []int{1, 3, 4})
			s["split"] = lasting(3, 7, record.Split, 3, 4)
		}},
		{"the same during the move", "", func(s story) {
			s.move(1, 8, []int{1, 3, 4}, []int{1, 3, 4})
			s["split"] = lasting(3, 7, record.Split, 3, 4)
		}},
		{"a grant by one node during a move", "minority_granted", func(s story) {
			s.move(1, 8, []int{1, 3, 4}, []int{1, 3, 4})
			s["split"] = lasting(3, 7, record.Split, 1)
		}},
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
