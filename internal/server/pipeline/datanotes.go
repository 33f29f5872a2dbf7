package pipeline

import (
	"fmt"
	"slices"
	"strings"

	"ration/internal/catalog"
	"ration/internal/day"
)

// dataNotes says what some days' rows may lack. The data that a charge pins fixes the text, so a retry has the same bytes.
func dataNotes(dataset *catalog.Dataset, days day.Range) (notes []string) {
	if gaps := dataset.Gaps(days); len(gaps) > 0 {
		notes = append(notes, gapsNote(gaps))
	}
	if bound, isCounted := dataset.LossBound(days); isCounted {
		notes = append(notes, bound.Note())
	}
	return notes
}

func gapsNote(gaps []catalog.Gap) string {
	const mostNamed = 5
	slices.SortStableFunc(gaps, func(a, b catalog.Gap) int { return b.Days - a.Days })
	var named []string
	for _, gap := range gaps[:min(len(gaps), mostNamed)] {
		named = append(named, gap.String())
	}
	if len(gaps) > mostNamed {
		named = append(named, fmt.Sprintf("and %d more", len(gaps)-mostNamed))
	}
	return "Some expected sources are missing from this answer: " + strings.Join(named, "; ") + "."
}
