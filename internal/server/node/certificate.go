package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"

	"ration/internal/catalog/catalogpb"
)

const certificateReadInterval = time.Second

// readCertificate reads the files of the certificate that clients see.
func (n *node) readCertificate() error {
	certificate, err := tls.LoadX509KeyPair(n.config.TLSCertificate, n.config.TLSKey)
	if err != nil {
		return fmt.Errorf("reading tls_certificate and tls_key: %w", err)
	}
	n.installedCertificate.Store(&certificate)
	return nil
}

// followCertificateFiles lets an operator replace the files without a restart. The two
// cannot be replaced at once, so the last pair that matched stays in use.
func (n *node) followCertificateFiles(ctx context.Context) {
	var failing bool
	for n.config.TLSCertificate != "" {
		select {
		case <-ctx.Done():
			return
		case <-time.After(certificateReadInterval):
		}
		err := n.readCertificate()
		if err != nil && !failing {
			n.logger.Warn("keeping the certificate that is in use", "error", err)
		}
		failing = err != nil
	}
}

// certificate returns what clients see, or nil if the node serves plain HTTP.
func (n *node) certificate() *tls.Certificate {
	installed := n.installedCertificate.Load()
	if installed == nil || n.catalog == nil { // it is standing by
		return installed
	}
	renewals := n.catalog.View().Renewals(n.transport.Self())
	choice := n.chosenCertificate.Load()
	if choice == nil || choice.installed != installed || choice.renewals != len(renewals) {
		choice = &certificateChoice{installed, len(renewals), installed}
		for _, renewal := range renewals { // the newest that fits, unless it would lose the name that the node has moved to
			if next := renew(installed, renewal); next != installed && (n.isNamedIn(next) || !n.isNamedIn(choice.renewed)) {
				choice.renewed = next
			}
		}
		n.chosenCertificate.Store(choice)
	}
	return newestThatHasBegun(installed, choice.renewed, time.Now())
}

func (n *node) isNamedIn(certificate *tls.Certificate) bool {
	own, err := url.Parse(n.config.URL)
	return err == nil && certificate.Leaf.VerifyHostname(own.Hostname()) == nil
}

// newestThatHasBegun passes over a certificate that was made by a clock which was ahead.
func newestThatHasBegun(installed, renewed *tls.Certificate, now time.Time) *tls.Certificate {
	oldStart, newStart := installed.Leaf.NotBefore, renewed.Leaf.NotBefore
	if newStart.After(now) || newStart.Before(oldStart) && !oldStart.After(now) {
		return installed
	}
	return renewed
}

// certificateChoice spares each handshake the checks of renew.
type certificateChoice struct {
	installed *tls.Certificate
	renewals  int // how many it was made from
	renewed   *tls.Certificate
}

// renew takes a renewal only if every client that accepts the installed certificate would
// accept it too. Otherwise a wrong one would shut out even the command that could mend it.
func renew(installed *tls.Certificate, renewal *catalogpb.RenewCertificate) *tls.Certificate {
	renewed, renewedErr := x509.ParseCertificate(renewal.Certificate)
	authority, authorityErr := x509.ParseCertificate(renewal.Authority)
	if renewedErr != nil || authorityErr != nil {
		return installed
	}
	old := installed.Leaf
	sameAuthority := old.CheckSignatureFrom(authority) == nil && renewed.CheckSignatureFrom(authority) == nil
	sameKey := bytes.Equal(renewed.RawSubjectPublicKeyInfo, old.RawSubjectPublicKeyInfo)
	lacksHost := slices.ContainsFunc(old.DNSNames, func(name string) bool { return !slices.Contains(renewed.DNSNames, name) }) ||
		slices.ContainsFunc(old.IPAddresses, func(ip net.IP) bool { return !slices.ContainsFunc(renewed.IPAddresses, ip.Equal) })
	if !sameAuthority || !sameKey || lacksHost {
		return installed
	}
	chain := slices.Concat([][]byte{renewed.Raw}, installed.Certificate[1:])
	return &tls.Certificate{Certificate: chain, Leaf: renewed, PrivateKey: installed.PrivateKey}
}
