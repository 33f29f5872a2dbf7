package health

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"slices"
	"sync"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
)

// ReportTimeout is how long a node may take to report before it counts as down.
const ReportTimeout = 2 * time.Second

// A Survey is one node's way to ask all nodes how they are.
type Survey struct {
	Transport *transport.Transport
	Catalog   *catalog.Catalog
	Host      *replica.Host
	// Addresses returns those to dial, which may differ from the catalog's.
	Addresses func(*catalog.View) map[transport.NodeID]string
}

// LeadsCatalog reports whether this node does.
func (s *Survey) LeadsCatalog() bool { return s.Host.Leader(catalog.Group) == s.Transport.Self() }

// HearsLeaderOf reports whether this node has a replica of a shard, and that leads or hears from its leader.
func (s *Survey) HearsLeaderOf(shard int) bool {
	return slices.ContainsFunc(s.Host.Status(), func(r replica.Status) bool {
		return r.Group == catalog.ShardGroup(shard) && r.Leader != 0 && (r.Leading || s.Transport.Up(r.Leader))
	})
}

// seeksBlocks tells a node of release 0.6.0 that the asker finds out for itself who has the day blocks.
const seeksBlocks = "seeks blocks"

// Gather asks the nodes for their reports, and returns them in order of ID. A
// node that doesn't answer gets the zero report, which is not Up.
func (s *Survey) Gather(ctx context.Context, view *catalog.View) []Report {
	ctx, cancel := context.WithTimeout(ctx, ReportTimeout)
	defer cancel()
	reports := make([]Report, len(view.Nodes))
	var calls sync.WaitGroup
	for id := range view.Peers() {
		calls.Go(func() {
			if reply, err := s.Transport.Call(ctx, id, transport.Status, []byte(seeksBlocks)); err == nil {
				_ = json.Unmarshal(reply, &reports[id-1])
			}
		})
	}
	calls.Wait()
	return reports
}

// AgreedTime returns the latest time that most of the answering nodes' clocks have reached. What can't be undone must go by it.
func (s *Survey) AgreedTime(ctx context.Context) time.Time {
	return agreedTime(s.Gather(ctx, s.Catalog.View()))
}

func agreedTime(reports []Report) time.Time {
	var clocks []time.Time
	for _, report := range reports {
		if !report.Clock.IsZero() {
			clocks = append(clocks, report.Clock)
		}
	}
	if len(clocks) == 0 {
		return time.Time{}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[(len(clocks)-1)/2]
}

// MostCellsOfAny is that of pipeline.Config.
func (s *Survey) MostCellsOfAny(ctx context.Context) (most int) {
	view := s.Catalog.View()
	reports := s.Gather(ctx, view)
	for id := range view.Peers() {
		most = max(most, cmp.Or(reports[id-1].MostCells, math.MaxInt))
	}
	return most
}

// FrozenShards asks the nodes now.
func (s *Survey) FrozenShards(ctx context.Context) (shards []int) {
	view := s.Catalog.View()
	reports := s.Gather(ctx, view)
	for shard := range view.Shards {
		if len(Unready(view, reports)) == 0 && Frozen(view, catalog.ShardGroup(shard), reports) {
			shards = append(shards, shard)
		}
	}
	return shards
}
