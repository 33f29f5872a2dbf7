package jobs

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

// awaitFree waits until a node would answer a request from tables.
func awaitFree(t *testing.T, through *client.Client, request client.JobRequest) {
	t.Helper()
	clustertest.Await(t, func() error {
		quote, err := through.Quote(t.Context(), request)
		if err == nil && !quote.FromSharedTables {
			return fmt.Errorf("the quote is %+v", quote)
		}
		return err
	})
}

// verifiers returns what each verifier makes of some answers, and of those that the audit collects.
func verifiers(t *testing.T, cluster *clustertest.Cluster, dataset string, export, answers []byte) (failures []string) {
	t.Helper()
	exportPath, answersPath := filepath.Join(t.TempDir(), "export"), filepath.Join(t.TempDir(), "answers")
	if export == nil {
		var fresh bytes.Buffer
		clustertest.Must(t, cluster.Admin.ExportAudit(t.Context(), dataset, &fresh))
		export = fresh.Bytes()
	}
	clustertest.Must(t, os.WriteFile(exportPath, export, 0o600))
	clustertest.Must(t, os.WriteFile(answersPath, answers, 0o600))
	commands := []*exec.Cmd{cluster.Command("audit", "verify", exportPath, "--answers", answersPath)}
	if _, err := exec.LookPath("python3"); err == nil {
		commands = append(commands, exec.Command("python3", "../../verifier/verify.py", exportPath, "--answers", answersPath))
	}
	for _, command := range commands {
		output, err := command.CombinedOutput()
		if err == nil {
			output = nil
		}
		failures = append(failures, string(output))
	}
	return failures
}

func TestDeclaredSharedTablesAreBoughtOnceAndAnswerFreeThroughFaults(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 3, 70, schema.Paced)
	var before bytes.Buffer
	clustertest.Must(t, cluster.Admin.ExportAudit(t.Context(), "visits", &before))
	cluster.Run("dataset", "shared-tables", "visits", "--declare", "count by facility, sex", "--declare", "sum(age) by region", "--rho", "0.1")
	for id := 1; id <= 3; id++ { // one of them is buying
		cluster.Kill(id)
		cluster.Restart(id)
		cluster.AwaitServing(id)
	}
	requests := []client.JobRequest{
		{SQL: "SELECT COUNT(*) FROM visits WHERE facility = 'F007'", From: days.First, To: days.Last, Error: "100"},
		{SQL: "SELECT visit_date, region, COUNT(*), AVG(age) FROM visits GROUP BY 1, 2", From: days.First, To: days.Last, Rho: "0.01"},
	}
	var answers []byte
	var replies []client.Reply
	for i, request := range requests {
		awaitFree(t, cluster.Through(1), request)
		reply := submit(t, cluster.Through(1), fmt.Sprint(i), request, http.StatusOK)
		if !bytes.Contains(reply.Body, []byte(`"charged":0,"reused":true`)) {
			t.Fatalf("got %s", reply.Body)
		}
		answers, replies = append(append(answers, reply.Body...), '\n'), append(replies, reply)
	}
	wantSpent(t, cluster, days, "0.2")

	// More precision changes new answers, and no retry.
	cluster.Run("dataset", "shared-tables", "visits", "--declare", "count by facility, sex", "--rho", "0.4")
	cluster.Kill(1)
	finer := requests[0]
	finer.Error = "40"
	awaitFree(t, cluster.Through(2), finer)
	for i, request := range requests {
		if retry := submit(t, cluster.Admin, fmt.Sprint(i), request, http.StatusOK); !bytes.Equal(retry.Body, replies[i].Body) {
			t.Errorf("a retry got %s, not %s", retry.Body, replies[i].Body)
		}
	}
	cluster.Restart(1)
	cluster.AwaitServing(1)
	days.Last = cluster.LoadMore("visits", synth.Spec{From: days.Last + 1, Days: 1, Rows: 100, Seed: 2}).Last
	finer.From, finer.To = finer.From+1, days.Last
	awaitFree(t, cluster.Through(2), finer)
	var tables client.SharedTables
	clustertest.Await(t, func() (err error) {
		tables, err = cluster.Admin.SharedTables(t.Context(), "visits")
		if err == nil && (len(tables.SharedTables) != 2 || tables.SharedTables[0].Days != days.Len() || tables.SharedTables[1].Jobs != 1 || tables.SharedTables[1].Spent < 0.399*71) {
			return fmt.Errorf("the tables are %+v", tables)
		}
		return err
	})
	wantSpent(t, cluster, days, "0.5")

	finer.Error = "10"
	quote, err := cluster.Admin.Quote(t.Context(), finer)
	if err != nil || quote.FromSharedTables || quote.Offer == nil || quote.Offer.Free == nil || quote.NotFree == "" {
		t.Fatalf("got %+v, %v", quote, err)
	}
	finer.Error = quote.Offer.Free.Error
	if offered, _ := finer.Error.Float64(); offered < 30 || offered > 40 || !quoteOf(t, cluster.Admin, finer).FromSharedTables {
		t.Errorf("the free offer is %v", offered)
	}
	requests[0].Reuse = new(false)
	if paid, err := cluster.Admin.Run(t.Context(), "paid", requests[0], nil); err != nil || paid.Charged == 0 {
		t.Errorf("without reuse, got %+v, %v", paid, err)
	}

	// The auditor's receipts include those of the tables.
	collected := cluster.Run("audit", "receipts", "visits")
	if strings.Count(collected, `"analyst":"(shared tables)"`) != 3*70+2 {
		t.Errorf("the auditor collected %d receipts", strings.Count(collected, "\n"))
	}
	for _, failure := range verifiers(t, cluster, "visits", nil, append(answers, collected...)) {
		if failure != "" {
			t.Error(failure)
		}
	}
	for _, failure := range verifiers(t, cluster, "visits", before.Bytes(), answers) {
		if !strings.Contains(failure, "is made from a shared table") {
			t.Errorf("without the tables' charges, a verifier says %q", failure)
		}
	}
}

