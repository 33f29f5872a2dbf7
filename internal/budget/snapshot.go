package budget

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ration/internal/day"
	"ration/internal/privacy"
)

// The first byte of a savepoint key names the record's kind and format. Each
// value is a Snapshot that holds just that record.
const (
	keyHeaderV1  = 1
	keyRunV1     = 2 // then the run
	keyAccountV1 = 3 // then the run and the analyst
	keyNotesV1   = 4 // then the analyst; from the ledger's format 3 on
	// From the ledger's format 4 on:
	keyCountersV1    = 5 // then a counterKey and a span, as varints
	keySlicedHoldsV1 = 6
	// In a compact book, in place of keyAccountV1:
	keyAccountV2 = 7 // then the analyst and the run
)

// Savepoint calls put for each record that changed since the last call. The
// callee may keep both slices. A nil value deletes its record, and no other is empty.
func (b *Book) Savepoint(put func(key, value []byte)) {
	write := func(key []byte, record *Snapshot) {
		if record == nil {
			put(key, nil)
			return
		}
		value, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
		if err != nil {
			panic(fmt.Sprintf("budget: encoding a savepoint: %v", err))
		}
		put(key, value)
	}
	if b.changed {
		header := b.wholeHeader()
		header.Forecast, header.Projects = b.forecast, b.projects
		write([]byte{keyHeaderV1}, header)
		b.changed = false
	}
	for _, r := range b.runs {
		if r.changed {
			write(binary.BigEndian.AppendUint32([]byte{keyRunV1}, uint32(r.number)), &Snapshot{Runs: []*RunState{r.stored()}})
		}
		r.changed = false
	}
	b.savepointAccounts(write)
	b.savepointCounters(write)
}

// Restore reads back one record that Savepoint wrote. Any order will do. After
// an error, such as a block that is over its cap, the book must not be used.
func (b *Book) Restore(key, value []byte) error {
	if len(key) == 0 || key[0] < keyHeaderV1 || key[0] > keyAccountV2 {
		return fmt.Errorf("budget record %x is of an unknown format", key)
	}
	var record Snapshot
	if err := proto.Unmarshal(value, &record); err != nil {
		return fmt.Errorf("budget record %x: %w", key, err)
	}
	if key[0] == keyHeaderV1 {
		if privacy.Rho(record.Cap) != b.cap {
			return fmt.Errorf("budget: the stored cap is %d, and the dataset's is %d", record.Cap, b.cap)
		}
		b.absorbHeader(&record)
		b.projects = record.Projects
	}
	b.absorbRuns(&record)
	b.absorbCounters(&record)
	b.restoreAccounts(record.Analysts, key[0] == keyAccountV2)
	if record.Notes != nil {
		b.restoreNotes(record.Notes)
	}
	for _, state := range record.Runs {
		r := b.ensureRun(day.Run(state.Run))
		for i := range day.RunDays {
			if !r.sound(i, b.cap) {
				return r.unsound(i, b.cap)
			}
		}
	}
	return nil
}

// Export copies the runs that days touch, with the named analysts' accounts.
func (b *Book) Export(days day.Range, analysts []Analyst) *Snapshot {
	snapshot := b.header(analysts)
	for _, r := range b.overlapping(days) {
		snapshot.Runs = append(snapshot.Runs, b.exported(r))
	}
	for _, analyst := range analysts {
		snapshot.Analysts = append(snapshot.Analysts, b.exportAccounts(analyst, b.overlapping(days))...)
	}
	return snapshot
}

// Survey copies all that a scheduler needs besides accounts: every block, every
// analyst's rate, and for a step the forecast.
func (b *Book) Survey(forStep bool) *Snapshot {
	snapshot := b.wholeHeader()
	for _, r := range b.runs {
		snapshot.Runs = append(snapshot.Runs, b.exported(r))
	}
	if forStep {
		snapshot.Forecast = b.forecast
	}
	return snapshot
}

