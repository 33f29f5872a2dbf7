package deploy

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"ration/internal/cluster/pki"
	"ration/internal/cluster/transport"
	"ration/internal/server/node"
)

// ErrOtherAuthority means that a node's certificate is not the cluster's to renew.
var ErrOtherAuthority = errors.New("its certificate is from another authority")

// A Renewer signs the nodes' present keys again, so that no secret has to travel.
type Renewer struct {
	// Authority has no end.
	Authority *x509.Certificate
	// OldAuthorityEnd is when the copies end that clients may have. It is zero if they never do.
	OldAuthorityEnd time.Time

	folder *Folder
	key    any // the authority's
}

// Renewer opens the clients' authority. One that has an end is issued again without, under
// the same name and key, so that its old and new copies accept the same certificates.
func (f *Folder) Renewer() (*Renewer, error) {
	if f.Local() {
		return nil, errors.New(`a cluster of "ration up" serves plain HTTP, and has no certificates that end`)
	}
	pair, err := tls.X509KeyPair(f.secrets.ClientAuthority.CertificatePEM, f.secrets.ClientAuthority.KeyPEM)
	if err != nil {
		return nil, fmt.Errorf("reading the clients' authority: %w", err)
	}
	r := &Renewer{Authority: pair.Leaf, folder: f, key: pair.PrivateKey}
	if pair.Leaf.NotAfter.Equal(pki.NoEnd) {
		return r, nil
	}
	r.OldAuthorityEnd, r.Authority.NotAfter = r.Authority.NotAfter, pki.NoEnd
	r.Authority, err = r.reissue(r.Authority)
	if err != nil {
		return nil, err
	}
	return r, writeCertificate(filepath.Join(f.Dir, ClientAuthorityFile), r.Authority)
}

// Renew returns the certificate in a node's configuration folder, with new dates. It adds
// the host of the url in that folder, and never one that a node merely claims.
func (r *Renewer) Renew(id transport.NodeID) (*x509.Certificate, error) {
	path := filepath.Join(r.folder.ConfigDir(id), certificateFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s is not PEM", path)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if certificate.CheckSignatureFrom(r.Authority) != nil {
		return nil, ErrOtherAuthority
	}
	config, _ := node.ReadConfig(r.folder.ConfigDir(id)) // without it, the hosts stay as they are
	if host := MissingHost(certificate, config.URL); host != "" {
		addHost(certificate, host)
	}
	certificate.NotBefore, certificate.NotAfter = validity()
	return r.reissue(certificate)
}

// MissingHost returns the host of a URL if a certificate is not valid for it, or else "".
func MissingHost(certificate *x509.Certificate, address string) string {
	parsed, err := url.Parse(address)
	if err != nil || certificate.VerifyHostname(parsed.Hostname()) == nil {
		return ""
	}
	return parsed.Hostname()
}

// Save puts a renewal in a node's configuration folder, once the cluster has found its dates right.
func (r *Renewer) Save(id transport.NodeID, certificate *x509.Certificate) error {
	return writeCertificate(filepath.Join(r.folder.ConfigDir(id), certificateFile), certificate)
}

func writeCertificate(path string, certificate *x509.Certificate) error {
	return writeFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw}))
}

// reissue signs an altered certificate under a new serial number.
func (r *Renewer) reissue(altered *x509.Certificate) (*x509.Certificate, error) {
	altered.SerialNumber = nil
	encoded, err := x509.CreateCertificate(rand.Reader, altered, r.Authority, altered.PublicKey, r.key)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(encoded)
}
