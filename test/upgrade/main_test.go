// Package upgrade tests that this version opens what each release wrote.
package upgrade

import (
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"ration/client"
	"ration/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// An archive holds a cluster's folder and, beside its files, these.
const (
	recordFile  = "record.json"
	answersFile = "answers.jsonl"
	exportFile  = "export.jsonl" // of visits, or of the clinic
)

const visitsArchives = "testdata"

func archiveOf(folder, release string) string {
	return filepath.Join(folder, release+"-with-public-test-keys.zip")
}

// days lie on two shards.
var days = client.Range{First: client.Date(2026, 10, 20), Last: client.Date(2026, 10, 23)}

// exactQuery buys so little noise that its answer is that of the blocks.
var exactQuery = client.JobRequest{
	SQL:  "SELECT visit_date, sex, COUNT(*), COUNT(DISTINCT patient_id), COUNT(*) FILTER (WHERE diagnosis LIKE 'J%' OR cost > 500) FROM visits GROUP BY 1, 2",
	From: days.First, To: days.Last, Rho: "10000", Reuse: new(false),
}

// record is what a release said before its nodes were killed. It is a stored
// format too: add fields, and keep the old ones.
type record struct {
	AnalystToken, RevokedToken string
	Ended                      []endedJob
	Waiting, Unfinished        []waitingJob
	Blocks                     map[string][]client.Block // by dataset, as the analyst sees them
	Policy                     client.Policy             // of scarce
	ExactRows                  [][]any
	// HasStrayGroups says that its GROUP BY left no empty values out, so that those answers may be reused.
	HasStrayGroups bool
}

type endedJob struct {
	ID      string
	Request client.JobRequest
	Status  int
	Body    string
}

type waitingJob struct {
	ID      string
	Request client.JobRequest
	// Expires is set only by release 0.1, whose jobs lost patience while the cluster was stopped.
	Expires time.Time `json:",omitzero"`
}

func encode(t *testing.T, value any) []byte {
	t.Helper()
	text, err := json.Marshal(value)
	clustertest.Must(t, err)
	return text
}

func blocksOf(t *testing.T, analyst *client.Client, dataset string) []client.Block {
	t.Helper()
	budget, err := analyst.Budget(t.Context(), dataset, days)
	clustertest.Must(t, err)
	return budget.Blocks
}
