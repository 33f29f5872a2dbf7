package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"ration/internal/apitypes"
	"ration/internal/cluster/transport"
)

// LocalStatus asks the running node of a configuration folder for the cluster's status. It needs no token, which a node that is cut off can't check.
func LocalStatus(ctx context.Context, dir string) (apitypes.Status, error) {
	identity, identityErr := readIdentity(dir)
	config, err := ReadConfig(dir)
	if err := errors.Join(identityErr, err); err != nil {
		return apitypes.Status{}, err
	}
	id, _, err := identity.Credentials.TLS()
	if err != nil {
		return apitypes.Status{}, err
	}
	reply, err := transport.AskClusterStatus(ctx, identity.Credentials, transport.NodeID(id), config.PeerListen)
	if err != nil {
		return apitypes.Status{}, fmt.Errorf("node %d does not answer on this machine: %w", id, err)
	}
	var said struct {
		apitypes.Status
		Node apitypes.NodeStatus // from a node that waits for its disk, which gives only its own report
	}
	if err = json.Unmarshal(reply, &said); said.Node.NotReady != "" {
		err = fmt.Errorf("node %d is not ready: %s", id, said.Node.NotReady)
	}
	return said.Status, err
}

func (n *node) serveStatus(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error) {
	if string(payload) == transport.WholeCluster {
		return json.Marshal(n.examiner.Status(ctx, apitypes.HealthWait{}))
	}
	return n.serveReport(ctx, from, payload)
}
