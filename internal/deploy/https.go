package deploy

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"time"

	"ration/internal/cluster/pki"
)

// keyPair is a certificate that clients see, with its key. These come from an
// authority of their own, so that nothing a client trusts can join the cluster,
// and use P-256, which every browser accepts.
type keyPair struct {
	CertificatePEM, KeyPEM []byte
}

// The files of a node's keyPair, in its configuration folder.
const (
	certificateFile = "tls.pem"
	keyFile         = "tls-key.pem"
)

// certificateDays leaves a month to spare on a yearly renewal. Apple refuses a server's
// certificate of over 825 days from a private authority.
const certificateDays = 397

// validity returns the dates of a node's certificate. It starts a day early, for clocks that are behind.
func validity() (from, until time.Time) {
	from = time.Now().UTC().AddDate(0, 0, -1)
	return from, from.AddDate(0, 0, certificateDays)
}

func newClientAuthority() (keyPair, error) {
	return sign(&x509.Certificate{
		Subject: pkix.Name{CommonName: "Ration client authority " + rand.Text()[:8]},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, nil)
}

// issue returns a server's certificate, signed by the authority.
func (authority keyPair) issue(host string) (keyPair, error) {
	signer, err := tls.X509KeyPair(authority.CertificatePEM, authority.KeyPEM)
	if err != nil {
		return keyPair{}, err
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "Ration node"},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	addHost(template, host)
	return sign(template, &signer)
}

func addHost(certificate *x509.Certificate, host string) {
	if ip := net.ParseIP(host); ip != nil {
		certificate.IPAddresses = append(certificate.IPAddresses, ip)
	} else {
		certificate.DNSNames = append(certificate.DNSNames, host)
	}
}

// sign makes a key and a certificate for it. With no signer, it signs itself.
func sign(template *x509.Certificate, signer *tls.Certificate) (keyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return keyPair{}, err
	}
	template.NotBefore, template.NotAfter = validity()
	if signer == nil {
		template.NotAfter = pki.NoEnd // replacing an authority would take every client
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return keyPair{}, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return keyPair{
		CertificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		KeyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	}, err
}
