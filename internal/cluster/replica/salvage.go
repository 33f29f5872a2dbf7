package replica

import (
	"time"

	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/replica/raftlog"
)

// salvageInterval is the pause between attempts to salvage the kept states.
const salvageInterval = time.Second

// Rollbacks lists the groups that have lost committed entries of which this node has
// kept the state, until Config.Salvage has dealt with it.
func (h *Host) Rollbacks() (groups []GroupID) {
	if s := h.session.Load(); s != nil {
		for _, kept := range s.node.Kept() {
			groups = append(groups, GroupID(kept.Group).Base())
		}
	}
	return groups
}

// Exposed lists the nodes that Config.Report has yet to deal with.
func (h *Host) Exposed() (nodes []NodeID) {
	if s := h.session.Load(); s != nil {
		for _, exposure := range s.log.Standing().GetExposures() {
			nodes = append(nodes, NodeID(exposure.Node))
		}
	}
	return nodes
}

// Flush makes the stores' finished commits durable in the background.
func (s *session) Flush(done func()) {
	s.tasks.Go(func() {
		if _, err := s.db.Flush(s.ctx.Done()); err != nil {
			s.Fail(err)
			return
		}
		done()
	})
}

// salvageKept offers each kept state to Config.Salvage until that succeeds.
func (s *session) salvageKept() {
	opened := map[uint64]core.Store{}
	for {
		select {
		case <-time.After(salvageInterval):
		case <-s.ctx.Done():
			return
		}
		s.reportExposures()
		for _, kept := range s.node.Kept() {
			if opened[kept.Store] == nil {
				store, _, err := s.db.Open(kept.Store)
				if err != nil {
					s.Fail(err)
					return
				}
				opened[kept.Store] = store
			}
			s.salvage(kept, opened[kept.Store])
		}
	}
}

func (s *session) reportExposures() {
	for _, exposure := range s.log.Standing().GetExposures() {
		if report := s.host.config.Report; report != nil && report(s.ctx, NodeID(exposure.Node), exposure.Disk) == nil {
			forgotten := make(chan struct{}, 1)
			s.node.ForgetExposure(exposure.Disk, func() { nudge(forgotten) })
			s.await(forgotten)
		}
	}
}

func (s *session) salvage(kept *raftlog.KeptState, store core.Store) {
	defer core.CatchFailure(s.Fail)
	config := s.host.config
	// A restore has already written off whatever an earlier epoch may have lost.
	if group := GroupID(kept.Group); group >= s.host.present(group) {
		if err := config.Salvage(s.ctx, group.Base(), store); err != nil {
			config.Logger.Debug("a kept state is not salvaged yet", "group", kept.Group, "error", err)
			return
		}
	}
	config.Logger.Info("salvaged the entries that a group had lost", "group", kept.Group)
	discarded := make(chan struct{}, 1)
	s.node.Discard(kept.Store, func() { nudge(discarded) })
	s.await(discarded)
}
