// Package limits sends each route and each kind of statement its largest input, from many users at once, to a real node of 1 GiB.
package limits

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

var all = flag.Bool("all", false, "stretch every field and parameter of every route, with more users and a larger vocabulary")

func TestMain(m *testing.M) {
	_ = os.Setenv("GOMEMLIMIT", "512MiB") // as with a cache that is half full, so that a node's peak shows live memory and not garbage
	clustertest.Main(m)
}

const (
	memoryMiB = 1024
	// mostRefusalBytes keeps a refusal readable, whatever it is about.
	mostRefusalBytes = 16 << 10
	// unexplained is the code of an error that the node did not expect.
	unexplained = "node_failure"
	firstDay    = "2025-01-01"
	lastDay     = "2025-01-31"
)

func short[T any](usually, withAll T) T {
	if *all {
		return withAll
	}
	return usually
}

// site is one node, with users who each have every role.
type site struct {
	*clustertest.Cluster
	t      *testing.T
	tokens []string
}

func start(t *testing.T) *site {
	if _, err := os.Stat("/proc/self/status"); err != nil {
		t.Skip("only Linux reports a process's peak of memory")
	}
	s := &site{t: t, Cluster: clustertest.Start(t, clustertest.Options{
		Nodes: 1, Vault: "file://" + t.TempDir(), Configure: func(config *node.Config) { config.MemoryMiB = memoryMiB },
	})}
	for i := range short(6, 16) {
		user := client.NewUser{Name: fmt.Sprint("user", i), Roles: []string{"analyst", "steward", "operator", "auditor"}}
		credential, err := s.Admin.AddUser(t.Context(), user)
		clustertest.Must(t, err)
		s.tokens = append(s.tokens, credential.Token)
	}
	return s
}

// loadOMOP adds the dataset omop, with a vocabulary, and returns the folder of its files.
func (s *site) loadOMOP(concepts int) string {
	folder := s.t.TempDir()
	s.Run("synth", "omop", "--from", "2024-01-01", "--days", "397", "--patients", "100", "--concepts", fmt.Sprint(concepts), "--format", "csv", "--out", folder)
	draft := s.Run("dataset", "draft", "--omop", folder)
	draft = regexp.MustCompile(`(?m)^cap:.*`).ReplaceAllString(draft, "cap: {rho: 100000}")
	draft = regexp.MustCompile(`(?m)^unlock:.*`).ReplaceAllString(draft, "unlock: immediate")
	clustertest.Must(s.t, os.WriteFile(filepath.Join(folder, "schema.yaml"), []byte(draft), 0o600))
	s.Run("dataset", "create", filepath.Join(folder, "schema.yaml"))
	s.Run("load", "omop", folder, "--from", "2024-01-01", "--to", lastDay)
	return folder
}

type request struct {
	method, path string
	body         []byte
}

func get(path string) request { return request{method: http.MethodGet, path: path} }

// reply has only the start of a long body. Its status is 0 if the connection broke, as it may when a refusal overtakes a long request.
type reply struct {
	status int
	start  []byte
	bytes  int64
}

func (r reply) String() string {
	var failure apitypes.Failure
	_ = json.Unmarshal(r.start, &failure) // a success has no reason
	return strings.TrimSpace(fmt.Sprint(r.status, " ", failure.Reason.Code))
}

func (s *site) open(token string, r request) (*http.Response, error) {
	sent, err := http.NewRequestWithContext(s.t.Context(), r.method, s.Node(1).URL+r.path, bytes.NewReader(r.body))
	if err != nil {
		panic(err)
	}
	sent.Header.Set("Authorization", "Bearer "+token)
	if sent.Close = true; len(r.body) > 0 {
		sent.Header.Set("Expect", "100-continue")
	}
	return (&http.Client{Timeout: 5 * clustertest.Patience}).Do(sent)
}

func (s *site) send(token string, r request) reply {
	response, err := s.open(token, r)
	if err != nil {
		return reply{start: []byte(err.Error())}
	}
	return read(response)
}

func read(response *http.Response) reply {
	defer response.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	rest, _ := io.Copy(io.Discard, response.Body)
	return reply{response.StatusCode, start, int64(len(start)) + rest}
}

// insist sends a request until the node has room for it.
func (s *site) insist(token string, r request) (got reply) {
	for giveUp := time.Now().Add(clustertest.Patience); ; time.Sleep(100 * time.Millisecond) {
		if got = s.send(token, r); got.status != 0 && !apitypes.Retryable(got.status) || time.Now().After(giveUp) || s.peakMiB() == 0 {
			return got
		}
	}
}

