package segmentstore

import (
	"testing"

	"ration/internal/bucket"
	"ration/internal/catalog"
)

func TestANodeBecomesWholeUpToALoadThoughLargeOnesKeepComing(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.must(c.load(1, allDays, bucket.Replace))
		store, awaited := c.node(1).store, c.view().Version
		c.eventually("the node is whole up to the first load", func() bool {
			c.must(c.load(1, allDays, bucket.Replace))
			return store.Status().Whole >= awaited
		})
		if merged := c.dataset().Storage.Newest.Version; merged < awaited || store.Status().Whole >= headOf(c.dataset()).version {
			t.Errorf("the node is whole up to %d, with loads merged up to %d", store.Status().Whole, merged)
		}
	})
}

func TestRowsThatOnlyADrainingNodeTookAreNotOnActiveNodes(t *testing.T) {
	simulate(t, 2, 1, func(c *cluster) {
		c.arrange(2, catalog.Draining, 0)
		c.settle()
		c.cutOff(1, true)
		c.must(c.load(2, allDays, bucket.Replace))
		c.must(c.node(2).Await(c.node(2).ctx, c.view().Version))
		if _, err := c.node(2).store.ConfirmOnActiveNodes(c.node(2).ctx); err == nil {
			t.Error("the only copies could be removed")
		}
		c.cutOff(1, false)
		c.settle()
		if version, err := c.node(2).store.ConfirmOnActiveNodes(c.node(2).ctx); version != c.view().Version {
			t.Errorf("once they have moved, got version %d and %v", version, err)
		}
	})
}

func TestARoundThatCouldNotReadAManifestShowsNothingWhole(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		s, view := c.node(1).store, c.view()
		surveys := s.surveyAll(view)
		// The manifest has arrived since this survey, which knows none of the files that it names.
		surveys[0].isComplete, surveys[0].wanted = false, those(surveys[0].wanted, func(file liveFile) bool { return file.kind == manifestFile })
		missing, _ := s.countMissing(view, surveys, false)
		if whole := new(wholeness).update(s, view, surveys, nil, true); missing == 0 || whole != 0 {
			t.Errorf("the node lacks %d files, and is whole up to %d", missing, whole)
		}
	})
}

func TestADamagedCopyOfNewRowsDoesNotCountForARemoval(t *testing.T) {
	simulate(t, 1, 1, func(c *cluster) {
		c.fill()
		n := c.node(1)
		n.damage(those(n.store.localFiles.list(), func(held *fileCopy) bool { return held.key.kind != manifestFile })[0])
		if _, err := n.store.ConfirmOnActiveNodes(n.ctx); err == nil {
			t.Error("the copy counted")
		}
	})
}
