package bucket

import "testing"

func TestKnownOnePatientDecidesHowMuchTheFirstJobAfterALoadWaitsFor(t *testing.T) {
	t.Parallel()
	files, table := newFiles(), newDataset(24, 8).Tables[0]
	before := restarted(must(Empty(allHashes).Apply(loadOf(table, Append, files, visitsOf(1, 7)), files)), files)
	rowsToSort := func(patients ...uint64) int {
		return must(before.Apply(loadOf(table, Append, files, visitsOf(1, patients...)), files)).UnmergedRows()
	}
	if rowsToSort(7) == rowsToSort(7, 8) {
		t.Fatal("the bug has gone, so take it out of docs/known-issues.md")
	}
	t.Skip("KNOWN BUG: until the load is merged, a job must wait while the days that it changed are sorted")
}
