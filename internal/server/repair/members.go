package repair

import (
	"context"
	"net"
	"net/http"
	"net/url"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/server/health"
	"ration/internal/store/blockstore"
	"ration/internal/store/segmentstore"
)

const maxNameBytes = 255

// CodeAddressKept refuses a new node at the address that another has moved away from.
const CodeAddressKept = "address_kept"

// Members carries out an operator's changes to the nodes and the replicas.
type Members struct {
	*health.Survey
	Answers  *health.AnswerCheck
	Blocks   *blockstore.Store
	Segments *segmentstore.Store
	// Moved has the addresses that this node's configuration gives for its peers.
	Moved map[transport.NodeID]string
	// RetireKeys replaces the keys that a removed node has.
	RetireKeys func(ctx context.Context, accepted health.Stakes) error
}

// AddNode enters a node in the catalog, unless it is there already.
func (m *Members) AddNode(ctx context.Context, actor string, added apitypes.NewNode) (apitypes.NodeState, error) {
	_, _, addressErr := net.SplitHostPort(added.PeerAddress)
	parsed, urlErr := url.Parse(added.URL)
	if addressErr != nil || urlErr != nil || parsed.Scheme != "http" && parsed.Scheme != "https" ||
		max(len(added.URL), len(added.PeerAddress), len(added.Zone)) > maxNameBytes {
		return apitypes.NodeState{}, apitypes.Errorf(http.StatusBadRequest, "bad_node",
			"give a url like https://HOST:7400 and a peer_address like HOST:7401; these and the zone may have %d bytes each", maxNameBytes)
	}
	wanted := catalog.Node{URL: added.URL, PeerAddress: added.PeerAddress, Zone: added.Zone, State: catalog.Active}
	if added.Spare {
		wanted.State, wanted.Spare = catalog.Draining, true
	}
	_, err := m.Catalog.Arrange(ctx, actor, func(nodes []catalog.Node) ([]catalog.Node, error) {
		if added.Replaces != 0 {
			// A spare that replaces one which stands in must take its place at once.
			if int(added.Replaces) <= len(nodes) && nodes[added.Replaces-1].StandsIn() {
				wanted.State = catalog.Active
			}
			if err := setState(nodes, added.Replaces, catalog.Draining.String()); err != nil {
				return nil, err
			}
		}
		for _, node := range nodes {
			moved, isListed := m.Moved[node.ID]
			if isListed && moved != node.PeerAddress && node.PeerAddress == added.PeerAddress && node.State != catalog.Removed {
				return nil, apitypes.Errorf(http.StatusConflict, CodeAddressKept,
					"node %d has moved to %s, and keeps %s until it is removed: give the new node another port", node.ID, moved, node.PeerAddress)
			}
			if isAddedAlready(node, added) {
				wanted = node
				return nodes, nil
			}
		}
		wanted.ID = transport.NodeID(len(nodes) + 1)
		return append(nodes, wanted), nil
	})
	return apitypes.NodeState{ID: uint32(wanted.ID), State: wanted.StateName()}, err
}

// isAddedAlready reports whether an earlier try has added a node, whatever the healer has made of it since.
func isAddedAlready(node catalog.Node, added apitypes.NewNode) bool {
	isWanted := node.State == catalog.Active || node.State == catalog.Lost || node.IsIdleSpare()
	return isWanted && uint32(node.ID) > added.Replaces && node.Spare == added.Spare &&
		node.URL == added.URL && node.PeerAddress == added.PeerAddress && node.Zone == added.Zone
}

// SetNodeState drains, resumes or removes a node, or makes it a spare.
func (m *Members) SetNodeState(ctx context.Context, actor string, id uint32, change apitypes.NodeChange) (apitypes.NodeState, error) {
	var err error
	switch change.State {
	case catalog.Removed.String():
		err = m.remove(ctx, actor, id, change.Lose)
	case catalog.Active.String(), catalog.Draining.String(), spare:
		_, err = m.Catalog.Arrange(ctx, actor, func(nodes []catalog.Node) ([]catalog.Node, error) {
			return nodes, setState(nodes, id, change.State)
		})
	default:
		err = apitypes.Errorf(http.StatusBadRequest, "bad_node_state", "the state must be active, draining, spare or removed")
	}
	return apitypes.NodeState{ID: id, State: change.State}, err
}

