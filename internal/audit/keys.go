package audit

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
)

// rotate follows the cluster from one key to the next.
func (v *verifier) rotate(change apitypes.Change) error {
	successor, err := hex.DecodeString(change.PublicKey)
	if err != nil || len(successor) != ed25519.PublicKeySize {
		return errors.New("its public key is not 64 hexadecimal digits")
	}
	if !ed25519.Verify(v.keys.Newest(), apitypes.Endorsed(successor), change.Endorsement) {
		v.fail(CodeBadSignature, "the key of change %d is not endorsed by the key before it", change.Version)
	}
	v.keys = append(v.keys, receipt.Key{From: change.Version, Public: successor})
	v.report.LaterKeys = append(v.report.LaterKeys, hex.EncodeToString(successor))
	return nil
}

// FirstKey returns, in hexadecimal, the key that an export's file starts from. It names the cluster only to somebody who knows where the file came from.
func FirstKey(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	var header struct {
		Key string `json:"public_key"`
	}
	err = json.NewDecoder(file).Decode(&header)
	return header.Key, err
}
