package segmentstore

import (
	"testing"

	"ration/internal/privacy"
	"ration/internal/schema"
)

func TestTheNoiseOnASizeClassGrowsWithWhatItMustHide(t *testing.T) {
	for _, rho := range []privacy.Rho{privacy.One, privacy.One / 1000} {
		for _, rowsPerDay := range []int{1, 20, schema.MaxRowsPerDay} {
			table := &schema.Schema{Cap: privacy.Cap{Rho: rho}, Unit: schema.Unit{RowsPerDay: rowsPerDay, DaysPerYear: 100}}
			if scale, least := classNoise*standardLimits.classRows(schema.Of(table), 0), table.Sizing().LeastRowScale(rowsPerDay); scale < least-1 {
				t.Errorf("with %d rows a day under rho = %v, the scale is %g, and must be %g", rowsPerDay, rho, scale, least)
			}
		}
	}
}
