package query

import (
	"fmt"
	"strings"
)

// noteAdditions says which of the days were first loaded before a column or a value that the
// query may depend on existed. It goes by the schema alone, so a job's answer never changes.
func (p *planner) noteAdditions() {
	const named = 3
	for _, c := range p.updated {
		for _, addition := range c.AddedAfter(p.Days.First) {
			what := "The column " + c.Name
			if values := addition.Values; len(values) > 0 {
				what = "In " + c.Name + ", " + strings.Join(values[:min(len(values), named)], ", ")
				if len(values) > named {
					what += fmt.Sprintf(" and %d more", len(values)-named)
				}
			}
			p.note("%s did not exist when the days up to %s were first loaded, so their rows may lack it.", what, addition.After)
		}
	}
}
