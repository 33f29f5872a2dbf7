package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"time"

	"ration/internal/apitypes"
)

// A cluster whose operators have lost their tokens is opened from a node's machine. Whoever
// can write to a node's configuration has its keys already, so this lets nobody else in.
const (
	// recoveryFile holds the SHA-256 of a new token for admin, until the node has issued it.
	recoveryFile     = "recovery"
	recoveryInterval = time.Second
)

// RecoverAdmin has the running node of a configuration folder issue a token to admin.
func RecoverAdmin(ctx context.Context, dir string) (token string, err error) {
	if _, err := readIdentity(dir); err != nil {
		return "", err
	}
	token, path := apitypes.NewTokenText(), filepath.Join(dir, recoveryFile)
	hash := sha256.Sum256([]byte(token))
	// The node may run as another user, and a hash is no secret.
	if err := errors.Join(os.WriteFile(path, hash[:], 0o600), os.Chmod(path, 0o644)); err != nil {
		return "", err
	}
	for ctx.Err() == nil {
		time.Sleep(recoveryInterval / 10)
		if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
			return token, nil
		}
	}
	return "", errors.Join(errors.New("no token was issued: the node must be running, and reach a majority of the catalog"), os.Remove(path))
}

func (n *node) followRecoveryFile(ctx context.Context, dir string) {
	path := filepath.Join(dir, recoveryFile)
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(recoveryInterval):
		}
		hash, _ := os.ReadFile(path) // nearly always, there is none
		if len(hash) == sha256.Size && n.catalog.RecoverAdmin(ctx, hash) == nil {
			n.logger.Warn("issued a token to admin, as asked on this machine", "error", os.Remove(path))
		}
	}
}
