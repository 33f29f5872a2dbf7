package node

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"ration/internal/apitypes"
)

// A cluster whose operators have lost their tokens is opened from a node's machine. Whoever
// can write to a node's configuration has its keys already, and whoever can write to its data
// can already change its ledger and its catalog. So this lets nobody else in.
const (
	// recoveryPrefix, and then the SHA-256 of a new token for admin, names an empty file until the node has issued it.
	recoveryPrefix   = "recovery."
	recoveryInterval = time.Second
)

// recoveryFolder is where the command leaves its file for the node: the configuration folder,
// or data_dir if the configuration is read-only, as a Kubernetes Secret is.
func recoveryFolder(configDir, dataDir string) string {
	if isWritable(configDir) {
		return configDir
	}
	return dataDir
}

// RecoverAdmin has the running node of a configuration folder issue a token to admin.
func RecoverAdmin(ctx context.Context, dir string) (token string, err error) {
	disks, err := readDisks(dir)
	if err != nil {
		return "", err
	}
	token = apitypes.NewTokenText()
	path := filepath.Join(recoveryFolder(dir, disks.config.DataDir), fmt.Sprintf("%s%x", recoveryPrefix, sha256.Sum256([]byte(token))))
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return "", err
	}
	for ctx.Err() == nil {
		time.Sleep(recoveryInterval / 10)
		if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
			return token, nil
		}
	}
	return "", errors.Join(errors.New("no token was issued: the node must be running, and reach a majority of the catalog and any vault. "+
		`If the vault is lost, first run "ration vault rebuild --lost --config DIR"`), os.Remove(path))
}

func (n *node) followRecoveryFile(ctx context.Context, configDir string) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(recoveryInterval):
		}
		dir := recoveryFolder(configDir, n.config.DataDir)
		files, _ := os.ReadDir(dir) // after an error the command gives up, and says so
		for _, file := range files {
			encoded, asked := strings.CutPrefix(file.Name(), recoveryPrefix)
			hash, _ := hex.DecodeString(encoded)
			if asked && len(hash) == sha256.Size && n.catalog.RecoverAdmin(ctx, hash) == nil {
				n.logger.Warn("issued a token to admin, as asked on this machine", "error", os.Remove(filepath.Join(dir, file.Name())))
			}
		}
	}
}
