package transport

import (
	"crypto/tls"
	"errors"
)

// A protocol is agreed in the TLS handshake, before any message. Releases that share one
// can run together, by the catalog's release gate.
const protocol = "ration/4"

var errOtherProtocol = errors.New("the node runs a release that cannot work with this one")

// verifyProtocol refuses a peer that offers no protocol at all, which TLS lets pass.
func verifyProtocol(state tls.ConnectionState) error {
	if state.NegotiatedProtocol != protocol {
		return errOtherProtocol
	}
	return nil
}
