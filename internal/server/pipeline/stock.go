package pipeline

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/audit/receipt"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger/budget"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/tables"
)

// A node keeps a copy of the shards' lists of tables, and the cells of those that it has used.
// Both can be read again, and a node that lacks a table only answers fewer jobs from it.

const (
	// listPatience bounds what a shard that is down adds to a job, and cellsPatience what a lost answer does.
	listPatience, cellsPatience = time.Second, 2 * time.Second
	// unreadablePause is how long a purchase is passed over once its answer could not be read.
	unreadablePause = 10 * time.Second
	// mostCellBytes holds 90 days of 30 tables of 3,000 cells. Past it, all cells are dropped.
	mostCellBytes = 64 << 20
)

// tableRequest is the request of a job that buys a table. Its fields are in canonical order.
type tableRequest struct {
	From     day.Day `json:"from"`
	Revision int     `json:"revision"` // of the schema
	Rho      string  `json:"rho"`
	// Since is set for an increment: the load whose rows it leaves out.
	Since uint64  `json:"since,omitempty"`
	Table string  `json:"table"`
	To    day.Day `json:"to"`
}

// tableKey names a table in the ledger.
func tableKey(name string) uint64 {
	hash := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(hash[:])
}

// seriesOf names one purchase of a table on each day. A job's ID is that, a dot and its day.
func seriesOf(dataset uint32, table string, number int) string {
	return fmt.Sprintf("%d.%016x.%d", dataset, tableKey(table), number)
}

// purchase is a job that bought a table or an increment, and whose answer is stored.
type purchase struct {
	tableRequest
	cost   privacy.Rho
	series string
	noises []privacy.Noise
	data   client.Pin
	nonce  []byte
	answer client.StoredAnswer

	cells atomic.Pointer[cells]
	// unreadableAt is when its answer last could not be read, in Unix nanoseconds.
	unreadableAt atomic.Int64
}

// cells are a purchase's totals, as one revision of its table lays them out.
type cells struct {
	table  *query.Table
	totals query.Totals
}

func purchaseOf(job *client.Job) (*purchase, error) {
	release := job.Release
	p := &purchase{cost: job.Claim.Cost, series: job.ID[:strings.LastIndexByte(job.ID, '.')], data: release.Data, nonce: release.Nonce, answer: *release.Stored}
	return p, errors.Join(json.Unmarshal(job.Noise, &p.noises), json.Unmarshal(job.Text, &p.tableRequest))
}

// stock is what a node knows of all datasets' tables.
type stock struct {
	runs      sync.Map // from a runName to a *runStock
	parsed    sync.Map // from a tableName to a *query.Table, which is nil if it cannot be read
	loadsSeen sync.Map // from a dataset's ID to its newest loadSeen
	cellBytes atomic.Int64
	restarted atomic.Uint64 // the View.Restarted that runs were listed under
	// unreadableAt is the latest of its purchases'.
	unreadableAt atomic.Int64
}

type loadSeen struct {
	loads int
	at    time.Time
}

// loadSeenAt returns when it was first called for a dataset with at least this one's loads.
func (k *stock) loadSeenAt(dataset *catalog.Dataset) time.Time {
	if seen, known := k.loadsSeen.Load(dataset.ID); known && seen.(loadSeen).loads >= len(dataset.Loads) {
		return seen.(loadSeen).at
	}
	now := time.Now()
	k.loadsSeen.Store(dataset.ID, loadSeen{len(dataset.Loads), now})
	return now
}

type runName struct {
	dataset uint32
	run     day.Run
}

type tableName struct {
	dataset  uint32
	revision int
	name     string
}

type runStock struct {
	listing sync.Mutex // held while the list is read
	listed  atomic.Pointer[runList]
	sorted  atomic.Pointer[sortedRun]
}

type runList struct {
	all []*purchase
	at  time.Time
}

// sortedRun is a list as one version of the catalog sees it.
type sortedRun struct {
	dataset *catalog.Dataset
	all     []*purchase
	days    [day.RunDays]dayStock
	earlier sync.Map // from the version of an earlier load to a *sortedRun as of it
}

// dayStock has the purchases that are of a day's present rows, and that the settings allow.
type dayStock struct {
	held   []tables.Purchase
	chains []chain // one for each of held
	// stale has the chains that lack a later load.
	stale []chain
	// rewritten is the version of the day's last erasure or update.
	rewritten uint64
}

