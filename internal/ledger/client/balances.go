package client

import (
	"context"
	"slices"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
)

// readOf asks for a dataset's balances as of at least the last change to it
// that this node knows of.
func readOf(dataset *catalog.Dataset, days day.Range, freshness pb.Freshness) *pb.Read {
	version := dataset.SettingsVersion
	if n := len(dataset.Loads); n > 0 {
		version = max(version, dataset.Loads[n-1].Version)
	}
	if n := len(dataset.EarlyUnlocks); n > 0 {
		version = max(version, dataset.EarlyUnlocks[n-1].Version)
	}
	return &pb.Read{Dataset: dataset.ID, First: int32(days.First), Last: int32(days.Last), Freshness: freshness, CatalogVersion: version}
}

func readRequest(read *pb.Read) *pb.Request { return &pb.Request{Kind: &pb.Request_Read{Read: read}} }

func assemble(replies []*pb.Reply) *budget.Book {
	snapshots := make([]*budget.Snapshot, len(replies))
	for i, reply := range replies {
		snapshots[i] = reply.GetSnapshot()
	}
	return budget.Assemble(snapshots...)
}

// ShowsCounters reports whether quotes and offers may go by the counters of slices. The room on a slice tells how
// much others have asked about it, and a steward who restricts reuse wants analysts' interests kept from each other.
func ShowsCounters(dataset *catalog.Dataset) bool {
	return dataset.Settings.GetReuse() == budget.Reuse_REUSE_ANYONE
}

// readBook joins the shards' balances for days, with one user's spend. After an
// error the book has the days of the shards that answered.
func (c *Client) readBook(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, read *pb.Read, patience patience) (*budget.Book, []*pb.Reply, error) {
	read.Analysts = []uint32{user.ID}
	if !ShowsCounters(dataset) {
		read.Columns = nil
	}
	request := readRequest(read)
	request.Bearer = bearerOf(user)
	replies, err := c.caller.askEach(ctx, ledger.ShardsOf(ledger.Days(read.First, read.Last), c.Shards()), patience, request)
	return assemble(replies), replies, err
}

// Prospect is what would become of a request now.
type Prospect struct {
	// Reusable says that a draw would answer it, whatever the Verdict, provided that
	// Stored is nil or can be read.
	Reusable bool
	Stored   *StoredAnswer
	// Whole, if it is not Reusable, is a draw that its answer can be an excerpt of.
	Whole *Draw
	// Coarser and CoarserWholes have the scales of all that its first search and its Wholes could find.
	Coarser, CoarserWholes []privacy.Scales
	// Verdict says why it could not be charged, or is nil.
	Verdict *budget.Verdict
	// Open is how many times its cost its days would take from its analyst.
	Open int
	// Available is the largest cost that its days would take from its analyst, on its slice.
	Available privacy.Rho
	// Share is the equal share that each of its days can give its analyst.
	Share privacy.Rho
}

// Share returns Prospect.Share for a user's claim, as of a moment ago.
func (c *Client) Share(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, claim budget.Claim) (privacy.Rho, error) {
	book, _, err := c.readBook(ctx, user, dataset, readOf(dataset, claim.Days, pb.Freshness_FRESHNESS_LOOSE), required)
	if err != nil {
		return 0, err
	}
	return book.ShareOn(claim.Analyst, claim.Days), nil
}

// Check says what would become of a user's request, and changes nothing.
func (c *Client) Check(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, request *Request) (Prospect, error) {
	return c.check(ctx, user, dataset, request, request.Claim)
}

// CheckLastDay is Check for only the last of the request's days, and for a wide charge its two neighbours.
// It asks the home and at most one more shard, and finds the same free answers.
func (c *Client) CheckLastDay(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, request *Request) (Prospect, error) {
	claim, last := request.Claim, request.Claim.Days.Last
	if claim.Days.First = last; claim.IsWide() {
		claim.Wide.Days = day.Range{First: last - 1, Last: last + 1}
	}
	return c.check(ctx, user, dataset, request, claim)
}

