package leader

import (
	"slices"
	"testing"

	"ration/internal/ledger/internal/pb"
	"ration/internal/shipping"
)

func TestNoNumberOfAComputationIsGivenTwice(t *testing.T) {
	c, job := newCluster(t, 1, immediate()), newJob("job", 0, 6, 10)
	c.submit(job) // which has number 0
	var numbers []uint64
	askTwice := func() {
		for range 2 {
			numbers = append(numbers, c.ask(0, &pb.Request{Kind: &pb.Request_NumberComputation{NumberComputation: job.Key().Message()}}).Next)
		}
	}
	askTwice()
	c.members[0].restart()
	askTwice()
	c.members[0].machine.Restore(shipping.FirstEpoch, nil)
	if askTwice(); !slices.Equal(numbers, []uint64{1, 3, 5, 7, 2, 6}) {
		t.Errorf("the numbers are %d", numbers)
	}
}
