package quick

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"ration/client"
	"ration/internal/testing/clustertest"
)

func TestAJobIsChargedOnceAndTheCapHolds(t *testing.T) {
	c := start(t)
	c.createVisits("immediate")
	ada, _ := c.addAnalyst("ada")

	quote, err := ada.Quote(t.Context(), request(countEast, "0.5"))
	if must(t, err); quote.Cost.String() != "0.5" {
		t.Errorf("the quote is %+v", quote)
	}
	first := c.answer(c.Through(1), "first", request(countEast, "0.5"))
	c.wantNear(first, patients/3)
	if retry := c.answer(c.Through(2), "first", request(countEast, "0.5")); !bytes.Equal(retry.Raw, first.Raw) {
		t.Errorf("the answer was %s, and is now %s", first.Raw, retry.Raw)
	}
	if reused := c.answer(ada, "again", request(countEast, "0.5")); !reused.Reused || reused.Charged != 0 {
		t.Errorf("the same question gets %s", reused.Raw)
	}
	c.wantSpent("0.5")

	c.wantRefusal(ada, request(countAll, "0.9"), http.StatusUnprocessableEntity)
	c.wantRefusal(ada, request("SELECT patient_id FROM visits", "0.01"), http.StatusBadRequest)
	c.wantSpent("0.5")
	c.wantAudited("visits", first)
}

func TestAJobWaitsForBudgetWhileSharedTablesAnswerFree(t *testing.T) {
	c := start(t)
	c.createVisits("paced")
	waiting, err := c.Admin.Submit(t.Context(), "large", request(countAll, "0.9"), 0)
	if must(t, err); waiting.State != client.Waiting {
		t.Fatalf("before its budget is unlocked, a job gets %s", waiting.Raw)
	}

	c.Run("dataset", "shared-tables", "visits", "--declare", "count by ward", "--rho", "0.05")
	routine := client.JobRequest{SQL: countEast, From: days.First, To: days.Last, Error: "50"}
	clustertest.Await(t, func() error {
		quote, err := c.Through(1).Quote(t.Context(), routine)
		if err == nil && !quote.FromSharedTables {
			return fmt.Errorf("the quote is %+v", quote)
		}
		return err
	})
	c.wantNear(c.answer(c.Through(1), "routine", routine), patients/3)
	c.wantSpent("0.05")

	must(t, c.Admin.UnlockEarly(t.Context(), "visits", days, 1))
	c.wantNear(c.answer(c.Admin, "large", request(countAll, "0.9")), patients)
	c.wantSpent("0.95")
}

func TestOnlyAProjectsMembersSpendItsReserve(t *testing.T) {
	c := start(t)
	c.createVisits("immediate")
	ada, _ := c.addAnalyst("ada")
	bob, _ := c.addAnalyst("bob")
	c.Run("project", "create", "statins", "--dataset", "visits", "--from", days.First.String(), "--to", days.Last.String(),
		"--part", "0.5", "--members", "ada", "--approval", "IRB 7", "--ends", "30d")

	reserved := request(countAll, "0.25")
	reserved.Project = "statins"
	c.wantRefusal(bob, reserved, http.StatusForbidden)
	job := c.answer(ada, "ours", reserved)
	c.wantNear(job, patients)
	c.wantAudited("visits", job)
}

func TestPostgreSQLsClientsAndTheConsoleAreServedAndARevokedTokenIsNot(t *testing.T) {
	c := start(t)
	c.createVisits("immediate")
	ada, token := c.addAnalyst("ada")

	config, err := pgx.ParseConfig(c.Node(2).Postgres)
	must(t, err)
	config.User, config.Password, config.RuntimeParams["ration.rho"] = "ada", token, "0.5"
	var count float64
	clustertest.Await(t, func() error { // a slow machine can make the cluster seem out of reach, and a retry is free
		connection, err := pgx.ConnectConfig(t.Context(), config)
		if err != nil {
			return err
		}
		defer connection.Close(t.Context())
		return connection.QueryRow(t.Context(), countAll+" WHERE visit_date BETWEEN $1 AND $2", days.First.String(), days.Last.String()).Scan(&count)
	})
	if count < patients-10 || count > patients+10 { // ten standard deviations
		t.Errorf("the count is %v", count)
	}
	c.wantSpent("0.5")

	get, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Node(1).URL+"/", nil)
	must(t, err)
	console, err := http.DefaultClient.Do(get)
	must(t, err)
	defer console.Body.Close()
	if page, err := io.ReadAll(console.Body); err != nil || !bytes.Contains(page, []byte("<title>Ration")) {
		t.Errorf("the console is %.200s, %v", page, err)
	}

	_, err = c.Admin.RevokeTokens(t.Context(), "ada")
	must(t, err)
	c.wantRefusal(ada, request(countEast, "0.01"), http.StatusUnauthorized)
	clustertest.Await(t, func() error {
		if log := c.Run("audit", "log", "--user", "ada"); !strings.Contains(log, "sign_in") || !strings.Contains(log, "refusal") {
			return fmt.Errorf("the security log has %s", log)
		}
		return nil
	})
}
