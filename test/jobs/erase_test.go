package jobs

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

const countByCode = "SELECT code, COUNT(*) FROM clinic GROUP BY code"

var quarter = day.Range{First: day.Date(2024, 1, 1), Last: day.Date(2024, 3, 30)}

func dailyVisits(days day.Range) string {
	rows := "id,date,code\n"
	for of := days.First; of <= days.Last; of++ {
		rows += fmt.Sprintf("P01,%s,A\nP02,%[1]s,B\nP03,%[1]s,\n", of)
	}
	return rows
}

func startQuarter(t *testing.T, unlock string, options clustertest.Options) *clinic {
	t.Parallel()
	c := &clinic{clustertest.Start(t, options), t}
	c.Run("dataset", "create", c.file(schemaOf(unlock, firstColumns)))
	c.Run("source", "declare", "clinic", "--all", "--ids", "shared")
	c.Run(c.load(dailyVisits(quarter), quarter)...)
	return c
}

func (c *clinic) fails(want string, args ...string) {
	c.t.Helper()
	if output, err := c.Command(args...).CombinedOutput(); err == nil || !bytes.Contains(output, []byte(want)) {
		c.t.Errorf("%s: got %v: %s; want %q", args, err, output, want)
	}
}

// stored returns the reply that a retry of a job gets.
func (c *clinic) stored(id string) (body []byte) {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.Node(1).URL+"/v1/jobs/"+id+"?wait=60", nil)
	clustertest.Must(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.AdminToken)
	clustertest.Await(c.t, func() error {
		reply, err := http.DefaultClient.Do(request)
		clustertest.Must(c.t, err)
		defer reply.Body.Close()
		body, err = io.ReadAll(reply.Body)
		if clustertest.Must(c.t, err); reply.StatusCode == http.StatusServiceUnavailable {
			return errors.New(string(body))
		}
		return nil
	})
	return body
}

func (c *clinic) spent() (amounts []string) {
	budget, err := c.Admin.Budget(c.t.Context(), "clinic", quarter)
	clustertest.Must(c.t, err)
	for _, block := range budget.Blocks {
		amounts = append(amounts, block.Spent.String())
	}
	return amounts
}

// passesAudit gives an export and some answers to both verifiers.
func (c *clinic) passesAudit(jobs ...*client.Job) {
	export, answers := filepath.Join(c.t.TempDir(), "export"), ""
	for _, job := range jobs {
		answers += string(bytes.TrimSpace(c.stored(job.ID))) + "\n"
	}
	receipts := c.Run("audit", "receipts", "clinic")
	for _, job := range jobs {
		var reply struct{ Receipt json.RawMessage }
		clustertest.Must(c.t, json.Unmarshal(c.stored(job.ID), &reply))
		if !strings.Contains(receipts, string(reply.Receipt)) {
			c.t.Errorf("an auditor does not get the analyst's receipt %s", reply.Receipt)
		}
	}
	answers += receipts
	c.Run("audit", "export", "clinic", "--out", export)
	c.Run("audit", "verify", export, "--answers", c.file(answers))
	if output, err := exec.CommandContext(c.t.Context(), "python3", "../../verifier/verify.py", export, "--answers", c.file(answers)).CombinedOutput(); err != nil {
		c.t.Errorf("verify.py: %v: %s", err, output)
	}
}

