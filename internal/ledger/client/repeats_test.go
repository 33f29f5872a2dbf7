package client

import (
	"testing"

	"ration/internal/ledger/client/relay"
)

func TestKnownComputationsHaveOneNumberDuringAnUpgrade(t *testing.T) {
	home := homeHost{Runtime: NewRuntime()}
	defer home.Stop()
	c := New(1, home, relay.Thresholds{})
	for range 2 {
		if number, err := c.NumberComputation(t.Context(), &Draw{}); number != 0 || err != nil {
			t.Fatal("the bug has gone, so take it out of the README's known issues")
		}
	}
	t.Skip("KNOWN BUG: no home can log a number while an older node may have to apply it")
}
