package jobs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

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
		if err == nil && !quote.FromTables {
			return fmt.Errorf("the quote is %+v", quote)
		}
		return err
	})
}

// awaitAnswer is for a dataset whose analysts may spend nothing. It sends a request under new IDs until
// tables answer it, since a quote may come from a node that has yet to hear of a load.
func awaitAnswer(t *testing.T, through *client.Client, request client.JobRequest) (job *client.Job) {
	t.Helper()
	clustertest.Await(t, func() (err error) {
		job, err = through.Query(t.Context(), request)
		return err
	})
	return job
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

func TestDeclaredTablesAreBoughtOnceAndAnswerFreeThroughFaults(t *testing.T) {
	cluster, days := start(t, 3, 70, schema.Paced)
	var before bytes.Buffer
	clustertest.Must(t, cluster.Admin.ExportAudit(t.Context(), "visits", &before))
	cluster.Run("dataset", "tables", "visits", "--declare", "count by facility, sex", "--declare", "sum(age) by region", "--rho", "0.1")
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
	cluster.Run("dataset", "tables", "visits", "--declare", "count by facility, sex", "--rho", "0.4")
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
	var tables client.Tables
	clustertest.Await(t, func() (err error) {
		tables, err = cluster.Admin.Tables(t.Context(), "visits")
		if err == nil && (len(tables.Tables) != 2 || tables.Tables[0].Days != days.Len() || tables.Tables[0].Jobs != 1 || tables.Tables[1].Spent < 0.399*71) {
			return fmt.Errorf("the tables are %+v", tables)
		}
		return err
	})
	wantSpent(t, cluster, days, "0.5")

	finer.Error = "10"
	quote, err := cluster.Admin.Quote(t.Context(), finer)
	if err != nil || quote.FromTables || quote.Offer == nil || quote.Offer.Free == nil || quote.Offer.Free.Error < 30 || quote.Offer.Free.Error > 40 {
		t.Errorf("got %+v, %v", quote, err)
	}
	requests[0].Reuse = new(false)
	if paid, err := cluster.Admin.Run(t.Context(), "paid", requests[0], nil); err != nil || paid.Charged == 0 {
		t.Errorf("without reuse, got %+v, %v", paid, err)
	}

	// The auditor's receipts include those of the tables.
	collected := cluster.Run("audit", "receipts", "visits")
	if strings.Count(collected, `"analyst":"(tables)"`) != 3*70+2 {
		t.Errorf("the auditor collected %d receipts", strings.Count(collected, "\n"))
	}
	for _, failure := range verifiers(t, cluster, "visits", nil, append(answers, collected...)) {
		if failure != "" {
			t.Error(failure)
		}
	}
	for _, failure := range verifiers(t, cluster, "visits", before.Bytes(), answers) {
		if !strings.Contains(failure, "is made from a table") {
			t.Errorf("without the tables' charges, a verifier says %q", failure)
		}
	}
}

func TestTablesFollowLoadsUpdatesAndErasures(t *testing.T) {
	c := startClinic(t, "paced")
	week := last(7, c.days)
	c.Run("dataset", "policy", "clinic", "--default-limit", "0")
	want := func(rows, note string) {
		t.Helper()
		job := awaitAnswer(t, c.Through(1), c.request(byCode, week, "0.1"))
		got, _ := json.Marshal(job.Rows)
		if string(got) != rows || job.Charged != 0 || !strings.Contains(job.Notes[len(job.Notes)-1], note) {
			t.Errorf("got %s at %s with %q, want %s", got, job.Charged, job.Notes, rows)
		}
	}
	c.refuses("tables may spend", "dataset", "tables", "clinic", "--declare", "count by code", "--rho", "950000")
	c.Run("dataset", "tables", "clinic", "--declare", "count by code", "--rho", "200000", "--days", "10")
	want(`[["A",7],["B",7],[null,7]]`, "at no cost")

	newest := day.Range{First: week.Last, Last: week.Last}
	late := fmt.Sprintf("id,date,code\nP04,%s,A\n", week.Last)
	c.Run(c.load(late, newest, "--append")...)
	want(`[["A",8],["B",7],[null,7]]`, "at no cost")
	c.Run(c.load(late, newest, "--allow-fewer")...)
	want(`[["A",7],["B",6],[null,6]]`, "at no cost")

	c.Run("dataset", "tables", "clinic", "--percent", "0")
	c.Run("dataset", "update", c.file(schemaOf("paced", "code: {type: category, values: [A, B, C], nullable: true}")))
	want(`[["A",7],["B",6],["C",0],[null,6]]`, "older than the last erasure")

	// With no room for its tables, a day that is loaded again has none.
	c.Run(c.load(late, newest)...)
	c.Run("dataset", "policy", "clinic", "--default-limit", "none")
	if job, err := c.Through(2).Run(t.Context(), "paid", c.request(byCode, week, "0.1"), nil); err != nil || job.Charged == 0 {
		t.Errorf("got %+v, %v", job, err)
	}
}

func TestDemandChoosesTablesAndJobsWithoutReuseAreNoDemand(t *testing.T) {
	cluster, days := start(t, 2, 40, schema.Paced)
	ask := func(sql string, reuse bool) client.JobRequest {
		return client.JobRequest{SQL: "SELECT COUNT(*) FROM visits WHERE " + sql, From: days.Last - 29, To: days.Last, Error: "100", Reuse: &reuse, Patience: new(0.0)}
	}
	for i := range 16 {
		token := apitypes.NewTokenText()
		_, err := cluster.Admin.AddUser(t.Context(), client.NewUser{Name: fmt.Sprint("analyst", i), Roles: []string{"analyst"}, Token: token})
		clustertest.Must(t, err)
		for j, request := range []client.JobRequest{
			ask(fmt.Sprintf("facility = 'F%03d'", i+1), true), ask(fmt.Sprintf("region = 'R%02d'", i%12+1), false), ask(fmt.Sprintf("diagnosis = 'A%02d'", i), true),
		} {
			_, err := cluster.Admin.WithToken(token).SubmitRaw(t.Context(), fmt.Sprint(j), request, 0)
			clustertest.Must(t, err)
		}
	}
	cluster.Run("dataset", "tables", "visits", "--forbid", "diagnosis", "--percent", "50")
	cluster.Run("dataset", "policy", "visits", "--day-seconds", "3")
	another := ask("facility = 'F123'", true)
	awaitFree(t, cluster.Through(2), another)
	tables, err := cluster.Admin.Tables(t.Context(), "visits")
	if err != nil || len(tables.Tables) != 1 || tables.Tables[0].Table != "count by facility" || tables.Tables[0].Source != "demand" {
		t.Errorf("got %+v, %v", tables, err)
	}
	cluster.Run("dataset", "policy", "visits", "--reuse", "own")
	if job, err := cluster.Through(2).Run(t.Context(), "own", another, nil); err != nil || job.Charged == 0 {
		t.Errorf("under reuse of one's own, got %+v, %v", job, err)
	}
}

// The table takes most of each day's cap, so it could not be bought twice.
func TestLateRowsCostADayOnlyTheirTime(t *testing.T) {
	c := startClinic(t, "paced")
	week, answers := last(7, c.days), ""
	request := c.request(byCode, week, "0.1")
	want := func(id, rows string) *client.Job {
		t.Helper()
		job := awaitAnswer(t, c.Through(1), request)
		if fmt.Sprint(job.Rows) != rows || job.Charged != 0 {
			t.Fatalf("%s: got %s, want %s", id, job.Raw, rows)
		}
		answers += string(job.Raw) + "\n"
		return job
	}
	appendRows := func(rows string) {
		c.Run(c.load("id,date,code\n"+strings.ReplaceAll(rows, "@", week.Last.String()), last(2, week), "--append")...)
	}
	c.Run("dataset", "policy", "clinic", "--default-limit", "0")
	c.Run("dataset", "tables", "clinic", "--declare", "count by code", "--rho", "800000", "--days", "7")
	want("first", "[[A 7] [B 7] [<nil> 7]]")
	appendRows("P01,@,B\nP04,@,A\n")
	want("late", "[[A 8] [B 8] [<nil> 7]]")

	// P01 has no room left. The buyer may be the node that is killed, and may take both appends in one increment.
	appendRows("P01,@,\nP05,@,\n")
	appendRows("P06,@,B\n")
	c.Kill(1)
	c.Restart(1)
	c.AwaitServing(1)
	want("later", "[[A 8] [B 9] [<nil> 8]]")

	// An erased patient stays in the table, and is never subtracted.
	c.Run("erase", "clinic", "--patients", c.file("id\nP04\n"))
	appendRows("P04,@,B\nP07,@,A\n")
	if job := want("erased", "[[A 9] [B 9] [<nil> 8]]"); !strings.Contains(fmt.Sprint(job.Notes), "older than the last erasure") {
		t.Errorf("the notes are %q", job.Notes)
	}
	collected := c.Run("audit", "receipts", "clinic")
	if !strings.Contains(collected, `"since":`) {
		t.Error("the auditor has no receipt of an increment")
	}
	if failures := verifiers(t, c.Cluster, "clinic", nil, []byte(answers+collected)); strings.Join(failures, "") != "" {
		t.Error(failures)
	}

	// A replacement ends the table, and leaves room for too little. The one before it is still offered.
	c.Run(c.load("id,date,code\nP01,"+week.Last.String()+",A\n", last(1, week), "--allow-fewer")...)
	clustertest.Await(t, func() error {
		offered := c.quotedLoad(c.Through(1), request)
		if offered == 0 {
			return fmt.Errorf("no earlier load is offered")
		}
		request.EarlierLoad = offered
		return nil
	})
	if job := want("earlier", "[[A 9] [B 9] [<nil> 8]]"); job.Earlier == nil || job.Earlier.Load != request.EarlierLoad {
		t.Errorf("got %s", job.Raw)
	}
}

func TestAJobThatWaitsIsAnsweredFromALaterTable(t *testing.T) {
	cluster, days := start(t, 2, 40, schema.Paced)
	request := client.JobRequest{SQL: "SELECT visit_date, COUNT(*) FROM visits GROUP BY 1", From: days.First, To: days.Last, Rho: "0.5"}
	submit(t, cluster.Admin, "waits", request, http.StatusAccepted)
	cluster.Run("dataset", "tables", "visits", "--declare", "count", "--rho", "0.7")
	var job *client.Job
	clustertest.Await(t, func() (err error) { // reading a job tries no table
		job, err = cluster.Through(2).Job(t.Context(), "waits", 0)
		if err == nil && job.State == apitypes.Waiting {
			return fmt.Errorf("it still waits: %s", job.Raw)
		}
		return err
	})
	if retry := submit(t, cluster.Admin, "waits", request, http.StatusOK); job.Charged != 0 || len(job.Rows) != days.Len() || !bytes.Equal(retry.Body, job.Raw) {
		t.Errorf("got %s, and then %s", job.Raw, retry.Body)
	}
	wantSpent(t, cluster, days, "0.7")
	if failures := verifiers(t, cluster, "visits", nil, job.Raw); strings.Join(failures, "") != "" {
		t.Error(failures)
	}
}

// The tolerances are 5 standard errors, so it fails by chance about once in a million runs.
func TestAnswersWithLateRowsAreUnbiasedAndCovered(t *testing.T) {
	const codes, errors = 4000, 5
	c := &clinic{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1}), t: t}
	today := day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2024, 1, 1)}
	c.Run("dataset", "create", c.file(schemaOf("paced", fmt.Sprintf("code: {type: integer, min: 1, max: %d}", codes))))
	c.Run("dataset", "tables", "clinic", "--declare", "count by code", "--rho", "0.02")
	request := c.request(byCode, today, "0.001")
	for night := range 3 {
		rows := "id,date,code\n"
		for code := 1; code <= codes; code++ {
			for patient := range 4 {
				rows += fmt.Sprintf("P%d%d%04d,2024-01-01,%[3]d\n", night, patient, code)
			}
		}
		c.Run(c.load(rows, today, "--append")...)
		awaitFree(t, c.Admin, request)
	}
	job, err := c.Admin.Query(t.Context(), request)
	clustertest.Must(t, err)
	var answer struct {
		Rows      [][2]float64
		Intervals [][2][]float64
	}
	clustertest.Must(t, json.Unmarshal(job.Raw, &answer))
	var off, squares, covered float64
	for i, row := range answer.Rows {
		off, squares = off+row[1]-12, squares+(row[1]-12)*(row[1]-12)
		if interval := answer.Intervals[i][1]; interval[0] <= 12 && 12 <= interval[1] {
			covered++
		}
	}
	// A purchase has a variance of 100, and so has each increment.
	if math.Abs(off) > errors*math.Sqrt(squares) || math.Abs(squares/codes/300-1) > 0.01+errors*math.Sqrt(2.0/codes) || covered/codes < 0.95-errors*math.Sqrt(0.95*0.05/codes) {
		t.Errorf("the errors sum to %v and their squares to %v, and %v intervals cover", off, squares, covered)
	}
}