func TestSharedTablesFollowLateRowsReplacementsAndNewCodes(t *testing.T) {
	t.Parallel()
	c := &clinic{clustertest.Start(t, clustertest.Options{Shards: 2}), t}
	week, rows := day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2024, 1, 7)}, "id,date,code\n"
	for of := week.First; of <= week.Last; of++ {
		rows += fmt.Sprintf("P01,%s,A\nP02,%[1]s,B\nP03,%[1]s,\n", of)
	}
	c.Run("dataset", "create", c.file(schemaOf("paced", firstColumns)))
	c.Run("dataset", "policy", "clinic", "--policy", "dpf-n", "--parameter", "1000000000", "--day-seconds", "10")
	c.Run(c.load(rows, week)...)
	request := c.request("SELECT code, COUNT(*) FROM clinic GROUP BY code", week, "0.1")
	want := func(rows string) {
		t.Helper()
		awaitFree(t, c.Through(1), request)
		if job, err := c.Through(1).Query(t.Context(), request); err != nil || fmt.Sprint(job.Rows) != rows || job.Charged != 0 {
			t.Fatalf("got %+v, %v; want %s free", job, err, rows)
		}
	}

	// Next to nothing unlocks, so this job waits until the shared table answers it.
	submit(t, c.Admin, "waits", request, http.StatusAccepted)
	c.Run("dataset", "shared-tables", "clinic", "--declare", "count by code", "--rho", "100000")
	if job, err := c.Admin.Run(t.Context(), "waits", request, nil); err != nil || job.Charged != 0 {
		t.Fatalf("the job that waited got %+v, %v", job, err)
	}
	c.Run("dataset", "policy", "clinic", "--policy", "fair")
	want("[[A 7] [B 7] [<nil> 7]]")

	late := fmt.Sprintf("id,date,code\nP04,%s,A\n", week.Last)
	c.Run(c.load(late, last(1, week), "--append")...)
	want("[[A 8] [B 7] [<nil> 7]]")
	c.Run(c.load(late, last(1, week), "--allow-fewer")...)
	want("[[A 7] [B 6] [<nil> 6]]")
	c.Run("dataset", "shared-tables", "clinic", "--percent", "0")
	c.Run("dataset", "update", c.file(schemaOf("paced", "code: {type: category, values: [A, B, C], nullable: true}")))
	want("[[A 7] [B 6] [C 0] [<nil> 6]]")

	c.Run("dataset", "policy", "clinic", "--default-limit", "0")
	if job, err := c.Admin.Query(t.Context(), request); err == nil {
		t.Errorf("under a limit of 0, got %s", job.Raw)
	}
	c.Run("dataset", "policy", "clinic", "--default-limit", "none")
	c.Run(c.load(strings.Replace(late, ",A", ",C", 1), last(1, week))...) // and nothing may be bought for it
	if job, err := c.Through(2).Query(t.Context(), request); err != nil || job.Charged == 0 {
		t.Errorf("got %+v, %v", job, err)
	}
}

