package clients

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ration/client"
	"ration/internal/testing/clustertest"
)

// A step is what becomes of one request for a job. In its body, ID stands for the job's.
type step struct {
	status int // or one of the faults
	body   string
}

const hangsUp, staysSilent = -1, -2

func failure(status int, state, code string) step {
	return step{status, fmt.Sprintf(`{"state":%q,"reason":{"code":%q,"message":"no"}}`, state, code)}
}

func logged(status int, state string) step {
	return step{status, fmt.Sprintf(`{"id":"ID","state":%q,"reason":{"code":"short","message":"no"}}`, state)}
}

// ofAnother is what a gateway sends that mixes up its replies.
func ofAnother(s step) step { return step{s.status, strings.Replace(s.body, "ID", "ID-2", 1)} }

var (
	lost, silence = step{status: hangsUp}, step{status: staysSilent}
	answer        = step{200, `{"id":"ID","state":"answered","columns":["n"],"rows":[[7]],"intervals":[[[6,8]]],"charged":1}`}
	queued        = logged(202, "waiting")
	badSQL        = failure(400, "refused", "syntax")
	notLoaded     = failure(422, "refused", "day_not_loaded")
	expiredToken  = failure(401, "refused", "expired_token")
)

// What a client tells its user.
const (
	answered  = "answered"
	uncharged = "not charged"
	unknown   = "unknown, with the ID"
)

// outcomes lists what becomes of each request in turn. The last step repeats.
var outcomes = map[string]struct {
	steps []step
	want  string
	nodes int  // 0 for one
	once  bool // the client has no time to retry
}{
	"a refusal of the only copy":       {steps: []step{badSQL}, want: uncharged},
	"a logged refusal after a loss":    {steps: []step{lost, logged(422, "refused")}, want: uncharged},
	"another request has the ID":       {steps: []step{lost, failure(409, "refused", "id_reused")}, want: uncharged},
	"the job expires":                  {steps: []step{queued, logged(410, "expired")}, want: uncharged},
	"the token expires in the queue":   {steps: []step{queued, expiredToken}, want: unknown},
	"the token expires before a reply": {steps: []step{failure(401, "unavailable", "expired_token")}, want: unknown},
	"a refusal after a loss":           {steps: []step{lost, notLoaded}, want: unknown},
	"a refusal after a 503":            {steps: []step{failure(503, "unavailable", "no_majority"), notLoaded}, want: unknown},
	"a refusal beside a paused node":   {steps: []step{silence, notLoaded}, want: unknown, nodes: 2},
	"a gateway's 408":                  {steps: []step{{408, "timed out"}}, want: unknown, once: true},
	"a gateway's 410":                  {steps: []step{{410, `{"message":"gone"}`}}, want: unknown, once: true},
	"a gateway's success":              {steps: []step{{200, `{"ok":true}`}}, want: unknown, once: true},
	"a gateway's state":                {steps: []step{{200, `{"state":"ok"}`}, {200, `{"id":"ID","state":"ok"}`}, {410, `{"state":"expired"}`}, answer}, want: answered},
	"another job's end":                {steps: []step{lost, ofAnother(logged(410, "cancelled")), ofAnother(logged(422, "refused")), answer}, want: answered},
	"another job's answer":             {steps: []step{ofAnother(answer)}, want: unknown, once: true},
	"a bad token under a new ID":       {steps: []step{expiredToken}, want: uncharged},
	"a gateway's state at the end":     {steps: []step{{200, `{"state":"ok"}`}}, want: unknown, once: true},
	"a gateway restarts":               {steps: []step{lost, {404, "no routes"}, {302, ""}, {200, "<p>Sign in"}, answer}, want: answered},
	"a gateway fails in the queue":     {steps: []step{queued, {403, `{"reason":"blocked"}`}, answer}, want: answered},
	"a paused node behind a balancer":  {steps: []step{silence, answer}, want: answered},
	"two paused nodes and an election": {steps: []step{silence, lost, silence, failure(503, "unavailable", "no_majority"), answer}, want: answered, nodes: 5},
}

