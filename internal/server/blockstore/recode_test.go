package blockstore

import (
	"fmt"
	"testing"

	"ration/internal/day"
	"ration/internal/schema"
)

// Recoding takes time for each row, which no job pays for. So jobs that waited
// under different revisions must not be able to make it happen again and again.
func TestABlockIsRecodedOnceForEachRevision(t *testing.T) {
	c := newCluster(t, 1, 1)
	days := day.Range{First: allDays.First, Last: allDays.First}
	c.load(1, days)
	columns := "load: {type: integer, min: 0, max: 100}"
	for _, added := range []string{"first", "second"} {
		columns += fmt.Sprintf(", %s: {type: boolean}", added)
		file, err := schema.Parse(fmt.Appendf(nil, `{name: visits, cap: {rho: 1}, unit: {column: patient, rows_per_day: 1},
  day: {column: date, zone: UTC}, columns: {%s}}`, columns))
		c.must(err)
		_, err = c.Catalog(1).UpdateSchema(t.Context(), "steward", file)
		c.must(err)
	}
	store, first := c.stores[1], map[int]*image{}
	copies, _ := store.shelf.find([]key{c.key(1, days.First)})
	for _, revision := range []int{1, 2, 1, 2} {
		opened, err := copies[0].openAs(c.dataset().Under(revision), &store.memory)
		c.must(err)
		if first[revision] != nil && first[revision] != opened {
			t.Fatalf("the block was recoded to revision %d again", revision)
		}
		first[revision] = opened
	}
}