const spare = "spare"

func setState(nodes []catalog.Node, id uint32, state string) error {
	if id == 0 || int(id) > len(nodes) || nodes[id-1].State == catalog.Removed {
		return unknownNode(id)
	}
	node := &nodes[id-1]
	if node.State, node.Spare = catalog.Draining, state == spare; state == catalog.Active.String() {
		node.State = catalog.Active
	}
	return nil
}

// remove refuses a node that might hold the last copy of anything but what is named in lose.
func (m *Members) remove(ctx context.Context, actor string, id uint32, lose []string) error {
	accepted, err := health.ParseStakes(lose)
	if err != nil {
		return err
	}
	err = m.Catalog.Remove(ctx, actor, transport.NodeID(id), func(view *catalog.View) (catalog.Removal, error) {
		node := view.Node(transport.NodeID(id))
		switch {
		case node == nil:
			return catalog.Removal{}, unknownNode(id)
		case node.State == catalog.Removed:
			return catalog.Removal{}, nil
		case node.State == catalog.Active:
			return catalog.Removal{}, apitypes.Errorf(http.StatusConflict, "node_active", `node %d is in service: run "ration cluster replace", or "ration cluster drain %[1]d" first`, id)
		}
		return m.examineRemoval(ctx, view, node.ID, accepted)
	})
	if err != nil {
		return err
	}
	return m.RetireKeys(ctx, accepted)
}

// examineRemoval wants the rows from before the last change of nodes on all of their running holders, and every file on enough active nodes.
func (m *Members) examineRemoval(ctx context.Context, view *catalog.View, id transport.NodeID, accepted health.Stakes) (removal catalog.Removal, err error) {
	reports := m.Gather(ctx, view)
	health.OverlookNewWork(view, reports, apitypes.HealthWait{SinceVersion: view.Arranged, Waited: 2 * health.StoringTime})
	_, found := health.Summarize(view, m.Addresses(view), reports)
	found = append(found.ForRemovalOf(id, view, reports), m.Answers.CheckWithout(ctx, view, reports, id)...)
	for _, dataset := range view.Datasets() {
		if dataset.KeepsBlocks() && m.Blocks.NeedsNode(ctx, dataset, id) {
			found.Add(health.RowsNeedNode, "node %d may have the only copy of some days of %s, which has yet to move to this release's format", id, dataset.Schema.Name)
		}
	}
	atStake, err := found.CheckRemoval(uint32(id), accepted)
	if removal.LosesAnswers = atStake&health.Answers != health.Nothing; err != nil || accepted&health.Blocks != health.Nothing {
		return removal, err
	}
	// This comes last, since any load that ends between it and the commit refuses the removal.
	ctx, cancel := context.WithTimeout(ctx, health.ListTimeout)
	defer cancel()
	if removal.Examined, err = m.Segments.ConfirmOnActiveNodes(ctx); err != nil {
		found.Add(health.RowsNeedNode, "the newest rows have yet to reach enough other nodes")
		_, err = found.CheckRemoval(uint32(id), accepted)
	}
	return removal, err
}

func unknownNode(id uint32) error {
	return apitypes.Errorf(http.StatusNotFound, catalog.CodeUnknownNode, `there is no node %d; "ration status" lists the nodes`, id)
}

// SetReplicas starts the move to another number of replicas. The status shows when it has ended.
func (m *Members) SetReplicas(ctx context.Context, actor string, wanted apitypes.Replicas) error {
	return m.Catalog.SetReplicas(ctx, actor, wanted, func(view *catalog.View) (ready []transport.NodeID) {
		reports := m.Gather(ctx, view)
		for _, node := range view.NodesIn(catalog.Active) {
			if reports[node.ID-1].IsReady() {
				ready = append(ready, node.ID)
			}
		}
		return ready
	})
}
