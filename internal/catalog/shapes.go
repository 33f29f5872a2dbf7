package catalog

import (
	"slices"

	"ration/internal/catalog/catalogpb"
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

// A stored dataset pays for shapes while it is closed, so that its spend can be read. One entry, a load of the kind bucket.TakeCensus,
// then opens it, has the shards take their fees, and makes the revision whose jobs leave the reserve. So all of that happens, or none.

// HasPaidForShapes reports whether the dataset got its shapes after it was created.
func (d *Dataset) HasPaidForShapes() bool { return d.ShapesFrom > d.Created }

// ShapesFee returns the millionths of its spend that each day of a stored dataset must pay.
func (d *Dataset) ShapesFee() uint32 { return d.Schema.Tables[0].Sizing().FeeFor(shape.ReservedShare) }

// CheckShapesCanBeBought returns the reason why a dataset that has no shapes can't pay for them, whatever its spend, or nil.
func (v *View) CheckShapesCanBeBought(d *Dataset) error {
	switch {
	case !v.Allows(Release070) || d.KeepsBlocks(): // checkCensus would let a project's reserve pay the fee
		return refuse(CodeUpgrading, `%s can move to lanes only once every node is upgraded: finish the upgrade, which "ration status" shows`, d.Schema.Name)
	case v.MayHideSpend(d):
		return refuse(CodeInvalid, "the cluster has lost some of its records, so %s may have spend that the ledger doesn't show, and can't pay for lanes", d.Schema.Name)
	case d.ShapesFee() == 0 || !shape.NewLadder(d.Schema).IsAffordable(d.OpenDays()):
		return refuse(CodeInvalid, "%s would not run in lanes, since its cap and its limits on a patient would make its slabs too large", d.Schema.Name)
	}
	return nil
}

// checkCensus refuses a census unless the dataset has been closed ever since its spend was read, and no project has reserved the fees' room.
func (v *View) checkCensus(d *Dataset, change *catalogpb.CommitLoad) error {
	isRegained := change.Alone // its history had paid: see repetition
	if d.ShapesFrom != 0 || !isRegained && (d.Closed == 0 || d.Closed > change.Begun || d.Closed < v.Restored || v.MayHideSpend(d)) {
		return refuse(CodeConflict, "%s was loaded, restored or changed just now, so it has paid nothing: stop its loads, and run this again", d.Schema.Name)
	}
	overtakes := func(p *Project) bool { return p.Dataset == d.ID && p.ID > d.Closed && !p.HasEnded() }
	if !isRegained && v.Allows(Release070) && slices.ContainsFunc(v.Projects(), overtakes) {
		return refuse(CodeConflict, "a project has just reserved some of %s, so it has paid nothing: run this again", d.Schema.Name)
	}
	return nil
}

func (d *Dataset) startShapes(version uint64) {
	d.ShapesFrom = version
	markReserve(d.copyRevision(version), true)
}
