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
)

// keyPair is a certificate that clients see, with its key. These come from an
// authority of their own, so that nothing a client trusts can join the cluster,
// and use P-256, which every browser accepts.
type keyPair struct {
	CertificatePEM, KeyPEM []byte
}

const certificateYears = 10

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
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{host}
	}
	return sign(template, &signer)
}

// sign makes a key and a certificate for it. With no signer, it signs itself.
func sign(template *x509.Certificate, signer *tls.Certificate) (keyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return keyPair{}, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().AddDate(0, 0, -1), time.Now().AddDate(certificateYears, 0, 0)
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
