package transport_test

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"ration/internal/cluster/pki"
	"ration/internal/cluster/transport"
)

// Earlier releases have the same certificates.
func TestTheHandshakeWithAnEarlierReleaseFailsBothWays(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := pki.NewAuthority()
	check(err)
	newCredentials, err := authority.Issue(1)
	check(err)
	oldCredentials, err := authority.Issue(2)
	check(err)
	_, old, err := oldCredentials.TLS()
	check(err)
	old.NextProtos, old.ServerName = []string{"ration/2", "h2"}, pki.NodeName(1)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	node, err := transport.New(transport.Config{Credentials: newCredentials, Listener: listener})
	check(err)
	defer node.Close()

	if dialled, err := tls.Dial("tcp", listener.Addr().String(), old); err == nil {
		defer dialled.Close()
		t.Error("an old node that dialled was let in")
	}

	oldListener, err := tls.Listen("tcp", "127.0.0.1:0", old)
	check(err)
	defer oldListener.Close()
	node.SetPeers(map[transport.NodeID]string{2: oldListener.Addr().String()})
	node.Send(2, transport.Raft, nil)
	accepted, err := oldListener.Accept()
	check(err)
	defer accepted.Close()
	if _, err := io.ReadFull(accepted, make([]byte, 1)); err == nil {
		t.Error("an old node that was dialled was sent data")
	}
}
