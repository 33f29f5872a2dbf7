package bucket

import (
	"testing"

	"ration/internal/day"
)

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

func TestKnownLostDaysOfSeveralTablesStayEmpty(t *testing.T) {
	t.Parallel()
	files, dataset := newFiles(), newDataset(24, 2)
	load := loadOf(dataset.Tables[0], ReplaceAll, files, visitsOf(26, 7), visitsOf(29, 7))
	lost := restarted(must(Empty(allHashes).Lose(dataset, []day.Range{load.Days}, nil, func(name Name) bool { return files.files[name] == nil }, files)), files)
	load.Restore = RestoreAll
	_, _, err := lost.Try(load, files)
	load.Restore = RestoreSome
	if err == nil || must(lost.Apply(load, files)).Rows() > 0 {
		t.Fatal("the bug has gone, so take it out of docs/known-issues.md")
	}
	t.Skip("KNOWN BUG: the file has every row that the days had, and no load can bring one back")
}
