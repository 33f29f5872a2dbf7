package segmentstore

import (
	"reflect"
	"slices"
	"testing"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/lanes/shape"
)

// shapeOn returns the shape that a node gives the first bucket after the load with a version.
func (c *cluster) shapeOn(id transport.NodeID, version uint64) shape.Shape {
	n, dataset := c.node(id), c.dataset()
	c.must(n.Await(n.ctx, c.view().Version))
	defer n.store.localFiles.beginTask()()
	return must(n.store.shapeAt(n.ctx, dataset, bucketsOf(dataset)[0], point{dataset.Storage.Newest, version}, shape.NewLadder(dataset.Schema), allDays))
}

// oneShape returns the shape that every node gives the first bucket at each of some versions.
func (c *cluster) oneShape(versions ...uint64) shape.Shape {
	c.t.Helper()
	first := c.shapeOn(1, versions[0])
	for _, id := range c.ids() {
		for _, version := range versions {
			if other := c.shapeOn(id, version); !reflect.DeepEqual(other, first) {
				c.t.Errorf("node %d has the shape %v at version %d, and not %v", id, other, version, first)
			}
		}
	}
	return first
}

func (c *cluster) head() uint64 { return headOf(c.dataset()).version }

func TestAShapeOutlastsMergesRestartsAndErasures(t *testing.T) {
	simulate(t, 4, 3, func(c *cluster) {
		c.fill()
		first := c.oneShape(c.head())
		c.must(c.load(1, oldDays, bucket.AppendRepeats))
		unmerged := c.oneShape(c.head())
		c.must(c.load(2, allDays, bucket.Erase))
		c.settle()
		c.cutAllPower()
		if !reflect.DeepEqual(c.oneShape(c.head()), unmerged) || reflect.DeepEqual(first, unmerged) {
			c.t.Error("the shape changed without a step, or a step brought no new noise")
		}
	})
}

func TestACutShowsOneCountOfTheLoadsThatItOutlasted(t *testing.T) {
	simulate(t, 4, 3, func(c *cluster) {
		c.fill()
		before, s := c.dataset(), c.node(1).store
		halves := must(s.seal(s.ctx, c.view(), before, sealing{version: c.head(), cut: true}))
		versions := []uint64{c.head()}
		for range 2 {
			c.must(c.load(1, oldDays, bucket.AppendRepeats))
			versions = append(versions, c.head())
		}
		c.must(c.commit(catalog.StorageEntry(before, catalog.Storage{Oldest: halves, Newest: halves}, c.view().Version)))
		shown := c.oneShape(versions...)
		if c.settle(); !reflect.DeepEqual(c.oneShape(c.head()), shown) {
			c.t.Error("the next checkpoint has another shape")
		}
	})
}

func TestALostFileOfClassesTakesNoRow(t *testing.T) {
	simulate(t, 4, 3, func(c *cluster) {
		c.fill()
		dataset, s := c.dataset(), c.node(1).store
		files := must(s.manifestOf(s.ctx, dataset, dataset.Storage.Newest, bucketsOf(dataset)[0])).state.Files()
		ranks := files[slices.IndexFunc(files, func(f bucket.File) bool { return f.Kind == bucket.RanksFile })]
		c.restartWithout(func(file liveFile) bool { return file.name == ranks.Name })
		c.eventually("the loss is known", func() bool { return c.node(1).store.hasLostFiles(dataset) })
		c.must(c.load(1, oldDays, bucket.ReplaceAll))
		c.settle()
		c.scanEverywhere(c.view(), allDays)
		if c.oneShape(c.head()); c.dataset().Storage.Losses != 1 {
			c.t.Errorf("the catalog counts %d losses", c.dataset().Storage.Losses)
		}
	})
}
