package bucket

import (
	"bytes"
	"testing"

	"ration/internal/day"
	"ration/internal/segment"
)

func TestAHistoryInPartsWritesNoSegmentAgain(t *testing.T) {
	t.Run("other patients", func(t *testing.T) { loadInParts(t, 10) })
	t.Run("shared patients", func(t *testing.T) { loadInParts(t, 5) })
}

// loadInParts gives each part ten patients, whose numbers start a stride after the last part's.
func loadInParts(t *testing.T, stride int) {
	const parts, days = 12, 100
	dataset, files := newDataset(100, 14), newFiles()
	lazy, eager := Empty(allHashes), Empty(allHashes)
	for part := range parts {
		for _, table := range dataset.Tables {
			var rows []DayRows
			for of := range days {
				rows = append(rows, visitsOf(day.Day(of), hashOf(stride*part+of%10)))
			}
			load := loadOf(table, Replace, files, rows...)
			load.Source = uint32(1 + part)
			eager = restarted(must(eager.Apply(load, files)), files)

			before, readBytes := lazy, files.readBytes
			lazy, _ = try(t, lazy, load, files)
			lazy = must(lazy.Unburden(files))
			if read := files.readBytes - readBytes; stride == 10 && part > 1 && read != len(files.files[load.Parcels[0].Name]) {
				t.Errorf("part %d read %d bytes, which is more than its parcel", part, read)
			}
			for key, stored := range before.parts {
				if lazy.parts[key].file != stored.file {
					t.Errorf("part %d wrote a segment again", part)
				}
			}
		}
	}
	if lazy.UnmergedRows() != 0 || lazy.Rows() != 2*parts*days || !bytes.Equal(manifestOf(lazy, files), manifestOf(eager, files)) {
		t.Errorf("the bucket has %d rows, %d of them in memory, or other bytes than one that merged each part", lazy.Rows(), lazy.UnmergedRows())
	}
}

func TestADaysRanksAreSummedAsEachRowIsRanked(t *testing.T) {
	c := newChooser(Load{Table: newDataset(0, 0).Tables[0]}, []uint32{2})
	sent := visitsOf(3, 1, 2, 3, 4)
	sent.Codes, sent.Keys = [][]uint32{{0, 1, 2, 3}, {1, 0, 2, 0}}, []uint64{0, 7, 8, 9}
	var sum uint64
	for position, patient := range sent.Patients {
		sum += c.rank(patient, sent.Day, row{rows: &segment.Rows{Keys: sent.Keys, Values: sent.Codes}, position: int32(position)})
	}
	if got := c.sumRanks(sent); got != sum {
		t.Errorf("got %x, want %x", got, sum)
	}
}

func TestALateRowInALargeDayGivesTheSameBytesHoweverItIsMerged(t *testing.T) {
	table, files, crowd := newDataset(100, 14).Tables[0], newFiles(), make([]uint64, 200)
	for i := range crowd {
		crowd[i] = hashOf(i)
	}
	first := must(Empty(allHashes).Apply(loadOf(table, Replace, files, visitsOf(0, crowd...), visitsOf(40, crowd...)), files))
	late := loadOf(table, AppendRepeats, files, visitsOf(0, hashOf(500)), visitsOf(40, crowd[7]))
	spliced := must(restarted(first, files).Apply(late, files))
	if spliced.UnmergedRows() != 2 || !bytes.Equal(manifestOf(spliced, files), manifestOf(must(first.Apply(late, files)), files)) {
		t.Errorf("%d rows are in memory, or the bytes differ", spliced.UnmergedRows())
	}
}

func TestAReplacedRecordOfKeptDaysIsLeftToItsFile(t *testing.T) {
	table, files := newDataset(100, 14).Tables[0], newFiles()
	merged := must(must(Empty(allHashes).Apply(loadOf(table, Replace, files, visitsOf(0, hashOf(1))), files)).Merge(files))
	next := loadOf(table, Replace, files, visitsOf(1, hashOf(2)))
	first := must(merged.Apply(next, files))
	if merged.kept[0].days.Load() != nil {
		t.Error("the replaced record is still in memory")
	}
	if !bytes.Equal(manifestOf(first, files), manifestOf(must(merged.Apply(next, files)), files)) {
		t.Error("the load gave other bytes the second time")
	}
}
