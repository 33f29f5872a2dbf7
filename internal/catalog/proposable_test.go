package catalog

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"ration/internal/catalog/catalogpb"
)

func TestNoKindOfChangeIsProposedBeforeEveryNodeKnowsIt(t *testing.T) {
	fieldsOf060 := []protoreflect.FieldNumber{5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 20, 21, 22, 55, 60, 61, 62, 63, 64, 73, 74, 75, 78, 79, 92, 93, 94, 95, 100, 140, 141, 142, 160, 161, 230, 240}
	founding, _, err := Found(activeNodes(1, 1), 1, 1)
	if err != nil {
		t.Fatal(err)
	}
	founding.Release = uint32(OldestPeer)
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
		if _, err := c.commit(ended, "admin", entry); hasCode(err, CodeUpgrading) == slices.Contains(fieldsOf060, kind.Number()) {
			t.Errorf("%s among nodes of 0.6.0: %v", kind.Name(), err)
		}
	}
}
