// Package pki issues the certificates with which a cluster's nodes know each
// other. Each cluster has its own authority, and a node's ID is the only name
// in its certificate, so a node keeps its identity when its address changes.
package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"time"
)

// MaxNode is the highest node ID. A replica's ID holds its node's in 24 bits.
const MaxNode = 1<<24 - 2

const nodeNameFormat = "node-%d.ration.internal"

// NoEnd is RFC 5280's date for a certificate that never expires.
var NoEnd = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// Authority signs node certificates. Whoever has KeyPEM can add a node.
type Authority struct {
	CertificatePEM, KeyPEM []byte
}

// Credentials are what one node needs to talk to the others.
type Credentials struct {
	AuthorityPEM, CertificatePEM, KeyPEM []byte
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority() (Authority, error) {
	certificate, key, err := create(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Ration cluster " + rand.Text()},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}, nil)
	return Authority{certificate, key}, err
}

// Issue makes credentials for a node, with a new key.
func (a Authority) Issue(node uint32) (Credentials, error) {
	if node == 0 || node > MaxNode {
		return Credentials{}, fmt.Errorf("node ID %d is not between 1 and %d", node, MaxNode)
	}
	signer, err := tls.X509KeyPair(a.CertificatePEM, a.KeyPEM)
	if err != nil {
		return Credentials{}, fmt.Errorf("reading the cluster authority: %w", err)
	}
	certificate, key, err := create(&x509.Certificate{
		Subject:     pkix.Name{CommonName: NodeName(node)},
		DNSNames:    []string{NodeName(node)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, &signer)
	return Credentials{a.CertificatePEM, certificate, key}, err
}

// create makes a key and certifies it. Without a signer the key signs itself.
func create(template *x509.Certificate, signer *tls.Certificate) (certificatePEM, keyPEM []byte, err error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	// It is valid at any date, so that a wrong clock cannot cut a node off.
	template.NotBefore, template.NotAfter = time.Unix(0, 0), NoEnd
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, public, signer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), nil
}

// TLS returns the node's ID, and a configuration for either end of a connection
// that accepts only this cluster's nodes. A client sets ServerName to the
// NodeName of the peer that it expects.
func (c Credentials) TLS() (node uint32, config *tls.Config, err error) {
	own, err := tls.X509KeyPair(c.CertificatePEM, c.KeyPEM)
	if err != nil {
		return 0, nil, fmt.Errorf("reading the node's certificate and key: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(c.AuthorityPEM) {
		return 0, nil, errors.New("the cluster authority's certificate is not PEM")
	}
	if _, err := own.Leaf.Verify(x509.VerifyOptions{Roots: roots}); err != nil {
		return 0, nil, fmt.Errorf("the node's certificate is not from this cluster's authority: %w", err)
	}
	node, err = NodeOf(own.Leaf)
	return node, &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{own},
		RootCAs:                roots,
		ClientCAs:              roots,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true,
		// Small first records help browsers to render early, and only cost us writes.
		DynamicRecordSizingDisabled: true,
	}, err
}

// NodeName is the name in a node's certificate. It is never looked up.
func NodeName(node uint32) string { return fmt.Sprintf(nodeNameFormat, node) }

// NodeOf returns the node that a verified certificate names.
func NodeOf(certificate *x509.Certificate) (node uint32, err error) {
	if _, err := fmt.Sscanf(certificate.Subject.CommonName, nodeNameFormat, &node); err != nil {
		return 0, fmt.Errorf("the certificate of %q names no node", certificate.Subject.CommonName)
	}
	return node, nil
}

// PrivateKey reads the KeyPEM of an Authority or of Credentials.
func PrivateKey(keyPEM []byte) (ed25519.PrivateKey, error) {
	if block, _ := pem.Decode(keyPEM); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // which is then no key
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, errors.New("a private key of the cluster is damaged")
}

// PublicKey reads the key in the certificate of an Authority or of Credentials.
func PublicKey(certificatePEM []byte) (ed25519.PublicKey, error) {
	if block, _ := pem.Decode(certificatePEM); block != nil {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			if key, ok := certificate.PublicKey.(ed25519.PublicKey); ok {
				return key, nil
			}
		}
	}
	return nil, errors.New("a certificate of the cluster is damaged")
}
