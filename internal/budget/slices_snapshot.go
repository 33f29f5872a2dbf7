package budget

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/slicing"
)

// savepointCounters writes a record for each part of a set of counters that has changed. A nil record is one that has gone.
func (c *counters) savepointCounters(write func(key []byte, record *Snapshot)) {
	for _, key := range slices.SortedFunc(maps.Keys(c.changedKeys), counterKey.compare) {
		c.byKey[key].Changes(func(span slicing.Span, own slicing.Profile) {
			var record *Snapshot
			if len(own) > 0 {
				record = &Snapshot{Counters: []*CounterState{key.state(span, own)}}
			}
			write(key.storageKey(span), record)
		})
		if len(c.byKey[key].Largest()) == 0 {
			delete(c.byKey, key)
		}
	}
	clear(c.changedKeys)
	if c.changedHolds {
		write([]byte{keySlicedHoldsV1}, c.holdsRecord())
		c.changedHolds = false
	}
}

func (c *counters) holdsRecord() *Snapshot {
	if len(c.slicedHolds) == 0 {
		return nil
	}
	record := &Snapshot{}
	for _, hold := range c.slicedHolds {
		record.SlicedHolds = append(record.SlicedHolds, hold.holdState())
	}
	for _, f := range c.keptFolds {
		record.KeptFolds = append(record.KeptFolds, &KeptFold{Version: f.version, First: int32(f.days.First), Last: int32(f.days.Last), Spared: f.spared})
	}
	return record
}

func (c Claim) holdState() *SlicedHold {
	return &SlicedHold{
		Analyst: uint32(c.Analyst), First: int32(c.Days.First), Last: int32(c.Days.Last), Cost: int64(c.Cost),
		Slice: []byte(c.Sliced.Slice), SlicedCost: int64(c.Sliced.Cost), Version: c.Sliced.Version,
	}
}

// ExportCounters adds some days' counters to a snapshot, with their columns' votes. A scratch book that lacks them judges a sliced
// claim as if its days had just been folded. It must not be given them twice.
func (b *Book) ExportCounters(snapshot *Snapshot, days day.Range, columns []*Outline) {
	snapshot.Shards = uint32(b.allShards)
	b.exportTallies(snapshot, days, columns, tallyUsed, tallySpent)
	for _, column := range columns {
		b.exportVotes(snapshot, column.Column)
	}
}

// ExportOwnCounters is ExportCounters for an analyst's account.
func (b *Book) ExportOwnCounters(snapshot *Snapshot, days day.Range, columns []*Outline, analyst Analyst) {
	b.exportTallies(snapshot, days, columns, tally(analyst))
	for _, hold := range b.slicedHolds {
		if hold.Analyst == analyst {
			snapshot.SlicedHolds = append(snapshot.SlicedHolds, hold.holdState())
		}
	}
}

func (b *Book) exportTallies(snapshot *Snapshot, days day.Range, columns []*Outline, tallies ...tally) {
	for _, column := range columns {
		for _, of := range tallies {
			key := counterKey{tally: of, column: column.Column}
			if b.byKey[key] == nil {
				continue
			}
			for _, owned := range b.ownedParts(days) {
				for span, own := range b.byKey[key].Outline(column.Edges, owned) {
					snapshot.Counters = append(snapshot.Counters, key.state(span, own))
				}
			}
		}
	}
}

// ownedParts splits some days into the ranges that are this shard's. Its counters on the days
// between them mean nothing, since it hears of only some of their claims.
func (t *blockTable) ownedParts(days day.Range) (parts []day.Range) {
	if t.shards == 1 {
		return []day.Range{t.clip(days)}
	}
	for _, r := range t.overlapping(days) {
		parts = append(parts, days.Intersect(r.number.Days()))
	}
	return parts
}

func (c *counters) absorbCounters(s *Snapshot) {
	for _, state := range s.Counters {
		var own slicing.Profile
		var step slicing.Step
		for change := range slices.Chunk(state.Changes, 2) {
			step = slicing.Step{Day: step.Day + day.Day(change[0]), Amount: step.Amount + privacy.Rho(change[1])}
			own = append(own, step)
		}
		c.ensureCounters(counterKey{state.Fold, tally(state.Tally), state.Column}).Include(slicing.Span(state.Span), own)
	}
	for _, hold := range s.SlicedHolds {
		c.slicedHolds = append(c.slicedHolds, Claim{
			Analyst: Analyst(hold.Analyst), Days: day.Range{First: day.Day(hold.First), Last: day.Day(hold.Last)}, Cost: privacy.Rho(hold.Cost),
			Sliced: slicing.Part{Slice: slicing.Slice(hold.Slice), Cost: privacy.Rho(hold.SlicedCost), Version: hold.Version},
		})
	}
	for _, f := range s.KeptFolds {
		c.keptFolds = append(c.keptFolds, fold{f.Version, day.Range{First: day.Day(f.First), Last: day.Day(f.Last)}, f.Spared})
	}
}

func (k counterKey) compare(other counterKey) int {
	return cmp.Or(cmp.Compare(k.fold, other.fold), cmp.Compare(k.tally, other.tally), cmp.Compare(k.column, other.column))
}

func (k counterKey) storageKey(span slicing.Span) []byte {
	key := binary.AppendVarint(binary.AppendUvarint([]byte{keyCountersV1}, k.fold), int64(k.tally))
	return binary.AppendUvarint(binary.AppendUvarint(key, uint64(k.column)), uint64(span))
}

func (k counterKey) state(span slicing.Span, own slicing.Profile) *CounterState {
	state := &CounterState{Fold: k.fold, Tally: int64(k.tally), Column: k.column, Span: uint64(span), Changes: make([]int64, 0, 2*len(own))}
	var last slicing.Step
	for _, step := range own {
		state.Changes, last = append(state.Changes, int64(step.Day-last.Day), int64(step.Amount-last.Amount)), step
	}
	return state
}
