// Package stock is a node's copy of the shards' lists of purchases, with the cells of those that it has used.
// Both can be read again, and a node that lacks a purchase only answers fewer jobs free.
package stock

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/query/free"
	"ration/internal/schema"
	"ration/internal/sharedtable"
)

// listPatience bounds what a shard that is down adds to a job.
const listPatience = time.Second

// Stock is safe for concurrent use.
type Stock struct {
	Catalog *catalog.Catalog
	Ledger  *client.Client
	// Read fetches a stored answer.
	Read func(context.Context, client.StoredAnswer) ([]byte, error)

	runs      sync.Map // from a runName to a *runStock
	parsed    sync.Map // from a revisedName to a *free.SharedTable, which is nil if the name cannot be read
	cellBytes atomic.Int64
	// unreadableAt is the latest of its purchases'.
	unreadableAt atomic.Int64
}

type runName struct {
	dataset uint32
	run     day.Run
	epoch   uint64 // of the run's shard, since a restore may shorten its lists
}

type revisedName struct {
	schema *schema.Dataset
	name   string
}

type runStock struct {
	listing sync.Mutex // held while the list is read
	listed  atomic.Pointer[runList]
	sorted  atomic.Pointer[sortedRun]
}

type runList struct {
	all       []*purchase
	began, at time.Time // of its reading's start and end
	failed    bool      // so there may be more
}

// sortedRun is a list as one version of the catalog sees it.
type sortedRun struct {
	dataset *catalog.Dataset
	last    *purchase
	days    [day.RunDays]Day
}

// Day has one day's purchases.
type Day struct {
	// Usable has those that are of its present rows, and that the settings allow.
	Usable []free.Purchase
	// Bought also has those that only an erasure has ended. They are not bought again, or routine erasures would use up the cap.
	Bought []free.Purchase

	usable, all []*purchase
}

// Earlier counts all of the day's purchases of a shared table.
func (d Day) Earlier(name string) (count int) {
	for _, p := range d.all {
		if p.Name == name {
			count++
		}
	}
	return count
}

// HasEnded reports whether some of the day's purchases may be bought again.
func (d Day) HasEnded() bool { return len(d.all) > len(d.Bought) }

// AddSpend adds the ρ that the day has spent on each shared table.
func (d Day) AddSpend(byName map[string]float64) {
	for _, p := range d.all {
		byName[p.Name] += p.cost.Float64()
	}
}

// Declared returns what the day has spent on the shared tables that are now declared.
func (d Day) Declared(settings *budget.Settings) (spent privacy.Rho) {
	for _, p := range d.all {
		if sharedtable.IsDeclared(settings, p.Name) {
			spent += p.cost
		}
	}
	return spent
}

// Parse returns nil for a name that a schema cannot read.
func (s *Stock) Parse(declared *schema.Dataset, name string) *free.SharedTable {
	found, known := s.parsed.Load(revisedName{declared, name})
	if !known {
		shared, _ := free.ParseSharedTable(name, declared) // nil after an error
		found, _ = s.parsed.LoadOrStore(revisedName{declared, name}, shared)
	}
	return found.(*free.SharedTable)
}

func (s *Stock) run(dataset uint32, run day.Run) *runStock {
	name := runName{dataset, run, uint64(s.Catalog.View().Epoch(run.Shard(s.Ledger.Shards())))}
	found, known := s.runs.Load(name)
	if !known {
		fresh := &runStock{}
		fresh.listed.Store(&runList{})
		found, _ = s.runs.LoadOrStore(name, fresh)
	}
	return found.(*runStock)
}

// Refresh asks for the purchases that are new on some days, unless it has within maxAge. It
// reports whether it found any, and whether every shard answered when it was last asked.
func (s *Stock) Refresh(ctx context.Context, dataset uint32, days day.Range, maxAge time.Duration) (found, whole bool) {
	oldest := time.Now().Add(-maxAge)
	return s.refresh(ctx, dataset, days, func(l *runList) bool { return maxAge > 0 && l.at.After(oldest) })
}

// CatchUp asks for all purchases that some days had made by a time, except of a shard that has just failed to answer.
func (s *Stock) CatchUp(ctx context.Context, dataset uint32, days day.Range, to time.Time) {
	s.refresh(ctx, dataset, days, func(l *runList) bool { return l.began.After(to) || l.failed && to.Sub(l.at) < listPatience })
}

