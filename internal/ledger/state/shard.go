// Package state is all that a ledger shard replicates, and the one function that changes
// it. The leader reads it through the methods in view.go, and can write only by proposing.
package state

import (
	"fmt"
	"maps"
	"slices"

	"ration/internal/budget"
	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/scheduler"
	"ration/internal/privacy"
	"ration/internal/shipping"
)

// Shard is the replicated state. It changes only in apply, the same way on
// every replica. What grows with history is in the store; the rest is here.
type Shard struct {
	common
	catalogCopy
	vaultTerms
	jobTable
	reuseIndex
	idIndex
	unvaultedAnswers

	holds    map[pb.AttemptID]*pb.Hold
	outcomes outcomes
	answers  *answerList
	forwards map[string]*pb.Forward // by key
	epoch    shipping.Epoch
	// intactEpochs are the earlier epochs that ended in a lossless restore. This log has every commit that they told anybody of.
	intactEpochs []uint64

	decoded decoded
}

// decoded is where the two commands that every job has are decoded, so that they leave no
// garbage. The next command overwrites it, so nothing may keep a pointer into it.
type decoded struct {
	job  pb.Job
	draw pb.Draw
	head pb.Head
	key  pb.JobKey
}

// Dataset is a shard's part of one dataset.
type Dataset struct {
	book            *budget.Book
	charges         chargeLog
	steppedMillis   int64
	settingsVersion uint64
	erasures        *pb.Erasures  // as in a DatasetChange
	isClosed        bool          // as in a DatasetChange
	forfeits        []*pb.Forfeit // likewise
	shapesPaid      uint64        // as in the DatasetHeader
	shapesFee       uint32        // likewise
	restores        []uint64      // as in the DatasetHeader
	exactRestores   []uint32
	loads           loadVersions
	sharedUses      map[uint64]uint64 // see SharedUses
	// demand is advice for unlocking. It is not stored, and nothing here reads it.
	demand scheduler.Demand
}

// Result is what applying one command tells the leader that proposed it.
type Result struct {
	Status  pb.Status
	Record  []byte // the job's encoded Record, if it has one and this command did not charge it
	Outcome pb.Outcome
	Charged *UnfinishedJob // only if this command charged the job
	Verdict *budget.Verdict
	Number  uint64 // of a computation
}

// common is what every part of a Shard may read. Only the Shard itself moves its format and its clocks.
type common struct {
	index, shards int
	store         kv.Store

	format         uint32
	readableFormat uint32 // by every node

	// Of the entry being applied.
	term        uint64
	nowMillis   int64
	clockMillis int64
}

// Open returns the state that the last savepoint left in store. Nothing that is
// replicated depends on random.
func Open(index, shards int, store kv.Store, random func([]byte)) *Shard {
	s := &Shard{
		common:      common{index: index, shards: shards, store: store, format: FormatV1},
		catalogCopy: catalogCopy{revocations: openRevocations(store), datasets: map[uint32]*Dataset{}},
		outcomes:    newOutcomes(store, uint32(index)),
		jobTable:    jobTable{waiting: openWaitingJobs(store), records: openRecords(store, random)},
		reuseIndex:  reuseIndex{offers: offers{}},
		idIndex:     idIndex{unlisted: map[int]int{}},
		holds:       map[pb.AttemptID]*pb.Hold{},
		forwards:    openForwards(store),
	}
	s.linkParts()
	header := pb.Decode[pb.Header](store.Get([]byte{prefixHeader}))
	s.listings, s.unfinished = newListings(s.records), openUnfinishedJobs(s.records)
	s.answers = openAnswerList(s.records)
	s.arrivals = openArrivals(store, index, shards, header)
	s.unvaulted = pb.Decode[pb.Unvaulted](store.Get([]byte{prefixUnvaulted}))
	if header == nil {
		return s
	}
	requireFormat(header.Format)
	s.format, s.clockMillis, s.fork = header.Format, header.ClockMillis, header.Fork
	s.catalogVersion, s.waiting.tickets, s.listings.old = header.CatalogVersion, header.Tickets, header.Listings
	s.oldUntold, s.readableFormat, s.meanings, s.release = header.OldUntold, header.ReadableFormat, header.Meanings, header.Release
	s.relisting, s.intactEpochs, s.shippedEdition = header.Relisting, header.IntactEpochs, header.ShippedEdition
	s.allowance, s.edition, s.epoch, s.epochs = header.Allowance, header.Edition, shipping.Epoch(header.Epoch), header.Epochs
	for _, stored := range header.Datasets {
		d := s.addDataset(stored.Id, stored.Cap, stored.Head)
		d.steppedMillis, d.settingsVersion, d.loads = stored.SteppedMillis, stored.SettingsVersion, openLoads(store, stored.Id)
		d.isClosed, d.forfeits, d.shapesPaid, d.erasures = stored.Closed, stored.Forfeits, stored.ShapesPaid, stored.Erasures
		d.shapesFee = stored.ShapesFee
		d.restores, d.exactRestores = stored.Restores, stored.ExactRestores
		for _, use := range stored.SharedUses {
			d.sharedUses[use.Key] = use.Jobs
		}
		prefix := numberedKey(prefixBook, stored.Id)
		for key, value := range store.Range(prefix, numberedKey(prefixBook, stored.Id+1)) {
			if err := d.book.Restore(key[len(prefix):], value); err != nil {
				panic(fmt.Sprintf("ledger: shard %d: %v", index, err))
			}
		}
	}
	s.setCrowding(header.Crowding)
	for _, waiter := range s.waiting.queue {
		s.countInBook(waiter)
	}
	for _, hold := range header.Holds {
		s.holds[hold.Attempt.ID()] = hold
	}
	for _, value := range store.Range([]byte{prefixUnlisted}, []byte{prefixUnlisted + 1}) {
		s.unlisted[ledger.IndexShard(pb.Decode[pb.Listing](value).Analyst, shards)]++
	}
	return s
}

