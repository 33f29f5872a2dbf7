package catalog_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
)

func TestANodeOlderThanTheRecordedReleaseStopsAndChangesNothing(t *testing.T) {
	const next = catalog.ThisRelease + 1
	cluster := catalogtest.New(t, 3, 1, 1)
	cluster.Upgrade(1, next)
	cluster.Upgrade(2, next)
	leader := cluster.Catalog(1)
	if view := leader.View(); !view.Allows(catalog.ThisRelease) || view.Allows(next) {
		t.Fatalf("a new cluster records release %d", view.Release)
	}
	must(t, leader.RaiseRelease(t.Context(), "test", leader.View(), next))
	if !cluster.Catalog(2).View().Allows(next) || cluster.Stopped(2) != nil {
		t.Error("an upgraded node does not follow the record")
	}
	cluster.Catalog(3).Refresh(t.Context())
	version, cause := cluster.Catalog(3).View().Version, cluster.Stopped(3)
	if _, ok := errors.AsType[catalog.OutdatedError](cause); !ok || version != 1 {
		t.Errorf("an older node is at version %d, and stopped for %v", version, cause)
	}

	mark := filepath.Join(t.TempDir(), "mark")
	_, err := catalog.Open(catalog.Config{
		Dir: cluster.Dir(2), MarkFile: mark, Founding: cluster.Founding, Release: catalog.ThisRelease, Logger: slog.New(slog.DiscardHandler),
	})
	if _, ok := errors.AsType[catalog.OutdatedError](err); !ok {
		t.Errorf("an older program opened a newer copy, with %v", err)
	}
	if _, err := os.Stat(mark); err == nil {
		t.Error("it wrote a mark")
	}
}
