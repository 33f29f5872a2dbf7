package clients

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
)

// analyst runs commands with the token of a new analyst.
type analyst struct {
	t       *testing.T
	cluster *clustertest.Cluster
	token   string
}

func newAnalyst(t *testing.T, cluster *clustertest.Cluster, name string) analyst {
	return analyst{t, cluster, parse[apitypes.Credential](t, cluster.Run("user", "add", name, "--role", "analyst", "--json")).Token}
}

func (a analyst) command(args ...string) *exec.Cmd {
	command := a.cluster.Command(args...)
	command.Env = append(command.Env, "RATION_TOKEN="+a.token)
	return command
}

// run requires an exit code, and returns standard output and standard error.
func (a analyst) run(code int, args ...string) (output, complaints string) {
	a.t.Helper()
	var stdout, stderr bytes.Buffer
	command := a.command(args...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState.ExitCode() != code {
		a.t.Fatalf("ration %q: got %v, want exit code %d\n%s%s", args, err, code, &stdout, &stderr)
	}
	return stdout.String(), stderr.String()
}

// expect requires an exit code, and output that matches a pattern.
func (a analyst) expect(code int, pattern string, args ...string) {
	a.t.Helper()
	if output, complaints := a.run(code, args...); !regexp.MustCompile(pattern).MatchString(output + complaints) {
		a.t.Errorf("ration %q does not match %s:\n%s%s", args, pattern, output, complaints)
	}
}

func parse[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("%v in %s", err, text)
	}
	return value
}

const bySex = "SELECT sex, COUNT(*) AS n FROM visits WHERE visit_date BETWEEN '2026-12-01' AND '2026-12-07' GROUP BY sex"

func TestCommandLine(t *testing.T) {
	cluster := startCluster(t)

	t.Run("an answer is fetched again, by its analyst only", func(t *testing.T) {
		a := newAnalyst(t, cluster, "first")
		answer, _ := a.run(0, "query", bySex, "--rho", ".0001", "--id", "mine", "--json")
		if again, _ := a.run(0, "jobs", "get", "mine", "--json"); again != answer {
			t.Errorf("got %s, then %s", answer, again)
		}
		a.expect(0, `(?m)^F +-?\d+ ± \d+ .*●`, "jobs", "get", "mine")
		a.expect(0, `^sex,n,n_low,n_high\nF(,-?\d+){3}\n`, "jobs", "get", "mine", "--csv")
		a.expect(0, `Too late`, "jobs", "cancel", "mine")
		a.expect(0, `mine .* answered +0.0001 +2026-12-01 to 2026-12-07`, "jobs")
		a.expect(0, `(?m)^2026-12-07 .* 0.0001$`, "budget", "visits", "--from", "2026-12-07")

		other := newAnalyst(t, cluster, "second")
		other.expect(1, `"state":"refused"`, "jobs", "get", "mine", "--json")
		other.expect(0, `"state":"cancelled".*before any job had it`, "jobs", "cancel", "mine", "--json")
		other.expect(0, `^You have no job mistyped\b`, "jobs", "cancel", "mistyped")
		other.expect(0, `"jobs":\[\]`, "jobs", "list", "--json")
	})

	t.Run("quotes, dry runs and refusals are free", func(t *testing.T) {
		a := newAnalyst(t, cluster, "careful")
		a.expect(0, `(?s)on each of 7 days.*n: ± 50.*would run now`, "quote", bySex, "--error", "50")
		a.expect(0, `made-up rows`, "query", bySex, "--error", "50", "--dry-run")
		a.expect(1, `\n  SELECT \* FROM visits\n {9}\^`, "query", "SELECT * FROM visits", "--rho", "0.001")
		clustertest.Await(t, func() error { // a busy node may make no offer in time
			if _, said := a.run(1, "query", bySex, "--rho", "100"); !regexp.MustCompile(`(?s)2026-12-0.*--rho 0\.`).MatchString(said) {
				return errors.New(said)
			}
			return nil
		})
		a.expect(1, `from and to`, "query", "SELECT COUNT(*) FROM visits", "--rho", "0.001")
		for _, cost := range []string{"0", "-1", "NaN", "1e999", "0x1p-2", "."} {
			a.run(1, "query", bySex, "--rho", cost)
		}
		a.expect(1, `needs the role operator`, "user", "add", "accomplice")
		a.run(1, "user", "ad")
		a.expect(0, `spent at most 0 `, "budget", "visits")
	})

	t.Run("an interrupted job is not lost", func(t *testing.T) {
		a := newAnalyst(t, cluster, "impatient")
		command := a.command("query", "SELECT COUNT(*) FROM visits", "--from", "2026-12-31", "--to", "2026-12-31", "--rho", "1.2")
		pipe, err := command.StderrPipe()
		clustertest.Must(t, err)
		clustertest.Must(t, command.Start())
		complaints := bufio.NewReader(pipe)
		if line, _ := complaints.ReadString('\n'); !strings.Contains(line, "is waiting") {
			t.Fatalf("got %q", line)
		}
		clustertest.Must(t, command.Process.Signal(os.Interrupt))
		advice, _ := io.ReadAll(complaints)
		fetch := regexp.MustCompile(`ration (jobs get \S+)`).FindSubmatch(advice)
		if err := command.Wait(); err == nil || fetch == nil {
			t.Fatalf("got %v and %s", err, advice)
		}
		cluster.Run("dataset", "unlock", "visits", "--from", "2026-12-31", "--to", "2026-12-31", "--fraction", "1")
		a.expect(0, `cost ρ = 1.2 on 2026-12-31`, append(strings.Fields(string(fetch[1])), "--wait", "1m")...)
	})

	t.Run("a limit binds and a revoked token stops working", func(t *testing.T) {
		a := newAnalyst(t, cluster, "intern")
		cluster.Run("dataset", "policy", "visits", "--limit", "intern=0.00001", "--weight", "intern=0.5")
		a.expect(1, `limit`, "query", bySex, "--rho", "0.001")
		cluster.Run("user", "revoke", "intern")
		a.expect(1, `revoked`, "whoami")
	})
}
