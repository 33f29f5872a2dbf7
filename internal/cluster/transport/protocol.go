package transport

import (
	"crypto/tls"
	"errors"
	"sync"
	"time"

	"ration/internal/cluster/pki"
)

// protocol is agreed in the TLS handshake, before any message. Releases that share it
// can run together, by the catalog's release gate.
const protocol = "ration/3"

// earlierProtocols is what releases 0.1.0 and 0.2.0 both offer. With it the handshake gets
// as far as the certificates, so that each end can log whom it refuses.
const earlierProtocols = "h2"

// refusalLogInterval keeps a peer that dials again and again from filling the log.
const refusalLogInterval = time.Minute

var errOtherProtocol = errors.New("the node runs a release that cannot work with this one")

type refusals struct {
	mutex    sync.Mutex
	loggedAt map[uint32]time.Time // by node
}

// verifyProtocol runs at both ends, once the peer's certificate has been verified.
func (t *Transport) verifyProtocol(state tls.ConnectionState) error {
	if state.NegotiatedProtocol == protocol {
		return nil
	}
	node, err := pki.NodeOf(state.PeerCertificates[0])
	if err != nil {
		return err
	}
	t.refusals.mutex.Lock()
	defer t.refusals.mutex.Unlock()
	if time.Since(t.refusals.loggedAt[node]) > refusalLogInterval {
		t.refusals.loggedAt[node] = time.Now()
		t.config.Logger.Warn("refusing a node of a release that cannot work with this one: upgrade it", "peer", node)
	}
	return errOtherProtocol
}
