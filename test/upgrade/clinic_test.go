package upgrade

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"ration/client"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
	"ration/internal/vault"
)

// The clinic's archives hold what came with release 0.4.0, and the cluster's vault.
// Its tables are narrow and its days few, because the vault's files don't compress.
const (
	clinicArchives = "testdata/clinic"
	vaultFolder    = "vault"
	clinicSchema   = `
name: clinic
cap: {rho: 1000000}
unlock: immediate
unit: {column: id, days_per_year: 24}
tables:
  visits:
    day: {column: day}
    rows_per_day: 1
    columns:
      code: {type: category, values: [A, B, C]}
  labs:
    day: {column: day}
    rows_per_day: 1
    columns:
      high: {type: boolean}
      secret: {type: boolean}
`
	countByCode = "SELECT code, COUNT(*) FROM visits GROUP BY 1"
	cohortCount = "SELECT COUNT(DISTINCT id) FROM visits WHERE id IN (SELECT id FROM labs WHERE high)"
	// exactRho buys noise with a deviation under 0.05, so counts are exact.
	exactRho = "2000"
)

var clinicDays = client.Range{First: client.Date(2024, 1, 1), Last: client.Date(2024, 1, 2)}

type clinic struct {
	*clustertest.Cluster
	t *testing.T
}

func clinicJob(sql string, rho json.Number, reuse bool) client.JobRequest {
	return client.JobRequest{SQL: sql, From: clinicDays.First, To: clinicDays.Last, Rho: rho, Reuse: &reuse}
}

