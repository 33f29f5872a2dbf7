package postgres

import (
	"testing"

	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestKnownOneConnectionsTimeoutCancelsAnothersQueryOnAnotherNode(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 3}, schema.Paced)
	patient, ended := f.connect(2, "SET ration.rho = 8000"), make(chan error)
	go func() { _, err := f.exec(patient, count); ended <- err }()
	f.awaitNotice("waits")
	f.expect(f.connect(1, "SET ration.rho = 8000; SET statement_timeout = 50"), count, "57014")
	clustertest.Must(t, f.Admin.UnlockEarly(t.Context(), "visits", f.days, 1))
	if err := <-ended; stateOf(err) != "57014" {
		t.Fatal("the bug has gone, so take it out of docs/known-issues.md:", err)
	}
	t.Skip("KNOWN BUG: the second connection's timeout cancelled the first one's query")
}
