package jobs

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"syscall"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
)

// define sends a statement about views, and demands a status.
func (s seasonal) define(id, sql string, status int) string {
	s.t.Helper()
	reply := s.ask(id, client.JobRequest{SQL: sql, From: client.FromWhere, To: client.FromWhere})
	if reply.Status != status {
		s.t.Fatalf("%s got %d, not %d: %s", sql, reply.Status, status, reply.Body)
	}
	return string(reply.Body)
}

func TestAJobKeepsTheDefinitionThatItUsed(t *testing.T) {
	s := startSeasonal(t)
	s.define("1", "CREATE VIEW chosen AS SELECT patient_id, day FROM visits WHERE day = '2025-12-17'", http.StatusOK)
	s.define("2", "CREATE VIEW people (id) AS SELECT DISTINCT patient_id FROM chosen -- of either day", http.StatusOK)
	ranged := overBothDays("SELECT COUNT(*) FROM people")
	rangeless := ranged
	rangeless.From, rangeless.To, rangeless.Reuse = apitypes.FromWhere, apitypes.FromWhere, new(false)
	requests, first := map[string]client.JobRequest{"ranged": ranged, "rangeless": rangeless}, map[string][]byte{}
	for _, id := range []string{"ranged", "rangeless"} {
		first[id] = s.want(id, requests[id], "[[1]]", true)
	}
	if !bytes.Contains(first["ranged"], []byte(`"name":"chosen"`)) {
		t.Errorf("the receipt lacks the definition: %s", first["ranged"])
	}
	s.want("written-out", overBothDays("SELECT COUNT(*) FROM (SELECT DISTINCT patient_id FROM visits WHERE day = '2025-12-17') p"), "[[1]]", false)

	retry := func(after string) {
		for id, request := range requests {
			if again := s.ask(id, request).Body; !bytes.Equal(again, first[id]) {
				t.Errorf("after %s, a retry got %s, and not %s", after, again, first[id])
			}
		}
	}
	const wider = "CREATE OR REPLACE VIEW chosen AS SELECT patient_id FROM visits WHERE day BETWEEN '2025-12-17' AND '2025-12-18'"
	s.define("3", wider, http.StatusOK)
	retry("a move to another home")
	latest := s.want("new", ranged, "[[2]]", true)

	s.define("4", "CREATE OR REPLACE VIEW chosen AS SELECT code FROM visits", http.StatusOK)
	retry("a change that breaks its reader")
	s.define("3", wider, http.StatusOK) // a late copy changes nothing
	if body := s.ask("broken", ranged).Body; !bytes.Contains(body, []byte("in the view people")) {
		t.Errorf("a query of a broken view got %s", body)
	}
	s.define("5", "DROP VIEW chosen", http.StatusConflict)
	s.define("6", "DROP VIEW chosen CASCADE", http.StatusOK)
	s.define("6", "DROP VIEW chosen CASCADE", http.StatusOK)
	s.define("7", "DROP VIEW people", http.StatusNotFound)
	retry("a drop")
	if reply := s.ask("ranged", overBothDays("SELECT COUNT(*) FROM visits")); reply.Status != http.StatusConflict {
		t.Errorf("another request under a used ID got %s", reply.Body)
	}
	export := s.write("export.jsonl", "")
	s.Run("audit", "export", "health", "--out", export)
	s.Run("audit", "verify", export, "--answers", s.write("answers.jsonl", string(first["ranged"])+"\n"+string(latest)+"\n"))
	s.VerifyAlone(export)
}

func TestANodeThatMissedAChangeReadsNoReplacedView(t *testing.T) {
	s := startSeasonal(t)
	clustertest.Must(t, s.Admin.SaveView(t.Context(), "health", "chosen", "SELECT patient_id FROM visits WHERE code = 'B'", false))
	total := overBothDays("SELECT COUNT(*) FROM chosen")
	s.want("before", total, "[[1]]", true)

	s.Signal(1, syscall.SIGSTOP)
	clustertest.Await(t, func() error {
		return s.Through(2).SaveView(t.Context(), "health", "chosen", "SELECT patient_id FROM visits", true)
	})
	s.Signal(1, syscall.SIGCONT)
	s.want("after", total, "[[2]]", true)
}

