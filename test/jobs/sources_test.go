package jobs

import (
	"strings"
	"testing"
	"time"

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
