package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"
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
func (n *node) certificate() *tls.Certificate { return n.installedCertificate.Load() }
