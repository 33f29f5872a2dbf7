package clients

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/testing/clustertest"
)

var nightsSeeds = flag.Uint64("nights.seeds", 2, "how many histories of hospitals' nights to try")

// A feed is a hospital, and what the cluster has taken from it.
type feed struct {
	hospital
	name   string
	sender *client.Client
	stored records
	newest client.Day // of its days that are loaded
}

// An exchange takes two hospitals' nights. North has a token, and a steward loads south.
type exchange struct {
	*testing.T
	cluster *clustertest.Cluster
	random  *rand.Rand
	feeds   []*feed
	today   client.Day
}

// Each night a hospital is late, or sends its changes or its whole tables, and may first send a faulty folder.
// After each, exact counts must be those of the model.
func TestHospitalsNightsAcrossANewYear(t *testing.T) {
	t.Parallel()
	for seed := range *nightsSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			e := newExchange(t, rand.New(rand.NewPCG(seed, 0)))
			merging, last := newYear-2+client.Day(e.random.IntN(4)), newYear+3
			for e.today = firstNight; e.today <= last; e.today++ {
				for i, f := range e.feeds {
					f.work(e.today)
					isLate := e.random.IntN(4) == 0 || e.today >= newYear-1 && e.today <= newYear && uint64(i) == seed%2
					if !isLate || e.today == firstNight || e.today == last {
						e.sendNight(f)
					}
				}
				if e.today == merging {
					e.merge(e.feeds[e.random.IntN(2)])
				}
				e.checkCounts()
			}
		})
	}
}

func newExchange(t *testing.T, random *rand.Rand) *exchange {
	e := &exchange{T: t, cluster: clustertest.Start(t, clustertest.Options{Nodes: 3}), random: random}
	e.cluster.Run("dataset", "create", filepath.Join(writeFolder(t, map[string]string{"health.yaml": hospitalSchema}), "health.yaml"))
	e.cluster.Run("source", "declare", "health", "north", "south", "--ids", "shared")
	user, err := e.cluster.Admin.AddUser(t.Context(), client.NewUser{Name: "north", Roles: []string{"source"}, Dataset: "health", Source: "north"})
	clustertest.Must(t, err)
	for i, sender := range []*client.Client{e.cluster.Admin.WithToken(user.Token), e.cluster.Admin} {
		f := &feed{name: []string{"north", "south"}[i], sender: sender, stored: noRecords(), newest: firstNight - 1}
		f.hospital = hospital{records: noRecords(), random: random, firstID: 1000 * i}
		for range 6 {
			f.admit(client.Date(2018+random.IntN(3), 2, 1))
		}
		e.feeds = append(e.feeds, f)
	}
	return e
}

// send loads a folder up to today. It returns the stop that a steward is told, and the numbers of the held loads.
func (e *exchange) send(f *feed, extract records, options load.Options) (stop string, held []uint64) {
	options.Source, options.To = f.name, e.today
	e.Logf("%s: %s sends from %s, with append %v and correct %v", e.today, f.name, options.From, options.Append, options.Correct)
	if _, err := load.Folder(e.Context(), f.sender, "health", writeFolder(e.T, extract.files()), options); err != nil {
		return err.Error(), nil
	}
	loads, err := e.cluster.Admin.HeldLoads(e.Context(), "health")
	clustertest.Must(e.T, err)
	for _, one := range loads {
		stop, held = stop+one.Stop.Message, append(held, one.Number)
	}
	return stop, held
}

// mustStop sends a faulty folder, and dismisses what is held of it.
func (e *exchange) mustStop(words string, f *feed, extract records, options load.Options) {
	stop, held := e.send(f, extract, options)
	if !strings.Contains(stop, words) {
		e.Fatalf("the stop is %q, want %q", stop, words)
	}
	for _, number := range held {
		clustertest.Must(e.T, e.cluster.Admin.DismissLoad(e.Context(), "health", number))
	}
}

func (e *exchange) sendNight(f *feed) {
	extract, onlyAdds := f.since(f.stored)
	options := load.Options{From: f.newest + 1, Append: onlyAdds, Correct: !onlyAdds}
	for _, row := range extract.visits {
		options.From = min(options.From, row.day)
	}
	switch draw := e.random.IntN(6); {
	case f.newest < firstNight || draw == 0:
		extract, options = f.records, load.Options{From: firstNight}
	case draw == 1:
		e.removeAMember(f)
		return
	case f.newest < newYear && e.today >= newYear:
		e.mustStop("needs every span", f, records{extract.people, nil, extract.visits}, options)
		extract.spans = f.spans
	case draw == 2: // a mistyped year, and a forgotten flag
		e.mustStop("lacks", f, extract, load.Options{From: firstNight - 366})
	}
	if stop, _ := e.send(f, extract, options); stop != "" {
		e.Fatal(stop)
	}
	f.stored, f.newest = f.clone(), e.today
}