func TestAnErasedPatientLeavesEveryCopyAndStaysOut(t *testing.T) {
	c := startQuarter(t, "immediate", clustertest.Options{Nodes: 3, Vault: "file://" + t.TempDir()})
	apart := day.Range{First: quarter.Last + 100, Last: quarter.Last + 100}
	c.Run(c.load(dailyVisits(apart), apart)...)
	before := c.expect(countByCode, quarter, "[[A 90] [B 90] [<nil> 90]]")
	answer := c.stored(before.ID)
	c.AwaitMerged(3)
	oldFiles := c.RowFiles(3, "*.segment")
	c.Stop(3)

	c.fails("have the form", "erase", "clinic", "--patients", c.file("id\nPatient/P02\n"))
	c.fails("id", "erase", "clinic", "--patients", c.file("P01\nP02\n"))
	c.fails("line 2 has no id", "erase", "clinic", "--patients", c.file("name,id\nAnn,\nBo,P01\n"))
	c.Run("erase", "clinic", "--multiline", "--patients", c.file("id,why\np2,\"by\nletter\"\n,\n\nP77,\n"))
	after := c.expect(countByCode, quarter, "[[A 90] [B 0] [<nil> 90]]")
	c.expect(countByCode, apart, "[[A 1] [B 0] [<nil> 1]]")
	submit(t, c.Admin, "gap", c.request(countByCode, day.Range{First: quarter.Last, Last: apart.Last}, "1"), http.StatusUnprocessableEntity)
	clustertest.Await(t, func() error {
		if status, err := c.Admin.Erasure(t.Context(), "clinic"); err != nil || status.Complete || status.Vault || !slices.Equal(status.Nodes, []uint32{3}) {
			return fmt.Errorf("while node 3 is away, the status is %+v: %w", status, err)
		}
		return nil
	})
	c.Restart(3)
	c.Run("erase", "clinic", "--status", "--wait")
	newFiles, segments := c.RowFiles(3, "*.segment"), catalog.FirstBuckets*(int(quarter.Last.Run()-quarter.First.Run())+2)
	if gone := slices.DeleteFunc(oldFiles, func(file string) bool { return slices.Contains(newFiles, file) }); len(gone) != segments+catalog.FirstBuckets {
		t.Errorf("%d files are gone, and the dataset had %d segments and a file of classes in each bucket", len(gone), segments)
	}

	c.Run(c.load(dailyVisits(quarter)+"P77,2024-01-01,B\nP78,2024-01-01,A\n", quarter)...)
	c.expect(countByCode, quarter, "[[A 91] [B 0] [<nil> 90]]")
	if again := c.stored(before.ID); !bytes.Equal(again, answer) {
		t.Errorf("the answer was %s\nand is now %s", answer, again)
	}
	c.passesAudit(before, after)
}

func TestAnErasureEndsSharedTablesAndTellsASourceNothing(t *testing.T) {
	c := startQuarter(t, "immediate", clustertest.Options{Nodes: 1})
	c.Run("dataset", "shared-tables", "clinic", "--declare", "count by code", "--rho", "5000", "--days", "2")
	clustertest.Await(t, func() error {
		if job, err := c.Admin.Query(t.Context(), c.request(countByCode, last(2, quarter), "1")); err != nil || !bytes.Contains(c.stored(job.ID), []byte("shared tables")) {
			return fmt.Errorf("no answer from shared tables yet: %w", err)
		}
		return nil
	})
	spent := c.spent()
	c.Run("erase", "clinic", "--patients", c.file("id\nP02\n"), "--wait")
	time.Sleep(time.Second) // ten of the buyer's beats
	if now := c.spent(); !slices.Equal(now, spent) {
		t.Errorf("the days had spent %v, and now %v", spent, now)
	}
	after, err := c.Admin.Query(t.Context(), c.request(countByCode, last(2, quarter), "1"))
	if clustertest.Must(t, err); after.Reused {
		t.Errorf("after the erasure the job got %s", c.stored(after.ID))
	}
	c.passesAudit(after)

	for _, patient := range []string{"P02", "P09"} {
		flood := "id,date,code\n" + string(bytes.Repeat([]byte(patient+",2024-03-30,A\n"), 1000))
		c.fails("max", c.load(flood, last(1, quarter), "--source", "north", "--append", "--repeats", "keep", "--allow-bad-values")...)
	}
}

