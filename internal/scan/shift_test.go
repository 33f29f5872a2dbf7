package scan

import (
	"testing"
	"time"

	"ration/internal/schema"
)

func TestACountOfPatientsByTheIndexHasASmallShift(t *testing.T) {
	table := &schema.Schema{Columns: []schema.Column{{Type: schema.Category, Values: make([]string, 74_000)}}}
	table.Unit.RowsPerDay = 16
	if shift := (&Scan{Where: In(0, Span{5, 900}), Measures: []Measure{{Kind: Distinct}}}).Shift(table); shift > 16*(10*time.Nanosecond+remnantShift+remnantBinShift)+remnantSpanShift {
		t.Errorf("a count of patients has a shift of %v for 16 rows", shift)
	}
}
