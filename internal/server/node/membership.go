package node

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

const maxNameBytes = 255

// CodeAddressKept refuses a new node at the address that another has moved away from.
const CodeAddressKept = "address_kept"

// AddNode enters a node in the catalog, unless it is there already.
func (n *node) AddNode(ctx context.Context, actor string, added apitypes.NewNode) (apitypes.NodeState, error) {
	_, _, addressErr := net.SplitHostPort(added.PeerAddress)
	parsed, urlErr := url.Parse(added.URL)
	if addressErr != nil || urlErr != nil || parsed.Scheme != "http" && parsed.Scheme != "https" ||
		max(len(added.URL), len(added.PeerAddress), len(added.Zone)) > maxNameBytes {
		return apitypes.NodeState{}, apitypes.Errorf(http.StatusBadRequest, "bad_node",
			"give a url like https://HOST:7400 and a peer_address like HOST:7401; these and the zone may have %d bytes each", maxNameBytes)
	}
	wanted := catalog.Node{URL: added.URL, PeerAddress: added.PeerAddress, Zone: added.Zone, State: catalog.Active}
	_, err := n.catalog.Arrange(ctx, actor, func(nodes []catalog.Node) ([]catalog.Node, error) {
		if added.Replaces != 0 {
			if err := setState(nodes, added.Replaces, catalog.Draining); err != nil {
				return nil, err
			}
		}
		for _, node := range nodes {
			moved, isListed := n.config.Peers[node.ID]
			if isListed && moved != node.PeerAddress && node.PeerAddress == added.PeerAddress && node.State != catalog.Removed {
				return nil, apitypes.Errorf(http.StatusConflict, CodeAddressKept,
					"node %d has moved to %s, and keeps %s until it is removed: give the new node another port", node.ID, moved, node.PeerAddress)
			}
			if wanted.ID = node.ID; node == wanted {
				return nodes, nil
			}
		}
		wanted.ID = transport.NodeID(len(nodes) + 1)
		return append(nodes, wanted), nil
	})
	return apitypes.NodeState{ID: uint32(wanted.ID), State: wanted.State.String()}, err
}

// SetNodeState drains, resumes or removes a node.
func (n *node) SetNodeState(ctx context.Context, actor string, id uint32, change apitypes.NodeChange) (apitypes.NodeState, error) {
	var err error
	switch change.State {
	case catalog.Removed.String():
		err = n.remove(ctx, actor, id, change.Lose)
	case catalog.Active.String(), catalog.Draining.String():
		state := catalog.Active
		if change.State == catalog.Draining.String() {
			state = catalog.Draining
		}
		_, err = n.catalog.Arrange(ctx, actor, func(nodes []catalog.Node) ([]catalog.Node, error) {
			return nodes, setState(nodes, id, state)
		})
	default:
		err = apitypes.Errorf(http.StatusBadRequest, "bad_node_state", "the state must be active, draining or removed")
	}
	return apitypes.NodeState{ID: id, State: change.State}, err
}

func setState(nodes []catalog.Node, id uint32, state catalog.NodeState) error {
	if id == 0 || int(id) > len(nodes) || nodes[id-1].State == catalog.Removed {
		return unknownNode(id)
	}
	nodes[id-1].State = state
	return nil
}

// remove refuses a node that might hold the last copy of anything but what is named in lose.
func (n *node) remove(ctx context.Context, actor string, id uint32, lose []string) error {
	accepted, err := parseStakes(lose)
	if err != nil {
		return err
	}
	err = n.catalog.Remove(ctx, actor, transport.NodeID(id), func(view *catalog.View) (catalog.Removal, error) {
		node := view.Node(transport.NodeID(id))
		switch {
		case node == nil:
			return catalog.Removal{}, unknownNode(id)
		case node.State == catalog.Removed:
			return catalog.Removal{}, nil
		case node.State == catalog.Active:
			return catalog.Removal{}, apitypes.Errorf(http.StatusConflict, "node_active", `node %d is in service: run "ration cluster drain %[1]d" first`, id)
		}
		return n.examineRemoval(ctx, view, node.ID, accepted)
	})
	if err != nil {
		return err
	}
	return n.finishRemoval(ctx, accepted)
}

// examineRemoval wants the rows from before the last change of nodes on all of their holders, and later ones on enough active nodes.
func (n *node) examineRemoval(ctx context.Context, view *catalog.View, id transport.NodeID, accepted stakes) (removal catalog.Removal, err error) {
	reports := n.gather(ctx, view)
	overlookNewWork(view, reports, apitypes.HealthWait{SinceVersion: view.Arranged, Waited: 2 * storingTime})
	_, found := summarize(view, n.peers(view), reports)
	found = append(found, n.checkListWithout(ctx, view, reports, id)...)
	for _, dataset := range view.Datasets() {
		if dataset.KeepsBlocks() && n.blocks.NeedsNode(ctx, dataset, id) {
			found.add(blocks, "node %d may have the only copy of some days of %s, which has yet to move to this release's format", id, dataset.Schema.Name)
		}
	}
	atStake, err := found.checkRemoval(uint32(id), accepted)
	if removal.LosesAnswers = atStake&answers != nothing; err != nil || accepted&blocks != nothing {
		return removal, err
	}
	// This comes last, since any load that ends between it and the commit refuses the removal.
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	if removal.Examined, err = n.segments.ConfirmOnActiveNodes(ctx); err != nil {
		found.add(blocks, "the newest rows have yet to reach enough other nodes")
		_, err = found.checkRemoval(uint32(id), accepted)
	}
	return removal, err
}

