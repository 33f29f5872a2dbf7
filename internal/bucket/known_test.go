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
