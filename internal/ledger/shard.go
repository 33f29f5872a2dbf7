package ledger

import (
	"fmt"
	"maps"
	"slices"

	"ration/internal/kv"
	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/ledger/scheduler"
	"ration/internal/privacy"
)

// shard is the replicated state. It changes only in apply, the same way on
// every replica. What grows with history is in the store; the rest is here.
type shard struct {
	index, shards int
	store         kv.Store

	format         uint32
	catalogVersion uint64
	revocations    map[uint32]*pb.Revocation // by user
	datasets       map[uint32]*dataset
	holds          map[attemptID]*pb.Hold
	outcomes       outcomes
	waiting        waitingJobs
	unfinished     unfinishedJobs
	listings       uint64                 // how many jobs this shard's index has listed
	unlisted       map[int]int            // by index shard, the jobs here that it has not heard of
	forwards       map[string]*pb.Forward // by key
	// knownSources has, by key, accuracies that the stored Source has at least.
	knownSources map[string]accuracy

	// Of the entry being applied.
	term        uint64
	nowMillis   int64
	clockMillis int64
}

type dataset struct {
	book            *budget.Book
	charges         chargeLog
	steppedMillis   int64
	settingsVersion uint64
	// loads are of every shard's days, oldest first, since a home pins them all.
	loads []*pb.DayChange
	// demand is advice for unlocking. It is not stored, and nothing here reads it.
	demand scheduler.Demand
}

// result is what applying one command tells the leader that proposed it.
type result struct {
	status  pb.Status
	record  []byte // the job's encoded Record, if it has one and this command did not charge it
	outcome pb.Outcome
	charged *unfinishedJob // only if this command charged the job
	verdict *budget.Verdict
	listing *pb.Listing // what the index had before
}

func openShard(index, shards int, store kv.Store) *shard {
	s := &shard{
		index: index, shards: shards, store: store, format: formatV1, revocations: openRevocations(store),
		datasets: map[uint32]*dataset{}, holds: map[attemptID]*pb.Hold{}, unlisted: map[int]int{}, knownSources: map[string]accuracy{},
		outcomes: newOutcomes(store), waiting: openWaitingJobs(store), unfinished: openUnfinishedJobs(store),
		forwards: openForwards(store),
	}
	header := decode[pb.Header](store.Get([]byte{prefixHeader}))
	if header == nil {
		return s
	}
	requireFormat(header.Format)
	s.format, s.clockMillis = header.Format, header.ClockMillis
	s.catalogVersion, s.waiting.tickets, s.listings = header.CatalogVersion, header.Tickets, header.Listings
	for _, stored := range header.Datasets {
		d := s.addDataset(stored.Id, stored.Cap, stored.Head)
		d.steppedMillis, d.settingsVersion, d.loads = stored.SteppedMillis, stored.SettingsVersion, openLoads(store, stored.Id)
		prefix := numberedKey(prefixBook, stored.Id)
		for key, value := range store.Range(prefix, numberedKey(prefixBook, stored.Id+1)) {
			if err := d.book.Restore(key[len(prefix):], value); err != nil {
				panic(fmt.Sprintf("ledger: shard %d: %v", index, err))
			}
		}
	}
	for _, hold := range header.Holds {
		s.holds[idOf(hold.Attempt)] = hold
	}
	for _, value := range store.Range([]byte{prefixUnlisted}, []byte{prefixUnlisted + 1}) {
		s.unlisted[IndexShard(decode[pb.Listing](value).Analyst, shards)]++
	}
	return s
}

func requireFormat(format uint32) {
	if format != formatV1 && format != formatV2 {
		panic(fmt.Sprintf("ledger: format %d is from a later version of Ration; upgrade this node", format))
	}
}

func (s *shard) addDataset(id uint32, limit int64, head *pb.Head) *dataset {
	s.datasets[id] = &dataset{book: budget.NewBook(privacy.Rho(limit), s.index, s.shards), charges: openChargeLog(s.store, id, head)}
	return s.datasets[id]
}

func (s *shard) datasetIDs() []uint32 { return slices.Sorted(maps.Keys(s.datasets)) }

func (s *shard) checkpoint() {
	header := &pb.Header{
		Format: s.format, CatalogVersion: s.catalogVersion, ClockMillis: s.clockMillis,
		Tickets: s.waiting.tickets, Listings: s.listings, Holds: s.openHolds(),
	}
	for _, id := range s.datasetIDs() {
		d := s.datasets[id]
		d.book.Checkpoint(func(key, value []byte) { s.store.Set(append(numberedKey(prefixBook, id), key...), value) })
		d.charges.checkpoint()
		header.Datasets = append(header.Datasets, &pb.DatasetHeader{
			Id: id, Cap: int64(d.book.Cap()), Head: d.charges.head(),
			SteppedMillis: d.steppedMillis, SettingsVersion: d.settingsVersion,
		})
	}
	s.outcomes.checkpoint()
	s.unfinished.checkpoint()
	s.store.Set([]byte{prefixHeader}, Encode(header))
}

// apply runs a committed batch and reports each command's result, in order.
func (s *shard) apply(term uint64, batch *pb.Batch, report func(command int, r result)) {
	requireFormat(batch.Format)
	s.term, s.nowMillis, s.clockMillis = term, batch.NowMillis, batch.ClockMillis
	for i, command := range batch.Commands {
		switch {
		case batch.Format == formatV1:
			s.applyFormat1(command)
		case s.format == formatV1:
			s.leaveFormat1(command.GetConfigure())
			report(i, result{})
		default:
			report(i, s.applyCommand(command))
		}
	}
}

func (s *shard) applyCommand(command *pb.Command) (r result) {
	switch command := command.Kind.(type) {
	case *pb.Command_Decide:
		r = s.decide(command.Decide)
	case *pb.Command_Stored:
		s.unfinished.markStored(command.Stored)
	case *pb.Command_End:
		r.record = s.end(command.End)
	case *pb.Command_Hold:
		r = s.hold(command.Hold, (*budget.Book).Hold)
	case *pb.Command_Resolve:
		s.resolve(idOf(command.Resolve.Attempt), command.Resolve.Committed)
	case *pb.Command_Fence:
		r.outcome = s.fence(idOf(command.Fence))
	case *pb.Command_List:
		r.listing = s.list(command.List)
	case *pb.Command_Listed:
		s.markListed(command.Listed)
	case *pb.Command_Configure:
		if command.Configure.CatalogVersion > s.catalogVersion {
			s.configure(command.Configure)
		}
	case *pb.Command_Recover:
		r = s.recoverCharges(command.Recover)
	case *pb.Command_Forwarded:
		s.markForwarded(command.Forwarded)
	case *pb.Command_Unlock:
		s.unlock(command.Unlock)
	default:
		panic("ledger: a command is from a later version of Ration; upgrade this node")
	}
	return r
}

func (s *shard) unlock(unlock *pb.Unlock) {
	if d := s.datasets[unlock.Dataset]; d != nil && d.book.Unlock(unlock.Step) {
		d.steppedMillis = unlock.SteppedMillis
	}
}
