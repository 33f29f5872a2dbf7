package lanes

import (
	"slices"
	"testing"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/slab"
	"ration/internal/schema"
)

// Each program is planned for three revisions, so the same filter meets different codes for NULL.
func TestEqualMarksHaveEqualBitsWhateverTheirProgramAndRevision(t *testing.T) {
	t.Parallel()
	repeats := 0
	for seed := range uint64(100) {
		m := cohorttest.NewMaker(seed)
		m.ProgramOnDays() // which makes the columns small
		programs := []*cohort.Program{m.Program(), m.Program(), m.ProgramOnDays(), m.ProgramOnDays()}
		revision := func(more int64) []*schema.Schema {
			return each(m.Tables, func(table *schema.Schema) *schema.Schema { return revised(table, more) })
		}
		revisions := [][]*schema.Schema{revision(0), revision(0), revision(1), revision(2)}
		m.Tables = revisions[3]
		layout, known := slab.NewLayout(m.Tables, cohorttest.Days), map[Mark][]circuit.Vector{}
		rows := must(slab.FromMemory(layout, m.Bucket(), nil, [32]byte{}))[0]
		for _, tables := range revisions {
			for _, program := range programs {
				planned, err := newPlan(tables, program, layout, specialMethods)
				if err != nil {
					continue
				}
				planes := must((&Job{plan: planned}).marked(circuit.NewMachine(circuit.Available()[0]), rows, map[*circuit.Circuit]Marker{}))
				for i, mark := range planned.marks {
					bits := planes[layout.Planes()+i].Vectors
					if earlier, isKnown := known[mark]; isKnown && !slices.Equal(bits, earlier) {
						t.Fatalf("seed %d: the mark %x has other bits than before", seed, mark.Filter)
					} else if isKnown && !mark.IsOfDays() {
						repeats++
					}
					known[mark] = bits
				}
			}
		}
	}
	if repeats < 100 {
		t.Errorf("only %d filters' marks were made again", repeats)
	}
}