// play serves steps from several addresses. It returns their URLs, and a function that gives the job's ID.
func play(t *testing.T, steps []step, nodes int) (urls []string, id func() string) {
	var mutex sync.Mutex
	var asked []string
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		next := badSQL // for the command's quote
		if r.Method == http.MethodPut {
			mutex.Lock()
			next, asked = steps[min(len(asked), len(steps)-1)], append(asked, path.Base(r.URL.Path))
			mutex.Unlock()
		}
		switch next.status {
		case hangsUp:
			panic(http.ErrAbortHandler)
		case staysSilent:
			select {
			case <-r.Context().Done():
			case <-t.Context().Done():
			}
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(next.status)
		fmt.Fprint(w, strings.Replace(next.body, "ID", path.Base(r.URL.Path), 1))
	})
	for range max(nodes, 1) {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return urls, func() string {
		mutex.Lock()
		defer mutex.Unlock()
		if ids := slices.Compact(slices.Clone(asked)); len(ids) != 1 {
			t.Fatalf("the job was sent as %q", ids)
		}
		return asked[0]
	}
}

// A teller runs a job, and returns the outcome that its user would take from it, and the words.
type teller func(t *testing.T, urls []string, retryFor time.Duration) (outcome, words string)

func tellInGo(t *testing.T, urls []string, retryFor time.Duration) (outcome, words string) {
	cluster, err := client.New(client.Config{URLs: urls, Token: "any", RetryFor: cmp.Or(retryFor, -1)})
	clustertest.Must(t, err)
	defer cluster.Close()
	_, err = cluster.Query(t.Context(), client.JobRequest{SQL: countSQL, Rho: "1"})
	if err == nil {
		return answered, ""
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok && !refusal.Retryable() || errors.Is(err, client.ErrNotSent) {
		return uncharged, err.Error()
	}
	return unknown, err.Error()
}

// tellBy goes by a program's output. That must either warn of a charge or have one of the denials.
func tellBy(name string, more []string, denials ...string) teller {
	return func(t *testing.T, urls []string, retryFor time.Duration) (outcome, words string) {
		words, err := ask(t, append(programs[name](t), more...), "RATION_URL="+strings.Join(urls, ","), "RATION_TOKEN=any",
			fmt.Sprint("RETRY_SECONDS=", retryFor.Seconds()))
		denies := slices.ContainsFunc(append(denials, "never sent"), func(denial string) bool { return strings.Contains(words, denial) })
		switch warns := strings.Contains(words, "may have been"); {
		case err == nil:
			return answered, words
		case warns && !denies:
			return unknown, words
		case denies && !warns:
			return uncharged, words
		}
		return "neither", words
	}
}

func TestNoClientDeniesAChargeThatMayCome(t *testing.T) {
	for name, tell := range map[string]teller{
		"Go":      tellInGo,
		"command": tellBy("command", []string{"--json"}, `"state":"refused"`, `"state":"expired"`),
		"Python":  tellBy("Python", nil, "errors.RefusedError:", "errors.NotAnsweredError:"),
		"R":       tellBy("R", nil, "refused: ", "expired: "),
	} {
		for fault, c := range outcomes {
			t.Run(name+"/"+fault, func(t *testing.T) {
				t.Parallel()
				urls, id := play(t, c.steps, c.nodes)
				retryFor := time.Hour
				if c.once {
					retryFor = 0
				}
				got, words := tell(t, urls, retryFor)
				if got != c.want || got == unknown && !strings.Contains(words, id()) {
					t.Errorf("got %s, want %s:\n%s", got, c.want, words)
				}
			})
		}
	}
}

func TestACommandThatDoesNotWaitNamesItsJob(t *testing.T) {
	urls, id := play(t, []step{lost, notLoaded}, 1)
	output, _ := ask(t, append(programs["command"](t), "--json", "--no-wait"), "RATION_URL="+urls[0], "RATION_TOKEN=any", forever)
	var told struct{ ID, State string }
	if err := json.NewDecoder(strings.NewReader(output)).Decode(&told); err != nil || told.ID != id() || told.State != "unavailable" {
		t.Errorf("got %s", output)
	}
}

// askAsMonday returns a program's arguments for a job with the ID monday.
func askAsMonday(t *testing.T, name string) []string {
	arguments := programs[name](t)
	if name == "command" {
		return append(arguments, "--json", "--id", "monday")
	}
	last := &arguments[len(arguments)-1]
	*last = strings.Replace(*last, "rho", `id="monday", rho`, 1)
	return arguments
}

func TestARefusedTokenIsNoVerdictOnAJobThatWasNamed(t *testing.T) {
	for name := range programs {
		t.Run(name, func(t *testing.T) {
			arguments := askAsMonday(t, name)
			urls, _ := play(t, []step{expiredToken}, 1)
			output, _ := ask(t, arguments, "RATION_URL="+urls[0], "RATION_TOKEN=any", forever)
			if !strings.Contains(output, "may have been") || !strings.Contains(output, "monday") || strings.Contains(output, `"refused"`) {
				t.Errorf("got %s", output)
			}
		})
	}
}

func TestARefusalOfANamedJobIsCheckedWithTheLedger(t *testing.T) {
	for found, expected := range map[string]struct {
		step
		refused bool
	}{
		"waiting":   {queued, false},
		"answered":  {answer, false},
		"withheld":  {failure(403, "refused", "access_denied"), false},
		"abandoned": {logged(410, "abandoned"), false},
		"cancelled": {logged(410, "cancelled"), true},
		"refused":   {logged(422, "refused"), true},
		"nothing":   {failure(404, "refused", "unknown_job"), true},
	} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			next := failure(400, "refused", "bad_patience")
			if r.Method == http.MethodGet {
				next = expected.step
			}
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(next.status)
			fmt.Fprint(w, strings.Replace(next.body, "ID", "monday", 1))
		}))
		defer node.Close()
		for name := range programs {
			t.Run(name+"/"+found, func(t *testing.T) {
				output, err := ask(t, askAsMonday(t, name), "RATION_URL="+node.URL, "RATION_TOKEN=any", forever)
				if err == nil || strings.Contains(output, "no verdict") == expected.refused {
					t.Errorf("got %v\n%s", err, output)
				}
			})
		}
	}
}