func TestAViewIsItsAnalystsAloneAndRulesBindThroughIt(t *testing.T) {
	s := startSeasonal(t)
	s.Run("query", "CREATE VIEW coded AS SELECT patient_id FROM visits WHERE code = 'B'")
	s.Run("query", "CREATE VIEW whole AS SELECT * FROM visits")
	if shown := s.Run("view", "show", "health.Whole"); !strings.Contains(shown, "-- day date\n") || !strings.HasSuffix(shown, "SELECT * FROM visits\n") {
		t.Errorf("the view is shown as %s", shown)
	}
	coded := overBothDays("SELECT COUNT(*) FROM coded")
	s.want("paid", coded, "[[1]]", true)

	credential, err := s.Admin.AddUser(t.Context(), client.NewUser{Name: "ada", Roles: []string{"analyst"}})
	clustertest.Must(t, err)
	ada := s.Admin.WithToken(credential.Token)
	submit(t, ada, "other", coded, http.StatusNotFound)
	clustertest.Must(t, ada.SaveView(t.Context(), "health", "coded", "SELECT patient_id FROM visits", false))
	if reply := submit(t, ada, "own", coded, http.StatusOK); !bytes.Contains(reply.Body, []byte(`"rows":[[2]]`)) {
		t.Errorf("another analyst's view of that name gave %s", reply.Body)
	}

	s.Run("dataset", "access", "health", "--table", "visits", "--column", "code", "--nobody")
	s.Run("query", "CREATE OR REPLACE VIEW coded AS SELECT patient_id FROM visits")
	for id, request := range map[string]client.JobRequest{"paid": coded, "starred": overBothDays("SELECT COUNT(*) FROM whole WHERE code = 'B'")} {
		if reply := s.ask(id, request); reply.Status != http.StatusForbidden && reply.Status != http.StatusBadRequest {
			t.Errorf("with its column hidden, %s got %s", id, reply.Body)
		}
	}
	s.want("visible", overBothDays("SELECT COUNT(*) FROM whole WHERE day = '2025-12-18'"), "[[1]]", true)
	s.define("1", "CREATE VIEW hidden AS SELECT code FROM visits", http.StatusBadRequest)
}

func TestAViewIsCheckedWhenItIsSaved(t *testing.T) {
	s := startSeasonal(t)
	s.define("a", "CREATE VIEW a AS SELECT patient_id FROM visits", http.StatusOK)
	s.define("b", "CREATE VIEW b AS SELECT * FROM a", http.StatusOK)
	for sql, want := range map[string]string{
		"CREATE VIEW a AS SELECT day FROM visits":               "OR REPLACE",
		"CREATE VIEW visits AS SELECT day FROM visits":          "name of a table",
		"CREATE OR REPLACE VIEW a AS SELECT * FROM b":           "reads itself",
		"CREATE VIEW c AS\n  SELECT dya FROM visits":            `"position":27`,
		"CREATE VIEW c AS SELECT day, day FROM visits":          "rename one",
		"CREATE VIEW c (x, y) AS SELECT day FROM visits":        "remove some",
		"CREATE VIEW other.c AS SELECT day FROM visits":         "no dataset",
		"CREATE MATERIALIZED VIEW c AS SELECT day FROM visits":  "plain view",
		"CREATE VIEW c AS SELECT day FROM visits; DROP VIEW a;": "one at a time",
	} {
		reply := s.ask(client.NewID(), overBothDays(sql))
		if reply.Status/100 != 4 || !bytes.Contains(reply.Body, []byte(want)) {
			t.Errorf("%s got %d %s, and not %q", sql, reply.Status, reply.Body, want)
		}
	}
	views, err := s.Admin.Views(t.Context())
	if clustertest.Must(t, err); len(views) != 2 {
		t.Errorf("the views are %v", views)
	}
}

func TestAnIDNamesOneChangeOfViews(t *testing.T) {
	s := startSeasonal(t)
	const one, both = "CREATE OR REPLACE VIEW chosen AS SELECT day FROM visits WHERE code = 'B'", "CREATE OR REPLACE VIEW chosen AS SELECT day FROM visits"
	s.define("cohort", one, http.StatusOK)
	s.define("cohort", both, http.StatusConflict)
	s.want("report", overBothDays("SELECT COUNT(*) FROM chosen"), "[[1]]", true)
	s.define("report", "DROP VIEW chosen", http.StatusConflict)
	s.define("later", both, http.StatusOK)
	if reply := s.define("cohort", one, http.StatusOK); strings.Contains(reply, "Saved") {
		t.Errorf("a retry of a change that has been undone got %s", reply)
	}

	swap := client.JobRequest{SQL: "DROP VIEW chosen", From: client.FromWhere, To: client.FromWhere}
	swap.Then = []string{"CREATE VIEW a AS SELECT day FROM visits", "CREATE VIEW b AS SELECT * FROM a", "DROP VIEW absent"}
	submit(t, s.Admin, "failed", swap, http.StatusNotFound)
	swap.Then = swap.Then[:2]
	submit(t, s.Admin, "swap", swap, http.StatusOK)
	submit(t, s.Admin, "swap", swap, http.StatusOK)
}

func TestALateCopyOfAStatementUndoesNoLaterOne(t *testing.T) {
	s := startSeasonal(t)
	target, err := url.Parse(s.Node(1).URL)
	clustertest.Must(t, err)
	ctx, interrupt := context.WithCancel(t.Context())
	node, held := httputil.NewSingleHostReverseProxy(target), make(chan *http.Request, 10)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut {
			node.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		late := r.Clone(t.Context())
		late.Body = io.NopCloser(bytes.NewReader(body))
		held <- late
		interrupt()
	}))
	defer relay.Close()
	slow, err := client.New(client.Config{URLs: []string{relay.URL}, Token: s.AdminToken})
	clustertest.Must(t, err)
	_ = slow.SaveView(ctx, "health", "chosen", "SELECT day FROM visits", true) // which is interrupted

	clustertest.Must(t, s.Admin.SaveView(t.Context(), "health", "chosen", "SELECT day FROM visits WHERE code = 'B'", true))
	node.ServeHTTP(httptest.NewRecorder(), <-held)
	s.want("count", overBothDays("SELECT COUNT(*) FROM chosen"), "[[1]]", true)
}