// must requires a request of the admin's to succeed, and decodes its reply unless into is nil.
func (s *site) must(r request, into any) {
	s.t.Helper()
	got := s.send(s.AdminToken, r)
	if got.status == 0 || apitypes.Retryable(got.status) {
		if got = s.insist(s.AdminToken, r); got.status == http.StatusConflict && into == nil {
			return // the first try took effect, as it may on a starved machine
		}
	}
	if got.status != http.StatusOK {
		s.t.Fatalf("%s %.100s got %d %.500s", r.method, r.path, got.status, got.start)
	} else if into != nil {
		clustertest.Must(s.t, json.Unmarshal(got.start, into))
	}
}

// flood has every user send a request at once.
func (s *site) flood(name string, of func(user int) request) {
	s.t.Helper()
	s.together(name, func(user int) string {
		got := s.send(s.tokens[user], of(user))
		if got.status >= http.StatusBadRequest && got.bytes > mostRefusalBytes {
			s.t.Errorf("%s got a refusal of %d bytes: %.200s", name, got.bytes, got.start)
		}
		return got.String()
	})
}

// together runs something for each user at once, and logs the outcomes. The node must keep within its memory, and report on itself meanwhile.
func (s *site) together(name string, run func(user int) (outcome string)) {
	s.t.Helper()
	var users sync.WaitGroup
	outcomes, began, ended := make([]string, len(s.tokens)), time.Now(), make(chan struct{})
	for user := range s.tokens {
		users.Go(func() { outcomes[user] = run(user) })
	}
	go func() {
		users.Wait()
		close(ended)
	}()
	peak := s.watch(name, ended)
	counts := map[string]int{}
	for user, outcome := range outcomes {
		counts[outcome]++
		// A starved node can fail once by chance. A fault that the input causes comes again.
		for try := 0; strings.Contains(outcome, unexplained) && try < short(3, 0); try++ {
			outcome = run(user)
		}
		if strings.Contains(outcome, unexplained) {
			s.t.Errorf("%s got %s", name, outcome)
		}
	}
	s.t.Logf("%5d MiB %5.1f s  %s: %v", peak, time.Since(began).Seconds(), name, counts)
	if peak == 0 || peak > memoryMiB {
		s.t.Errorf("%s took the node to %d MiB, where 0 is its end", name, peak)
		s.restart()
	}
}

// watch asks for the status and the metrics until a channel is closed, and returns the node's peak of memory.
func (s *site) watch(name string, ended <-chan struct{}) int {
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() {
		for {
			select {
			case <-ended:
				return
			case <-time.After(200 * time.Millisecond):
			}
			for _, path := range []string{"/v1/status", "/metrics"} {
				if got := s.insist(s.AdminToken, get(path)); got.status != http.StatusOK {
					s.t.Errorf("beside %s, %s got %d %.200s", name, path, got.status, got.start)
					return
				}
			}
		}
	})
	return s.awaitPeak(ended)
}

func (s *site) awaitPeak(ended <-chan struct{}) (peak int) {
	for {
		select {
		case <-ended:
			peak = cmp.Or(peak, s.peakMiB())
			_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", s.Node(1).PID), []byte("5"), 0) // or else later steps log this peak too
			return peak
		case <-time.After(50 * time.Millisecond):
			if now := s.peakMiB(); now > 2*memoryMiB && peak == 0 { // to spare the machine
				peak = now
				_ = syscall.Kill(s.Node(1).PID, syscall.SIGKILL)
			}
		}
	}
}

var peakLine = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// peakMiB returns 0 if the node has ended.
func (s *site) peakMiB() int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.Node(1).PID))
	found := peakLine.FindSubmatch(status)
	if found == nil {
		return 0
	}
	kiB, _ := strconv.Atoi(string(found[1]))
	return kiB >> 10
}

// restart requires the node to start within its memory on all that it has stored.
func (s *site) restart() {
	s.t.Helper()
	s.Kill(1)
	s.Restart(1)
	s.AwaitServing(1)
	s.must(get("/v1/status"), nil)
	peak := s.peakMiB()
	if s.t.Logf("%5d MiB after a restart", peak); peak > memoryMiB {
		s.t.Fatalf("a restart took the node to %d MiB", peak)
	}
}

func encode(value any) []byte { return apitypes.NewReply(0, value).Body }

// fill returns the parts from 0 up with a separator, as many as fit in some bytes.
func fill(size int, separator string, part func(i int) string) string {
	var text strings.Builder
	for i := 0; ; i++ {
		next := part(i)
		if i > 0 {
			next = separator + next
		}
		if text.Len()+len(next) > size {
			return text.String()
		}
		text.WriteString(next)
	}
}

// numbered returns parts that have their number in place of each #.
func numbered(pattern string) func(int) string {
	pieces := strings.Split(pattern, "#")
	return func(i int) string { return strings.Join(pieces, strconv.Itoa(i)) }
}

// in returns the site for a subtest.
func (s *site) in(t *testing.T) *site { return &site{s.Cluster, t, s.tokens} }
