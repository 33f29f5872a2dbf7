package ingest

import (
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/schema"
)

// Replaced counts the stored rows of a day that a file doesn't have.
type Replaced struct {
	Changed int // the file has another row of the same patient in their place
	Removed int // it has none
}

// Replace compares a day's stored rows with those that are to take their place. Rows are equal as they are for Merge.
func Replace(s *schema.Schema, stored, file column.Rows, of day.Day) (counts Replaced) {
	_, visits := joinRows(s, stored, file)
	compare := compareRows(visits, of)
	for own := range byPatient(sortRows(visits, compare)) {
		// Among equal rows the stored ones come first, and each of the file's pairs off with one.
		var unpaired, onlyStored, onlyInFile int
		for i, row := range own {
			if i > 0 && compare(row, own[i-1]) != 0 {
				unpaired = 0
			}
			switch {
			case int(row.number) < len(stored.Patients):
				unpaired, onlyStored = unpaired+1, onlyStored+1
			case unpaired > 0:
				unpaired, onlyStored = unpaired-1, onlyStored-1
			default:
				onlyInFile++
			}
		}
		counts.Changed += min(onlyStored, onlyInFile)
		counts.Removed += max(0, onlyStored-onlyInFile)
	}
	return counts
}