// Assemble joins shards' snapshots into a scratch book of all their days. The
// days of an absent shard are missing from it. The settings are those of the
// shard that has seen the latest step, or of the last such snapshot.
func Assemble(snapshots ...*Snapshot) *Book {
	b := NewBook(0, 0, 1)
	b.scratch = true
	for _, snapshot := range snapshots {
		if snapshot == nil {
			continue
		}
		if snapshot.Step >= b.step {
			b.absorbHeader(snapshot)
		}
		b.newest = max(b.newest, day.Day(snapshot.Newest))
		b.allShards = max(b.allShards, int(snapshot.Shards))
		b.absorbRuns(snapshot)
		for _, state := range snapshot.Analysts {
			b.absorbAccount(state)
		}
		b.absorbCounters(snapshot)
		b.absorbQueue(snapshot)
	}
	return b
}

func (b *Book) header(analysts []Analyst) *Snapshot {
	outlook := &Outlook{FreshLevel: int64(b.freshLevel), BaseRate: b.baseRate}
	for _, analyst := range analysts {
		outlook.Analysts, outlook.Rates = append(outlook.Analysts, uint32(analyst)), append(outlook.Rates, b.rates[analyst])
	}
	return &Snapshot{Cap: int64(b.cap), Settings: b.settings, Newest: int32(b.newest), Step: b.step, Outlook: outlook}
}

// wholeHeader has every analyst's rate, and every column's votes.
func (b *Book) wholeHeader() *Snapshot {
	header := b.header(slices.Sorted(maps.Keys(b.rates)))
	for _, column := range slices.Sorted(maps.Keys(b.votes)) {
		b.exportVotes(header, column)
	}
	return header
}

func (b *Book) exportVotes(snapshot *Snapshot, column uint32) {
	snapshot.Outlook.Votes = append(snapshot.Outlook.Votes, &Votes{Column: column, Values: b.votes[column]})
}

func (b *Book) absorbHeader(s *Snapshot) {
	b.cap, b.settings, b.totalWeight = privacy.Rho(s.Cap), s.Settings, s.Settings.totalWeight()
	b.newest, b.step, b.forecast = max(b.newest, day.Day(s.Newest)), s.Step, s.Forecast
	b.absorbOutlook(s.Outlook)
}

func (b *Book) absorbRuns(s *Snapshot) {
	for _, state := range s.Runs {
		r := b.ensureRun(day.Run(state.Run))
		copy(r.versions[:], state.Versions)
		copy(r.steps[:], state.Steps)
		r.growth, r.crowding, r.shared = state.Growth, state.Crowding, toAmounts(state.Shared)
		r.unlocked, r.used, r.held = toAmounts(state.Unlocked), toAmounts(state.Used), toAmounts(state.Held)
		r.levels, r.excess, r.vaulted = toAmounts(state.Levels), toAmounts(state.Excess), vaultedIn(state, b.cap)
		r.wide.used, r.wide.held = toAmounts(state.WideUsed), toAmounts(state.WideHeld)
		r.wide.levels = toAmounts(state.WideLevels)
		r.absorbProjects(state, b.cap)
		for i, version := range r.versions {
			if version != 0 {
				r.loaded |= 1 << i
			}
		}
	}
}

func (r *run) state() *RunState {
	return &RunState{
		Run: int32(r.number), Versions: slices.Clone(r.versions[:]), Steps: slices.Clone(r.steps[:]),
		Unlocked: r.unlocked.list(), Used: r.used.list(), Held: r.held.list(), Levels: r.levels.list(),
		Excess: r.excess.listIfAny(), WrittenOff: r.writtenOff.listIfAny(), AgainstLimits: r.againstLimits.listIfAny(), Growth: r.growth,
		Shared: r.shared.listIfAny(), WideUsed: r.wide.used.listIfAny(), WideHeld: r.wide.held.listIfAny(), WideLevels: r.wide.levels.listIfAny(),
		Reserves: r.reserves.states(), ProjectSpent: r.projectSpent.listIfAny(),
	}
}

func (a *amounts) list() []int64 {
	list := make([]int64, len(a))
	for i, amount := range a {
		list[i] = int64(amount)
	}
	return list
}

// listIfAny returns nil for nil, and if every amount is zero.
func (a *amounts) listIfAny() []int64 {
	if a == nil || *a == (amounts{}) {
		return nil
	}
	return a.list()
}

func toAmounts(list []int64) (a amounts) {
	for i := range min(len(list), len(a)) {
		a[i] = privacy.Rho(list[i])
	}
	return a
}
