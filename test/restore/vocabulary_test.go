package restore

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
	"ration/internal/testing/vocabularytest"
	"ration/internal/vocabulary"
)

// cdm is a cluster with one dataset of concepts, and the steward's files.
type cdm struct {
	*clustertest.Cluster
	t             *testing.T
	folder, vault string
}

const conceptsSchema = `
name: cdm
cap: {rho: 1000000}
unlock: immediate
unit: {column: person_id, protect: day, rows_per_day: 1}
day: {column: seen}
vocabulary: {concept: concept.csv, concept_ancestor: concept_ancestor.csv, concept_relationship: concept_relationship.csv}
columns: {code: {type: concept, domain: Drug}}
`

// The rows have each of the first 40 concepts once. The first vocabulary has 30 of them.
const firstConcepts, laterConcepts = vocabularytest.Made(30), vocabularytest.Made(40)

var underTheRoot = fmt.Sprintf("SELECT COUNT(*) FROM cdm WHERE code IN (SELECT descendant_concept_id FROM concept_ancestor WHERE ancestor_concept_id = %d)", firstConcepts.ID(0))

func startWithConcepts(t *testing.T, hasVault bool) *cdm {
	c, options := &cdm{t: t, folder: t.TempDir(), vault: t.TempDir()}, clustertest.Options{}
	if hasVault {
		options.Vault = "file://" + c.vault
	}
	c.Cluster = clustertest.Start(t, options)
	rows := "person_id,seen,code\n"
	for n := range int(laterConcepts) {
		rows += fmt.Sprintf("p%d,2026-03-01,%d\n", n, laterConcepts.ID(n))
	}
	c.write("rows.csv", rows)
	c.Run("dataset", "create", c.declare(firstConcepts))
	if report := c.load(); !strings.Contains(report, "not in the vocabulary") || !strings.Contains(report, "not of the column's domain") {
		t.Errorf("the report hides the unknown IDs, or those of other domains:\n%s", report)
	}
	c.AwaitHealthy()
	return c
}

func (c *cdm) write(name, text string) string {
	must(c.t, os.WriteFile(filepath.Join(c.folder, name), []byte(text), 0o600))
	return filepath.Join(c.folder, name)
}

func (c *cdm) declare(made vocabularytest.Made) (path string) {
	for table := range vocabulary.Table(len(vocabulary.Names)) {
		c.write(table.String()+".csv", vocabularytest.Header(table)+string(made.Text(table, 0, int(made))))
	}
	return c.write("cdm.yaml", conceptsSchema)
}

func (c *cdm) load() string {
	return c.Run("load", "cdm", filepath.Join(c.folder, "rows.csv"), "--from", "2026-03-01", "--to", "2026-03-01")
}

func (c *cdm) request(sql string) client.JobRequest {
	return client.JobRequest{SQL: sql, From: client.Date(2026, 3, 1), To: client.Date(2026, 3, 1), Rho: "1000"}
}

// expect has each node answer a count, under an ID if that is not empty.
func (c *cdm) expect(id, sql string, want int) {
	c.t.Helper()
	for _, node := range nodes {
		request := c.request(sql)
		request.Reuse = new(false)
		var job *client.Job
		clustertest.Await(c.t, func() (err error) {
			if id == "" {
				job, err = c.Through(node).Query(c.t.Context(), request)
			} else {
				job, err = c.Through(node).Run(c.t.Context(), id, request, nil)
			}
			return err
		})
		if got, _ := json.Marshal(job.Rows); string(got) != fmt.Sprintf("[[%d]]", want) {
			c.t.Errorf("node %d answered %s, want %d: %s", node, got, want, sql)
		}
	}
}

func (c *cdm) pieces(node int) []string { return c.RowFiles(node, "vocabularies/*") }

func TestAVocabularySurvivesUpdatesDamageAndTheLossOfEveryDisk(t *testing.T) {
	t.Parallel()
	c := startWithConcepts(t, true)
	c.expect("first", underTheRoot, 30)
	c.expect("", "SELECT COUNT(*) FROM cdm WHERE code IS NOT NULL", 40)

	c.Run("dataset", "update", c.declare(laterConcepts))
	c.expect("", underTheRoot, 40)
	c.expect("first", underTheRoot, 30)

	// The rows keep the IDs that a later vocabulary drops, which are in NULL's group.
	c.Run("dataset", "update", c.declare(20))
	c.expect("", underTheRoot, 20)
	c.expect("", "SELECT SUM(n) FROM (SELECT code, COUNT(*) AS n FROM cdm GROUP BY code) groups", 40)

	for _, piece := range c.pieces(1) {
		data, err := os.ReadFile(piece)
		must(t, err)
		must(t, os.WriteFile(piece, make([]byte, len(data)), 0o600))
	}
	must(t, os.Truncate(c.pieces(2)[0], 0))
	loseDisks(t, c.Cluster, 3)
	c.AwaitServing(3)
	c.expect("", underTheRoot+" AND code > 0", 20)
	c.AwaitHealthy()

	awaitShipped(t, c.Cluster)
	each(nodes, c.Kill)
	each(nodes, func(id int) { must(t, os.RemoveAll(c.Node(id).Dir)) })
	defer runUp(t, c.Cluster, "--vault", "file://"+c.vault, "--restore")()
	c.AwaitHealthy()
	c.expect("", underTheRoot+" AND code > 1", 20)
	c.expect("first", underTheRoot, 30)
	if got := c.pieces(1); len(got) != 3 {
		t.Errorf("a restored node has %d pieces, of 3 vocabularies", len(got))
	}
}

