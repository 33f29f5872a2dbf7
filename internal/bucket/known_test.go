package bucket

import (
	"testing"

	"ration/internal/day"
)

func TestKnownOnePatientDecidesWhetherALoadRewritesASegment(t *testing.T) {
	t.Parallel()
	files, table := newFiles(), newDataset(24, 8).Tables[0]
	before := restarted(must(Empty(allHashes).Apply(loadOf(table, Append, files, visitsOf(1, 7)), files)), files)
	isRewritten := func(patients ...uint64) bool {
		after, key := restarted(must(before.Apply(loadOf(table, Append, files, visitsOf(1, patients...)), files)), files), partKey{0, day.Day(1).Run()}
		return after.parts[key].file != before.parts[key].file
	}
	if isRewritten(7) == isRewritten(7, 8) {
		t.Fatal("the bug has gone, so take it out of docs/known-issues.md")
	}
	t.Skip("KNOWN BUG: only with one more patient must the next job read the segment afresh")
}
