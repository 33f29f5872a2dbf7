package client

import (
	"testing"

	"ration/internal/ledger/internal/pb"
)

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

func TestTheEarlierJobStandsThoughItsIndexHeardOfItLast(t *testing.T) {
	earlier, later := &Job{SubmittedMillis: 1, Unlisted: true}, &Job{SubmittedMillis: 2, Unlisted: true}
	jobs := map[int]*Job{1: later, 2: earlier}
	find := func() (*Job, error) {
		return standingAmong([]*pb.Listing{{Home: 1}, {Home: 2}}, func(home int) (*Job, error) {
			if jobs[home] == nil {
				return nil, errTimeUp
			}
			return jobs[home], nil
		})
	}
	if job, err := find(); job != earlier {
		t.Errorf("got %v, %v", job, err)
	}
	delete(jobs, 2)
	if job, err := find(); err == nil {
		t.Errorf("with the earlier job's home silent, got %v", job)
	}
}