func requireFormat(format uint32) {
	if format < FormatV1 || format > NewestFormat {
		panic(fmt.Sprintf("ledger: format %d is from a later version of Ration; upgrade this node", format))
	}
}

func (s *Shard) addDataset(id uint32, limit int64, head *pb.Head) *Dataset {
	s.datasets[id] = &Dataset{
		book: budget.NewBook(privacy.Rho(limit), s.index, s.shards), charges: openChargeLog(s.store, id, head), sharedUses: map[uint64]uint64{},
	}
	if allowance, attached := s.Allowance(); attached {
		s.datasets[id].book.UseVault(allowance)
	}
	return s.datasets[id]
}

// DatasetIDs lists the datasets in order.
func (c *catalogCopy) DatasetIDs() []uint32 { return slices.Sorted(maps.Keys(c.datasets)) }

// Savepoint writes to the store all state that is only in memory.
func (s *Shard) Savepoint() {
	header := &pb.Header{
		Format: s.format, ReadableFormat: s.readableFormat, CatalogVersion: s.catalogVersion, ClockMillis: s.clockMillis, Fork: s.fork,
		Tickets: s.waiting.tickets, Listings: s.listings.old, Holds: s.OpenHolds(), Meanings: s.meanings, Release: s.release,
		Untold: s.arrivals.untold, ToldBytes: s.arrivals.toldBytes, Arrivals: s.arrivals.unlocked, OldUntold: s.oldUntold,
		Allowance: s.allowance, Edition: s.edition, Epoch: uint64(s.epoch), Epochs: s.epochs, Relisting: s.relisting, Crowding: s.crowding,
		IntactEpochs: s.intactEpochs, ShippedEdition: s.shippedEdition,
	}
	for _, id := range s.DatasetIDs() {
		d := s.datasets[id]
		if s.isPast060() {
			d.book.Compact()
		}
		d.book.Savepoint(func(key, value []byte) {
			if key = append(numberedKey(prefixBook, id), key...); value == nil {
				s.store.Delete(key)
			} else {
				s.store.Set(key, value)
			}
		})
		d.charges.savepoint()
		header.Datasets = append(header.Datasets, &pb.DatasetHeader{
			Id: id, Cap: int64(d.book.Cap()), Head: d.charges.head(),
			SteppedMillis: d.steppedMillis, SettingsVersion: d.settingsVersion, Restores: d.restores, ExactRestores: d.exactRestores, SharedUses: d.SharedUses(), Closed: d.isClosed,
			Forfeits: d.forfeits, ShapesPaid: d.shapesPaid, ShapesFee: d.shapesFee, Erasures: d.erasures,
		})
	}
	s.outcomes.savepoint()
	s.unfinished.savepoint()
	s.listings.savepoint()
	s.arrivals.savepoint()
	s.records.archive.Savepoint()
	s.savepointAnswerList()
	s.store.Set([]byte{prefixHeader}, pb.Encode(header))
}

