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

// No token can be issued while the vault or the catalog is lost. So their repair can be ordered on a node's machine,
// by a file in the recoveryFolder. The node deletes that, and replies in another: with an error's text, or none.
const (
	// A file's name is the order's kind, one of these, and an ID.
	orderInfix, replyInfix = "-order.", "-reply."
	rebuildOrder           = "rebuild"
	// An older order was left by a command that was killed, and may no longer be meant.
	orderLifetime = 10 * time.Second
)

var errLateOrder = errors.New("nothing was changed: the node was too slow to take the order, so repeat this command")

// OrderRebuild has the running node of a configuration folder rebuild the vault.
func OrderRebuild(ctx context.Context, dir string, order apitypes.Rebuild) error {
	return placeOrder(ctx, dir, rebuildOrder, order)
}

func (n *node) obeyRebuildOrders(ctx context.Context) {
	obeyOrders(n, rebuildOrder, func(order apitypes.Rebuild) error { return n.RebuildVault(ctx, catalog.ClusterActor, order) })
}

// placeOrder returns the outcome of an order to the running node of a configuration folder.
func placeOrder(ctx context.Context, dir, kind string, order any) error {
	disks, err := readDisks(dir)
	if err != nil {
		return err
	}
	text, err := json.Marshal(order)
	if err != nil {
		return err
	}
	folder, id := recoveryFolder(dir, disks.config.DataDir), rand.Text()
	path, replyPath := filepath.Join(folder, kind+orderInfix+id), filepath.Join(folder, kind+replyInfix+id)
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
		if time.Since(began) > orderLifetime && os.Remove(path) == nil {
			return errors.New("nothing was changed: the node must be running, as the same user as this command")
		}
	}
	return errors.New(`the node has not replied: see "ration status", and repeat this command`)
}

// obeyOrders carries out those of a kind that placeOrder has left.
func obeyOrders[T any](n *node, kind string, obey func(order T) error) {
	folder := recoveryFolder(n.vault.dir, n.config.DataDir)
	files, _ := os.ReadDir(folder) // after an error the command gives up, and says so
	for _, file := range files {
		id, isOrder := strings.CutPrefix(file.Name(), kind+orderInfix)
		if !isOrder {
			continue
		}
		var order T
		path := filepath.Join(folder, file.Name())
		info, statErr := file.Info()
		text, err := os.ReadFile(path)
		if errors.Join(statErr, err, json.Unmarshal(text, &order)) != nil || os.Remove(path) != nil {
			continue
		}
		if err = errLateOrder; time.Since(info.ModTime()).Abs() <= orderLifetime {
			err = obey(order)
		}
		var reply []byte
		if err != nil {
			reply = []byte(err.Error())
		}
		n.logger.Warn("a repair was ordered on this machine", "kind", kind, "error", errors.Join(err, durable.WriteFile(filepath.Join(folder, kind+replyInfix+id), reply)))
	}
}
