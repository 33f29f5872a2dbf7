package faults

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
	"ration/test/faults/record"
	"ration/test/faults/traffic"
)

func TestARetryPaysOnceThoughAnUpdateMovesItsHomeWhileTheFirstIsAway(t *testing.T) {
	t.Run("to another day", func(t *testing.T) { checkMovedRetry(t, false, false) })
	t.Run("and it keeps the first day", func(t *testing.T) { checkMovedRetry(t, true, false) })
	t.Run("to a shard that was split", func(t *testing.T) { checkMovedRetry(t, false, true) })
}

func checkMovedRetry(t *testing.T, widens, splits bool) {
	w := newWard(t, 9, 2, 3, "immediate")
	folder, days := t.TempDir(), []client.Day{w.days.Last - w.days.Last%28 - 1, w.days.Last - w.days.Last%28}
	update := func(through *client.Client, due client.Day) error {
		text := "name: ward\ncap: {rho: 1000000}\nunit: {column: p, rows_per_day: 1, protect: day}\nday: {column: t}\ncolumns: {x: {type: boolean}}\n" +
			"unlock: immediate\nlookups: {calendar: {file: calendar.csv, columns: {due: date}}}"
		clustertest.Must(t, os.WriteFile(filepath.Join(folder, "ward.yaml"), []byte(text), 0o600))
		clustertest.Must(t, os.WriteFile(filepath.Join(folder, "calendar.csv"), fmt.Appendf(nil, "due\n%s\n", due), 0o600))
		schema, err := client.ReadSchema(filepath.Join(folder, "ward.yaml"))
		clustertest.Must(t, err)
		return errOf(through.UpdateDataset(t.Context(), schema))
	}
	nodesOf := func(day client.Day) []int { return traffic.Members(w.status.Shards[record.Shard(day, w.Shards)]) }
	if hasMajority(nodesOf(days[0]), w.status.Catalog) {
		days[0], days[1] = days[0]-28, days[1]-28
	}
	job := client.JobRequest{SQL: "SELECT COUNT(*) FROM ward WHERE t = (SELECT MAX(due) FROM calendar)", From: days[0], To: days[1], Rho: "1"}
	if widens {
		job.SQL = strings.Replace(job.SQL, "=", "<=", 1)
	}
	w.loadDay(w.Admin, days[0])
	w.loadDay(w.Admin, days[1])
	clustertest.Must(t, update(w.Admin, days[0]))
	answer := func(through *client.Client) []byte {
		reply, err := through.SubmitRaw(t.Context(), "job", job, time.Minute)
		if clustertest.Must(t, err); reply.Status != http.StatusOK {
			t.Fatalf("got %s", reply.Body)
		}
		return reply.Body
	}

	w.awaitHealthy() // so that every holder has the rows
	away := nodesOf(days[1])[1:]
	heal := func() { w.Restart(away...) }
	if splits {
		heal = w.Split(away...)
	} else {
		w.Kill(away...)
	}
	first, other := answer(w.patient(nodesOf(days[0])...)), w.through(nodesOf(days[1])[0], w.Token)
	w.Kill(nodesOf(days[0])[1:]...)
	time.Sleep(3 * time.Second) // a leader that is left alone would still tell the other shard of the job
	heal()
	clustertest.Await(t, func() error {
		if err := update(other, days[1]); !apitypes.HasCode(err, "not_in_force") {
			return fmt.Errorf("the update got %v", err)
		}
		return nil
	})
	// Nodes that were only split may have heard of the first answer.
	if reply, _ := other.SubmitRaw(t.Context(), "job", job, time.Second); reply.Status == http.StatusOK && (!splits || !bytes.Equal(reply.Body, first)) {
		t.Errorf("the retry paid again for %s", reply.Body)
	}
	w.Restart(nodesOf(days[0])[1:]...)
	if again := answer(w.patient(nodesOf(days[1])...)); !bytes.Equal(again, first) {
		t.Errorf("the retry got %s, and not %s", again, first)
	}
}

func TestAnAuditorGetsBothReceiptsOfAnIDWithTwoHomes(t *testing.T) {
	w := newWard(t, 7, 2, 3, "immediate")
	days := []client.Day{w.days.Last - 28, w.days.Last}
	w.loadDay(w.Admin, days[0])
	nodesOf := func(day client.Day) []int { return traffic.Members(w.status.Shards[record.Shard(day, w.Shards)]) }
	pay := func(day client.Day) {
		job := w.count("1")
		job.From, job.To = day, day
		clustertest.Must(t, errOf(w.patient(nodesOf(day)...).Run(t.Context(), "report", job, nil)))
	}
	w.awaitHealthy()            // so that every holder has the rows
	w.Kill(nodesOf(days[1])...) // all, so that no leader is left to hear of the job
	w.Restart(nodesOf(days[1])[0])
	pay(days[0])
	w.Kill(nodesOf(days[0])...) // all, so that no leader is left to tell of the job
	w.Restart(append(nodesOf(days[1])[1:], nodesOf(days[0])[0])...)
	pay(days[1])
	w.Restart(nodesOf(days[0])[1:]...)
	for _, day := range days {
		job := client.AnsweredJob{Analyst: "admin", ID: "report", Shard: record.Shard(day, w.Shards)}
		receipt, err := w.patient(nodesOf(day)...).AuditReceiptOf(t.Context(), job)
		if clustertest.Must(t, err); !bytes.Contains(receipt, fmt.Appendf(nil, `"to":"%s"`, day)) {
			t.Errorf("the receipt for %s is %s", day, receipt)
		}
	}
}
