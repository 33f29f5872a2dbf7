package upload_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/schema"
	"ration/internal/trim"
)

// A world is one of two clusters that get the same requests from two tokens, and whose other rows and erasures differ.
type world struct {
	*cluster
	store  *memoryStore
	isFull bool // other senders have used the patients' places, and one patient is erased
	tokens [2]*client.Client
	begun  []begunLoad
}

// A begunLoad is one that a token takes through its steps by hand, at any pace and as often as it likes.
type begunLoad struct {
	token   *client.Client
	id      string
	days    day.Range
	commit  apitypes.CommitRequest
	request apitypes.LoadRequest
}

var tokenTables = map[string]string{
	"events":   "{day: {column: date}, rows_per_day: 1, key: visit, columns: {visit: {type: id}, n: {type: integer, min: 0, max: 9}}}",
	"spans":    "{span: {start: date, end: ended}, rows_per_year: 1, key: visit, columns: {visit: {type: id}, date: " + dateColumn + ", ended: " + dateColumn + "}}",
	"patients": "{one_row_per: patient, columns: {n: {type: integer, min: 0, max: 9}}}",
}

func TestRandomTokensHearTheSameWhateverIsStored(t *testing.T) {
	t.Parallel()
	for kind, table := range tokenTables {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			diverged := 0
			for seed := *modelSeed; seed < *modelSeed+uint64(2**modelHistories); seed++ {
				worlds := [2]*world{newWorld(t, kind, table, false), newWorld(t, kind, table, true)}
				for step := range uint64(cmp.Or(*modelSteps, 60)) {
					var heard [2]string
					for i, w := range worlds {
						heard[i] = w.step(kind, rand.New(rand.NewPCG(seed, step)))
						w.check(w.store.catchUp(w.members(), false))
					}
					if heard[0] != heard[1] {
						t.Fatalf("seed %d, step %d: a token heard\n%s\n%s", seed, step, heard[0], heard[1])
					}
					if len(worlds[0].members().Held) != len(worlds[1].members().Held) {
						diverged++
					}
				}
			}
			if diverged == 0 {
				t.Error("the two clusters held the same loads")
			}
		})
	}
}

func newWorld(t *testing.T, kind, table string, isFull bool) *world {
	w := &world{isFull: isFull}
	w.cluster, w.store = newMemoryCluster(t, membersWith(table+", others: {day: {column: date}, rows_per_day: 1}"))
	w.header = "id,date,ended,visit,n"
	send := func(options load.Options, rows ...string) {
		w.loaded(load.File(t.Context(), w.client, "members", w.write(append(rows, "")), options))
		w.check(w.store.catchUp(w.members(), false))
	}
	options := periods(kind, 0, 0)
	send(load.Options{Table: "others", From: periodStart("events", 0), To: periodStart("events", 0)}, "99,"+periodStart("events", 0).String()+",,,")
	for i, source := range []string{"", "south"} {
		var rows []string
		for patient := 1; patient <= 6 && isFull; patient++ {
			rows = append(rows, tokenRow(kind, patient+6*i, 0, 1))
		}
		options.Source = source
		send(options, rows...)
	}
	erased := map[bool]string{false: "98", true: "13"}[isFull]
	_, err := load.Erase(t.Context(), w.client, "members", w.list(erased), load.EraseOptions{})
	w.check(cmp.Or(err, w.store.catchUp(w.members(), false)))
	for i, source := range []string{"north", "west"} {
		added, err := w.client.AddUser(t.Context(), client.NewUser{Name: source, Roles: []string{"source"}, Dataset: "members", Source: source})
		w.check(err)
		w.tokens[i] = w.client.WithToken(added.Token)
	}
	return w
}

func periodStart(kind string, period int) day.Day {
	if kind == "spans" {
		return day.Date(2018+period, 1, 1)
	}
	return day.Date(2018, 1, 1+period)
}

func periods(kind string, from, to int) load.Options {
	return load.Options{Table: "members", From: periodStart(kind, from), To: periodStart(kind, to+1) - 1, Undated: kind == "patients"}
}

func tokenRow(kind string, patient, period, n int) string {
	return fmt.Sprintf("%d,%s,%s,V%[1]d,%[4]d", patient, periodStart(kind, period), periodStart(kind, period)+day.Day(n), n)
}

