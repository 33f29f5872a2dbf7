package access

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
	"ration/internal/testing/oidctest"
)

// This file tests that an analyst keeps what they are still allowed.

// queue submits an open query that has to wait for budget.
func (c *clinic) queue(token string) (*client.Job, error) {
	request := job(openQuery)
	request.Rho, request.Patience = "900", new(apitypes.MaxPatience.Seconds())
	return c.Admin.WithToken(token).Submit(c.t.Context(), "waits", request, 0)
}

// fateOfQueued unlocks the budget for the job of queue, and returns how it ends.
func (c *clinic) fateOfQueued(token string) string {
	must(c.t, c.Admin.UnlockEarly(c.t.Context(), "clinic", client.Range{First: today, Last: today}, 1))
	return outcomeOf(c.Admin.WithToken(token).Job(c.t.Context(), "waits", time.Minute))
}

func TestAWaitingJobOutlastsTheProvidersTokenThatSentIt(t *testing.T) {
	t.Parallel()
	c, provider := startWithProvider(t, 1)
	var brief string
	clustertest.Await(t, func() error {
		brief = provider.Token(provider.Claims("ada", "research"), oidctest.Claims{"exp": time.Now().Add(3 * time.Second).Unix()})
		_, err := c.queue(brief)
		return err
	})
	clustertest.Await(t, func() error {
		if got := outcomeOf(c.queue(brief)); got != "token_expired" {
			return fmt.Errorf("the job is %s", got)
		}
		return nil
	})
	if got := c.fateOfQueued(provider.Token(provider.Claims("ada", "research"))); got != "answered" {
		t.Errorf("the job is %s", got)
	}
}

func TestHidingAColumnSparesWaitingJobsThatDoNotReadIt(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Nodes: 1})
	if got := outcomeOf(c.queue(c.AdminToken)); got != "waiting" {
		t.Fatalf("the job is %s", got)
	}
	c.Run("dataset", "access", "clinic", "--table", "visits", "--column", "diagnosis_secret", "--nobody")
	if got := c.fateOfQueued(c.AdminToken); got != "answered" {
		t.Errorf("the job is %s", got)
	}
}

func TestAJobThatOutlastedOneWithdrawalIsBoundByTheNext(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Nodes: 1})
	if got := outcomeOf(c.queue(c.AdminToken)); got != "waiting" {
		t.Fatalf("the job is %s", got)
	}
	c.Run("dataset", "access", "clinic", "--table", "visits", "--column", "diagnosis_secret", "--nobody")
	c.Kill(1)
	c.Restart(1)
	c.AwaitServing(1)
	if got := outcomeOf(c.queue(c.AdminToken)); got != "waiting" {
		t.Fatalf("after a restart the job is %s", got)
	}
	c.Run("dataset", "access", "clinic", "--table", "visits", "--nobody")
	if got := c.fateOfQueued(c.AdminToken); got != "cancelled" {
		t.Errorf("the job is %s", got)
	}
}

func TestARetryKeepsItsBytesAfterAHiddenColumnIsAdded(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Nodes: 1})
	queries := []string{
		"SELECT COUNT(*) FROM (SELECT DISTINCT * FROM visits) v",
		"SELECT meaning, COUNT(*) FROM visits JOIN codes_secret ON code = sex GROUP BY 1",
	}
	send := func(i int) []byte {
		reply, err := c.Admin.SubmitRaw(t.Context(), fmt.Sprint("job", i), job(queries[i]), time.Minute)
		if err != nil || reply.Status != 200 {
			t.Errorf("%s: got %s, %v", queries[i], reply.Body, err)
		}
		return reply.Body
	}
	first := [][]byte{send(0), send(1)}
	c.Run("dataset", "update", c.write("clinic.yaml", strings.Replace(clinicSchema, "secret2]}", "secret2]}, later_secret: {type: boolean, nullable: true}, meaning: {type: boolean, nullable: true}", 1)))
	c.Run("dataset", "access", "clinic", "--table", "visits", "--column", "later_secret", "--nobody")
	for i := range queries {
		if again := send(i); !bytes.Equal(again, first[i]) {
			t.Errorf("the retry got %s, and not %s", again, first[i])
		}
	}
	c.expect(c.AdminToken, queries[0], "access_denied")

	c.Run("dataset", "access", "clinic", "--table", "visits", "--column", "sex", "--nobody")
	for i, sql := range queries {
		if got := outcomeOf(c.Admin.Submit(t.Context(), fmt.Sprint("job", i), job(sql), time.Minute)); got != "access_denied" {
			t.Errorf("%s: once it reads a hidden column, the retry is %s", sql, got)
		}
	}
}
