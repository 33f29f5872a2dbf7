package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"ration/internal/apitypes"
	"ration/internal/cluster/pki"
	"ration/internal/cluster/transport"
)

// A localNode is how a command on a node's machine reaches it.
type localNode struct {
	credentials pki.Credentials
	id          transport.NodeID
	address     string
}

func findLocalNode(dir string) (localNode, error) {
	identity, identityErr := readIdentity(dir)
	config, err := ReadConfig(dir)
	if err := errors.Join(identityErr, err); err != nil {
		return localNode{}, err
	}
	id, _, err := identity.Credentials.TLS()
	return localNode{identity.Credentials, transport.NodeID(id), config.PeerListen}, err
}

// LocalStatus asks the running node of a configuration folder for the cluster's status. It needs no token, which a node that is cut off can't check.
func LocalStatus(ctx context.Context, dir string) (apitypes.Status, error) {
	own, err := findLocalNode(dir)
	if err != nil {
		return apitypes.Status{}, err
	}
	reply, err := transport.AskClusterStatus(ctx, own.credentials, own.id, own.address)
	if err != nil {
		return apitypes.Status{}, fmt.Errorf("node %d does not answer on this machine: %w", own.id, err)
	}
	var said struct {
		apitypes.Status
		Node apitypes.NodeStatus // from a node that waits for its disk, which gives only its own report
	}
	if err = json.Unmarshal(reply, &said); said.Node.NotReady != "" {
		err = fmt.Errorf("node %d is not ready: %s", own.id, said.Node.NotReady)
	}
	return said.Status, err
}

func (n *node) serveStatus(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error) {
	if string(payload) == transport.WholeCluster {
		return json.Marshal(n.examiner.Status(ctx, apitypes.HealthWait{}))
	}
	return n.serveReport(ctx, from, payload)
}
