package account

import (
	"context"
	"crypto/ed25519"
	"io"
	"iter"
	"net/http"
	"time"

	"ration/internal/apitypes"
	"ration/internal/audit"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/privacy"
	"ration/internal/server/shardrpc"
	"ration/internal/server/shardrpc/shardcore"
)

// everyDay also covers the days that are loaded while an export is read.
var everyDay = day.Range{First: day.Date(0, 1, 1), Last: day.Date(9999, 12, 31)}

var errCatalogBehind = apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeStale,
	"This node's copy of the catalog is behind the ledger. Export again, through another node if you can.")

// Export writes a dataset's signed audit export. It writes nothing until every
// shard has answered. Package audit says why they are read twice.
func (s *Service) Export(ctx context.Context, dataset *catalog.Dataset, w io.Writer) error {
	export := audit.Export{Dataset: dataset.Schema.Name, Taken: time.Now()}
	before, err := s.shards.CallEach(ctx, s.shards.All(), shardrpc.Required, readRequest(readOf(dataset, day.Range{First: 1}, pb.Freshness_FRESHNESS_CURRENT)))
	if err != nil {
		return err
	}
	read := readOf(dataset, everyDay, pb.Freshness_FRESHNESS_SETTLED)
	read.ListHolds = true
	states, err := s.shards.CallEach(ctx, s.shards.All(), shardrpc.Required, readRequest(read))
	if err != nil {
		return err
	}

	s.catalog.Refresh(ctx)
	// The export must have every key that signs for its charges.
	catchingUp, cancel := context.WithTimeout(ctx, shardrpc.Required.Total)
	defer cancel()
	for _, state := range states {
		if s.catalog.Await(catchingUp, state.CatalogVersion) != nil {
			return errCatalogBehind
		}
	}
	view := s.catalog.View()
	export.Changes = s.catalog.Changes(0)
	for index, state := range states {
		shard := audit.Shard{
			Settled: before[index].Head.Charges, Charges: state.Head.Charges, Chain: state.Head.Chain,
			Log: s.chargeLog(ctx, view, dataset, index, state.Head.Charges), Blocks: budget.Assemble(state.Snapshot).Blocks(everyDay),
		}
		for _, block := range shard.Blocks {
			if block.Version > view.Version {
				return errCatalogBehind
			}
		}
		for _, hold := range state.Holds {
			claim, attempt := hold.Claim, hold.Attempt
			if view.User(claim.Analyst) == nil {
				return errCatalogBehind
			}
			shard.Holds = append(shard.Holds, ledger.Charge{
				Millis: hold.SinceMillis, Analyst: claim.Analyst, Days: ledger.Days(claim.First, claim.Last), Cost: privacy.Rho(claim.Cost),
				Home: attempt.Home, Term: attempt.Term, Sequence: attempt.Sequence,
			})
		}
		export.Shards = append(export.Shards, shard)
	}
	export.FirstKey = s.catalog.ReceiptKey(0).Public().(ed25519.PublicKey)
	return export.Write(w, s.catalog.ReceiptKey(uint64(len(export.Changes))))
}

// chargeLog yields the first length charges of a shard, a few pages at a time.
func (s *Service) chargeLog(ctx context.Context, view *catalog.View, dataset *catalog.Dataset, shard int, length uint64) iter.Seq2[ledger.Charge, error] {
	return func(yield func(ledger.Charge, error) bool) {
		for done := uint64(0); done < length; {
			charges, err := s.chargesAfter(ctx, dataset, shard, done)
			if err != nil {
				yield(ledger.Charge{}, err)
				return
			}
			for _, charge := range charges[:min(uint64(len(charges)), length-done)] {
				if view.User(charge.Analyst) == nil {
					err = errCatalogBehind
				}
				if done++; !yield(charge, err) || err != nil {
					return
				}
			}
		}
	}
}

// chargesAfter returns at least one of the charges after the first done. A
// deposed leader may lack them, and is asked until its successor is found.
func (s *Service) chargesAfter(ctx context.Context, dataset *catalog.Dataset, shard int, done uint64) ([]ledger.Charge, error) {
	request := &pb.Request{Kind: &pb.Request_Charges{Charges: &pb.ReadCharges{Dataset: dataset.ID, Page: done / ledger.ChargesPerPage}}}
	for deadline := time.Now().Add(shardrpc.Required.Total); time.Now().Before(deadline); time.Sleep(shardrpc.Required.Resend) {
		reply, err := s.shards.Call(ctx, shard, shardrpc.Required, request)
		if err != nil {
			return nil, err
		}
		charges := make([]ledger.Charge, 0, len(reply.Pages)*ledger.ChargesPerPage)
		for _, page := range reply.Pages {
			decoded, err := ledger.DecodeCharges(page)
			if err != nil {
				return nil, err
			}
			charges = append(charges, decoded...)
		}
		if had := int(done % ledger.ChargesPerPage); len(charges) > had {
			return charges[had:], nil
		}
	}
	return nil, shardcore.ErrNoMajority(shard)
}
