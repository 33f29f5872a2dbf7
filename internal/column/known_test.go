package column_test

import (
	"errors"
	"testing"

	"ration/internal/column"
	"ration/internal/segment"
)

func TestKnownALargeTableIsEmptiedWithoutAPause(t *testing.T) {
	const groups = 1000
	table, pauses := column.TableOf(-groups, -groups), 0
	each := []column.Band{{Last: groups - 1, Width: 1}}
	keys := []column.Key{{Column: 0, Groups: groups, Bands: each}, {Column: 1, Groups: groups, Bands: each}}
	checked := must(column.Check(table, &column.Scan{Keys: keys, Measures: []column.Measure{{Kind: column.Count}}}))
	pass := segment.NewScanner(checked).Start(checked.NewPartial(), 1000, func() bool { pauses++; return true })
	err := pass.Add(oneDay(table, 1000, 1000))
	pauses = 0
	if err = errors.Join(err, pass.Finish()); err != nil {
		t.Fatal(err)
	}
	if pauses > 0 {
		t.Fatal("the bug has gone, so take it out of docs/known-issues.md")
	}
	t.Skip("KNOWN BUG: after its last row, a scan goes over a million cells without a pause")
}