// Count returns how many purchases are known in the runs of some days.
func (s *Stock) Count(dataset uint32, days day.Range) (count int) {
	for run := range days.Runs() {
		count += len(s.run(dataset, run).listed.Load().all)
	}
	return count
}

func (s *Stock) refresh(ctx context.Context, dataset uint32, days day.Range, isFresh func(*runList) bool) (found, whole bool) {
	var asking sync.WaitGroup
	var grown, failed atomic.Bool
	for run := range days.Runs() {
		r := s.run(dataset, run)
		before := r.listed.Load()
		if isFresh(before) {
			failed.CompareAndSwap(false, before.failed)
			continue
		}
		asking.Go(func() {
			r.listing.Lock()
			defer r.listing.Unlock()
			if !isFresh(r.listed.Load()) {
				r.listed.Store(s.list(ctx, dataset, run, slices.Clip(r.listed.Load().all)))
			}
			failed.CompareAndSwap(false, r.listed.Load().failed)
			grown.CompareAndSwap(false, last(r.listed.Load().all) != last(before.all))
		})
	}
	asking.Wait()
	return grown.Load(), !failed.Load()
}

func (s *Stock) list(ctx context.Context, dataset uint32, run day.Run, known []*purchase) *runList {
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	began := time.Now()
	jobs, failure := s.Ledger.Purchases(ctx, dataset, run, len(known), last(known).submittedMillis)
	if errors.Is(failure, client.ErrForgotten) {
		known = nil
		jobs, failure = s.Ledger.Purchases(ctx, dataset, run, 0, 0)
	}
	for _, job := range jobs {
		bought, err := purchaseOf(job)
		if err != nil {
			return &runList{known, began, time.Now(), true}
		}
		known = append(known, bought)
	}
	return &runList{known, began, time.Now(), failure != nil}
}

// last returns an empty purchase, always the same one, for an empty list.
func last(all []*purchase) *purchase {
	if len(all) == 0 {
		return noPurchase
	}
	return all[len(all)-1]
}

var noPurchase = new(purchase)

// Days returns what is known of each of some days.
func (s *Stock) Days(dataset *catalog.Dataset, days day.Range) []Day {
	known := make([]Day, 0, days.Len())
	for run, part := range days.Runs() {
		known = append(known, s.sorted(dataset, run).days[part.First-run.Days().First:][:part.Len()]...)
	}
	return known
}

// IsErased reports whether a day has bought a shared table for its present rows, and an erasure has ended all of that.
func (s *Stock) IsErased(dataset *catalog.Dataset, name string, of day.Day) bool {
	has := &s.sorted(dataset, of.Run()).days[of-of.Run().Days().First]
	isNamed := func(p free.Purchase) bool { return p.Shared.Name == name }
	return len(has.Usable) < len(has.Bought) && slices.ContainsFunc(has.Bought, isNamed) && !slices.ContainsFunc(has.Usable, isNamed)
}

func (s *Stock) sorted(dataset *catalog.Dataset, run day.Run) *sortedRun {
	r := s.run(dataset.ID, run)
	all := r.listed.Load().all
	if known := r.sorted.Load(); known != nil && known.dataset == dataset && known.last == last(all) {
		return known
	}
	sorted := &sortedRun{dataset: dataset, last: last(all)}
	for _, p := range all {
		of := &sorted.days[p.From-run.Days().First]
		of.all = append(of.all, p)
		shared := s.Parse(dataset.Schema, p.Name)
		if shared == nil || !s.stillStands(dataset, shared, p) {
			continue
		}
		bought := free.Purchase{Shared: shared, Cost: p.cost, Variance: p.variance}
		if of.Bought = append(of.Bought, bought); !dataset.HasEndedTotals(p.version) {
			of.Usable, of.usable = append(of.Usable, bought), append(of.usable, p)
		}
	}
	r.sorted.Store(sorted)
	return sorted
}

func (s *Stock) stillStands(dataset *catalog.Dataset, shared *free.SharedTable, p *purchase) bool {
	isAllowed := dataset.Settings.GetReuse() == budget.Reuse_REUSE_ANYONE || sharedtable.IsDeclared(dataset.Settings, p.Name)
	if !isAllowed || p.answer == nil || dataset.SchemaAt(p.revision) == nil || p.Load != lastLoad(dataset, shared, p.From) {
		return false
	}
	bought := s.Parse(dataset.SchemaAt(p.revision), p.Name)
	return bought == shared || bought != nil && shared.CanRead(bought)
}
