package clients

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ration/internal/testing/clustertest"
)

func TestAnAnswerWithoutRowsKeepsItsColumnsAndItsReceipt(t *testing.T) {
	const sql = "SELECT sex, COUNT(*) AS n FROM visits WHERE visit_date = '2026-12-01' GROUP BY sex HAVING COUNT(*) > 1000000"
	cluster, dir := startCluster(t), t.TempDir()
	answers, export := filepath.Join(dir, "answers.jsonl"), filepath.Join(dir, "export.jsonl")
	clustertest.Must(t, os.WriteFile(answers, []byte(cluster.Run("query", sql, "--rho", "0.001", "--json")), 0o600))
	cluster.Run("audit", "export", "visits", "--out", export)
	cluster.Run("audit", "verify", export, "--answers", answers)
	expectColumns := func(t *testing.T, arguments ...string) {
		output, err := ask(t, arguments, "RATION_URL="+cluster.Node(1).URL, "RATION_TOKEN="+cluster.AdminToken, "PYTHONPATH=../../python/src")
		if err != nil || !strings.Contains(output, "sex,n,n_low,n_high\n") {
			t.Errorf("got %v\n%s", err, output)
		}
	}
	expectColumns(t, clustertest.Binary(t), "query", sql, "--rho", "0.001", "--csv")
	t.Run("Python", func(t *testing.T) {
		skipWithout(t, "python3", "-c", "import pandas")
		expectColumns(t, "python3", "-c", `import ration; print(*ration.Client().query("`+sql+`", rho=0.001), sep=",")`)
		runExample(t, cluster, "../..", "python3", "verifier/verify.py", export, "--answers", answers)
	})
	t.Run("R", func(t *testing.T) {
		skipWithout(t, "Rscript", "-e", "library(httr2); library(jsonlite)")
		expectColumns(t, "Rscript", "-e", `source("../../examples/r/ration.R"); writeLines(paste(names(ration_query("`+sql+`", rho = 0.001)), collapse = ","))`)
	})
}
