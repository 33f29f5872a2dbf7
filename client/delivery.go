package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"ration/internal/apitypes"
)

// ErrNotSent is wrapped by the error of a job that no node can have received from this call.
var ErrNotSent = errors.New("the job was never sent by this call")

// A delivery records whether any attempt at a job got as far as a connection.
// Requests that submit no job have a nil one.
type delivery struct {
	sent atomic.Bool
	open atomic.Int64 // the copies that were sent, and that no node has refused
}

// begin is called before a request is written, and returns an error if it must
// not be. The caller of an attempt cancels it before asking explain, so an
// attempt that is still under way either shows here or writes nothing.
func (d *delivery) begin(ctx context.Context) error {
	if d == nil {
		return ctx.Err()
	}
	d.sent.Store(true)
	d.open.Add(1)
	err := ctx.Err()
	if err != nil {
		d.open.Add(-1)
	}
	return err
}

// explain adds ErrNotSent to an error, if that is so.
func (d *delivery) explain(err error) error {
	if err == nil || d == nil || d.sent.Load() {
		return err
	}
	return fmt.Errorf("%w: %w", ErrNotSent, err)
}

// remedyFor returns what to do about an error that no retry can mend, or "" for any other.
func remedyFor(err error) string {
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		return `check this machine's clock; if that is right, an operator must run "ration cluster renew"`
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return "set RATION_CA (in Go, Config.RootCAs) to the authority that signed the nodes' certificates, " +
			"and name the nodes as those do"
	}
	if _, ok := errors.AsType[tls.RecordHeaderError](err); ok {
		return "check the URL, as this port doesn't serve https"
	}
	return ""
}

// isFinishing reports whether a reply says that the job is charged, and its answer is on the way.
func isFinishing(reply Reply) bool {
	return reply.Status == http.StatusServiceUnavailable && apitypes.HasCode(reply.Err(), apitypes.CodeFinishing)
}
