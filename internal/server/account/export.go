package account

import (
	"context"
	"crypto/ed25519"
	"io"
	"iter"
	"net/http"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/audit"
	"ration/internal/catalog"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
)

// catalogPatience bounds the wait for a version of the catalog that a shard has.
const catalogPatience = 10 * time.Second

var errCatalogBehind = apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeStale,
	"This node's copy of the catalog is behind the ledger. Try again, through another node if you can.")

// Export writes a dataset's signed audit export. It writes nothing until every shard
// that may have a day of the dataset has answered. A partial export marks the silent ones absent instead.
func (s *Service) Export(ctx context.Context, dataset *catalog.Dataset, partial bool, w io.Writer) error {
	export := audit.Export{Dataset: dataset.Schema.Name, Taken: time.Now()}
	states := s.States(ctx, dataset)

	s.catalog.Refresh(ctx)
	// The export must have every key that signs for its charges.
	catchingUp, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	for _, state := range states {
		if s.catalog.Await(catchingUp, state.CatalogVersion) != nil {
			return errCatalogBehind
		}
	}
	// A silent shard's first load may be what this node's copy of the catalog lacks.
	anySilent := slices.ContainsFunc(states, func(state client.ShardState) bool { return state.Err != nil })
	export.CatalogUnconfirmed = s.catalog.Recheck(ctx, "load") != nil
	mayLackLoads := anySilent && export.CatalogUnconfirmed
	view := s.catalog.View()
	if view.DatasetByID(dataset.ID).IsDeleted() {
		return apitypes.Errorf(http.StatusNotFound, catalog.CodeUnknownDataset, "the dataset %s was deleted during its export", export.Dataset)
	}
	export.IsLostUser = view.IsLostUser
	export.Changes, export.HasShare = s.catalog.Changes(view.Version), view.DatasetByID(dataset.ID).Schema.Unit.PatientShare > 0
	for index, state := range states {
		if state.Err != nil {
			absent := mayLackLoads || hasDaysOn(view, dataset.ID, index)
			if absent && !partial || ctx.Err() != nil {
				return state.Err
			}
			export.Shards = append(export.Shards, audit.Empty(absent))
			continue
		}
		shard := audit.Shard{
			Settled: state.Settled, Charges: state.Head.Charges, Chain: state.Head.Chain, Restores: state.Restores, ExactRestores: state.ExactRestores,
			Log: ofKnownUsers(view, s.Charges(ctx, dataset, index, state.Head.Charges)), Blocks: state.Blocks, Holds: state.Holds,
		}
		for _, block := range shard.Blocks {
			if block.Version > view.Version {
				return errCatalogBehind
			}
		}
		for _, hold := range state.Holds {
			if view.User(hold.Analyst) == nil {
				return errCatalogBehind
			}
		}
		export.Shards = append(export.Shards, shard)
	}
	export.FirstKey = s.catalog.ReceiptKey(0).Public().(ed25519.PublicKey)
	return export.Write(w, s.catalog.ReceiptKey(view.Version))
}

// hasDaysOn reports whether any of a shard's days was ever loaded into a dataset, or may have a wide charge.
func hasDaysOn(view *catalog.View, datasetID uint32, shard int) bool {
	dataset := view.DatasetByID(datasetID)
	return dataset == nil || slices.ContainsFunc(dataset.Spans(), func(span catalog.Span) bool {
		return slices.Contains(ledger.ShardsOf(dataset.ChargeableBy(span.Days), view.Shards), shard)
	})
}

// ofKnownUsers fails at a charge whose analyst the export could not name.
func ofKnownUsers(view *catalog.View, charges iter.Seq2[ledger.Charge, error]) iter.Seq2[ledger.Charge, error] {
	return func(yield func(ledger.Charge, error) bool) {
		for charge, err := range charges {
			if err == nil && view.User(charge.Analyst) == nil {
				err = errCatalogBehind
			}
			if !yield(charge, err) || err != nil {
				return
			}
		}
	}
}