func TestDemandChoosesSharedTablesAndJobsWithoutReuseAreNoDemand(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 2, 40, schema.Paced)
	ask := func(sql string, reuse bool) client.JobRequest {
		return client.JobRequest{SQL: "SELECT COUNT(*) FROM visits WHERE " + sql, From: days.Last - 29, To: days.Last, Error: "100", Reuse: &reuse, Patience: new(0.0)}
	}
	var analysts []*client.Client
	for i := range 16 {
		token := apitypes.NewTokenText()
		_, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: fmt.Sprint("analyst", i), Roles: []string{"analyst"}, Token: token})
		clustertest.Must(t, err)
		analysts = append(analysts, cluster.Admin.WithToken(token))
	}
	cluster.Run("dataset", "shared-tables", "visits", "--forbid", "diagnosis", "--percent", "50")
	cluster.Run("dataset", "policy", "visits", "--day-seconds", "3")
	another, round := ask("facility = 'F123'", true), 0
	clustertest.Await(t, func() error { // demand lasts only a week of those days, so the analysts keep asking
		for i, analyst := range analysts {
			for j, request := range []client.JobRequest{
				ask(fmt.Sprintf("facility = 'F%03d'", i+1), true), ask(fmt.Sprintf("region = 'R%02d'", i%12+1), false), ask(fmt.Sprintf("diagnosis = 'A%02d'", i), true),
			} {
				_, err := analyst.SubmitRaw(t.Context(), fmt.Sprint(round, "-", j), request, 0)
				clustertest.Must(t, err)
			}
		}
		round++
		if quote := quoteOf(t, cluster.Through(2), another); !quote.FromSharedTables {
			return fmt.Errorf("the quote is %+v", quote)
		}
		return nil
	})
	tables, err := cluster.Admin.SharedTables(t.Context(), "visits")
	if err != nil || len(tables.SharedTables) != 1 || tables.SharedTables[0].Name != "count by facility" || tables.SharedTables[0].Source != "demand" {
		t.Errorf("got %+v, %v", tables, err)
	}
	cluster.Run("dataset", "policy", "visits", "--reuse", "own")
	if job, err := cluster.Through(2).Run(t.Context(), "own", another, nil); err != nil || job.Charged == 0 {
		t.Errorf("under reuse of one's own, got %+v, %v", job, err)
	}
}

func TestADayBuysItsSharedTablesOnceItsExpectedSourcesHaveArrived(t *testing.T) {
	t.Parallel()
	c := &clinic{clustertest.Start(t, clustertest.Options{Nodes: 1}), t}
	c.Run("dataset", "create", c.file(schemaOf("paced", firstColumns)))
	c.Run("source", "declare", "clinic", "--all", "--ids", "shared")
	c.Run("source", "expect", "clinic", "north", "south", "--from", "2024-01-01")
	c.Run("dataset", "shared-tables", "clinic", "--declare", "count", "--rho", "1000")
	on := func(date int) day.Range {
		return day.Range{First: day.Date(2024, 1, date), Last: day.Date(2024, 1, date)}
	}
	send := func(source string, date int) {
		c.Run(c.load(fmt.Sprintf("id,date,code\nP%d,%s,A\n", source[0], on(date).First), on(date), "--source", source)...)
	}
	send("north", 2)
	send("north", 1)
	for date := 1; date <= 2; date++ { // the round that buys the first day passes over the second
		send("south", date)
		request := c.request("SELECT COUNT(*) FROM clinic", on(date), "1")
		awaitFree(t, c.Admin, request)
		job, err := c.Admin.Query(t.Context(), request)
		clustertest.Must(t, err)
		budget, err := c.Admin.Budget(t.Context(), "clinic", on(date))
		if err != nil || fmt.Sprint(job.Rows) != "[[2]]" || budget.Blocks[0].Spent.String() != "1000" {
			t.Errorf("day %d gives %v, and has %+v, %v", date, job.Rows, budget, err)
		}
	}
}

func TestDaysThatANightsLoadsCoverWaitForThemAndKeepBudgetForTheNext(t *testing.T) {
	t.Parallel()
	c := &clinic{clustertest.Start(t, clustertest.Options{Nodes: 1}), t}
	c.Run("dataset", "create", c.file(schemaOf("paced", firstColumns)))
	dates := func(first, last int) day.Range {
		return day.Range{First: day.Date(2024, 1, first), Last: day.Date(2024, 1, last)}
	}
	for i, days := range []day.Range{dates(1, 10), dates(11, 11), dates(9, 10)} { // history, a new day, and late rows
		c.Run(c.load(fmt.Sprintf("id,date,code\nP0%d,%s,A\n", i, days.First), days, "--append")...)
	}
	c.Run("dataset", "shared-tables", "clinic", "--declare", "count", "--rho", "500000")
	wantNewestSpent := func(free day.Range, want string) {
		t.Helper()
		awaitFree(t, c.Admin, c.request("SELECT COUNT(*) FROM clinic", free, "1"))
		if budget, err := c.Admin.Budget(t.Context(), "clinic", dates(11, 11)); err != nil || budget.Blocks[0].Spent.String() != want {
			t.Fatalf("got %+v, %v; want %s spent", budget, err, want)
		}
	}
	wantNewestSpent(dates(1, 8), "0")
	c.Run("dataset", "policy", "clinic", "--day-seconds", "10") // which shortens the 15 minutes
	wantNewestSpent(dates(1, 11), "125000")                     // a sixth of 75% of the cap
}