func TestARetiredDayIsNotADayWithoutVisits(t *testing.T) {
	c := startQuarter(t, "paced", clustertest.Options{Nodes: 1, Shards: 2})
	answered := c.expect(countByCode, quarter, "[[A 90] [B 90] [<nil> 90]]")
	answer, spent, waiting := c.stored(answered.ID), c.spent(), c.request(countByCode, quarter, "700000")
	submit(t, c.Admin, "waits", waiting, http.StatusAccepted)
	c.fails("give --yes", "dataset", "retire", "clinic", "--through", "2024-01-31")
	c.Run("dataset", "retire", "clinic", "--through", "2024-01-31", "--yes")
	if ended := c.stored("waits"); !bytes.Contains(ended, []byte("were retired. Nothing was charged")) {
		t.Errorf("the waiting job got %s", ended)
	}
	submit(t, c.Admin, "new", c.request(countByCode, quarter, "2"), http.StatusUnprocessableEntity)
	c.fails("are retired", c.load(dailyVisits(quarter), quarter)...)
	c.fails("has spend", "dataset", "delete", "clinic", "--yes")
	c.Run("erase", "clinic", "--patients", c.file("id\nP01\n"), "--wait")
	c.Stop(1)
	c.Restart(1)
	c.AwaitServing(1)
	again := submit(t, c.Admin, answered.ID, c.request(countByCode, quarter, "1000"), http.StatusOK)
	if now := c.spent(); !slices.Equal(now, spent) || !bytes.Equal(again.Body, answer) {
		t.Errorf("the spend is now %v, and the answer %s", now, again.Body)
	}
	c.passesAudit(answered, c.expect(countByCode, last(59, quarter), "[[A 0] [B 59] [<nil> 59]]"))
}

func TestADatasetIsDeletedOnlyIfNothingWasCharged(t *testing.T) {
	c := startQuarter(t, "paced", clustertest.Options{Nodes: 1, Shards: 2, Vault: "file://" + t.TempDir()})
	c.AwaitMerged(1)
	var feed struct{ Token string }
	added, err := c.Command("user", "add", "feed", "--role", "source", "--dataset", "clinic", "--source", "north", "--json").Output()
	clustertest.Must(t, errors.Join(err, json.Unmarshal(added, &feed)))
	submit(t, c.Admin, "waits", c.request(countByCode, quarter, "700000"), http.StatusAccepted)
	c.Run("dataset", "delete", "clinic", "--yes")
	if ended := c.stored("waits"); !bytes.Contains(ended, []byte("Nothing was charged")) {
		t.Errorf("the waiting job got %s", ended)
	}
	if datasets, err := c.Admin.Datasets(t.Context()); err != nil || len(datasets) > 0 {
		t.Errorf("got %v, %v", datasets, err)
	}
	clustertest.Await(t, func() error {
		if files := c.RowFiles(1, "1_*"); len(files) > 0 {
			return fmt.Errorf("%d files are left", len(files))
		}
		return nil
	})
	c.Run("dataset", "create", c.file(schemaOf("immediate", "code: {type: category, values: [C]}")))
	asFeed := c.Command(c.load("id,date,code\n2,2024-03-30,C\n", last(1, quarter))...)
	if asFeed.Env = append(asFeed.Env, "RATION_TOKEN="+feed.Token); asFeed.Run() == nil {
		t.Fatal("the deleted dataset's source has loaded the new one")
	}
	c.Run(c.load("id,date,code\n1,2024-03-30,C\n", last(1, quarter))...)
	c.fails("thousands", "erase", "clinic", "--patients", c.file("id\n1.000\n"))
	c.passesAudit(c.expect(countByCode, last(1, quarter), "[[C 1]]"))
	c.AwaitHealthy()
}