// Apply runs a committed batch and reports each command's result, in order.
func (s *Shard) Apply(term uint64, batch *pb.Batch, report func(command int, r Result)) {
	requireFormat(batch.Format)
	s.term, s.nowMillis, s.clockMillis = term, batch.NowMillis, batch.ClockMillis
	for i, command := range batch.Commands {
		if s.format < FormatV3 && batch.Format >= FormatV3 {
			s.noteOldIDs()
		}
		switch {
		case batch.Format == FormatV1:
			s.applyFormat1(pb.Decode[pb.Command](command))
		case s.format == FormatV1:
			s.leaveFormat1(pb.Decode[pb.Command](command).GetConfigure())
			report(i, Result{})
		default:
			s.format = batch.Format
			report(i, s.applyEncoded(command))
		}
	}
}

func (s *Shard) applyEncoded(command []byte) Result {
	s.decoded = decoded{}
	if encoded := pb.DecideIn(command); encoded != nil {
		decide := pb.Decide{Job: &s.decoded.job}
		pb.Must(decide.UnmarshalVTUnsafe(encoded))
		return s.decide(&decide)
	}
	if encoded := pb.StoredIn(command); encoded != nil {
		stored := pb.Stored{Job: &s.decoded.key}
		pb.Must(stored.UnmarshalVTUnsafe(encoded))
		s.markStored(&stored)
		return Result{}
	}
	return s.applyCommand(pb.Decode[pb.Command](command))
}

func (s *Shard) applyCommand(command *pb.Command) (r Result) {
	switch command := command.Kind.(type) {
	case *pb.Command_End:
		r.Record = s.end(command.End)
	case *pb.Command_Hold:
		r = s.hold(command.Hold, (*budget.Book).Hold)
	case *pb.Command_Resolve:
		s.resolve(command.Resolve.Attempt.ID(), command.Resolve.Committed)
	case *pb.Command_Fence:
		r.Outcome = s.fence(command.Fence.ID())
	case *pb.Command_Heed:
		s.heed(command.Heed)
	case *pb.Command_List:
		r.Status = s.list(command.List)
	case *pb.Command_Listed:
		s.markListed(command.Listed)
	case *pb.Command_Learn:
		r.Status = s.learn(pb.Decode[pb.Listings](command.Learn))
	case *pb.Command_Told:
		s.markTold(command.Told)
	case *pb.Command_Configure:
		if command.Configure.CatalogVersion > s.catalogVersion {
			s.configure(command.Configure)
		}
	case *pb.Command_Recover:
		r = s.recoverCharges(command.Recover)
	case *pb.Command_Forwarded:
		s.markForwarded(command.Forwarded)
	case *pb.Command_Vaulted:
		s.markVaulted(command.Vaulted)
	case *pb.Command_NumberComputation:
		r.Number = s.numberComputation(command.NumberComputation.Key())
	case *pb.Command_Shipped:
		s.markShipped(command.Shipped)
	case *pb.Command_Crowding:
		s.setCrowding(command.Crowding)
	case *pb.Command_Unlock:
		s.unlock(command.Unlock)
	default:
		panic("ledger: a command is from a later version of Ration; upgrade this node")
	}
	return r
}

func (c *catalogCopy) unlock(unlock *pb.Unlock) {
	if d := c.datasets[unlock.Dataset]; d != nil && d.book.Unlock(unlock.Step) {
		d.steppedMillis = unlock.SteppedMillis
	}
}

// linkParts gives each part the earlier ones that it uses. None has the Shard itself, which must not be copied afterwards.
func (s *Shard) linkParts() {
	s.catalogCopy.common = &s.common
	s.vaultTerms.common, s.vaultTerms.catalogCopy = &s.common, &s.catalogCopy
	s.jobTable.common, s.jobTable.catalogCopy = &s.common, &s.catalogCopy
	s.reuseIndex.common, s.reuseIndex.catalogCopy, s.reuseIndex.jobTable = &s.common, &s.catalogCopy, &s.jobTable
	s.idIndex.common, s.idIndex.catalogCopy, s.idIndex.jobTable = &s.common, &s.catalogCopy, &s.jobTable
	s.unvaultedAnswers.common, s.unvaultedAnswers.catalogCopy, s.unvaultedAnswers.jobTable = &s.common, &s.catalogCopy, &s.jobTable
}
