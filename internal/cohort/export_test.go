package cohort

import (
	"testing"

	"ration/internal/schema"
)

// The tests that use cohorttest must be outside this package, which it imports. This is what they see of the inside.

var MustCheck = mustCheck

func (c *Checked) BatchRows() *int64  { return &c.batchRows }
func (c *Checked) Shelved() int       { return len(c.shelved) }
func (c *Checked) OutputBytes() int64 { return c.output.bytes }

// CheckShape checks what is claimed of a node against the rows of a patient with so many days.
func CheckShape(t *testing.T, tables []*schema.Schema, n *Node, rows [][]int64, days int) {
	t.Helper()
	s := (&compiler{tables: tables}).shapeOf(n)
	if int64(len(rows)) > min(s.rows.total, s.rows.perDay*int64(days)) {
		t.Errorf("%d days gave %d rows, and the bound is %+v", days, len(rows), s.rows)
	}
	for c, f := range s.columns {
		counts := map[int64]int64{}
		for _, row := range rows {
			counts[row[c]]++
		}
		if f.nullable {
			delete(counts, Null)
		}
		for x, count := range counts {
			if x < f.least || x > f.most || count > f.alike || int64(len(counts)) > f.distinct {
				t.Errorf("column %d has the values %v, against %+v", c, counts, f)
				break
			}
		}
	}
}