func (c *Client) check(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, request *Request, claim budget.Claim) (Prospect, error) {
	read := readOf(dataset, claim.Charged(), pb.Freshness_FRESHNESS_LOOSE)
	read.Columns, read.Queue = budget.Outlines(claim), true
	if request.Reuse && request.Fingerprint != nil {
		read.Reuse = request.message(user)
	}
	book, replies, err := c.readBook(ctx, user, dataset, read, required)
	if err != nil {
		return Prospect{}, err
	}
	book.UnlockForArrival(claim.Charged())
	prospect := Prospect{Verdict: book.Check(claim), Open: book.HowMany(claim), Available: book.LargestCost(claim), Share: book.ShareOn(claim.Analyst, claim.Days)}
	for _, reply := range replies {
		pb.NoteDoubt(prospect.Verdict, dataset.ID, reply.GetHolds())
		prospect.Reusable = prospect.Reusable || reply.GetReusable() != nil
		if reply.GetReusable().GetAnswerSha256() != nil {
			prospect.Stored = storedIn(reply.Reusable)
		}
		if reply.GetOriginal() != nil {
			prospect.Whole = wholeIn(reply)
		}
		for _, scales := range reply.GetCoarser() {
			prospect.Coarser = append(prospect.Coarser, scales.Value())
		}
		for _, scales := range reply.GetCoarserWholes() {
			prospect.CoarserWholes = append(prospect.CoarserWholes, scales.Value())
		}
	}
	return prospect, nil
}

// Settled returns the balances of days, with one user's spend. They include the charge of
// every answer released before the call.
func (c *Client) Settled(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, days day.Range) (*budget.Book, error) {
	book, _, err := c.readBook(ctx, user, dataset, readOf(dataset, days, pb.Freshness_FRESHNESS_SETTLED), required)
	return book, err
}

// Glance returns the balances of all days that can be charged, with one user's spend and some columns' counters, as far as the
// shards that answer before ctx ends can tell.
func (c *Client) Glance(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, columns []*budget.Outline) *budget.Book {
	read := readOf(dataset, dataset.ChargeableBy(dataset.LoadedDays()), pb.Freshness_FRESHNESS_LOOSE)
	read.Columns = columns
	book, _, _ := c.readBook(ctx, user, dataset, read, optional)
	return book
}

// settle waits until the shards of some days have the charge of every answer released before the call, and returns their balances.
func (c *Client) settle(ctx context.Context, dataset *catalog.Dataset, days day.Range) ([]*pb.Reply, error) {
	return c.caller.askEach(ctx, ledger.ShardsOf(days, c.Shards()), required, readRequest(readOf(dataset, days, pb.Freshness_FRESHNESS_SETTLED)))
}

// A read of at most analystsPerRead, with spendsPerRead days between them on one
// shard, takes about a millisecond of its leader's time.
const analystsPerRead, spendsPerRead = 256, 256 << 10

// Usage is what one analyst has spent on a range.
type Usage struct {
	Largest privacy.Rho // on one day
	Total   float64     // in rho
	Days    int         // with any spend
}

// Usage returns the spend of those analysts who have any, by their IDs. It includes the
// charge of every answer released before the call.
func (c *Client) Usage(ctx context.Context, dataset *catalog.Dataset, days day.Range, analysts []uint32) (map[uint32]Usage, error) {
	shards := ledger.ShardsOf(days, c.Shards())
	if _, err := c.settle(ctx, dataset, days); err != nil {
		return nil, err
	}
	sums := map[uint32]Usage{}
	perRead := min(analystsPerRead, 1+spendsPerRead*len(shards)/max(1, days.Len()))
	for page := range slices.Chunk(analysts, perRead) {
		read := &pb.ReadUsage{Dataset: dataset.ID, First: int32(days.First), Last: int32(days.Last), Analysts: page}
		replies, err := c.caller.askEach(ctx, shards, required, &pb.Request{Kind: &pb.Request_Usage{Usage: read}})
		if err != nil {
			return nil, err
		}
		for _, reply := range replies {
			for _, part := range reply.Usage {
				sum := sums[part.Analyst]
				sums[part.Analyst] = Usage{max(sum.Largest, privacy.Rho(part.Largest)), sum.Total + part.Total, sum.Days + int(part.Days)}
			}
		}
	}
	return sums, nil
}

// Hold is budget that a shard has set aside for an attempt. Its Charge is what the attempt would log.
type Hold struct {
	Shard   int
	Dataset uint32
	ledger.Charge
}

// HoldsInDoubt lists the holds whose home cannot be asked how their attempt ended, and the
// shards that did not say.
func (c *Client) HoldsInDoubt(ctx context.Context) (holds []Hold, unreachable []int) {
	replies, _ := c.caller.askEach(ctx, c.everyShard(), optional, readRequest(&pb.Read{}))
	for shard, reply := range replies {
		if reply == nil {
			unreachable = append(unreachable, shard)
		}
		for _, hold := range reply.GetHolds() {
			holds = append(holds, Hold{shard, hold.Claim.Dataset, hold.Charge()})
		}
	}
	return holds, unreachable
}