func TestDaysThatAreLoadedAfterADeclarationAllBuyIt(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 1, 10, schema.Paced)
	cluster.Run("dataset", "shared-tables", "visits", "--declare", "count by sex", "--rho", "0.1", "--days", "1")
	later := cluster.LoadMore("visits", synth.Spec{From: days.Last + 1, Days: 7, Rows: 100, Seed: 2})
	awaitFree(t, cluster.Admin, client.JobRequest{SQL: "SELECT COUNT(*) FROM visits", From: days.Last, To: later.Last, Error: "1000"})
	wantSpent(t, cluster, day.Range{First: days.First, Last: days.Last - 1}, "0")
}

func TestALargeAnswerFromSharedTablesIsFreeAndKeepsItsBytes(t *testing.T) {
	t.Parallel()
	cluster, days := start(t, 1, 140, schema.Immediate)
	cluster.Run("dataset", "shared-tables", "visits", "--declare", "count by facility, age(18,40,65)", "--rho", "0.00001")
	request := client.JobRequest{SQL: "SELECT COUNT(*) FROM visits", From: days.First, To: days.Last, Error: "1000000"}
	awaitFree(t, cluster.Admin, request)
	request.SQL = "SELECT visit_date, facility, CASE WHEN age < 18 THEN 0 WHEN age < 40 THEN 1 WHEN age < 65 THEN 2 ELSE 3 END, COUNT(*) FROM visits GROUP BY 1, 2, 3"
	request.Rho, request.Error = "0.000001", ""
	quote := quoteOf(t, cluster.Admin, request)
	got, err := cluster.Admin.Run(t.Context(), "large", request, nil)
	if err != nil || got.Charged != 0 || !quote.FromSharedTables {
		t.Fatalf("the quote is %+v, and the job paid %v: %v", quote, got.Charged, err)
	}
	first := submit(t, cluster.Admin, "large", request, http.StatusOK)
	for _, failure := range verifiers(t, cluster, "visits", nil, append(slices.Clip(first.Body), '\n')) {
		if failure != "" {
			t.Error(failure)
		}
	}
	cluster.Run("dataset", "shared-tables", "visits", "--declare", "count by facility, age(18,40,65)", "--rho", "0.00002")
	if retry := submit(t, cluster.Through(2), "large", request, http.StatusOK); !bytes.Equal(retry.Body, first.Body) {
		t.Error("a retry has other bytes")
	}
}

func TestADeclarationBeforeTheFirstLoadSparesItsHistory(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Shards: 1})
	_, err := cluster.Admin.CreateDataset(t.Context(), schema.Of(synth.Schema()))
	clustertest.Must(t, err)
	cluster.Run("dataset", "shared-tables", "visits", "--declare", "count by sex", "--rho", "0.1", "--days", "3")
	days := cluster.LoadMore("visits", synth.Spec{From: day.Date(2024, 1, 1), Days: 10, Rows: 1000, Seed: 1})
	awaitFree(t, cluster.Admin, client.JobRequest{SQL: "SELECT COUNT(*) FROM visits", From: days.Last - 2, To: days.Last, Error: "1000"})
	wantSpent(t, cluster, day.Range{First: days.First, Last: days.Last - 3}, "0")
}

func TestADeclarationBeforeTheFirstLoadCoversEveryDayAfterTheHistory(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Shards: 1})
	_, err := cluster.Admin.CreateDataset(t.Context(), schema.Of(synth.Schema()))
	clustertest.Must(t, err)
	cluster.Run("dataset", "shared-tables", "visits", "--declare", "count by sex", "--rho", "0.1", "--days", "1")
	first := day.Of(time.Now()) - 140 // so the history is in after the third load
	next := first
	for _, load := range []struct{ days, buying int }{{30, 1}, {7, 1}, {23, 1}, {7, 7}, {30, 30}} {
		days := cluster.LoadMore("visits", synth.Spec{From: next, Days: load.days, Rows: 1000, Seed: 1})
		awaitFree(t, cluster.Admin, client.JobRequest{SQL: "SELECT COUNT(*) FROM visits", From: last(load.buying, days).First, To: days.Last, Error: "10000"})
		next = days.Last + 1
	}
	wantSpent(t, cluster, day.Range{First: first + 30, Last: first + 35}, "0")
	wantSpent(t, cluster, day.Range{First: first + 37, Last: first + 58}, "0")
}
