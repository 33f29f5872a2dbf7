package faults

import (
	"fmt"
	"slices"
	"testing"

	"ration/client"
	"ration/internal/testing/clustertest"
	"ration/test/faults/traffic"
)

func TestANodeThatMissedALoadIsNotHealthyWithoutItsBlocks(t *testing.T) {
	s := newScene(t, 6, 1, 3)
	node := s.Others(traffic.Members(s.status.Catalog)...)[0]
	if node == int(s.newestShard().Leader) {
		node = s.Others(traffic.Members(s.status.Catalog)...)[1]
	}
	through, err := client.New(client.Config{URLs: s.URLs[node-1 : node], Token: s.Token})
	clustertest.Must(t, err)
	defer through.Close()
	for next := s.days.Last + 1; next < s.days.Last+300; next += 100 {
		heal := s.Split(node)
		clustertest.Must(t, s.Load(t.Context(), s.dataset, client.Range{First: next, Last: next + 99}, 0))
		heal()
		clustertest.Await(t, func() error {
			status, err := through.Status(t.Context())
			if !clustertest.IsSound(status) {
				return fmt.Errorf("%q, %w", status.Problems, err)
			}
			return nil
		})
		had := s.RowFiles(node, ".segment")
		s.answer(s.job(0, client.Range{First: next, Last: next}), node) // so it knows of the load
		s.awaitHealthy()
		// Names are compared, since replaced files that are not yet deleted would pad a count.
		late := slices.DeleteFunc(s.RowFiles(node, ".segment"), func(path string) bool { return slices.Contains(had, path) })
		if len(late) > 0 {
			t.Fatalf("the cluster was healthy when node %d lacked %d of its files", node, len(late))
		}
	}
}