// removeAMember sends whole tables that rightly lack a stored span. A steward allows that.
func (e *exchange) removeAMember(f *feed) {
	key := slices.Min(slices.Collect(maps.Keys(f.stored.spans)))
	isStored := f.stored.spans[key].ended >= client.Date(2020, 1, 1) && f.stored.spans[key].began < f.newest.NewYear(1)
	delete(f.spans, key)
	stop, held := e.send(f, f.records, load.Options{From: firstNight})
	if isStored != strings.Contains(stop, "--allow-fewer") {
		e.Fatalf("the stop is %q", stop)
	}
	for _, number := range held {
		_, err := e.cluster.Admin.AcceptLoad(e.Context(), "health", number, client.Acceptance{AllowFewer: true})
		clustertest.Must(e.T, err)
	}
	if stop != "" && held == nil {
		if stop, _ = e.send(f, f.records, load.Options{From: firstNight, AllowFewer: true}); stop != "" {
			e.Fatal(stop)
		}
	}
	f.stored, f.newest = f.clone(), e.today
}

// merge joins two of a hospital's first patients, in its own records and in the cluster.
func (e *exchange) merge(f *feed) {
	from, into := f.firstID+5, f.firstID+6
	pairs := filepath.Join(writeFolder(e.T, map[string]string{"pairs.csv": fmt.Sprintf("from,into\n%d,%d\n", from, into)}), "pairs.csv")
	_, err := load.Erase(e.Context(), e.cluster.Admin, "health", "", load.EraseOptions{Pairs: pairs})
	clustertest.Must(e.T, err)
	f.merge(from, into)
	f.stored.merge(from, into)
}

func (e *exchange) checkCounts() {
	newest, oldest := max(e.feeds[0].newest, e.feeds[1].newest), min(e.feeds[0].newest, e.feeds[1].newest)
	dataset, err := e.cluster.Admin.Dataset(e.Context(), "health")
	clustertest.Must(e.T, err)
	sources, err := e.cluster.Admin.Sources(e.Context(), "health")
	clustertest.Must(e.T, err)
	if len(dataset.Loaded) != 1 || dataset.Loaded[0].From != client.Date(2020, 1, 1) || dataset.Loaded[0].To != newest {
		e.Fatalf("%s: the days are %v", e.today, dataset.Loaded)
	}
	var kinds, plans, spans [2]int // spans are those of both years, and of the new one
	for _, f := range e.feeds {
		for _, source := range sources {
			if source.Name == f.name && source.Newest != nil && *source.Newest != f.newest {
				e.Fatalf("%s: %s has %s up to %s", e.today, f.name, source.Table, source.Newest)
			}
		}
		for _, row := range f.stored.visits {
			kinds[row.kind[0]-'x']++
			plans[f.stored.people[row.patient].plan[0]-'a']++
		}
		for _, row := range f.stored.spans {
			for i := range spans {
				if row.ended >= client.Date(2020+i, 1, 1) && row.began <= min(newest, f.newest.NewYear(1)-1) {
					spans[i]++
				}
			}
		}
	}
	e.mustAnswer("SELECT kind, COUNT(*) FROM visits GROUP BY 1", firstNight, newest, fmt.Sprintf("[[x %d] [y %d]]", kinds[0], kinds[1]))
	e.mustAnswer("SELECT plan, COUNT(*) FROM visits JOIN people USING (id) GROUP BY 1", firstNight, newest, fmt.Sprintf("[[a %d] [b %d]]", plans[0], plans[1]))
	e.mustAnswer("SELECT COUNT(*) FROM enrolment", client.Date(2020, 1, 1), newest, fmt.Sprintf("[[%d]]", spans[0]))
	if oldest >= newYear {
		e.mustAnswer("SELECT COUNT(*) FROM enrolment", newYear, newest, fmt.Sprintf("[[%d]]", spans[1]))
	} else if newest >= newYear {
		e.mustAnswer("SELECT COUNT(*) FROM enrolment", newYear, newest, "has not loaded that year")
	}
}

// mustAnswer demands some rows, or some words in a refusal.
func (e *exchange) mustAnswer(sql string, from, to client.Day, want string) {
	id := fmt.Sprint("job", e.random.Uint64())
	answer, err := e.cluster.Admin.Run(e.Context(), id, client.JobRequest{SQL: sql, From: from, To: to, Rho: "1400"}, nil)
	got := fmt.Sprint(err)
	if err == nil {
		clustertest.MustBeExact(e.T, answer.Raw)
		got = fmt.Sprint(answer.Rows)
	}
	if !strings.Contains(got, want) {
		e.Fatalf("%s: %s from %s gives %s, want %s", e.today, sql, from, got, want)
	}
}
