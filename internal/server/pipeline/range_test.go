package pipeline

import (
	"bytes"
	"errors"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
)

func onDay(today day.Day) apitypes.JobRequest {
	request := count()
	request.SQL, request.Today = "SELECT COUNT(*) FROM visits WHERE day BETWEEN CURRENT_DATE - 10 AND now()", today
	request.From, request.To = apitypes.FromWhere, apitypes.FromWhere
	return request
}

func TestARetryKeepsTheDateOfItsFirstTry(t *testing.T) {
	for _, shards := range []int{1, 4} {
		f := newFixture(t, shards, immediate())
		first := f.answered(0, "job", onDay(10))
		for _, today := range []day.Day{10, 11, 60, 105, 500} { // with the same home, another, fewer loaded days and none
			if again := f.answered(1, "job", onDay(today)); !bytes.Equal(again.Receipt, first.Receipt) {
				t.Errorf("with %d shards, on day %d the job has the receipt %s", shards, today, again.Receipt)
			}
		}
		if next := f.answered(2, "next", onDay(11)); next.Reused || *next.From != 1 || *next.To != 11 {
			t.Errorf("on the next day, a new job is %+v", next.Job)
		}
		if scans := f.scans.Load(); scans != 2 {
			t.Errorf("two jobs took %d scans", scans)
		}
	}
}

func TestNewSQLWaitsForEveryNodesRelease(t *testing.T) {
	f := fixtureOf(t, catalog.Release050, 1, immediate())
	for _, sql := range []string{
		onDay(10).SQL,
		"SELECT COUNT(*) FROM visits WHERE day > TIMESTAMP '1970-01-02 09:00' AND sex LIKE 'F' ESCAPE ''",
		"WITH t AS (SELECT sex, COUNT(*) AS n FROM visits GROUP BY 1) SELECT sex, (SELECT SUM(n) FROM t later WHERE later.sex >= t.sex) FROM t",
	} {
		request := count()
		request.SQL, request.Today = sql, 10
		if _, err := f.submit(0, "job", request); !errors.Is(err, errUpgrading) {
			t.Errorf("%s: got %v", sql, err)
		}
	}
}

// A node of 0.5.0 would refuse the retry of such a job, though it was charged.
func TestAnOpenEndWaitsForEveryNodesRelease(t *testing.T) {
	f, request := fixtureOf(t, catalog.Release050, 1, immediate()), count()
	request.From = apitypes.FromWhere
	if _, err := f.submit(0, "job", request); !errors.Is(err, errUpgrading) {
		t.Errorf("got %v", err)
	}
}
