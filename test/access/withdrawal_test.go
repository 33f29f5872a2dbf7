package access

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/testing/clustertest"
)

func TestAWithdrawalCancelsWaitingJobsOnItsDatasetAndWithholdsAnswers(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Nodes: 1})
	other := synth.Schema()
	other.Name, other.Cap = "other", privacy.Cap{Rho: 1000 * privacy.One}
	c.LoadVisits(other, synth.Spec{From: today, Days: 1, Rows: 10, Seed: 1})
	ada, bob := c.Admin.WithToken(c.addUser("ada", "analyst")), c.Admin.WithToken(c.addUser("bob", "analyst"))
	c.Run("user", "set", "ada", "--group", "clinicians")
	c.Run("dataset", "access", "clinic", "--table", "visits", "--column", "diagnosis_secret", "--group", "clinicians", "--user", "bob")
	expect := func(analyst *client.Client, id, sql, want string) {
		t.Helper()
		request := job(sql)
		if strings.HasPrefix(id, "waits") {
			request.Rho, request.Patience = "900", new(apitypes.MaxPatience.Seconds())
		}
		if answer, err := analyst.Submit(t.Context(), id, request, 0); outcomeOf(answer, err) != want {
			t.Fatalf("job %s: got %+v, %v, want %s", id, answer, err, want)
		}
	}
	first, err := ada.SubmitRaw(t.Context(), "secret", job(secretQuery), time.Minute)
	must(t, err)
	expect(ada, "open", openQuery, "answered")
	expect(ada, "waits", secretQuery, "waiting")
	expect(bob, "waits", secretQuery, "waiting")
	expect(ada, "waits-elsewhere", "SELECT COUNT(*) FROM other", "waiting")

	c.Run("user", "set", "ada", "--no-groups")
	if got := outcomeOf(ada.Job(t.Context(), "waits", time.Minute)); got != "cancelled" {
		t.Errorf("the waiting job is %s", got)
	}
	expect(ada, "secret", secretQuery, "access_denied")
	expect(ada, "open", openQuery, "answered")
	expect(bob, "waits", secretQuery, "waiting")
	expect(ada, "waits-elsewhere", "SELECT COUNT(*) FROM other", "waiting")

	c.Run("dataset", "access", "clinic", "--table", "visits", "--column", "diagnosis_secret", "--everyone")
	if again, err := ada.SubmitRaw(t.Context(), "secret", job(secretQuery), time.Minute); err != nil || again.Status != 200 || !bytes.Equal(again.Body, first.Body) {
		t.Errorf("with access again, the retry got %s, %v, and not %s", again.Body, err, first.Body)
	}

	c.Run("user", "set", "bob", "--role", "auditor")
	expect(bob, "open", openQuery, "wrong_role")
	_, err = bob.Access(t.Context(), "clinic")
	must(t, err)
	c.Run("user", "set", "bob", "--role", "analyst")
	expect(bob, "waits", secretQuery, "cancelled")
	c.expectInExport(`"kind":"set_groups","user":"ada","groups":["clinicians"]`, `"kind":"set_roles","user":"bob","roles":["auditor"]`,
		`"rule":{"table":"visits","column":"diagnosis_secret","users":["bob"],"groups":["clinicians"]}`)
}

// expectInExport also requires both verifiers to accept the export, with every receipt.
func (c *clinic) expectInExport(texts ...string) {
	c.t.Helper()
	folder := c.t.TempDir()
	export, receipts := filepath.Join(folder, "export"), filepath.Join(folder, "receipts")
	must(c.t, os.WriteFile(receipts, []byte(c.Run("audit", "receipts", "clinic", "--bookmark", filepath.Join(folder, "bookmark"))), 0o600))
	c.Run("audit", "export", "clinic", "--out", export)
	c.Run("audit", "verify", export, "--answers", receipts)
	if python, err := exec.LookPath("python3"); err == nil {
		if output, err := exec.Command(python, "../../verifier/verify.py", export, "--answers", receipts).CombinedOutput(); err != nil {
			c.t.Errorf("the second verifier says %s", output)
		}
	}
	lines, err := os.ReadFile(export)
	must(c.t, err)
	for _, text := range texts {
		if !bytes.Contains(lines, []byte(text)) {
			c.t.Errorf("the export lacks %s", text)
		}
	}
}

func TestAChangeOfRolesLeavesAnOperator(t *testing.T) {
	t.Parallel()
	c := &clinic{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1}), t: t}
	olga := c.Admin.WithToken(c.addUser("olga", "operator"))
	demote := func(name string) error {
		_, err := olga.ChangeUser(t.Context(), name, client.UserChange{Roles: []string{"auditor"}})
		return err
	}
	_, err := olga.RevokeTokens(t.Context(), "admin")
	must(t, err)
	_, err = olga.AddUser(t.Context(), client.NewUser{Name: "otto", Roles: []string{"operator"}, Expires: time.Now().Add(time.Hour)})
	must(t, err)
	for _, name := range []string{"olga", "admin"} {
		if err := demote(name); !apitypes.HasCode(err, "last_operator") {
			t.Errorf("demoting %s gave %v", name, err)
		}
	}
	_, err = olga.AddToken(t.Context(), "otto", client.NewToken{})
	must(t, err)
	must(t, demote("olga"))
	must(t, demote("olga")) // as a second copy of that request would be
	if err := demote("otto"); !apitypes.HasCode(err, "wrong_role") {
		t.Errorf("a former operator got %v", err)
	}
}

func TestAKeptPlanOfAHiddenTableIsNotUsedForANewDatasetOfItsName(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Nodes: 1})
	c.Run("dataset", "access", "clinic", "--user", "admin")
	c.expect(c.AdminToken, "SELECT COUNT(*) FROM visits", "answered")
	c.LoadVisits(synth.Schema(), synth.Spec{From: today + 1, Days: 1, Rows: 10, Seed: 1})
	c.expect(c.addUser("ada", "analyst"), "SELECT COUNT(*) FROM visits", "day_not_loaded")
}
