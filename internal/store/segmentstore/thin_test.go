package segmentstore

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/bucket"
	"ration/internal/catalog"
)

// A node that catches up passes through views whose loads and checkpoints are thin.
func TestAThinViewGivesNoWrongCountAndDeletesNothingLive(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		for range 2 {
			c.must(c.load(2, allDays, bucket.AppendRepeats))
			c.settle()
		}
		history, newest, view := c.entries, c.view(), new(catalog.View)
		live := c.node(1).store.localFiles.list()
		c.lagging.Store(1)
		for _, whole := range history[:len(history)-2] {
			entry := proto.CloneOf(whole)
			catalog.Thin(entry)
			if view = must(view.Apply(entry)); proto.Equal(entry, whole) {
				continue
			}
			c.start(1, c.stop(1), view)
			time.Sleep(10 * time.Minute)
			if c.scan(1, view, allDays) == nil {
				t.Errorf("version %d was scanned without its files", view.Version)
			}
			gone := those(live, func(file *fileCopy) bool { return !c.node(1).store.localFiles.has(file.key) })
			if len(gone) > 0 || c.view() != newest {
				t.Fatalf("at version %d the node deleted %d live files, and made %d changes", view.Version, len(gone), c.view().Version-newest.Version)
			}
		}
		c.lagging.Store(0)
		c.settle()
		c.scanEverywhere(c.view(), allDays)
	})
}
