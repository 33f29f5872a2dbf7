package leader

import (
	"crypto/sha256"
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
	"ration/internal/tally"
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

func TestAStoredFreeAnswerIsListedAndMustBeInTheVault(t *testing.T) {
	c := newCluster(t, 1, immediate())
	c.finishUpgrade()
	stored := func(id string, inVault bool) *pb.Job {
		job, hash := newJob(id, 0, 6, 1), sha256.Sum256([]byte(id))
		job.Derived = &pb.Derived{
			Stored: &pb.Draw{ChargedMillis: 5, AnswerSha256: hash[:], AnswerStripe: 1}, InVault: inVault,
			SettingsVersion: c.members[0].machine.shard.Dataset(1).SettingsVersion(),
		}
		return job
	}
	if record := c.submit(stored("early", false)); record.State != pb.State_STATE_REUSED {
		t.Fatalf("the record is %v", record)
	}
	c.allow(&pb.Allowance{})
	if reply := c.await(c.begin(stored("missed", false))); reply.Status != pb.Status_STATUS_STALE {
		t.Fatalf("an answer that the vault lacks got %v", reply)
	}
	if record := c.submit(stored("packed", true)); record.State != pb.State_STATE_REUSED {
		t.Fatalf("the record is %v", record)
	}
	listed := 0
	if c.members[0].machine.VaultedAnswers(func(tally.Key) { listed++ }); listed != 2 {
		t.Errorf("%d answers are listed", listed)
	}
}