func TestPatientsCanBeErasedWhileNoDayIsLoaded(t *testing.T) {
	t.Parallel()
	c := &clinic{clustertest.Start(t, clustertest.Options{Nodes: 1, Shards: 2, Vault: "file://" + t.TempDir()}), t}
	c.Run("dataset", "create", c.file(schemaOf("immediate", firstColumns)))
	c.Run("erase", "clinic", "--patients", c.file("id\np2\n"), "--wait")
	c.AwaitHealthy()
	c.fails("have the form", c.load("id,date,code\n2,2024-03-30,B\n", last(1, quarter))...)
	c.Run(c.load(dailyVisits(quarter), quarter)...)
	first := c.expect(countByCode, quarter, "[[A 90] [B 0] [<nil> 90]]")

	c.Run("dataset", "retire", "clinic", "--through", quarter.Last.String(), "--yes")
	c.Run("erase", "clinic", "--patients", c.file("id\nP01\n"), "--wait")
	next := day.Range{First: quarter.Last + 1, Last: quarter.Last + 2}
	c.Run(c.load(dailyVisits(next), next)...)
	c.passesAudit(first, c.expect(countByCode, next, "[[A 0] [B 0] [<nil> 2]]"))
}

// loseFiles deletes the only copy of each file whose name matches and whose size is in a range.
func (c *clinic) loseFiles(pattern string, leastBytes, mostBytes int64) {
	c.Stop(1)
	for _, path := range c.RowFiles(1, pattern) {
		if info, err := os.Stat(path); err == nil && info.Size() >= leastBytes && info.Size() <= mostBytes {
			clustertest.Must(c.t, os.Remove(path))
		}
	}
	c.Restart(1)
	clustertest.Await(c.t, func() error {
		if output, _ := c.Command("status").CombinedOutput(); !bytes.Contains(output, []byte(quarter.First.String())) {
			return fmt.Errorf("the status names no lost day: %s", output)
		}
		return nil
	})
}

func TestErasingBesideLostFiles(t *testing.T) {
	c := startQuarter(t, "immediate", clustertest.Options{Nodes: 1})
	c.Run("erase", "clinic", "--patients", c.file("id\nP02\n"), "--wait")
	c.loseFiles("*.segment", 4096, 1<<30)
	for _, patient := range []string{"P01", "P77"} { // of whom only the first has rows
		c.fails("nobody was erased", "erase", "clinic", "--patients", c.file("id\n"+patient+"\n"))
	}
	c.Run(c.load(dailyVisits(quarter), quarter)...)
	c.expect(countByCode, quarter, "[[A 90] [B 0] [<nil> 90]]")
	c.Run("erase", "clinic", "--status", "--wait")
}

func TestWithNoVaultADatasetWhoseRowsAreOutOfReachGainsNoColumnOrSource(t *testing.T) {
	c := startQuarter(t, "immediate", clustertest.Options{Nodes: 1})
	c.AwaitMerged(1)
	c.loseFiles("*.segment", 4096, 1<<30)
	const refusal = "some of the dataset's rows are lost"
	c.fails(refusal, "source", "expect", "clinic", "north", "--retry-for", "1s")
	c.fails(refusal, "dataset", "update", c.file(schemaOf("immediate", "code: {type: category, values: [A, B, C], nullable: true}")), "--retry-for", "1s")
}

func TestNothingLoadsUntilALostListOfErasedPatientsIsRestored(t *testing.T) {
	t.Parallel()
	const listBytes = 16
	for pattern, sizes := range map[string][2]int64{"*.segment": {listBytes, listBytes}, "*.manifest": {0, 1 << 30}} {
		t.Run(pattern, func(t *testing.T) {
			c := startQuarter(t, "immediate", clustertest.Options{Nodes: 1})
			erase := []string{"erase", "clinic", "--patients", c.file("id\nP02\n")}
			c.Run(append(erase, "--wait")...)
			c.loseFiles(pattern, sizes[0], sizes[1])
			reload := c.load(dailyVisits(quarter), quarter, "--allow-fewer")
			c.fails("ration erase --restore", reload...)
			c.fails("nobody was erased", erase...)
			c.Run(append(erase, "--restore")...)
			c.Run(reload...)
			c.expect(countByCode, quarter, "[[A 90] [B 0] [<nil> 90]]")
			c.Run("erase", "clinic", "--status", "--wait")
		})
	}
}
