package leader

import (
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

func TestAnAnswerFromBeforeARestoreIsWorkedOutAgain(t *testing.T) {
	c := newCluster(t, 2, immediate())
	c.catalog.Epochs = []uint64{0, 1 << 52}
	c.finishUpgrade()
	c.run(time.Second)
	job := newJob("free", 0, 6, 1)
	job.Derived = &pb.Derived{Answer: []byte("{}"), Restores: new(uint32(0)), SettingsVersion: c.members[0].machine.shard.Dataset(1).SettingsVersion()}
	if reply := c.await(c.begin(job)); reply.Status != pb.Status_STATUS_STALE { // a node would only resend it if the shard were behind
		t.Fatalf("got %v", reply)
	}
	*job.Derived.Restores++
	if record := c.submit(job); record.State != pb.State_STATE_REUSED {
		t.Errorf("the record is %v", record)
	}
}
