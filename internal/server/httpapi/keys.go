package httpapi

import (
	"crypto/x509"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
)

const maxRotationIDBytes = 128

func (h *clusterRoutes) addKeyRoutes(s *Server) {
	handleJSON(s, route{
		name: "rotateReceiptKey", method: http.MethodPost, path: "/v1/receipt-keys", roles: catalog.Operator,
		summary: "Retire the key that signs receipts and exports, and put a new one in force",
	}, h.rotateReceiptKey)

	handleChange(s, route{
		name: "renewCertificate", method: http.MethodPut, path: "/v1/nodes/{id}/certificate", roles: catalog.Operator,
		summary: "Give a node a new certificate for its present key",
	}, h.renewCertificate)
}

func (h *clusterRoutes) rotateReceiptKey(c *call, rotation apitypes.Rotation) (apitypes.ReceiptKey, error) {
	if rotation.ID == "" || len(rotation.ID) > maxRotationIDBytes {
		return apitypes.ReceiptKey{}, badRequest("bad_id", "give an id of 1 to %d bytes", maxRotationIDBytes)
	}
	version, err := h.catalog.RotateReceiptKey(c.context(), c.user.Name, rotation.ID)
	if err != nil {
		return apitypes.ReceiptKey{}, err
	}
	key := apitypes.ReceiptKey{PublicKey: fmt.Sprintf("%x", h.catalog.ReceiptKey(version).Public()), Version: version}
	return key, h.accounts.AwaitRotation(c.context(), version)
}

func (h *clusterRoutes) renewCertificate(c *call, renewal apitypes.Renewal) (struct{}, error) {
	id, err := strconv.ParseUint(c.request.PathValue("id"), 10, 32)
	if err != nil {
		return struct{}{}, badRequest("bad_node_id", `a node's ID is a number, as "ration status" shows it`)
	}
	certificate, certificateErr := x509.ParseCertificate(renewal.Certificate)
	authority, authorityErr := x509.ParseCertificate(renewal.Authority)
	if certificateErr != nil || authorityErr != nil || certificate.CheckSignatureFrom(authority) != nil {
		return struct{}{}, badRequest("bad_certificate", "give a certificate and its authority, as DER in base64")
	}
	now := time.Now().UTC()
	if now.Before(certificate.NotBefore) || now.After(certificate.NotAfter) {
		return struct{}{}, badRequest("bad_certificate", "the certificate is valid from %s to %s, and the node's clock says %s: set the wrong clock, and renew again",
			certificate.NotBefore.Format(time.RFC3339), certificate.NotAfter.Format(time.RFC3339), now.Format(time.RFC3339))
	}
	return struct{}{}, h.catalog.RenewCertificate(c.context(), c.user.Name, &catalogpb.RenewCertificate{
		Node: uint32(id), Certificate: renewal.Certificate, Authority: renewal.Authority,
	})
}
