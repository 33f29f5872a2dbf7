package repair

import (
	"fmt"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/server/health"
)

// membersAfter has three nodes, and a fourth that was added, as the healer has since changed them.
func membersAfter(t *testing.T, fourth apitypes.NewNode, heal func([]catalog.Node)) *Members {
	m := &Members{Survey: &health.Survey{Catalog: catalogtest.New(t, 3, 1, 3).Catalog(1)}}
	_, err := m.AddNode(t.Context(), "admin", fourth)
	if err == nil {
		_, err = m.Catalog.Arrange(t.Context(), catalog.ClusterActor, func(nodes []catalog.Node) ([]catalog.Node, error) {
			heal(nodes)
			return nodes, nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func newNode(id int, isSpare bool, replaces uint32) apitypes.NewNode {
	return apitypes.NewNode{URL: fmt.Sprintf("http://new%d:1", id), PeerAddress: fmt.Sprintf("new%d:2", id), Spare: isSpare, Replaces: replaces}
}

func TestASpareThatStandsInCanBeReplaced(t *testing.T) {
	m := membersAfter(t, newNode(4, true, 0), func(nodes []catalog.Node) { nodes[1].State, nodes[3].State = catalog.Lost, catalog.Active })
	for range 2 {
		if added, err := m.AddNode(t.Context(), "admin", newNode(5, true, 4)); err != nil || added.ID != 5 || !m.Catalog.View().Node(5).StandsIn() {
			t.Fatalf("got %+v, %v", added, err)
		}
	}
}

func TestAddingANodeCanBeRepeatedOnceItIsCalledLost(t *testing.T) {
	m := membersAfter(t, newNode(4, false, 0), func(nodes []catalog.Node) { nodes[3].State = catalog.Lost })
	if added, err := m.AddNode(t.Context(), "admin", newNode(4, false, 0)); err != nil || added.ID != 4 {
		t.Fatalf("got %+v, %v", added, err)
	}
}
