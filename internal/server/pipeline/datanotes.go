package pipeline

import (
	"fmt"
	"slices"
	"strings"

	"ration/internal/catalog"
	"ration/internal/query"
)

// dataNotes says what the rows that a plan reads may lack. The data that a charge pins fixes the text, so a retry has the same bytes.
func dataNotes(dataset *catalog.Dataset, plan *query.Plan) (notes []string) {
	gaps := slices.DeleteFunc(dataset.Gaps(plan.Days), func(gap catalog.Gap) bool {
		return !slices.ContainsFunc(plan.Reads(), func(read query.TableDays) bool { return read.Table == gap.Table })
	})
	if len(gaps) > 0 {
		notes = append(notes, gapsNote(gaps))
	}
	if bound, isCounted := dataset.LossBound(plan.Days); isCounted {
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
