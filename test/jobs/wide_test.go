package jobs

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

const patientsSQL = "SELECT COUNT(DISTINCT id) FROM clinic"

var studyYears = day.Range{First: day.Date(2023, 1, 1), Last: day.Date(2025, 12, 31)}

func (c *clinic) studySchema(share string) string {
	return c.file(`{name: clinic, cap: {epsilon: 10, delta: 1.0e-7}, unlock: immediate, day: {column: date},
		unit: {column: id, rows_per_day: 1, days_per_year: 104, patient_share: ` + share + `}, columns: {code: {type: category, values: [A]}}}`)
}

func (c *clinic) loadEnds(days day.Range) {
	c.Run(c.load(fmt.Sprintf("id,date,code\n1,%s,A\n2,%s,A\n", days.First, days.Last), days)...)
}

func startStudy(t *testing.T, share string) *clinic {
	c := &clinic{clustertest.Start(t, clustertest.Options{Nodes: 3, Shards: 3, Vault: "file://" + t.TempDir()}), t}
	c.Run("dataset", "create", c.studySchema(share))
	c.loadEnds(studyYears)
	return c
}

func patientsWithin(halfWidth json.Number, days day.Range) client.JobRequest {
	return client.JobRequest{SQL: patientsSQL, From: days.First, To: days.Last, Error: halfWidth, Reuse: new(false)}
}

func jobNamed(id string) *client.Job {
	job := new(client.Job)
	job.ID = id
	return job
}

func (c *clinic) balance(days day.Range) client.Budget {
	balance, err := c.Admin.Budget(c.t.Context(), "clinic", days)
	clustertest.Must(c.t, err)
	return balance
}

// A count within ± 10 costs a hundred times as much as one within ± 100, of which bench/wide gets over 3,000.
func TestCountsOfPatientsSpendTheShareAndLeaveTheRest(t *testing.T) {
	t.Parallel()
	c := startStudy(t, "0.5")
	var mutex sync.Mutex
	var jobs []*client.Job
	var analysts sync.WaitGroup
	for range 8 {
		analysts.Go(func() {
			for {
				id, reply, err := client.NewID(), client.Reply{Status: http.StatusAccepted}, error(nil)
				for err == nil && reply.Status == http.StatusAccepted {
					reply, err = c.Admin.SubmitRaw(t.Context(), id, patientsWithin("10", studyYears), time.Minute)
				}
				if err != nil || reply.Status != http.StatusOK {
					if err != nil || !strings.Contains(string(reply.Body), "raise patient_share") {
						t.Errorf("a job ends with %v: %s", err, reply.Body)
					}
					return
				}
				mutex.Lock()
				jobs = append(jobs, jobNamed(id))
				mutex.Unlock()
			}
		})
	}
	analysts.Wait()
	balance := c.balance(studyYears)
	if block := balance.Blocks[0]; len(jobs) < 30 || block.Wide > balance.PatientShare || block.Spent > block.Cap*51/100 {
		t.Errorf("%d counts have spent %+v, with a share of %s", len(jobs), block, balance.PatientShare)
	}
	daily := patientsWithin("100", studyYears)
	daily.Daily = true
	submit(t, c.Admin, "daily", daily, http.StatusOK)
	c.passesAudit(jobs...)
}

func TestARaisedShareChargesDaysThatAreRetiredOrLoadedLater(t *testing.T) {
	t.Parallel()
	c := startStudy(t, "0")
	lastYear := day.Range{First: day.Date(2025, 1, 1), Last: studyYears.Last}
	submit(t, c.Admin, "before", patientsWithin("100", lastYear), http.StatusOK)
	c.fails("one day can then lose ε = 7.2, and not 4.3", "dataset", "update", c.studySchema("0.5"))
	if c.balance(lastYear).PatientShare != 0 {
		t.Fatal("the share was raised without --yes")
	}
	c.Run("dataset", "update", c.studySchema("0.5"), "--yes")
	c.Run("dataset", "update", c.studySchema("0.5"))
	c.fails("not lowered", "dataset", "update", c.studySchema("0.25"), "--yes")
	c.Run("dataset", "retire", "clinic", "--through", "2024-01-31", "--yes")
	submit(t, c.Admin, "wide", patientsWithin("100", lastYear), http.StatusOK)

	wide, next := c.balance(lastYear).Blocks[0].Wide, day.Range{First: studyYears.Last + 1, Last: studyYears.Last + 3}
	if got := c.balance(client.AllDays()).Neighbours; wide == 0 || len(got) != 1 || got[0].From != next.First || got[0].To != studyYears.Last+364 || got[0].Spent != wide {
		t.Fatalf("with %s on the days that are read, the neighbours are %+v", wide, got)
	}
	c.loadEnds(next)
	for of, want := range map[day.Day]client.Rho{lastYear.First - 365: 0, lastYear.First - 364: wide, next.First: wide} {
		if block := c.balance(day.Range{First: of, Last: of}).Blocks[0]; block.Spent != want || block.Wide != want {
			t.Errorf("want %s spent, got %+v", want, block)
		}
	}
	reclaim := func(days day.Range) []string {
		return []string{"dataset", "reclaim", "clinic", "--from", days.First.String(), "--to", days.Last.String(), "--retry-for", clustertest.Patience.String()}
	}
	c.Run(reclaim(next)...)
	submit(t, c.Admin, "reads", patientsWithin("100", day.Range{First: lastYear.First, Last: next.First}), http.StatusOK)
	c.fails("may have read "+next.First.String(), reclaim(next)...)

	neighbour := day.Range{First: next.Last, Last: next.Last}
	all := c.balance(neighbour).Blocks[0].Available
	submit(t, c.Admin, "all", c.request("SELECT COUNT(*) FROM clinic", neighbour, json.Number(all.String())), http.StatusOK)
	refusal, _ := errors.AsType[*client.Error](submit(t, c.Admin, "blocked", patientsWithin("100", lastYear), http.StatusUnprocessableEntity).Err())
	if !strings.Contains(refusal.Message, "does not read "+next.Last.String()) {
		t.Errorf("the refusal is %q", refusal.Message)
	}
	c.passesAudit(jobNamed("before"), jobNamed("wide"), jobNamed("reads"), jobNamed("all"))
}