func TestAWaitingJobKeepsItsVocabularyAndBothDoorsReadIt(t *testing.T) {
	t.Parallel()
	c := startWithConcepts(t, false)
	config, err := pgx.ParseConfig(c.Node(2).Postgres)
	must(t, err)
	config.User, config.Password = "admin", c.AdminToken
	connection, err := pgx.ConnectConfig(t.Context(), config)
	must(t, err)
	defer connection.Close(t.Context())
	_, err = connection.Exec(t.Context(), "SET ration.rho = 1000")
	must(t, err)
	var id, code int32
	var columns, count int64
	var start time.Time
	must(t, connection.QueryRow(t.Context(), "SELECT concept_id, valid_start_date FROM concept WHERE concept_name ILIKE $1 LIMIT 20", "%warfarin%").Scan(&id, &start))
	must(t, connection.QueryRow(t.Context(), "SELECT code, COUNT(*) FROM cdm WHERE code = $1 AND seen = '2026-03-01' GROUP BY 1", id).Scan(&code, &count))
	rows, err := connection.Query(t.Context(), "SELECT * FROM concept_relationship LIMIT 1")
	must(t, err)
	columns = int64(len(rows.FieldDescriptions()))
	if rows.Close(); int(id) != firstConcepts.ID(7) || start.Year() != 1977 || code != id || count != 1 || columns != 6 {
		t.Errorf("got %d from %v, %d rows of %d, and %d columns", id, start, count, code, columns)
	}

	c.write("paced.yaml", strings.NewReplacer("name: cdm", "name: paced", "immediate", "paced").Replace(conceptsSchema))
	c.Run("dataset", "create", filepath.Join(c.folder, "paced.yaml"))
	c.Run("load", "paced", filepath.Join(c.folder, "rows.csv"), "--from", "2026-03-01", "--to", "2026-03-01")
	request := c.request(strings.Replace(underTheRoot, "cdm", "paced", 1))
	request.Rho = "900000"
	if job, err := c.Admin.Submit(t.Context(), "waits", request, 0); err != nil || job.State != apitypes.Waiting {
		t.Fatalf("got %+v and %v", job, err)
	}
	c.declare(laterConcepts)
	c.Run("dataset", "update", filepath.Join(c.folder, "paced.yaml"))
	c.Run("dataset", "unlock", "paced", "--from", "2026-03-01", "--to", "2026-03-01", "--fraction", "1")
	if job, err := c.Admin.Run(t.Context(), "waits", request, nil); err != nil || fmt.Sprint(job.Rows) != "[[30]]" {
		t.Errorf("got %+v and %v", job, err)
	}
	c.expect("", request.SQL, 40)
}

func TestALostVocabularyIsUnavailableUntilItsFilesAreSentAgain(t *testing.T) {
	t.Parallel()
	c := startWithConcepts(t, false)
	each(nodes, c.Stop)
	each(nodes, func(id int) { must(t, os.Remove(c.pieces(id)[0])) })
	each(nodes, c.Restart)
	awaitProblem(t, c.Admin, "fetching or checking a vocabulary")
	c.expect("", "SELECT COUNT(*) FROM cdm", 40)
	impatient, err := client.New(client.Config{URLs: []string{c.Node(1).URL}, Token: c.AdminToken, RetryFor: -1})
	must(t, err)
	if reply, err := impatient.SubmitRaw(t.Context(), "waits", c.request(underTheRoot), 0); err != nil || !apitypes.HasCode(reply.Err(), apitypes.CodeVocabularyUnavailable) {
		t.Errorf("got %s and %v", reply.Body, err)
	}
	c.Run("dataset", "update", filepath.Join(c.folder, "cdm.yaml"), "--retry-for", "2s")
	c.expect("waits", underTheRoot, 30)

	// A vault that comes later gets it too, and a drill misses it if it goes.
	c.Run("vault", "attach", "file://"+c.vault, "--dir", c.Dir, "--allowance", "none")
	c.AwaitHealthy()
	inVault, err := filepath.Glob(filepath.Join(c.vault, "vocabularies", "*"))
	if err != nil || len(inVault) != 1 {
		t.Fatalf("the vault has %v: %v", inVault, err)
	}
	each(nodes, c.Stop)
	must(t, os.Remove(inVault[0]))
	refused(t, c.Cluster, "lacks 1 pieces of a vocabulary", "vault", "drill", "--config", c.ConfigDir(1))
}
