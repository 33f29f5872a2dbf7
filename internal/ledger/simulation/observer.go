package simulation

import (
	"math"
	"time"

	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/leader"
)

// An observer is a replica of a shard that is given every committed entry at once
// and never restarts. The model reads the ledger's state through it, with the
// requests that any client may make.
type observer struct {
	machine *leader.Machine
	replies []*pb.Reply
}

func newObserver(shard, shards int) *observer {
	o := &observer{}
	o.machine = leader.NewMachine(shard, shards, kv.Memory{}, o)
	return o
}

// ask returns a reply that needs no log entry. It leads for one turn, and
// whatever it would have proposed or sent to other shards is dropped.
func (o *observer) ask(request *pb.Request, inOutage bool) *pb.Reply {
	o.replies = nil
	o.machine.Lead(math.MaxUint16)
	if o.machine.Shipped(math.MaxUint64, nil); inOutage {
		o.machine.Outage(true)
	}
	o.machine.Receive(1, pb.Encode(&pb.Message{Requests: []*pb.Request{request}}))
	o.machine.Turn(time.Time{})
	o.machine.Follow()
	return o.replies[0]
}

func (o *observer) SendNode(_ uint32, message []byte) {
	o.replies = decode(message, &pb.Message{}).Replies
}

func (*observer) SendShard(int, []byte)                            {}
func (*observer) Route(int) (uint64, bool)                         { return 0, false }
func (*observer) Catalog(uint64) *pb.Configure                     { return nil }
func (*observer) MemoryBytes() int64                               { return 1 << 40 }
func (*observer) WaitingOnNode() int                               { return 0 }
func (*observer) EntryGap() time.Duration                          { return 0 }
func (*observer) Nodes() []uint32                                  { return nil }
func (*observer) IsBeingRevoked(uint32, uint64) bool               { return false }
func (*observer) TokensEnd(uint32, uint64) int64                   { return 0 }
func (*observer) Self() uint32                                     { return 0 }
func (*observer) Up(uint32) bool                                   { return false }
func (*observer) Pin(*pb.Claim, uint64, func() *pb.Tables) *pb.Pin { return nil }
func (*observer) Expect(uint32)                                    {}
func (*observer) Note(string, pb.Key, int)                         {}
func (*observer) Alarm(pb.Key)                                     {}
func (*observer) Report(ledger.Backlog)                            {}
func (*observer) Random([]byte)                                    {}
func (*observer) Go(func())                                        {}
func (*observer) Wake(time.Duration)                               {}

func (*observer) Staleness(*pb.Job, uint64) ledger.Staleness { return ledger.Staleness{} }
func (*observer) IsDeleted(uint32) bool                      { return false }
func (*observer) Check(*leader.Question) ledger.Finding      { return ledger.Unknown }
