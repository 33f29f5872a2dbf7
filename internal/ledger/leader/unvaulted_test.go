package leader

import (
	"bytes"
	"testing"

	"ration/internal/ledger/internal/pb"
)

func TestASeedAndItsPinStayUntilTheVaultHasTheAnswer(t *testing.T) {
	c := newCluster(t, 1, immediate())
	vaulted := func(end uint64) *pb.Reply { return c.ask(0, &pb.Request{Kind: &pb.Request_Vaulted{Vaulted: end}}) }
	early, packed, missed := newJob("early", 0, 6, 10), newJob("packed", 0, 6, 10), newJob("missed", 0, 6, 10)
	c.notifyStored(early, c.submit(early).Draw.Nonce)
	charged := c.submit(missed).Draw
	c.catalog.Allowance = &pb.Allowance{}
	c.reload(0, 6)
	c.notifyStored(missed, charged.Nonce)
	stored := &pb.Stored{Job: packed.Key().Message(), Nonce: c.submit(packed).Draw.Nonce, AnswerSha256: []byte("hash"), InVault: true}
	c.send(0, &pb.Request{Kind: &pb.Request_Stored{Stored: pb.Encode(stored)}})
	if draw := c.lookup(missed).Draw; draw.Seed != nil || draw.AnswerSha256 == nil {
		t.Fatalf("a job whose answer the vault lacks is not finished: %v", draw)
	}

	c.members[0].restart()
	page := vaulted(0)
	if len(page.Unvaulted) != 1 || !bytes.Equal(pb.Decode[pb.Record](page.Unvaulted[0]).Draw.Seed, charged.Seed) || c.oldestPin() != 1 {
		t.Fatalf("the queue has %d jobs, and the oldest pin is %d", len(page.Unvaulted), c.oldestPin())
	}
	if page = vaulted(page.Next); len(page.Unvaulted) != 0 || c.oldestPin() != 2 {
		t.Fatalf("afterwards the queue has %d jobs, and the oldest pin is %d", len(page.Unvaulted), c.oldestPin())
	}
}