func TestAnUntrustedNodeDoesNotEndASlowJob(t *testing.T) {
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(4 * time.Second)
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, strings.Replace(answer.body, "ID", path.Base(r.URL.Path), 1))
	}))
	defer slow.Close()
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	for name, program := range programs {
		t.Run(name, func(t *testing.T) {
			if output, err := ask(t, program(t), "RATION_URL="+slow.URL+","+untrusted.URL, "RATION_TOKEN=any", forever); err != nil {
				t.Errorf("got %v\n%s", err, output)
			}
		})
	}
}

func TestAGatewaysOwnSuccessIsNoQuoteAndNoChange(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"state":"ok"}`) }))
	defer gateway.Close()
	for _, arguments := range [][]string{{"quote", countSQL, "--rho", "1"}, {"user", "revoke", "ada"}, {"jobs"}, {"jobs", "cancel", "monday"}} {
		output, err := ask(t, append([]string{clustertest.Binary(t)}, arguments...), "RATION_URL="+gateway.URL, "RATION_TOKEN=any")
		if err == nil || !strings.Contains(output, "not as a Ration node does") {
			t.Errorf("%s: got %s", arguments, output)
		}
	}
}

func TestRKnowsThatItSentAJobWhenVerbose(t *testing.T) {
	urls, id := play(t, []step{lost}, 1)
	output, _ := ask(t, programs["R"](t), "RATION_URL="+urls[0], "RATION_TOKEN=any", "RETRY_SECONDS=0", "HTTR2_VERBOSITY=1")
	if !strings.Contains(output, `may have been charged: run it again with id = "`+id()) {
		t.Errorf("got %s", output)
	}
}
