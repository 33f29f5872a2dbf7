package client

import (
	"testing"
	"testing/synctest"
	"time"

	"ration/internal/ledger/client/relay"
	"ration/internal/ledger/internal/pb"
)

func TestACallIsResentAsSoonAsAnyNodeFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home := homeHost{Runtime: NewRuntime(), requests: make(chan *pb.Request, 10)}
		defer home.Stop()
		c := New(1, home, relay.Thresholds{})
		c.begin(0, required, &pb.Request{})
		time.Sleep(firstResend / 4)
		if sent := len(home.requests); sent != 1 {
			t.Fatalf("it was sent %d times for no reason", sent)
		}
		c.NodeSilent()
		time.Sleep(2 * sweepInterval)
		if sent := len(home.requests); sent != 2 {
			t.Errorf("it was sent %d times", sent)
		}
	})
}