// table returns nil for a name that a revision of the schema cannot read.
func (k *stock) table(dataset *catalog.Dataset, revision int, name string) *query.Table {
	key := tableName{dataset.ID, revision, name}
	found, known := k.parsed.Load(key)
	if !known {
		under := dataset.Under(revision)
		if under == nil {
			return nil // this node's catalog is behind
		}
		table, _ := query.ParseTable(name, under.Schema) // nil after an error
		found, _ = k.parsed.LoadOrStore(key, table)
	}
	return found.(*query.Table)
}

func (k *stock) run(dataset uint32, run day.Run) *runStock {
	found, known := k.runs.Load(runName{dataset, run})
	if !known {
		fresh := &runStock{}
		fresh.listed.Store(&runList{})
		found, _ = k.runs.LoadOrStore(runName{dataset, run}, fresh)
	}
	return found.(*runStock)
}

// listTables asks for the tables that are new on some days, unless it has within maxAge. It
// reports whether it found any, and whether every shard that it asked answered.
func (s *Service) listTables(dataset *catalog.Dataset, days day.Range, maxAge time.Duration) (found, whole bool) {
	if restarted := s.Catalog.View().Restarted; s.stock.restarted.Load() != restarted {
		s.stock.runs.Clear() // a restarted shard begins its lists again
		s.stock.restarted.Store(restarted)
	}
	var asking sync.WaitGroup
	var grown, failed atomic.Bool
	for run := range days.Runs() {
		r := s.stock.run(dataset.ID, run)
		before := r.listed.Load()
		if time.Since(before.at) < maxAge {
			continue
		}
		asking.Go(func() {
			r.listing.Lock()
			defer r.listing.Unlock()
			if time.Since(r.listed.Load().at) >= maxAge && s.listRun(r, dataset.ID, run) != nil {
				failed.Store(true)
			}
			if len(r.listed.Load().all) > len(before.all) {
				grown.Store(true)
			}
		})
	}
	asking.Wait()
	return grown.Load(), !failed.Load()
}

func (s *Service) listRun(r *runStock, dataset uint32, run day.Run) error {
	ctx, cancel := context.WithTimeout(s.ctx, listPatience)
	defer cancel()
	all := slices.Clip(r.listed.Load().all)
	defer func() { r.listed.Store(&runList{all, time.Now()}) }()
	jobs, err := s.Ledger.Tables(ctx, dataset, run, len(all))
	for _, job := range jobs {
		bought, err := purchaseOf(job)
		if err != nil {
			return err
		}
		all = append(all, bought)
	}
	return err
}

// sorted returns a run's purchases by day.
func (k *stock) sorted(dataset *catalog.Dataset, run day.Run) *sortedRun {
	r := k.run(dataset.ID, run)
	all := r.listed.Load().all
	if known := r.sorted.Load(); known != nil && known.dataset == dataset && len(known.all) == len(all) {
		return known
	}
	sorted := k.sort(dataset, run, all, math.MaxUint64)
	r.sorted.Store(sorted)
	return sorted
}

// sortedAsOf returns a run's purchases that are of its rows as an earlier load left them. 0 is the present.
func (k *stock) sortedAsOf(dataset *catalog.Dataset, run day.Run, version uint64) *sortedRun {
	present := k.sorted(dataset, run)
	if version == 0 {
		return present
	}
	earlier, known := present.earlier.Load(version)
	if !known {
		earlier, _ = present.earlier.LoadOrStore(version, k.sort(dataset.Under(dataset.LoadAt(version).Revision()), run, present.all, version))
	}
	return earlier.(*sortedRun)
}

// sort leaves out the purchases of loads after asOf.
func (k *stock) sort(dataset *catalog.Dataset, run day.Run, all []*purchase, asOf uint64) *sortedRun {
	sorted, first := &sortedRun{dataset: dataset, all: all}, run.Days().First
	var changed [day.RunDays]uint64 // the last load that could add a row to each day
	for _, load := range dataset.Loads {
		days := load.Days.Intersect(run.Days())
		for d := days.First; d <= days.Last; d++ {
			if load.Rewrites {
				sorted.days[d-first].rewritten = load.Version
			} else if load.Version <= asOf {
				changed[d-first] = load.Version
			}
		}
	}
	for _, c := range k.chains(dataset, all, asOf) {
		base, of := c[0], &sorted.days[c[0].From-first]
		if c.version() < changed[base.From-first] {
			of.stale = append(of.stale, c)
			continue
		}
		table, variance := k.table(dataset, dataset.Schema.Revision, base.Table), float64(len(c))*base.noises[0].Variance()
		of.held, of.chains = append(of.held, tables.Purchase{Table: table, Cost: base.cost, Variance: variance}), append(of.chains, c)
	}
	return sorted
}

