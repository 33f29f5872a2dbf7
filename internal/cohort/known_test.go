package cohort

import "testing"

func TestKnownALongRangeDoesNotPayForDaysThatMeetColdCaches(t *testing.T) {
	t.Parallel()
	if paidForADay(t, "fold", 2) >= coldDayOfTwoRows {
		t.Fatal("the bug has gone, so take it out of docs/known-issues.md")
	}
	t.Skip("KNOWN BUG: a day of a long range pays less than it takes once another job has emptied the caches")
}
