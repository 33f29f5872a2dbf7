package leader

import (
	"fmt"
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

func TestABurstCannotTakeMoreThanIsUnlocked(t *testing.T) {
	c := newCluster(t, 1, locked())
	c.unlockEarly(100_000)
	c.run(50 * time.Millisecond)
	for i := range 10 {
		c.begin(newJob(fmt.Sprint(i), 0, 6, 30))
	}
	c.run(time.Second)
	c.wantBalance(0, 6, 0, 90)
}

func TestFreeRepeatsKeepNobodyWaiting(t *testing.T) {
	c := newCluster(t, 1, immediate())
	paid := newJob("paid", 0, 6, testCap/2)
	c.submit(paid)
	repeat := newJob("repeat", 0, 6, testCap/2)
	repeat.Fingerprint, repeat.Reuse = paid.Fingerprint, true
	for i, free := range []*pb.Job{paid, repeat} {
		c.begin(free)
		c.wantState(c.submit(newJob(fmt.Sprint("other", i), 0, 6, 2)), pb.State_STATE_ANSWERED)
		repeat.Claim.Cost = testCap/2 - 2 // all that is left
	}
}
