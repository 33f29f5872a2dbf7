package bucket

import (
	"testing"

	"ration/internal/schema"
)

func TestKnownOnePatientDecidesHowMuchTheFirstJobAfterALoadWaitsFor(t *testing.T) {
	t.Parallel()
	files, table := newFiles(), newDataset(24, 8).Tables[0]
	before := restarted(must(Empty(allHashes).Apply(loadOf(table, Append, files, visitsOf(1, 7)), files)), files)
	rowsToSort := func(patients ...uint64) int {
		return must(before.Apply(loadOf(table, Append, files, visitsOf(1, patients...)), files)).UnmergedRows()
	}
	if rowsToSort(7) == rowsToSort(7, 8) {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: until the load is merged, a job must wait while the days that it changed are sorted")
}

func TestKnownAnErasuresWorkShowsWhetherItsPatientHasRows(t *testing.T) {
	t.Parallel()
	files, dataset := newFiles(), newDataset(24, 8)
	loaded := must(Empty(allHashes).Apply(loadOf(dataset.Tables[0], Append, files, visitsOf(1, 7)), files))
	bytesRead := func(patient uint64) int {
		before := restarted(loaded, files)
		files.readBytes = 0
		must(before.Erase([]*schema.Dataset{dataset}, []uint64{patient}, 1, files))
		return files.readBytes
	}
	if bytesRead(7) == bytesRead(8) {
		t.Fatal("the reads are equal: if the same days are decoded too, take the bug out of the README's known issues")
	}
	t.Skip("KNOWN BUG: an erasure reads and decodes more for a patient with rows, and a job can have to wait for it")
}
