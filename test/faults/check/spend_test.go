package check

import (
	"fmt"
	"strings"
	"testing"

	"ration/client"
	"ration/test/faults/record"
)

// banded adds a job on one band of amounts, whose receipt has all of its cost but the last digit on a slice.
func (s story) banded(id string, second, leastAmount, generation int, dataVersion uint64) {
	asked := request(cost)
	asked.LeastAmount, asked.OneBand = leastAmount, true
	var rows []string
	for group, values := range truth(*asked, []record.Event{{Days: days, Generation: generation}}) {
		rows = append(rows, fmt.Sprintf(`[%q,%d,%d]`, record.Groups[group], values.count, values.sum))
	}
	body := fmt.Sprintf(`{"id":%q,"state":"answered","from":"%s","to":"%s","rows":[%s],"charged":%s,`+
		`"receipt":{"release":{"data_version":%d,"slice":{"column":2,"cost":"%s","values":[[%d,%d]]}}}}`,
		id, days.First, days.Last, strings.Join(rows, ","), cost, dataVersion, cost-1, leastAmount+1, leastAmount+record.BandWidth)
	s[id], s[id+" again"] = exchange(second, id, asked, 200, body), exchange(101, id, nil, 200, body)
}

func TestSpendIsWorkedOutFromTheReceiptsSlices(t *testing.T) {
	closeAt := func(s story, spent client.Rho) { s["closing"] = balance(102, record.Closing, 0, spent, spent) }
	foldBetween := func(s story) {
		s["fold"] = at(41, record.Event{Kind: record.Load, Dataset: "d", Days: days, Generation: 2, Ready: true, Version: 9})
		s.banded("second", 42, record.BandWidth, 2, 9)
	}
	refuseOn := func(s story, band int) {
		*s["refused"].Request = record.Request{Dataset: "d", Days: days, Cost: cost, LeastAmount: band * record.BandWidth, OneBand: true}
	}
	for _, test := range []struct {
		name, rules string
		doctor      func(story)
	}{
		{"two bands that share their budget", "", func(story) {}},
		{"a last digit too much", "charged_unanswered", func(s story) { closeAt(s, 2*cost+2) }},
		{"a last digit too little", "released_uncharged", func(s story) { closeAt(s, 2*cost) }},
		{"one band twice for the price of once", "released_uncharged", func(s story) { s.banded("second", 42, 0, 1, 2) }},
		{"a fold between them", "", func(s story) { foldBetween(s); closeAt(s, 3*cost) }},
		{"a fold that the ledger missed", "released_uncharged", foldBetween},
		{"a slice that lacks amounts", "wrong_charge", func(s story) {
			s.reply(200, strings.Replace(string(s["first"].Body), "[[1,", "[[2,", 1), "first", "first again")
		}},
		{"a refusal on a full band", "", func(s story) { refuseOn(s, 1) }},
		{"a refusal on a band with room", "wrong_refusal", func(s story) { refuseOn(s, 2) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := honest()
			s.banded("first", 40, 0, 1, 2)
			s.banded("second", 42, record.BandWidth, 1, 2)
			closeAt(s, 2*cost+1)
			test.doctor(s)
			if broken := strings.Join(s.broken(t), " "); broken != test.rules {
				t.Errorf("it breaks %q, want %q", broken, test.rules)
			}
		})
	}
}