// chains puts each increment after its purchase. A chain ends before a job that the settings,
// the schema or a rollback of the catalog has made useless.
func (k *stock) chains(dataset *catalog.Dataset, all []*purchase, asOf uint64) (chains []chain) {
	type name struct {
		series string
		of     day.Day
	}
	places := map[name]int{}
	for _, p := range all {
		table, bought := k.table(dataset, dataset.Schema.Revision, p.Table), k.table(dataset, p.Revision, p.Table)
		if p.data.Version > asOf || p.data.History != dataset.History(p.data.Version) || !allows(dataset.Settings, p.Table) ||
			table == nil || bought == nil || table != bought && !table.CanRead(bought) {
			continue
		}
		series, place := receipt.SplitSeries(p.series)
		at, known := places[name{series, p.From}]
		if place == 0 {
			places[name{series, p.From}], chains = len(chains), append(chains, chain{p})
		} else if known && place == len(chains[at]) {
			chains[at] = append(chains[at], p)
		}
	}
	return chains
}

// allows reports whether a table may answer jobs. Only a declared one may where reuse is limited.
func allows(settings *budget.Settings, table string) bool {
	return settings.GetReuse() == budget.Reuse_REUSE_ANYONE ||
		slices.ContainsFunc(settings.GetTables().GetDeclared(), func(order *budget.TableOrder) bool { return order.Table == table })
}

// on returns what each of some days has, as of an earlier load unless that is 0.
func (k *stock) on(dataset *catalog.Dataset, days day.Range, asOf uint64) []dayStock {
	stocks := make([]dayStock, 0, days.Len())
	for run, part := range days.Runs() {
		stocks = append(stocks, k.sortedAsOf(dataset, run, asOf).days[part.First-run.Days().First:][:part.Len()]...)
	}
	return stocks
}

// readable leaves out the purchases whose answers could not be read of late.
func (d dayStock) readable(now time.Time) dayStock {
	failed := func(c chain) bool {
		return slices.ContainsFunc(c, func(p *purchase) bool { return now.UnixNano()-p.unreadableAt.Load() < int64(unreadablePause) })
	}
	if !slices.ContainsFunc(d.chains, failed) {
		return d
	}
	kept := dayStock{rewritten: d.rewritten}
	for i, c := range d.chains {
		if !failed(c) {
			kept.held, kept.chains = append(kept.held, d.held[i]), append(kept.chains, c)
		}
	}
	return kept
}

// known returns a purchase's totals, or nil if they must be read.
func (p *purchase) known(table *query.Table) query.Totals {
	if known := p.cells.Load(); known != nil && known.table == table {
		return known.totals
	}
	return nil
}

// readCells returns nil if the purchase's answer cannot be read.
func (s *Service) readCells(dataset *catalog.Dataset, p *purchase, table *query.Table) (totals query.Totals) {
	ctx, cancel := context.WithTimeout(s.ctx, cellsPatience)
	defer cancel()
	answer, err := s.Answers.Get(ctx, keyOf(p.answer))
	if err == nil {
		totals, err = table.Read(answer, s.stock.table(dataset, p.Revision, p.Table))
	}
	if err != nil {
		now := time.Now().UnixNano()
		p.unreadableAt.Store(now)
		s.stock.unreadableAt.Store(now)
		return nil
	}
	const floatBytes = 8
	if s.stock.cellBytes.Add(int64(floatBytes*len(totals)*table.Cells)) > mostCellBytes {
		s.stock.dropCells()
	}
	p.cells.Store(&cells{table, totals})
	return totals
}

func (k *stock) dropCells() {
	k.cellBytes.Store(0)
	for _, r := range k.runs.Range {
		for _, p := range r.(*runStock).listed.Load().all {
			p.cells.Store(nil)
		}
	}
}