func (c clinic) file(text string) string {
	path := filepath.Join(c.t.TempDir(), "file.csv")
	clustertest.Must(c.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (c clinic) load(table, source, rows string) {
	c.Run("load", "clinic", c.file(rows), "--table", table, "--source", source,
		"--from", clinicDays.First.String(), "--to", clinicDays.Last.String())
}

func (c clinic) blocks(analyst *client.Client) []client.Block {
	budget, err := analyst.Budget(c.t.Context(), "clinic", clinicDays)
	clustertest.Must(c.t, err)
	return budget.Blocks
}

// awaitFree waits until every node would answer a request from shared tables.
func (c clinic) awaitFree(request client.JobRequest) {
	for id := 1; id <= nodes; id++ {
		through := c.Through(id)
		clustertest.Await(c.t, func() error {
			quote, err := through.Quote(c.t.Context(), request)
			if err == nil && !quote.FromSharedTables {
				return fmt.Errorf("node %d quotes %+v", id, quote)
			}
			return err
		})
	}
}

func TestWriteClinic(t *testing.T) {
	t.Parallel()
	vaultPath := t.TempDir()
	c := clinic{clustertest.Start(t, clustertest.Options{Nodes: nodes, Vault: "file://" + vaultPath, Allowance: "0.05"}), t}
	c.Run("dataset", "create", c.file(clinicSchema))
	c.Run("source", "declare", "clinic", "north", "south", "--ids", "shared")
	c.Run("source", "expect", "clinic", "north", "south", "--table", "visits", "--from", clinicDays.First.String(), "--to", clinicDays.Last.String())
	c.load("visits", "north", "id,day,code\nP01,2024-01-01,A\nP02,2024-01-02,A\nP09,2024-01-02,C\n")
	c.load("visits", "south", "id,day,code\nP03,2024-01-01,B\nP04,2024-01-02,B\nP05,2024-01-02,B\n")
	c.load("labs", "south", "id,day,high,secret\nP01,2024-01-02,true,true\nP03,2024-01-01,true,false\nP04,2024-01-02,false,true\nP09,2024-01-02,true,true\n")
	c.Run("erase", "clinic", "--patients", c.file("id\nP09\n"))
	if *release != "" { // the replaced files take some time to go, and would double the archive
		c.Run("erase", "clinic", "--status", "--wait")
	}

	credential, err := c.Admin.AddUser(t.Context(), client.NewUser{Name: "test-analyst", Roles: []string{"analyst"}})
	clustertest.Must(t, err)
	c.Run("user", "set", "test-analyst", "--group", "clinicians")
	c.Run("dataset", "access", "clinic", "--group", "clinicians", "--user", "admin")
	c.Run("dataset", "access", "clinic", "--table", "labs", "--column", "secret", "--nobody")
	c.Run("dataset", "shared-tables", "clinic", "--declare", "count by code", "--rho", "1")

	w := &writer{t: t, record: record{AnalystToken: credential.Token}, analyst: c.Admin.WithToken(credential.Token)}
	shared := clinicJob("SELECT COUNT(*) FROM visits WHERE code = 'B'", "0.001", true)
	c.awaitFree(shared)
	w.end("whole", clinicJob(countByCode, exactRho, true), http.StatusOK)
	w.end("sliced", clinicJob("SELECT COUNT(*) FROM visits WHERE code = 'A'", exactRho, false), http.StatusOK)
	w.end("cohort", clinicJob(cohortCount, exactRho, false), http.StatusOK)
	excerpt := clinicJob(countByCode+" ORDER BY 2 DESC LIMIT 1", exactRho, true)
	if !w.end("shared", shared, http.StatusOK).Reused || !w.end("excerpt", excerpt, http.StatusOK).Reused {
		t.Fatal("a free job paid")
	}
	w.Blocks = map[string][]client.Block{"clinic": c.blocks(w.analyst)}
	clustertest.Await(t, func() error {
		state, packs := c.AwaitHealthy().Vault, filesUnder(filepath.Join(vaultPath, "answers"), "")
		if state.LagEntries > 0 || state.AnswersBehind > 0 || packs == nil {
			return fmt.Errorf("the vault has %d packs of answers: %+v", len(packs), state)
		}
		return nil
	})
	w.finish(c.Cluster, "clinic")
	clustertest.Must(t, os.CopyFS(filepath.Join(c.Dir, vaultFolder), os.DirFS(vaultPath)))
	checkClinicArchive(t, writeArchive(t, c.Dir, clinicArchives))
}

func TestEveryReleasesClinicOpensAndIsRestored(t *testing.T) {
	forEachRelease(t, clinicArchives, checkClinicArchive)
}

func checkClinicArchive(t *testing.T, path string) {
	t.Run("disks", func(t *testing.T) {
		c, _ := startClinic(t, path)
		old := readRecord(t, c.Cluster)
		analyst := c.Admin.WithToken(old.AnalystToken)
		awaitOwnData(t, c.Cluster)
		checkJobs(t, analyst, old)
		c.checkCounters(analyst, old.Blocks["clinic"])
		c.checkContents(analyst)
	})
	t.Run("vault", func(t *testing.T) {
		c, unpacked := startClinic(t, path)
		for id := 1; id <= nodes; id++ {
			c.Kill(id)
			c.Reinstall(id)
		}
		// The nodes have written to the vault, and the restore must read only what the old release wrote.
		clustertest.Must(t, os.RemoveAll(unpacked))
		unpack(t, path, unpacked)
		for id := 1; id <= nodes; id++ {
			c.Restart(id)
		}
		c.Run("restore", "--config", c.ConfigDir(1), "--all", "--yes")
		c.AwaitHealthy()
		old := readRecord(t, c.Cluster)
		analyst := c.Admin.WithToken(old.AnalystToken)
		checkJobs(t, analyst, old)
		for i, block := range c.blocks(analyst) {
			if was := old.Blocks["clinic"][i]; block.WrittenOff == 0 || block.Spent != was.Spent+block.WrittenOff {
				t.Errorf("a day had %+v, and after the restore has %+v", was, block)
			}
		}
		c.checkContents(analyst)
	})
}

// startClinic also returns the folder that has the cluster's vault in it.
func startClinic(t *testing.T, path string) (_ clinic, unpacked string) {
	unpacked = t.TempDir()
	unpack(t, path, unpacked)
	moved := vault.Config{URL: "file://" + filepath.Join(unpacked, vaultFolder)}
	for id := 1; id <= nodes; id++ {
		clustertest.Must(t, node.UpdateVaultConfig(filepath.Join(unpacked, "config", fmt.Sprint("node", id)), moved))
	}
	return clinic{startCopy(t, unpacked), t}, unpacked
}

// checkCounters shows that the spend is as it was, and that another slice still has the room that code A opened.
func (c clinic) checkCounters(analyst *client.Client, old []client.Block) {
	before := c.blocks(analyst)
	job, err := analyst.Query(c.t.Context(), clinicJob("SELECT COUNT(*) FROM visits WHERE code = 'C'", exactRho, false))
	clustertest.Must(c.t, err)
	for i, after := range c.blocks(analyst) {
		if before[i].Spent != old[i].Spent || before[i].Shared != old[i].Shared || before[i].Mine != old[i].Mine {
			c.t.Errorf("a day had %+v, and now has %+v", old[i], before[i])
		}
		if added := after.Spent - before[i].Spent; added > job.Charged/10 {
			c.t.Errorf("a job on another slice added %s to the spend", added)
		}
	}
}

func (c clinic) checkContents(analyst *client.Client) {
	wantRows := func(sql, want string) {
		c.t.Helper()
		job, err := analyst.Query(c.t.Context(), clinicJob(sql, exactRho, false))
		if clustertest.Must(c.t, err); fmt.Sprint(job.Rows) != want {
			c.t.Errorf("%s gives %v, and not %s", sql, job.Rows, want)
		}
		clustertest.MustBeExact(c.t, job.Raw)
	}
	c.awaitFree(clinicJob("SELECT COUNT(*) FROM visits WHERE code IN ('A', 'B')", "0.001", true))
	hidden := clinicJob("SELECT COUNT(*) FROM labs WHERE secret", "1", false)
	if reply, err := analyst.SubmitRaw(c.t.Context(), "hidden", hidden, 0); reply.Status != http.StatusForbidden {
		c.t.Errorf("a query of a hidden column got %d, %v", reply.Status, err)
	}
	wantRows(countByCode, "[[A 2] [B 3] [C 0]]")
	wantRows(cohortCount, "[[2]]")

	// One source's load leaves the other's rows alone, and the erased patient stays out.
	c.load("visits", "north", "id,day,code\nP01,2024-01-01,A\nP02,2024-01-02,C\nP09,2024-01-02,C\n")
	wantRows(countByCode, "[[A 1] [B 3] [C 1]]")
	checkAudit(c.Cluster, "clinic", "--earlier", filepath.Join(c.Dir, exportFile))
}
