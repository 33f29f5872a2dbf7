package apitypes

import "encoding/json"

// Rotation asks for a new key to sign receipts.
type Rotation struct {
	ID string `json:"id" doc:"Chosen by the caller. Sending it again makes no further key."`
}

// ReceiptKey is the public half of a key that signs receipts and exports.
type ReceiptKey struct {
	PublicKey string `json:"public_key" doc:"Ed25519, in hexadecimal."`
	Version   uint64 `json:"version" doc:"The catalog's version from which it is in force."`
}

// Renewal is a new certificate for a node's clients. The node uses it only if it is for the
// same key and host, and from the same authority, as the one in its files.
type Renewal struct {
	Certificate []byte `json:"certificate" doc:"DER."`
	Authority   []byte `json:"authority" doc:"The certificate of the authority that signed it, as DER."`
}

// Receipt is what an auditor may see of an analyst's answer.
type Receipt struct {
	Receipt json.RawMessage `json:"receipt" doc:"Signed record of the request and its charge."`
}
