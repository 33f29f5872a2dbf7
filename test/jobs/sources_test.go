package jobs

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

func TestAnAnswerAndTheStatusNameAMissingSource(t *testing.T) {
	t.Parallel()
	c := &clinic{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1}), t: t}
	c.Run("dataset", "create", c.file(schemaOf("immediate", firstColumns)))
	c.Run("source", "declare", "clinic", "north", "south", "--ids", "shared")
	due := day.Of(time.Now()) - 5
	c.Run("source", "expect", "clinic", "north", "south", "--from", due.String(), "--to", due.String())
	load := func(source string) {
		c.Run(c.load("id,date,code\nP01,"+due.String()+",A\n", day.Range{First: due, Last: due}, "--source", source)...)
	}
	ask := func(id string) string {
		return c.Run("query", "SELECT COUNT(*) FROM clinic", "--from", due.String(), "--to", due.String(), "--rho", "1", "--id", id, "--json")
	}
	missing := "south has not loaded clinic for " + due.String()

	load("north")
	early := ask("early")
	if status := c.Run("status", "--wait", "5m"); !strings.Contains(early, missing) || !strings.Contains(status, missing) || strings.Contains(early+status, "north") {
		t.Errorf("got %s\n%s", early, status)
	}
	load("south")
	if later := ask("later") + c.Run("status", "--wait", "5m"); strings.Contains(later, "south") {
		t.Errorf("got %s", later)
	}
	if retried := ask("early"); retried != early {
		t.Errorf("a retry got %s", retried)
	}
}

func TestAHeldLoadIsShownToStewardsAndOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := &clinic{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1, Vault: "file://" + t.TempDir()}), t: t}
	c.Run("dataset", "create", c.file(schemaOf("immediate", firstColumns)))
	feed, err := c.Admin.AddUser(t.Context(), client.NewUser{Name: "feed", Roles: []string{"source"}, Dataset: "clinic", Source: "north"})
	clustertest.Must(t, err)
	send := func(rows string, days day.Range) {
		command := c.Command(c.load("id,date,code\n"+rows, days)...)
		command.Env = append(command.Env, "RATION_TOKEN="+feed.Token)
		if said, err := command.CombinedOutput(); err != nil || !strings.HasPrefix(string(said), "Sent") {
			t.Fatalf("the token heard %v: %s", err, said)
		}
	}
	first := day.Date(2024, 1, 1)
	both := day.Range{First: first, Last: first + 1}
	send("P01,2024-01-01,A\nP02,2024-01-01,A\nP03,2024-01-01,A\n", day.Range{First: first, Last: first})
	c.Run("erase", "clinic", "--patients", c.file("id\nP03\n"))
	send("P01,2024-01-01,A\nP01,2024-01-02,B\n", both)
	c.Run("erase", "clinic", "--status", "--wait") // which the later load's rows don't hold up
	c.Stop(1)
	c.Restart(1)
	c.AwaitServing(1)

	shown := func() string {
		return c.Run("status", "--wait", "5m") + c.Run("source", "list", "clinic") + c.Run("source", "held", "clinic")
	}
	said := shown()
	for _, wanted := range []string{"clinic has held loads", "Held: 1 load of north", "lacks 1 of the rows that north has on 2024-01-01"} {
		if !strings.Contains(said, wanted) {
			t.Errorf("%q is not in %s", wanted, said)
		}
	}
	held, err := c.Admin.HeldLoads(t.Context(), "clinic")
	clustertest.Must(t, err)
	accept := []string{"source", "accept", "clinic", fmt.Sprint(held[0].Number)}
	c.fails("--allow-fewer", accept...)
	c.Run(append(accept, "--allow-fewer")...)
	c.passesAudit(c.expect(countByCode, both, "[[A 1] [B 1] [<nil> 0]]"))
	if said := shown(); strings.Contains(said, "north has on") || strings.Contains(said, "held loads") {
		t.Errorf("got %s", said)
	}

	send("P01,2024-01-01,A\nP04,2024-01-02,B\n", both)
	c.Run("erase", "clinic", "--patients", c.file("id\nP01\n"), "--wait") // which needs the held load's old files to go
	c.Stop(1)
	c.Restart(1)
	c.AwaitServing(1)
	held, err = c.Admin.HeldLoads(t.Context(), "clinic")
	clustertest.Must(t, err)
	c.Run("source", "accept", "clinic", fmt.Sprint(held[0].Number))
	c.expect(countByCode, both, "[[A 0] [B 1] [<nil> 0]]")
}
