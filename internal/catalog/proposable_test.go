package catalog

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"

	"ration/internal/catalog/catalogpb"
)

func TestNoKindOfChangeIsProposedBeforeEveryNodeKnowsIt(t *testing.T) {
	const lastFieldOf030 = 22
	founding, _, err := Found(activeNodes(1, 1), 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	founding.Release = uint32(Release030)
	c, err := Open(Config{
		Dir: t.TempDir(), MarkFile: filepath.Join(t.TempDir(), "mark"), Founding: founding,
		Network: silentNetwork{}, Release: ThisRelease, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	kinds := new(catalogpb.Entry).ProtoReflect().Descriptor().Oneofs().ByName("change").Fields()
	for i := range kinds.Len() {
		kind, entry := kinds.Get(i), new(catalogpb.Entry)
		entry.ProtoReflect().Mutable(kind)
		if _, err := c.commit(ended, "admin", entry); hasCode(err, CodeUpgrading) != (kind.Number() > lastFieldOf030) {
			t.Errorf("%s among nodes of 0.3.0: %v", kind.Name(), err)
		}
	}
}
