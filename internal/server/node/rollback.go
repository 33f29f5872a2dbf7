package node

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/kv"
)

// acknowledgement is the payload of a call for a node's report that also acknowledges
// the charges which the node has recovered.
const acknowledgement = "acknowledge"

var errUnacknowledged = errors.New("no steward has acknowledged the recovered charges")

// recoveries are the shards' kept states whose charges are back in the ledger. The kept
// state is the durable record: it goes only once it is acknowledged, and until then a
// restart finds it again.
type recoveries struct {
	mutex   sync.Mutex
	byStore map[kv.Store]*recovery
}

type recovery struct {
	group        replica.GroupID
	acknowledged bool
}

// salvage deals with a state that has committed entries which its group has lost.
func (n *node) salvage(ctx context.Context, group replica.GroupID, kept kv.Store) error {
	if group == catalog.Group {
		return n.catalog.Salvage(ctx, kept)
	}
	if known, err := n.recoveries.settle(kept); known {
		return err
	}
	if n.catalog.Healing(ctx) {
		return errors.New("the catalog has yet to say whose the charges are")
	}
	differ, err := n.ledger.Recover(ctx, catalog.ShardOf(group), kept)
	if err != nil || !differ {
		return err
	}
	n.logger.Error("charges that a rollback lost are back in the ledger; budget may have been spent twice", "group", group)
	n.recoveries.add(kept, group)
	context.AfterFunc(ctx, func() { n.recoveries.forget(kept) })
	return errUnacknowledged
}

func (r *recoveries) add(kept kv.Store, group replica.GroupID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byStore == nil {
		r.byStore = map[kv.Store]*recovery{}
	}
	r.byStore[kept] = &recovery{group: group}
}

func (r *recoveries) forget(kept kv.Store) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.byStore, kept)
}

// settle reports whether a state is recovered, and returns an error until it is acknowledged.
func (r *recoveries) settle(kept kv.Store) (known bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	found := r.byStore[kept]
	if found != nil && !found.acknowledged {
		return true, errUnacknowledged
	}
	delete(r.byStore, kept)
	return found != nil, nil
}

// groups lists the recoveries' groups, and with acknowledge also acknowledges them.
func (r *recoveries) groups(acknowledge bool) (groups []replica.GroupID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, each := range r.byStore {
		each.acknowledged = each.acknowledged || acknowledge
		groups = append(groups, each.group)
	}
	return groups
}

// AcknowledgeRollbacks ends the reports of losses, and those of recovered charges on the nodes that answer.
func (n *node) AcknowledgeRollbacks(ctx context.Context, actor string) (apitypes.Acknowledged, error) {
	n.catalog.Refresh(ctx)
	view := n.catalog.View()
	done := apitypes.Acknowledged{Shards: []int{}, Losses: append([]string{}, view.Losses...)}
	if len(view.Losses) > 0 {
		if err := n.catalog.AcknowledgeLosses(ctx, actor, view); err != nil {
			return done, err
		}
	}
	for _, report := range n.ask(ctx, view, []byte(acknowledgement)) {
		for _, group := range report.Recovered {
			done.Shards = append(done.Shards, catalog.ShardOf(group))
		}
	}
	if len(done.Shards)+len(done.Losses) == 0 {
		return done, apitypes.Errorf(http.StatusNotFound, "no_rollback",
			`no loss is reported, and no node that answered has recovered charges: see "ration status"`)
	}
	n.logger.Warn("losses or recovered charges were acknowledged", "actor", actor, "shards", done.Shards, "losses", done.Losses)
	return done, nil
}
