package catalog

import (
	"bytes"
	"errors"
	"math"

	"ration/internal/catalog/catalogpb"
)

// A machine that is rolled back unnoticed can make the group lose changes that nodes
// still have in their copies. If the group has decided nothing else since, it takes them
// back. Otherwise a copy that has them is forked. Only the group's leader can show that,
// at first or second hand. The node then sets its copy aside and starts again, and once it
// has the group's history it salvages the lost one.

// ErrForked is given to Config.Stop when the node must start again, with an empty copy.
var ErrForked = errors.New("this node's copy of the catalog has changes that the cluster has lost")

// lostChanges returns, as proposals, what the node's copy has beyond this replica. A
// leader has every committed change, so it finds some only after a rollback, or if it
// has been deposed and can commit nothing.
func (m *machine) lostChanges() (proposals []*catalogpb.Entry) {
	if m.catalog.View().Version <= m.view.Version {
		return nil
	}
	lost, _ := m.catalog.log().after(m.view.Version, math.MaxInt) // after an error, the next turn tries again
	for _, encoded := range lost {
		entry := decodeEntry(encoded)
		if _, proposed := m.proposers[string(entry.Id)]; !proposed {
			entry.Version, m.proposers[string(entry.Id)] = 0, m.catalog.config.Self
			proposals = append(proposals, entry)
		}
	}
	return proposals
}

// passBarrier refuses a barrier that names an entry which the group does not have.
func (m *machine) passBarrier(proposal *catalogpb.Entry) *catalogpb.Outcome {
	barrier := proposal.GetBarrier()
	if barrier.Version > 1 {
		own := m.store.Get(entryKey(barrier.Version))
		if own == nil || !bytes.Equal(decodeEntry(own).Id, barrier.Id) || m.chain.contradicts(barrier.Version, barrier.Chain) {
			return &catalogpb.Outcome{Id: proposal.Id, Code: CodeStale, Message: "the catalog has lost a change"}
		}
	}
	return &catalogpb.Outcome{Id: proposal.Id, Version: m.publishable()}
}

// submitBarrier returns nil once the group has shown that it has the copy's newest entry, and View has caught up.
func (c *follower) submitBarrier() error {
	log := c.log()
	known := log.last()
	barrier := &catalogpb.Barrier{Version: known.Version, Id: known.Id, Chain: log.chain.at(known.Version)}
	_, err := c.submit(c.ctx, &catalogpb.Entry{Change: &catalogpb.Entry_Barrier{Barrier: barrier}}, decideTimeout)
	if hasCode(err, CodeStale) { // the leader takes back only what its own copy has, and may never poll this node
		c.announce(c.ctx, known.Version, c.View().Placement[Group])
	}
	return err
}

// noteFork ends the use of the node's copy.
func (c *localCopy) noteFork() {
	c.accepting.Lock()
	defer c.accepting.Unlock()
	if c.forked.Swap(true) {
		return
	}
	c.config.Logger.Error("this node's copy of the catalog has changes that the cluster has lost; setting it aside")
	if err := c.file.setAside(); err != nil {
		c.config.Logger.Error("cannot set the catalog aside; this node serves no clients until it is restarted", "error", err)
		return
	}
	c.config.Stop(ErrForked)
}
