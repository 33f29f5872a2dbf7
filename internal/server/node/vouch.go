package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// vouchFile is an empty file in data_dir that carries an operator's word to the running node: this machine
// was not rolled back. The node deletes it at once. It ignores one that it finds when it starts, which
// a snapshot may have brought back.
const vouchFile = "vouched"

const vouchInterval, vouchTimeout = 250 * time.Millisecond, 10 * time.Second

var errWordNotTaken = errors.New("the node did not take the word, which counts only while it runs: start it, and try again")

// Vouch lets the running node of a configuration folder vote in the groups where it waits for peers after a boot.
func Vouch(ctx context.Context, configDir string) error {
	config, err := ReadConfig(configDir)
	if err != nil {
		return err
	}
	path := filepath.Join(config.Resolved(configDir).DataDir, vouchFile)
	if err := handOver(ctx, path); err != nil {
		return err
	}
	return handOver(ctx, path) // a node that was just starting has ignored the first
}

// handOver makes a file, and waits for the node to delete it.
func handOver(ctx context.Context, path string) error {
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	for exists(path) && ctx.Err() == nil {
		time.Sleep(vouchInterval)
	}
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return errors.Join(errWordNotTaken, err)
	}
	return nil
}

// followVouchFile takes each word that is given while the replicas run.
func (n *node) followVouchFile(ctx context.Context) {
	ticker := time.NewTicker(vouchInterval)
	defer ticker.Stop()
	for wasAbsent := false; ; {
		if n.host.Err() == nil {
			err := os.Remove(filepath.Join(n.config.DataDir, vouchFile))
			if err == nil && wasAbsent {
				n.host.Vouch()
			}
			wasAbsent = err == nil || errors.Is(err, os.ErrNotExist)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// confirmWait is that of replica.Config. Even a machine that is never rolled back gives its peers a moment to be heard.
func (c Config) confirmWait() time.Duration {
	if c.NeverRolledBack {
		return 5 * time.Second
	}
	return 0
}
