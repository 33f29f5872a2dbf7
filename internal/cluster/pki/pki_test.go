package pki

import (
	"crypto/tls"
	"net"
	"testing"
)

func issue(t *testing.T, authority Authority, node uint32) *tls.Config {
	t.Helper()
	credentials, err := authority.Issue(node)
	if err != nil {
		t.Fatal(err)
	}
	named, config, err := credentials.TLS()
	if err != nil || named != node {
		t.Fatalf("the credentials of node %d name node %d: %v", node, named, err)
	}
	return config
}

func newAuthority(t *testing.T) Authority {
	t.Helper()
	authority, err := NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

// connect returns the node that the server sees, or 0 if either side refuses.
func connect(client *tls.Config, expected uint32, server *tls.Config) uint32 {
	near, far := net.Pipe()
	defer far.Close()
	client = client.Clone()
	client.ServerName = NodeName(expected)
	go func() {
		defer near.Close()
		connection := tls.Client(near, client)
		_, _ = connection.Read(make([]byte, 1))
	}()
	accepted := tls.Server(far, server)
	if accepted.Handshake() != nil {
		return 0
	}
	node, _ := NodeOf(accepted.ConnectionState().PeerCertificates[0])
	return node
}

func TestOnlyTheExpectedNodesConnect(t *testing.T) {
	ours, theirs := newAuthority(t), newAuthority(t)
	stranger, anonymous := issue(t, theirs, 1), issue(t, ours, 1)
	stranger.RootCAs, anonymous.Certificates = anonymous.RootCAs, nil
	for name, c := range map[string]struct {
		client, server *tls.Config
		want           uint32
	}{
		"same cluster":                {issue(t, ours, MaxNode), issue(t, ours, 2), MaxNode},
		"another node at the address": {issue(t, ours, 1), issue(t, ours, 3), 0},
		"server of another cluster":   {issue(t, ours, 1), issue(t, theirs, 2), 0},
		"client of another cluster":   {stranger, issue(t, ours, 2), 0},
		"client with no certificate":  {anonymous, issue(t, ours, 2), 0},
	} {
		if got := connect(c.client, 2, c.server); got != c.want {
			t.Errorf("%s: the server sees node %d, want %d", name, got, c.want)
		}
	}
}

func TestBadCredentialsAreRefused(t *testing.T) {
	authority := newAuthority(t)
	for _, node := range []uint32{0, MaxNode + 1} {
		if _, err := authority.Issue(node); err == nil {
			t.Errorf("issued a certificate to node %d", node)
		}
	}
	mixed, err := authority.Issue(1)
	if err != nil {
		t.Fatal(err)
	}
	mixed.AuthorityPEM = newAuthority(t).CertificatePEM
	if _, _, err := mixed.TLS(); err == nil {
		t.Error("accepted a certificate beside another cluster's authority")
	}
}
