package repair

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/server/health"
)

// Vouched says what has become of an operator's word that machines were not rolled back.
type Vouched struct {
	Taken  []transport.NodeID `json:"nodes"`
	Missed []transport.NodeID `json:"missed"` // by nodes that did not answer, or are of an earlier release
}

// ifWaiting is the payload of a word that was not given for this machine by name. Only a node that needs it takes it.
const ifWaiting = "if waiting"

// A Voucher takes that word. It travels only in calls to running nodes, so it can't reach a later boot
// of a machine, or come back with a snapshot. See journal/healing.md.
type Voucher struct{ *health.Survey }

// Serve answers a call of the kind transport.Vouch.
func (v Voucher) Serve(ctx context.Context, _ transport.NodeID, payload []byte) ([]byte, error) {
	if string(payload) == transport.WholeCluster {
		return json.Marshal(v.passOn(ctx))
	}
	if err := v.Host.Err(); err != nil {
		return nil, err
	}
	var outcome Vouched
	awaitsCheck := v.Host.UncheckedBoot() != nil && v.Catalog.CheckTokensMayPass() != nil
	if string(payload) != ifWaiting || awaitsCheck || slices.ContainsFunc(v.Host.Status(), func(r replica.Status) bool { return r.Abstaining }) {
		v.Host.Vouch()
		outcome.Taken = []transport.NodeID{v.Transport.Self()}
	}
	return json.Marshal(outcome)
}

// passOn gives the word to every node, this one too.
func (v Voucher) passOn(ctx context.Context) (outcome Vouched) {
	view := v.Catalog.View()
	ctx, cancel := context.WithTimeout(ctx, health.ReportTimeout)
	defer cancel()
	replies := make([]*Vouched, len(view.Nodes))
	var calls sync.WaitGroup
	for id := range view.Peers() {
		calls.Go(func() {
			if reply, err := v.Transport.Call(ctx, id, transport.Vouch, []byte(ifWaiting)); err == nil {
				_ = json.Unmarshal(reply, &replies[id-1]) // the node then counts as missed
			}
		})
	}
	calls.Wait()
	for _, node := range view.Nodes {
		if reply := replies[node.ID-1]; reply != nil {
			outcome.Taken = append(outcome.Taken, reply.Taken...)
		} else if node.State != catalog.Removed {
			outcome.Missed = append(outcome.Missed, node.ID)
		}
	}
	return outcome
}
