package slab

import (
	"errors"
	"fmt"
	"iter"

	"golang.org/x/sync/errgroup"

	"ration/internal/bug"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/shape"
)

// ErrStopped says that a Task was told not to proceed.
var ErrStopped = errors.New("building slabs was stopped")

// A Fill overwrites one table's planes of one slab, which are as Layout.Places lists them.
type Fill func(planes []circuit.Plane) error

// A Task only computes. It calls proceed every few microseconds.
type Task = func(proceed func() bool) error

// paced yields the numbers below a limit, and offers to pause among them. It goes on whatever the answer is.
func paced(limit int, proceed func() bool) iter.Seq[int] {
	const perPause = 1024
	return func(yield func(int) bool) {
		for i := 0; i < limit && yield(i); i++ {
			if i%perPause == 0 {
				proceed()
			}
		}
	}
}

// Cores share a tall slab, in bands of so many rows.
const bandRows = 256

// A Builder makes slabs on several cores and in bounded memory, and leaves it to its caller where they are kept.
type Builder struct {
	Layout *Layout
	Shape  shape.Shape
	Seed   [32]byte // decides the bits of the empty slots
	// Sources are read at once. Of each table, no source has an earlier day than the last of the one before it.
	Sources []Source
	Cores   int // that fill slabs at once
	// Do runs a task on one of those cores.
	Do func(Task) error
	// Words is the working memory. If the slots of a table don't fit, its rows are read in several passes, each for some slabs.
	Words []uint64
	// Place calls fill with memory for one table of one slab. It is called once for each, from several goroutines.
	Place func(table, slab int, fill Fill) error
	// Earlier is nil if the sources have all rows.
	Earlier *Earlier
	// Build sets Seats to the patient of each lane, for slabs that are derived from these.
	Seats []uint32
}

// Words returns the working memory that a Builder needs at least, and that with which it reads each table once.
func Words(l *Layout, tiers shape.Shape) (least, most int) {
	for table := range l.Tables {
		all := 0
		for _, tier := range tiers {
			each := circuit.Lanes * tier.Heights[table] * l.RowWords(table)
			least, all = max(least, each), all+tier.Slabs*each
		}
		most = max(most, all)
	}
	return least, most
}

// Passes returns the slab before which each pass over a table ends, given so many words of working memory. That follows from no row.
func Passes(l *Layout, tiers shape.Shape, table, words int) (ends []int) {
	slab, used := 0, 0
	for _, tier := range tiers {
		each := circuit.Lanes * tier.Heights[table] * l.RowWords(table)
		for range tier.Slabs {
			if used > 0 && used+each > words {
				ends, used = append(ends, slab), 0
			}
			slab, used = slab+1, used+each
		}
	}
	return append(ends, slab)
}

// Build makes the slabs of the shape, in its order. The counts are those of the sources.
// It fails if a patient's rows in them pass the schema's limits, on which circuits rely.
func (b *Builder) Build(counts Counts) (err error) {
	seat := seat
	if b.Earlier != nil {
		seat, err = b.Earlier.reseat, b.findKept(counts.Patients())
	}
	if err == nil {
		err = b.Do(func(proceed func() bool) (err error) {
			b.Seats, err = seat(b.Layout, counts, b.Shape, proceed)
			return err
		})
	}
	if err != nil {
		return err
	}
	for table, declared := range b.Layout.Tables {
		first, fill := 0, b.fill
		if b.Earlier != nil && b.Earlier.KeptDays[table] > 0 {
			fill = b.derive
		}
		for _, end := range Passes(b.Layout, b.Shape, table, len(b.Words)) {
			rows, err := b.read(table, counts, lanesOf(b.Seats, first, end))
			if err == nil {
				err = atOnce(end-first, 2*b.Cores, func(i int) error {
					return b.Place(table, first+i, func(planes []circuit.Plane) error {
						return fill(rows, first+i, lanesOf(b.Seats, first+i, first+i+1), planes)
					})
				})
			}
			if err != nil {
				return fmt.Errorf("put %s into slabs: %w", declared.Name, err)
			}
			first = end
		}
	}
	return nil
}

func (b *Builder) fill(rows *packedRows, slab int, patients []uint32, planes []circuit.Plane) error {
	var lanes *[circuit.Lanes]lane
	err := b.Do(func(proceed func() bool) (err error) {
		lanes, err = rows.layLanes(planes[0], patients, newFiller(b.Seed, rows.table, slab, 0), proceed)
		return err
	})
	if err != nil {
		return err
	}
	height := planes[0].Rows
	return atOnce((height+bandRows-1)/bandRows, b.Cores, func(band int) error {
		return b.Do(func(proceed func() bool) error {
			return rows.fill(planes, lanes, band*bandRows, min((band+1)*bandRows, height), newFiller(b.Seed, rows.table, slab, 1+band), proceed)
		})
	})
}

// read returns some patients' rows of a table.
func (b *Builder) read(table int, counts Counts, patients []uint32) (*packedRows, error) {
	var rows *packedRows
	var dealers []*dealer
	err := b.Do(func(proceed func() bool) (err error) {
		if rows, err = newPackedRows(b.Layout, table, counts, patients, b.Words, proceed); err == nil {
			dealers = rows.dealers(counts, proceed)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := atOnce(len(dealers), len(dealers), func(i int) error { return dealers[i].read(b.Sources[i]) }); err != nil {
		return nil, err
	}
	latest := 0
	for _, d := range dealers {
		if d.firstDay < latest {
			return nil, errOutOfOrder
		}
		latest = max(latest, d.lastDay)
	}
	return rows, nil
}

// atOnce does numbered tasks in their order, up to so many at a time. It returns the first error.
func atOnce(tasks, most int, do func(task int) error) error {
	var group errgroup.Group
	group.SetLimit(most)
	for task := range tasks {
		group.Go(bug.Contained(func() error { return do(task) }))
	}
	return group.Wait()
}
