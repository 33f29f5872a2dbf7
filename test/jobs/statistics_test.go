package jobs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"ration/client"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

func TestTheManualsStatisticsRunThroughBothDoors(t *testing.T) {
	t.Parallel()
	cluster, folder := clustertest.Start(t, clustertest.Options{}), t.TempDir()
	cluster.Run("synth", "health", "--from", "2026-01-01", "--days", "365", "--patients", "2000", "--out", folder)
	cluster.Run("dataset", "create", filepath.Join(folder, "health.yaml"))
	cluster.Run("dataset", "policy", "health", "--unlock", "immediate")
	cluster.Run("load", "health", folder, "--from", "2026-01-01", "--to", "2026-12-31", "--max-loss", "20")
	manual, err := os.ReadFile("../../docs/statistics.md")
	clustertest.Must(t, err)
	examples := regexp.MustCompile("(?s)```sql\n(.*?)```").FindAllSubmatch(manual, -1)
	cluster.Run("query", string(examples[0][1]))

	config, err := pgx.ParseConfig(cluster.Node(3).Postgres)
	clustertest.Must(t, err)
	config.User, config.Password = "admin", cluster.AdminToken
	config.RuntimeParams = map[string]string{"ration.from": "2026-01-01", "ration.to": "2026-12-31"} // with no cost, it can only reuse
	connection, err := pgx.ConnectConfig(t.Context(), config)
	clustertest.Must(t, err)
	defer connection.Close(t.Context())

	var answers []byte
	for i, example := range examples[1:] {
		request := client.JobRequest{SQL: string(example[1]), From: day.Date(2026, 1, 1), To: day.Date(2026, 12, 31), Rho: "0.003"}
		first, retry := submit(t, cluster.Through(1), fmt.Sprint(i), request, http.StatusOK), submit(t, cluster.Through(2), fmt.Sprint(i), request, http.StatusOK)
		var job client.Job
		if clustertest.Must(t, json.Unmarshal(first.Body, &job)); len(job.Rows) == 0 || job.Charged == 0 || !bytes.Equal(first.Body, retry.Body) {
			t.Fatalf("%s got %s, and then %s", request.SQL, first.Body, retry.Body)
		}
		answers = append(append(answers, first.Body...), '\n')

		rows, err := connection.Query(t.Context(), request.SQL)
		clustertest.Must(t, err)
		read, err := pgx.CollectRows(rows, pgx.RowToMap)
		if err != nil || len(read) != len(job.Rows) || len(read[0]) != len(job.Columns) {
			t.Errorf("PostgreSQL's protocol gave %v, %v for %s", read, err, first.Body)
		}
		printed := cluster.Run("query", request.SQL, "--from", "2026-01-01", "--to", "2026-12-31", "--rho", "0.003")
		if !strings.Contains(printed, job.Columns[len(job.Columns)-1]) {
			t.Errorf("the command printed %s", printed)
		}
	}
	export, replies := filepath.Join(folder, "export.jsonl"), filepath.Join(folder, "answers.jsonl")
	clustertest.Must(t, os.WriteFile(replies, answers, 0o600))
	cluster.Run("audit", "export", "health", "--out", export)
	cluster.Run("audit", "verify", export, "--answers", replies)
	cluster.VerifyAlone(export)
}
