package catalog

import (
	"runtime"
	"testing"

	"ration/internal/catalog/catalogpb"
)

func TestAPollDoesNotCopyALargeEntry(t *testing.T) {
	const schemaBytes = 4 << 20
	change := &catalogpb.Entry_CreateDataset{CreateDataset: &catalogpb.CreateDataset{SchemaJson: make([]byte, schemaBytes)}}
	log := entryLog{}.with(encode(&catalogpb.Entry{Version: 1, Id: []byte("first"), Change: change}))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	id, err := log.idAt(1)
	if runtime.ReadMemStats(&after); string(id) != "first" || err != nil || after.TotalAlloc-before.TotalAlloc >= schemaBytes {
		t.Errorf("got %q and %v, in %d bytes", id, err, after.TotalAlloc-before.TotalAlloc)
	}
}
