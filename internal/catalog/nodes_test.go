package catalog_test

import (
	"errors"
	"testing"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
)

func TestNoOutcomeRestsOnAnOldListOfNodes(t *testing.T) {
	for name, onOldList := range map[string]error{"a refusal": errors.New("it is in service"), "no change": nil} {
		t.Run(name, func(t *testing.T) {
			cluster := catalogtest.New(t, 4, 1, 3)
			drain := func(nodes []catalog.Node) ([]catalog.Node, error) {
				nodes[3].State = catalog.Draining
				return nodes, nil
			}
			removeIfDraining := func(nodes []catalog.Node) ([]catalog.Node, error) {
				if nodes[3].State == catalog.Draining {
					nodes[3].State = catalog.Removed
					return nodes, nil
				}
				// The list is now older than a confirmed change, as it is on a node that missed one.
				_, err := cluster.Catalog(1).Arrange(t.Context(), "admin", drain)
				return nodes, errors.Join(err, onOldList)
			}
			view, err := cluster.Catalog(2).Arrange(t.Context(), "admin", removeIfDraining)
			if err != nil || view.Nodes[3].State != catalog.Removed {
				t.Errorf("the node was not removed: %v", err)
			}
		})
	}
}
