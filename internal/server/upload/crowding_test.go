package upload_test

import (
	"fmt"
	"strings"
	"testing"

	"ration/client/load"
)

func TestAFirstLoadOfMaskedIDsChangesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	var rows []string
	for row := range 20 {
		rows = append(rows, fmt.Sprint("xxxx,2020-12-01,", row%7+row/19*2))
	}
	if _, err := c.load(t.Context(), 1, false, rows...); err == nil || !strings.Contains(err.Error(), "the IDs may be masked") {
		t.Errorf("got %v", err)
	}
	c.expect("[]")
}

func TestAnOverlappingExportIsLimitedOnlyOnceItsRepeatsAreOut(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	_, err := c.load(t.Context(), 1, false, "a,2020-12-01,1")
	c.check(err)
	c.options.Repeats = load.SkipRepeats
	var rows []string
	for n := 1; n <= 4; n++ {
		rows = append(rows, fmt.Sprint("a,2020-12-01,", n), fmt.Sprint("a,2020-12-02,", n))
	}
	report, err := c.load(t.Context(), 2, true, rows...)
	c.check(err)
	if got := *report.Appended; got.Repeats != 1 || got.Added != 3 || got.OverLimit != 4 || report.Dropped != 4 {
		t.Errorf("got %+v and %+v", report, got)
	}
}
