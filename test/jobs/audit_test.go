package jobs

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ration/client"
	"ration/internal/audit"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestExportsUnderLoadVerifyWhileANodeDies(t *testing.T) {
	cluster, days := start(t, 5, 200, schema.Immediate)
	var mutex sync.Mutex
	var answers []byte
	var stop atomic.Bool
	var analysts sync.WaitGroup
	defer analysts.Wait()
	defer stop.Store(true)
	for analyst := range 8 {
		analysts.Go(func() {
			for i := 0; !stop.Load(); i++ {
				request := count(last(1+i*7%100, day.Range{Last: days.Last - day.Day(12*analyst)}), "0.00001")
				request.Reuse = new(i%4 == 0)
				if reply, err := cluster.Admin.SubmitRaw(t.Context(), fmt.Sprint(analyst, "-", i), request, time.Minute); err == nil {
					mutex.Lock()
					answers = append(append(answers, reply.Body...), '\n')
					mutex.Unlock()
				}
			}
		})
	}
	var earlier []byte
	for round, jobs := 0, 0; round < 8 || jobs < 1500; round++ {
		if round == 4 {
			cluster.Kill(3)
		}
		mutex.Lock()
		var options audit.Options
		if len(answers) > 0 {
			options.Answers = []audit.AnswerFile{{Name: "answers", Reader: bytes.NewReader(answers)}}
		}
		mutex.Unlock()
		var export bytes.Buffer
		clustertest.Must(t, cluster.Through(1).ExportAudit(t.Context(), "visits", &export))
		if round == 0 { // which has only itself to vouch for its key
			earlier = export.Bytes()
		}
		options.Earlier, earlier = bytes.NewReader(earlier), export.Bytes()
		report, err := audit.Verify(&export, options)
		if clustertest.Must(t, err); !report.Valid {
			t.Fatalf("round %d: %v", round, report.Problems)
		}
		jobs = report.Jobs
	}
}

func TestReceiptsCanBeGatheredPastAJobThatIsUnavailable(t *testing.T) {
	cluster, days := start(t, 1, 7, schema.Immediate)
	for id, sql := range map[string]string{"stuck": "SELECT COUNT(*) FROM visits", "sound": "SELECT SUM(age) FROM visits"} {
		cluster.Run("query", sql, "--id", id, "--rho", "0.1", "--from", days.First.String(), "--to", days.Last.String())
	}
	node, err := url.Parse(cluster.Node(1).URL)
	clustertest.Must(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/stuck") {
			httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, `{"state":"unavailable","reason":{"code":"finishing","message":"Its answer is not ready."}}`)
	}))
	defer proxy.Close()
	gather := []string{"audit", "receipts", "visits", "--url", proxy.URL, "--retry-for", "1s"}
	clustertest.Await(t, func() error {
		if said, err := cluster.Command(gather...).CombinedOutput(); err == nil || !strings.Contains(string(said), "--partial would") {
			return fmt.Errorf("the command said %s, with %v", said, err)
		}
		said, err := cluster.Command(append(gather, "--partial")...).CombinedOutput()
		if err != nil || !strings.Contains(string(said), `"job":"sound"`) || !strings.Contains(string(said), "is left out: Its answer") {
			return fmt.Errorf("with --partial it said %s, with %v", said, err)
		}
		return nil
	})
}

func TestTheCommandsCatchALedgerThatIsBehindItsAnswers(t *testing.T) {
	cluster, days := start(t, 3, 90, schema.Immediate)
	path := func(name string) string { return filepath.Join(cluster.Dir, name) }
	cluster.Run("audit", "export", "visits", "--out", path("old"))
	var answers string
	for _, query := range [][]string{
		{"SELECT date_trunc('month', visit_date), AVG(cost), STDDEV(age), SUM(cost) FROM visits GROUP BY 1", "--rho", "0.1"},
		{"SELECT sex, COUNT(*) FROM visits\nWHERE age < 65 GROUP BY sex HAVING COUNT(*) > 1000000", "--epsilon", "0.1"},
		{"SELECT COUNT(*) FROM visits", "--error", "10"},
		{"SELECT count(*) FROM visits", "--error", "20"},
	} {
		answers += cluster.Run(append([]string{"query", "--json", "--from", (days.First + 3).String(), "--to", days.Last.String()}, query...)...)
	}
	clustertest.Must(t, os.WriteFile(path("answers"), []byte(answers), 0o600))
	collected := cluster.Run("audit", "receipts", "visits")
	if strings.Contains(collected, `"rows"`) || strings.Contains(collected, `"intervals"`) {
		t.Errorf("an auditor was shown answers: %s", collected)
	}
	clustertest.Must(t, os.WriteFile(path("collected"), []byte(collected), 0o600))

	var report audit.Report
	clustertest.Await(t, func() error { // an answer is stored and marked just after its reply
		cluster.Run("audit", "export", "visits", "--out", path("new"))
		output := cluster.Run("audit", "verify", path("new"), "--answers", path("answers"), "--answers", path("collected"), "--json")
		clustertest.Must(t, json.Unmarshal([]byte(output), &report))
		if *report.Answers != (audit.AnswerCounts{Charged: 3, Reused: 1, Repeated: 4, ReceiptsAlone: 4}) {
			return fmt.Errorf("got %+v", report.Answers)
		}
		return nil
	})
	wantSpent(t, cluster, last(80, days), report.Blocks[50].Spent.String())
	for name, verifier := range map[string]func(...string) *exec.Cmd{
		"go": func(args ...string) *exec.Cmd {
			return cluster.Command(append([]string{"audit", "verify"}, args...)...)
		},
		"python": func(args ...string) *exec.Cmd {
			return exec.Command("python3", append([]string{"../../verifier/verify.py"}, args...)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			output, err := verifier(path("new"), "--answers", path("collected"), "--answers", path("answers"), "--earlier", path("old"), "--key", report.PublicKey).CombinedOutput()
			if errors.Is(err, exec.ErrNotFound) {
				t.Skip(err)
			}
			if err != nil || !strings.Contains(string(output), "VERIFIED") || !strings.Contains(string(output), "patient-day") {
				t.Errorf("got %v: %s", err, output)
			}
			if output, err = verifier(path("old"), "--answers", path("answers")).CombinedOutput(); err == nil || !strings.Contains(string(output), audit.CodeRolledBack) {
				t.Errorf("got %v: %s", err, output)
			}
		})
	}

	cluster.Kill(2)
	cluster.Kill(3)
	minority, err := client.New(client.Config{URLs: []string{cluster.Node(1).URL}, Token: cluster.AdminToken, RetryFor: -1})
	clustertest.Must(t, err)
	var export bytes.Buffer
	if failure, ok := errors.AsType[*client.Error](minority.ExportAudit(t.Context(), "visits", &export)); !ok || failure.Status != http.StatusServiceUnavailable || export.Len() > 0 {
		t.Errorf("a minority gave %v and %d bytes", failure, export.Len())
	}
}
