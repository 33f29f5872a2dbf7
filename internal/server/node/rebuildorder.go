package node

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/durable"
)

// No token can be issued while the vault is lost. So a rebuild can also be ordered on a node's machine,
// by a file in the recoveryFolder. The node deletes that, and replies in another: with an error's text, or none.
const (
	rebuildOrderPrefix = "rebuild-order."
	rebuildReplyPrefix = "rebuild-reply."
	// An older order was left by a command that was killed, and may no longer be meant.
	rebuildOrderLifetime = 10 * time.Second
)

// OrderRebuild has the running node of a configuration folder rebuild the vault.
func OrderRebuild(ctx context.Context, dir string, order apitypes.Rebuild) error {
	disks, err := readDisks(dir)
	if err != nil {
		return err
	}
	text, err := json.Marshal(order)
	if err != nil {
		return err
	}
	folder, id := recoveryFolder(dir, disks.config.DataDir), rand.Text()
	path, replyPath := filepath.Join(folder, rebuildOrderPrefix+id), filepath.Join(folder, rebuildReplyPrefix+id)
	if err := durable.WriteFile(path, text); err != nil {
		return err
	}
	defer os.Remove(path)
	defer os.Remove(replyPath)
	for began := time.Now(); ctx.Err() == nil; time.Sleep(recoveryInterval / 10) {
		if reply, err := os.ReadFile(replyPath); err == nil && len(reply) > 0 {
			return errors.New(string(reply))
		} else if err == nil {
			return nil
		}
		if time.Since(began) > rebuildOrderLifetime && os.Remove(path) == nil {
			return errors.New("nothing was changed: the node must be running, as the same user as this command")
		}
	}
	return errors.New(`the node has not replied: see "ration status", and repeat this command`)
}

// obeyRebuildOrders carries out those that OrderRebuild has left.
func (n *node) obeyRebuildOrders(ctx context.Context) {
	folder := recoveryFolder(n.vault.dir, n.config.DataDir)
	files, _ := os.ReadDir(folder) // after an error the command gives up, and says so
	for _, file := range files {
		id, isOrder := strings.CutPrefix(file.Name(), rebuildOrderPrefix)
		if !isOrder {
			continue
		}
		var order apitypes.Rebuild
		path := filepath.Join(folder, file.Name())
		info, statErr := file.Info()
		text, err := os.ReadFile(path)
		if errors.Join(statErr, err, json.Unmarshal(text, &order)) != nil || os.Remove(path) != nil || time.Since(info.ModTime()).Abs() > rebuildOrderLifetime {
			continue
		}
		var reply []byte
		if err = n.RebuildVault(ctx, catalog.ClusterActor, order); err != nil {
			reply = []byte(err.Error())
		}
		n.logger.Warn("a rebuild of the vault was ordered on this machine", "error", errors.Join(err, durable.WriteFile(filepath.Join(folder, rebuildReplyPrefix+id), reply)))
	}
}
