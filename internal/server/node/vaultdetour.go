package node

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/server/repair"
	"ration/internal/server/restore"
	"ration/internal/shipping"
	"ration/internal/timeline"
)

// A group whose members have all lost the vault can't hand its lead to a better one, and its unshipped aborts keep
// holds on other shards. So its leader ships through a node that has the vault (journal/bugs/one-shards-outage-keeps-holds.md).

const (
	// detourAfter leaves time for a hand-over, and for the other nodes to notice a common outage.
	detourAfter = 8 * time.Second
	// detourSearchGap spaces the searches, each of which asks every node.
	detourSearchGap = 5 * time.Second
	// detourTimeout is beyond the other node's own limits.
	detourTimeout = 5 * time.Minute
)

// A vaultRoute is the way by which a node's replicas ship. Its context ends when another takes its place.
type vaultRoute struct {
	through transport.NodeID // 0 is the node's own way
	failed  atomic.Bool
	ctx     context.Context
	end     context.CancelFunc
}

func (l *vaultLink) shipThrough(node transport.NodeID) {
	old, route := l.route.Load(), &vaultRoute{through: node}
	if old != nil && old.through == node {
		return
	}
	route.ctx, route.end = context.WithCancel(context.Background())
	if l.route.Store(route); old != nil {
		old.end()
	}
}

// findDetours chooses the node to ship through, and another if that one fails too.
func (n *node) findDetours(ctx context.Context) {
	reachedAt, searchedAt := time.Now(), time.Time{}
	inOutage := func(group shipping.Status) bool { return group.Outage && !group.Fenced }
	repair.Repeat(ctx, repair.ChoreInterval, func() {
		view := n.catalog.View()
		if !n.vault.cannotShip() {
			reachedAt = time.Now()
			n.vault.shipThrough(0)
		}
		if time.Since(reachedAt) < detourAfter || time.Since(searchedAt) < detourSearchGap ||
			view.Vault == nil || !slices.ContainsFunc(n.host.Shipping(), inOutage) {
			return
		}
		var sound []transport.NodeID
		for i, said := range n.survey.Gather(ctx, view) {
			if said.IsReady() && said.Vault.Fault == "" {
				sound = append(sound, transport.NodeID(i+1))
			}
		}
		searchedAt = time.Now()
		if route := n.vault.route.Load(); len(sound) == 0 {
			n.vault.shipThrough(0)
		} else if route.failed.Swap(false) || !slices.Contains(sound, route.through) {
			n.vault.shipThrough(sound[rand.N(len(sound))])
			n.logger.Warn("shipping through another node, because this one cannot reach the vault", "through", n.vault.route.Load().through)
		}
	})
}

// A fileCall is a call of a method of shipping.Files.
type fileCall struct {
	Method, Name, Tag string
	Data              []byte
}

type fileReply struct {
	Data  []byte
	Tag   string
	Names []string
	// KnownError counts from 1 in knownFileErrors.
	KnownError int
}

// knownFileErrors are those that a shipper tells from a mere failure.
var knownFileErrors = []error{shipping.ErrNoKey, shipping.ErrDamaged}

func (c fileCall) makeOn(files shipping.Files) (r fileReply, err error) {
	switch c.Method {
	case "Get":
		r.Data, r.Tag, err = files.Get(c.Name)
	case "Put":
		err = files.Put(c.Name, c.Data)
	case "Swap":
		r.Tag, err = files.Swap(c.Name, c.Tag, c.Data)
	case "List":
		r.Names, err = files.List(c.Name)
	case "Delete":
		err = files.Delete(c.Name)
	default:
		err = errors.ErrUnsupported
	}
	return r, err
}

func (n *node) serveDetour(ctx context.Context, _ transport.NodeID, payload []byte) ([]byte, error) {
	var call fileCall
	if err := gob.NewDecoder(bytes.NewReader(payload)).Decode(&call); err != nil {
		return nil, err
	}
	files := restore.Files(ctx, n.vault)
	switch folder, _, _ := strings.Cut(path.Clean(call.Name), "/"); folder {
	case "groups":
	case "ids":
		files = n.vault.filesInReach(ctx)
	default:
		return nil, fmt.Errorf("%q is no intent, and no part of a group's log", call.Name)
	}
	reply, err := call.makeOn(files)
	if reply.KnownError = 1 + slices.IndexFunc(knownFileErrors, func(known error) bool { return errors.Is(err, known) }); reply.KnownError > 0 {
		err = nil
	}
	return encodeGob(reply), err
}

func encodeGob(value any) []byte {
	var encoded bytes.Buffer
	_ = gob.NewEncoder(&encoded).Encode(value) // it has only strings and bytes
	return encoded.Bytes()
}

// makeThrough has another node make a call.
func (c fileCall) makeThrough(ctx context.Context, network *transport.Transport, node transport.NodeID) (reply fileReply, _ error) {
	encoded, err := network.Call(ctx, node, transport.VaultDetour, encodeGob(c))
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&reply)
	}
	if reply.KnownError > 0 {
		err = knownFileErrors[reply.KnownError-1]
	}
	return reply, err
}

// groupFiles returns the shipping.Files of the node's replicas.
func (n *node) groupFiles(ctx context.Context) shipping.Files {
	return routedFiles(func(call fileCall) (fileReply, error) {
		route := n.vault.route.Load()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(route.ctx, cancel)()
		if route.through == 0 {
			return call.makeOn(restore.Files(ctx, n.vault))
		}
		defer time.AfterFunc(detourTimeout, cancel).Stop()
		reply, err := call.makeThrough(ctx, n.transport, route.through)
		if err != nil {
			route.failed.Store(true)
		}
		return reply, err
	})
}

// routedFiles are shipping.Files whose calls a function makes.
type routedFiles func(fileCall) (fileReply, error)

func (f routedFiles) Get(name string) ([]byte, string, error) {
	reply, err := f(fileCall{Method: "Get", Name: name})
	return reply.Data, reply.Tag, err
}

func (f routedFiles) Put(name string, data []byte) error {
	_, err := f(fileCall{Method: "Put", Name: name, Data: data})
	return err
}

func (f routedFiles) Swap(name, old string, data []byte) (string, error) {
	defer timeline.Log("vault", time.Now())
	reply, err := f(fileCall{Method: "Swap", Name: name, Tag: old, Data: data})
	return reply.Tag, err
}

func (f routedFiles) List(prefix string) ([]string, error) {
	reply, err := f(fileCall{Method: "List", Name: prefix})
	return reply.Names, err
}

func (f routedFiles) Delete(name string) error {
	_, err := f(fileCall{Method: "Delete", Name: name})
	return err
}
