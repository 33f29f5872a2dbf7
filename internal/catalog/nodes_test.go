package catalog_test

import (
	"errors"
	"testing"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/day"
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

func TestOfALoadAndARemovalThatMissedEachOtherOneIsRefused(t *testing.T) {
	cluster := catalogtest.New(t, 2, 1, 1)
	c := cluster.Catalog(1)
	_, err := createVisits(t, c)
	must(t, err)
	load := func(id uint64, counted *catalog.View) error {
		_, err := c.CommitLoad(t.Context(), "admin", "visits", catalog.Load{ID: id, Days: day.Range{First: 5, Last: 9}}, catalog.LoadBase{Counted: counted.Version})
		return err
	}
	wantCode(t, c.Remove(t.Context(), "admin", 2, func(view *catalog.View) (catalog.Removal, error) {
		return catalog.Removal{Examined: view.Version}, load(1, view)
	}), catalog.CodeNotDrained)

	before := c.View()
	must(t, c.Remove(t.Context(), "admin", 2, func(view *catalog.View) (catalog.Removal, error) { return catalog.Removal{Examined: view.Version}, nil }))
	wantCode(t, load(2, before), catalog.CodeConflict)
	must(t, load(3, c.View()))
}
