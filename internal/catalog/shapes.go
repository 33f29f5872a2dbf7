package catalog

import (
	"ration/internal/day"
	"ration/internal/lanes/shape"
	"ration/internal/schema"
)

// A dataset that has shapes pays for them with a reserve of each day's cap, and its buckets count their patients by class.
// journal/shapes.md has the argument.

// HasShapes reports whether the buckets have shapes that are paid for, as of this value's last load.
func (d *Dataset) HasShapes() bool { return d.ShapesFrom != 0 && d.LoadedSince(d.ShapesFrom-1) }

// Lanes are the public facts from which a dataset's slabs follow, as of one load and one revision of the schema.
type Lanes struct {
	Ladder *shape.Ladder
	// Days has the day of every stored row, apart from those of tables of patients.
	Days day.Range
}

// Classes returns the heights of every class, the tallest first.
func (l *Lanes) Classes() [][]int { return l.Ladder.Classes(l.Days) }

// Lanes returns nil unless the dataset has shapes, and its limits make slabs affordable. AsOf and Under give those of an earlier time.
func (d *Dataset) Lanes() *Lanes {
	if !d.HasShapes() || !d.Schema.Tables[0].ReservesShapes {
		return nil
	}
	lanes := &Lanes{shape.NewLadder(d.Schema), d.UnretiredDays()}
	if !lanes.Ladder.IsAffordable(lanes.Days) {
		return nil
	}
	return lanes
}

// markReserve marks a revision that no view has yet.
func markReserve(revision *schema.Dataset, reserves bool) {
	for _, table := range revision.Tables {
		table.ReservesShapes = reserves
	}
}
