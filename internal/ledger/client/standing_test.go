package client

import "testing"

func TestOfTwoJobsThatClaimedOneIDTheEarlierStands(t *testing.T) {
	ordered := []*Job{{SubmittedMillis: 3}, {SubmittedMillis: 4}, {SubmittedMillis: 1, Unlisted: true}, {SubmittedMillis: 2, Unlisted: true}}
	for i, a := range ordered {
		for j, b := range ordered {
			if a.standsBefore(b) != (i < j) {
				t.Errorf("jobs %d and %d are in the wrong order", i, j)
			}
		}
	}
}