// step returns all that a token hears of it.
func (w *world) step(kind string, random *rand.Rand) string {
	token, from := w.tokens[random.IntN(2)], random.IntN(4)*random.IntN(2)
	options := periods(kind, from, from+random.IntN(3))
	options.Append, options.Correct, options.Delete = pickKind(random.IntN(7))
	options.AllowFewer, options.BesideUnnamed = random.IntN(6) == 0, random.IntN(4) == 0
	switch draw := random.IntN(12); {
	case draw < 5:
		var rows []string
		for _, patient := range random.Perm(14)[:random.IntN(9)] {
			rows = append(rows, tokenRow(kind, patient+1, from, 1+random.IntN(2)))
		}
		report, err := load.File(w.Context(), token, "members", w.write(append(rows, "")), options)
		if report == nil {
			_, reason, _ := strings.Cut(err.Error(), ".csv") // after a name that differs
			return cmp.Or(reason, err.Error())
		}
		return asJSON(report)
	case draw < 7 || len(w.begun) == 0:
		return w.begin(token, options, random)
	case draw == 7:
		w.settle(random)
		return ""
	}
	l := &w.begun[len(w.begun)-1-random.IntN(min(3, len(w.begun)))]
	switch random.IntN(6) {
	case 0:
		return fmt.Sprint(l.token.AbandonLoad(w.Context(), "members", l.id))
	case 1:
		return fmt.Sprint(w.upload(l))
	}
	reply, err := l.token.CommitLoad(w.Context(), "members", l.id, w.inFolder(l, random))
	return fmt.Sprint(asJSON(reply), err)
}

// inFolder returns a load's commit, which may name any two of the loads as those before and after it in a folder.
func (w *world) inFolder(l *begunLoad, random *rand.Rand) apitypes.CommitRequest {
	commit, earlier, later := l.commit, w.begun[random.IntN(len(w.begun))], w.begun[random.IntN(len(w.begun))]
	if random.IntN(2) == 0 && earlier.token == l.token {
		commit.Follows = earlier.id
	}
	if random.IntN(2) == 0 && later.token == l.token {
		commit.LaterTables = []apitypes.LaterTable{{Table: "members", From: later.days.First, To: later.days.Last, Load: later.id, Commit: &later.commit}}
	}
	return commit
}

func pickKind(draw int) (appends, corrects, deletes bool) { return draw == 0, draw == 1, draw == 2 }

func asJSON(value any) string {
	text, _ := json.Marshal(value)
	return string(text)
}

// begin uploads a load with no rows, which stops just if it would remove some. It may resume an earlier one.
func (w *world) begin(token *client.Client, options load.Options, random *rand.Rand) string {
	l := begunLoad{token: token, days: day.Range{First: options.From, Last: options.To}}
	l.request = apitypes.LoadRequest{Table: "members", From: &options.From, To: &options.To, Append: options.Append, Delete: options.Delete, IDRules: schema.OneFormIDRules, SendsAllRows: true}
	if options.Undated {
		l.days, l.request.From, l.request.To = day.UndatedRange, nil, nil
	}
	if len(w.begun) > 0 && random.IntN(3) == 0 {
		l = w.begun[len(w.begun)-1]
		l.request.Resumes = l.id
	}
	ticket, err := l.token.BeginLoad(w.Context(), "members", l.request)
	if err != nil {
		return err.Error()
	}
	l.id, l.commit = ticket.ID, apitypes.CommitRequest{Clamps: make([]trim.Clamps, l.days.Len()), IDForm: ticket.IDForm}
	if named := l.days.Last - day.Day(random.IntN(l.days.Len())); ticket.TakesNamedDays {
		l.commit.NamedDays = &apitypes.Span{From: named, To: named}
	}
	err = w.upload(&l)
	w.begun = append(w.begun, l)
	ticket.ID, ticket.HashKey = fmt.Sprint(len(ticket.ID)), nil
	return fmt.Sprint(asJSON(ticket), err)
}

func (w *world) upload(l *begunLoad) error {
	table := w.members().Schema.Tables[0]
	none := column.Rows{Codes: make([][]uint32, len(table.Columns)+2*min(1, len(table.Key)))}
	var parts [][]byte
	for from := l.days.First; from <= l.days.Last; from += apitypes.MaxUploadDays {
		var body []byte
		for range min(apitypes.MaxUploadDays, l.days.Last-from+1) {
			body, _ = ingest.AppendDay(body, none)
		}
		reply, err := l.token.UploadDays(w.Context(), "members", l.id, from, body)
		if err != nil {
			return err
		}
		parts = append(parts, reply.Part)
	}
	l.commit.Parts = parts
	return nil
}

// settle has a steward try to accept the held loads, or dismiss them. The two worlds have different ones.
func (w *world) settle(random *rand.Rand) {
	for _, held := range w.held("members") {
		if _, err := w.client.AcceptLoad(w.Context(), "members", held.Number, client.Acceptance{AllowFewer: random.IntN(2) == 0, SkipRepeats: true}); err != nil {
			w.equal(apitypes.LoadRefusals[err.(*client.Error).Code] != 0, true)
			w.check(w.client.DismissLoad(w.Context(), "members", held.Number))
		}
		w.check(w.store.catchUp(w.members(), false))
	}
}
