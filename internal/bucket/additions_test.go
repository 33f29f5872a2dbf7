package bucket

import (
	"bytes"
	"testing"

	"ration/internal/day"
)

func TestAHistoryInPartsReadsNoSegmentAgain(t *testing.T) {
	const parts, days = 12, 100
	dataset, files := newDataset(100, 14), newFiles()
	lazy, eager := Empty(allHashes), Empty(allHashes)
	for part := range parts {
		for _, table := range dataset.Tables {
			var rows []DayRows
			for of := range days {
				rows = append(rows, visitsOf(day.Day(of), hashOf(10*part+of%10)))
			}
			load := loadOf(table, Replace, files, rows...)
			load.Source = uint32(1 + part)
			eager = restarted(must(eager.Apply(load, files)), files)

			before, readBytes := lazy, files.readBytes
			lazy, _ = try(t, lazy, load, files)
			lazy = must(lazy.Unburden(files))
			if read := files.readBytes - readBytes; part > 1 && read != len(files.files[load.Parcels[0].Name]) {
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
