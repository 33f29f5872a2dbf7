package jobs

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"ration/client"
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
func (c *clinic) stored(job *client.Job) []byte {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.Node(1).URL+"/v1/jobs/"+job.ID+"?wait=60", nil)
	clustertest.Must(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.AdminToken)
	reply, err := http.DefaultClient.Do(request)
	clustertest.Must(c.t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	clustertest.Must(c.t, err)
	return body
}

// passesAudit gives an export and some answers to both verifiers.
func (c *clinic) passesAudit(jobs ...*client.Job) {
	export, answers := filepath.Join(c.t.TempDir(), "export"), ""
	for _, job := range jobs {
		answers += string(bytes.TrimSpace(c.stored(job))) + "\n"
	}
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
	answer := c.stored(before)
	c.AwaitMerged(3)
	oldFiles := c.RowFiles(3, "*.segment")
	c.Stop(3)

	c.fails("have the form", "erase", "clinic", "--patients", c.file("id\nPatient/P02\n"))
	c.fails("id", "erase", "clinic", "--patients", c.file("P01\nP02\n"))
	c.Run("erase", "clinic", "--patients", c.file("id\np2\nP77\n"))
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
	newFiles, runs := c.RowFiles(3, "*.segment"), int(quarter.Last.Run()-quarter.First.Run())+2
	if gone := slices.DeleteFunc(oldFiles, func(file string) bool { return slices.Contains(newFiles, file) }); len(gone) != runs {
		t.Errorf("%d files are gone, and the patient was in %d", len(gone), runs)
	}

	c.Run(c.load(dailyVisits(quarter)+"P77,2024-01-01,B\nP78,2024-01-01,A\n", quarter)...)
	c.expect(countByCode, quarter, "[[A 91] [B 0] [<nil> 90]]")
	if again := c.stored(before); !bytes.Equal(again, answer) {
		t.Errorf("the answer was %s\nand is now %s", answer, again)
	}
	c.passesAudit(before, after)
}

func TestAnErasureKeepsSharedTablesAndTellsASourceNothing(t *testing.T) {
	c := startQuarter(t, "immediate", clustertest.Options{Nodes: 1})
	c.Run("dataset", "shared-tables", "clinic", "--declare", "count by code", "--rho", "5000", "--days", "2")
	clustertest.Await(t, func() error {
		if job, err := c.Admin.Query(t.Context(), c.request(countByCode, last(2, quarter), "1")); err != nil || !bytes.Contains(c.stored(job), []byte("shared tables")) {
			return fmt.Errorf("no answer from shared tables yet: %w", err)
		}
		return nil
	})
	c.Run("erase", "clinic", "--patients", c.file("id\nP02\n"), "--wait")
	c.passesAudit(c.expect(countByCode, last(2, quarter), "[[A 2] [B 2] [<nil> 2]]"))

	for _, patient := range []string{"P02", "P09"} {
		flood := "id,date,code\n" + string(bytes.Repeat([]byte(patient+",2024-03-30,A\n"), 1000))
		c.fails("max", c.load(flood, last(1, quarter), "--source", "north")...)
	}
}