func unknownNode(id uint32) error {
	return apitypes.Errorf(http.StatusNotFound, catalog.CodeUnknownNode, `there is no node %d; "ration status" lists the nodes`, id)
}

// replaceSilentNodes takes nodes out of service that stay silent, and puts them
// back when they return. It acts only while this node leads the catalog, and a
// new leader starts its count afresh, which errs on the side of moving nothing.
func (n *node) replaceSilentNodes(ctx context.Context) {
	lastHeard := map[transport.NodeID]time.Time{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(n.config.ReplaceAfter/5, 10*time.Second)):
		}
		if n.host.Leader(catalog.Group) != n.transport.Self() {
			clear(lastHeard)
			continue
		}
		silence := map[transport.NodeID]time.Duration{}
		asked := n.catalog.View()
		reports := n.gather(ctx, asked)
		n.recordRelease(ctx, asked, reports)
		for i, report := range reports {
			id := transport.NodeID(i + 1)
			// A node whose disk has failed answers, and is of no more use than one that doesn't.
			if _, seen := lastHeard[id]; !seen || report.isReady() {
				lastHeard[id] = time.Now()
			}
			if !report.isReady() {
				silence[id] = time.Since(lastHeard[id])
			}
		}
		view := n.catalog.View()
		judge := func(nodes []catalog.Node) ([]catalog.Node, error) {
			return judgeSilence(nodes, silence, n.config.ReplaceAfter, view.Replicas), nil
		}
		if judged, _ := judge(slices.Clone(view.Nodes)); !slices.Equal(judged, view.Nodes) {
			view, err := n.catalog.Arrange(ctx, catalog.ClusterActor, judge)
			if err != nil {
				n.logger.Warn("cannot record which nodes are lost", "error", err)
				continue
			}
			n.logger.Warn("the set of lost nodes changed", "lost", view.NodesIn(catalog.Lost))
		}
	}
}

// recordRelease notes in the catalog that the last node has been upgraded.
func (n *node) recordRelease(ctx context.Context, view *catalog.View, reports []report) {
	if oldest := oldestRelease(view, reports); oldest > view.Release {
		if err := n.catalog.RaiseRelease(ctx, catalog.ClusterActor, view, oldest); err != nil {
			n.logger.Warn("cannot record that every node has been upgraded", "error", err)
		}
	}
}

// oldestRelease is 0 if a node did not answer, as it may come back with any release.
func oldestRelease(view *catalog.View, reports []report) catalog.Release {
	oldest := catalog.ThisRelease
	for id := range view.Peers() {
		oldest = min(oldest, catalog.Release(reports[id-1].Node.Release))
	}
	return oldest
}

// judgeSilence sets the states that follow from how long nodes have been silent.
// Those not in silence have just answered.
func judgeSilence(nodes []catalog.Node, silence map[transport.NodeID]time.Duration, limit time.Duration, replicas int) []catalog.Node {
	active, answering := 0, 0
	for i, node := range nodes {
		_, silent := silence[node.ID]
		if node.State == catalog.Lost && !silent {
			nodes[i].State = catalog.Active
		}
		if nodes[i].State == catalog.Active {
			active++
			if !silent {
				answering++
			}
		}
	}
	// When half the cluster is silent, the network is the likelier fault, and
	// packing everything onto the rest could fill their disks. With fewer nodes
	// than replicas, there is nowhere to move to.
	if 2*answering <= active || answering < replicas {
		return nodes
	}
	for i, node := range nodes {
		if node.State == catalog.Active && silence[node.ID] >= limit {
			nodes[i].State = catalog.Lost
		}
	}
	return nodes
}

// zoneOf is empty for a node that is newer than the view.
func zoneOf(view *catalog.View, id transport.NodeID) string {
	if node := view.Node(id); node != nil {
		return node.Zone
	}
	return ""
}

// needsOneZone reports whether a group's present voters have no majority without some zone, as can happen while it moves.
func needsOneZone(view *catalog.View, group apitypes.GroupStatus) bool {
	votes, all, most := map[string]int{}, 0, 0
	for _, member := range group.Members {
		if zone := zoneOf(view, transport.NodeID(member.Node)); !member.Learner {
			votes[zone]++
			all, most = all+1, max(most, votes[zone])
		}
	}
	return all > 0 && 2*most >= all
}
