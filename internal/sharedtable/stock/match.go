package stock

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/audit/receipt"
	"ration/internal/bug"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/query/free"
)

const (
	// cellsPatience bounds what a lost answer adds to a job. Its purchase is then passed over for unreadablePause.
	cellsPatience, unreadablePause = 2 * time.Second, 10 * time.Second
	// mostCellBytes holds 90 days of 30 shared tables of 3,000 cells. Past it, all cells are dropped. One job may read half.
	mostCellBytes, cellBytes = 2 * free.MostBlendCells * cellBytes, 8
	readsAtOnce              = 16
)

// cells are a purchase's totals, as one revision of the schema lays them out.
type cells struct {
	shared *free.SharedTable
	totals free.Totals
}

// Match is the best that the known purchases can do for a question.
type Match struct {
	*free.Blend
	dataset *catalog.Dataset
	// Each of these has one entry for each of Places.
	purchases []*purchase
	shared    []*free.SharedTable
}

// Match returns nil if some of the days have no purchase that fits the question.
func (s *Stock) Match(dataset *catalog.Dataset, days day.Range, question *free.Question) *Match {
	return s.match(dataset, days, question, (*purchase).isPassedOver)
}

// AwaitsCells reports whether a question, which may be nil and has just been tried, would be free but for purchases that could not be read.
func (s *Stock) AwaitsCells(dataset *catalog.Dataset, days day.Range, question *free.Question) bool {
	if question == nil || !isWithin(&s.unreadableAt, 2*unreadablePause) { // a pause may have ended since that try
		return false
	}
	m := s.match(dataset, days, question, func(*purchase) bool { return false })
	return m != nil && m.Suffices() && slices.ContainsFunc(m.purchases, func(p *purchase) bool { return p.unreadableAt.Load() != 0 })
}

func isWithin(unixNanos *atomic.Int64, age time.Duration) bool {
	return time.Since(time.Unix(0, unixNanos.Load())) < age
}

func (p *purchase) isPassedOver() bool { return isWithin(&p.unreadableAt, unreadablePause) }

func (s *Stock) match(dataset *catalog.Dataset, days day.Range, question *free.Question, isLeftOut func(*purchase) bool) *Match {
	known, usable := s.Days(dataset, days), make([][]free.Purchase, days.Len())
	someAreUnreadable := isWithin(&s.unreadableAt, unreadablePause)
	for i := range known {
		if someAreUnreadable {
			known[i] = known[i].without(isLeftOut)
		}
		usable[i] = known[i].Usable
	}
	m := &Match{Blend: question.Blend(usable), dataset: dataset}
	if m.Blend == nil {
		return nil
	}
	for _, used := range m.Used {
		shared := usable[used.Day][used.Index].Shared
		m.purchases, m.shared = append(m.purchases, known[used.Day].usable[used.Index]), append(m.shared, shared)
	}
	return m
}

func (d Day) without(isLeftOut func(*purchase) bool) (kept Day) {
	for i, p := range d.usable {
		if !isLeftOut(p) {
			kept.Usable, kept.usable = append(kept.Usable, d.Usable[i]), append(kept.usable, p)
		}
	}
	return kept
}

// Names returns the purchases that an answer reads, as its receipt names them, and the Key of each shared table among them.
func (m *Match) Names() (purchases []byte, keys []uint64) {
	named := make([]receipt.Purchase, len(m.purchases))
	for i, p := range m.purchases {
		if named[i] = p.named; !slices.Contains(keys, p.key) {
			keys = append(keys, p.key)
		}
	}
	return receipt.AppendPurchases(nil, named), keys
}

// ChargedMillis returns the time of the newest purchase that the match reads.
func (m *Match) ChargedMillis() (newest int64) {
	for _, p := range m.purchases {
		newest = max(newest, p.answer.Millis)
	}
	return newest
}

// OldestVersion returns the version of the data that the match's oldest purchase read.
func (m *Match) OldestVersion() uint64 {
	oldest := uint64(math.MaxUint64)
	for _, p := range m.purchases {
		oldest = min(oldest, p.version)
	}
	return oldest
}

// Totals returns the cells of each of a match's places. After an error, the next Match does without those that could not be read.
func (s *Stock) Totals(ctx context.Context, m *Match) ([]free.Totals, error) {
	totals := make([]free.Totals, len(m.purchases))
	reads, unfailed := errgroup.WithContext(context.WithoutCancel(ctx))
	reads.SetLimit(readsAtOnce)
	for i, p := range m.purchases {
		if known := p.cells.Load(); known != nil && known.shared == m.shared[i] {
			totals[i] = known.totals
		} else if unfailed.Err() == nil {
			reads.Go(func() (err error) {
				defer bug.Catch(&err)
				totals[i], err = s.readCells(ctx, m.dataset, p, m.shared[i])
				return err
			})
		}
	}
	return totals, reads.Wait()
}

func (s *Stock) readCells(ctx context.Context, dataset *catalog.Dataset, p *purchase, shared *free.SharedTable) (totals free.Totals, err error) {
	ctx, cancel := context.WithTimeout(ctx, cellsPatience)
	defer cancel()
	answer, err := s.Read(ctx, *p.answer)
	if err == nil {
		totals, err = shared.Read(answer, s.Parse(dataset.SchemaAt(p.revision), p.Name))
	}
	if err != nil {
		now := time.Now().UnixNano()
		p.unreadableAt.Store(now)
		s.unreadableAt.Store(now)
		return nil, err
	}
	if s.cellBytes.Add(int64(cellBytes*len(totals)*shared.Cells)) > mostCellBytes {
		s.dropCells()
	}
	p.unreadableAt.Store(0)
	p.cells.Store(&cells{shared, totals})
	return totals, nil
}

func (s *Stock) dropCells() {
	s.cellBytes.Store(0)
	for _, r := range s.runs.Range {
		for _, p := range r.(*runStock).listed.Load().all {
			p.cells.Store(nil)
		}
	}
}
