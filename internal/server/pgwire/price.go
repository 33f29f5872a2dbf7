package pgwire

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/server/pipeline"
)

func asSetting(field, value string) string { return "(SET ration." + field + " = '" + value + "')" }

// explainCommand gives the quote of the job that a query would be.
func (s *session) explainCommand(q question) (command, error) {
	if _, err := s.Describe(s.request.ctx, q.sql); err != nil {
		return command{}, err
	}
	explain := func(q question, _ bool) (rows []row, err error) {
		request, err := s.requestOf(q.sql, q.views)
		if err != nil {
			return nil, err
		}
		c, err := s.cutFor(request, q)
		if err != nil {
			return nil, err
		}
		quote, err := s.Jobs.Quote(s.request.ctx, s.user, c.request)
		if err != nil {
			return nil, err
		}
		if !quote.Reused {
			if state, _ := s.Jobs.StateOfUnnamed(s.request.ctx, s.user, c.request); state == apitypes.Answered {
				quote = asRepeat(quote)
			}
		}
		if request.ReuseOnly && !quote.Reused {
			return nil, noCost(quote)
		}
		for _, fact := range quote.Facts() {
			rows = append(rows, row{[]byte(fact[0]), []byte(fact[1])})
		}
		for _, sentence := range quote.Offer.Sentences(asSetting) {
			rows = append(rows, row{[]byte("Offer"), []byte(sentence)})
		}
		return rows, nil
	}
	run := func() ([]row, error) { return s.ask(q, explain) }
	return command{"EXPLAIN", []column{{"quote", pgtype.TextOID}, {"value", pgtype.TextOID}}, run}, nil
}

// asRepeat turns a new job's quote into that of a query which repeats the user's own job, and so pays nothing.
func asRepeat(quote apitypes.Quote) apitypes.Quote {
	quote.Reused, quote.RunsNow = true, true
	quote.Reason, quote.Offer, quote.NotFree, quote.Hint = nil, nil, "", ""
	return quote
}

// noCost refuses a query that is not free, in a session that has set no cost.
func noCost(quote apitypes.Quote) error {
	return &refusal{stateNotReady, "no cost is set, and no earlier answer makes this query free: " +
		"first say what it may cost, as in SET ration.rho = 0.001, or set ration.epsilon or ration.error", quote.NotFree}
}

// advice says what would run in place of a request that does not. It is empty if no quote can be had.
func (s *session) advice(request apitypes.JobRequest) string {
	quote, err := s.Jobs.Quote(s.request.ctx, s.user, request)
	if err != nil || quote.RunsNow {
		return ""
	}
	sentences := slices.Concat([]string{quote.Price.Sentence(), quote.NotFree, quote.Hint}, quote.Offer.Sentences(asSetting))
	return " " + strings.Join(slices.DeleteFunc(sentences, func(text string) bool { return text == "" }), " ")
}

// sharedTablesCommand lists a dataset's shared tables.
func (s *session) sharedTablesCommand(name string) command {
	list := func() (rows []row, err error) {
		dataset, err := s.Dataset(s.request.ctx, name)
		if err == nil {
			dataset, err = pipeline.CheckAccess(s.request.ctx, s.Catalog, s.user, dataset)
		}
		if err != nil {
			return nil, err
		}
		shown, err := s.Jobs.SharedTablesFor(s.request.ctx, s.user, dataset, dataset.HiddenFrom(s.user))
		date := func(of *day.Day) []byte {
			if of == nil {
				return nil
			}
			return of.Append(nil)
		}
		for _, t := range shown.SharedTables {
			rows = append(rows, row{[]byte(t.Name), []byte(t.Source), t.Rho.Append(nil), []byte(strconv.Itoa(t.Days)), date(t.From), date(t.To)})
		}
		return rows, err
	}
	return command{"SHOW", []column{
		{"shared_table", pgtype.TextOID}, {"source", pgtype.TextOID}, {"rho_a_day", pgtype.NumericOID}, {"days", pgtype.Int8OID}, {"first_day", pgtype.DateOID}, {"last_day", pgtype.DateOID},
	}, list}
}
