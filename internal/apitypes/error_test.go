package apitypes

import (
	"net/http"
	"reflect"
	"testing"
)

func TestAnErrorSurvivesItsReply(t *testing.T) {
	for _, want := range []*Error{
		{Status: http.StatusBadRequest, Code: "syntax", Message: "<here>", Position: 8, State: Refused},
		{Status: http.StatusTooManyRequests, Code: "overloaded", Message: "later", State: Unavailable},
		{Status: http.StatusGone, Code: "expired", Message: "too late", Offer: &Offer{Rho: 1}, State: Expired},
	} {
		if got := want.Reply().Err(); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}
