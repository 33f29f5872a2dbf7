package apitypes

import (
	"encoding/json"
	"testing"
)

func TestAnUnboundedEndStaysNull(t *testing.T) {
	const text = `[null,[null,2.50],[-1,null]]`
	var intervals []*Interval
	if err := json.Unmarshal([]byte(text), &intervals); err != nil {
		t.Fatal(err)
	}
	if got, err := json.Marshal(intervals); err != nil || string(got) != text {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestAJobThatCannotBeReadIsNotListedAsFree(t *testing.T) {
	got, err := json.Marshal(JobSummary{ID: "a", State: Unavailable, Reason: &Reason{Code: "no_majority"}})
	if want := `{"id":"a","reason":{"code":"no_majority","message":""},"state":"unavailable"}`; err != nil || string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
}
