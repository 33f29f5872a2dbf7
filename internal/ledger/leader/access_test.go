package leader

import (
	"testing"
	"time"

	"ration/internal/ledger/internal/pb"
)

func TestACallerWithAnOldStandingGetsNeitherANewAnswerNorAnOldOne(t *testing.T) {
	c := newCluster(t, 1, immediate())
	c.wantState(c.submit(newJob("old", 0, 6, 1)), pb.State_STATE_ANSWERED)
	c.change(func(version uint64, _ *pb.DatasetChange) {
		c.catalog.Revocations = []*pb.Revocation{{User: 1, AccessChangedAt: version, WithdrawnAt: []uint64{0, version}}}
	})
	c.run(50 * time.Millisecond)
	for _, id := range []string{"old", "new"} {
		send := func(standing uint64) *pb.Reply {
			job := newJob(id, 0, 6, 1)
			job.RevokedAt, job.Indexing = standing, job.IndexingAt(0, 1)
			return c.ask(0, &pb.Request{Bearer: &pb.Bearer{User: 1, RevokedAt: standing}, Kind: &pb.Request_Submit{Submit: pb.Encode(job)}})
		}
		if reply := send(0); reply.Status != pb.Status_STATUS_ACCESS_CHANGED || reply.Record != nil {
			t.Errorf("job %s got %v", id, reply)
		}
		c.wantState(pb.Decode[pb.Record](send(c.catalog.CatalogVersion).Record), pb.State_STATE_ANSWERED)
	}
}
