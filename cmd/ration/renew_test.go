package main

import (
	"testing"

	"ration/client"
)

func TestANodeIsBlamedOnlyOnceItHasHeardOfItsRenewal(t *testing.T) {
	before := []client.NodeStatus{{ID: 1, CatalogVersion: 5}, {ID: 2}}
	for version, want := range map[uint64]string{5: outcomePending, 7: outcomeForeign} {
		results := []renewedNode{{ID: 1, Outcome: outcomePending}, {ID: 2, Outcome: outcomePending}}
		confirmRenewals(results, map[uint32]string{1: "new 1", 2: "new 2"}, before, []client.NodeStatus{
			{ID: 1, Up: true, CatalogVersion: 7, CertificateSHA256: "new 1"}, {ID: 2, Up: true, CatalogVersion: version, CertificateSHA256: "old"},
		})
		if results[0].Outcome != outcomeRenewed || results[1].Outcome != want {
			t.Errorf("at version %d: %+v", version, results)
		}
	}
}
