package account

import (
	"context"
	"errors"
	"iter"
	"slices"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/server/shardrpc"
)

// chargesPerRecovery bounds one log entry, as each charge brings its job's request.
const chargesPerRecovery = 16

var errNotRecovered = errors.New("the shard cannot take the lost charges yet")

// Recover logs again the charges that a replica's kept state has and its shard lacks. It
// may be repeated. It reports whether the two charge logs differ, which stays so afterwards.
func (s *Service) Recover(ctx context.Context, shard int, kept ledger.Kept) (differ bool, err error) {
	for _, id := range kept.Datasets() {
		datasets := s.catalog.View().Datasets()
		i := slices.IndexFunc(datasets, func(d *catalog.Dataset) bool { return d.ID == id })
		if i < 0 {
			return false, errCatalogBehind
		}
		differs, err := s.recoverDataset(ctx, shard, datasets[i], kept)
		if err != nil {
			return false, err
		}
		differ = differ || differs
	}
	return differ, nil
}

func (s *Service) recoverDataset(
	ctx context.Context, shard int, dataset *catalog.Dataset, kept ledger.Kept,
) (bool, error) {
	noDays := readOf(dataset, day.Range{First: 1}, pb.Freshness_FRESHNESS_CURRENT)
	heads, err := s.shards.CallEach(ctx, []int{shard}, shardrpc.Required, readRequest(noDays))
	if err != nil {
		return false, err
	}
	length := heads[0].Head.GetCharges()
	lost, differ, err := missingFrom(s.chargeLog(ctx, s.catalog.View(), dataset, shard, length), kept.Charges(dataset.ID))
	if err != nil {
		return false, err
	}
	for charges := range slices.Chunk(lost, chargesPerRecovery) {
		recovery := &pb.Recover{Dataset: dataset.ID, Compared: length}
		for _, charge := range charges {
			recovery.Charges = append(recovery.Charges, kept.Lost(charge))
		}
		request := &pb.Request{Kind: &pb.Request_Recover{Recover: recovery}}
		reply, callErr := s.shards.Call(ctx, shard, shardrpc.Required, request)
		if callErr != nil {
			return false, callErr
		}
		if reply.Status != pb.Status_STATUS_OK {
			err = errNotRecovered // and the other charges need not wait for these
		}
	}
	return differ, err
}

// missingFrom returns the kept charges that the present log lacks. differ is false if the
// present log begins with all of them. Only what follows the shared start is held in memory.
func missingFrom(present iter.Seq2[ledger.Charge, error], kept iter.Seq[ledger.Charge]) (
	lost []ledger.Charge, differ bool, err error,
) {
	nextPresent, stop := iter.Pull2(present)
	defer stop()
	found := map[string]bool{}
	for charge := range kept {
		if len(lost) == 0 {
			other, err, ok := nextPresent()
			if err != nil {
				return nil, false, err
			}
			if ok && other.Millis == charge.Millis && other.Identity() == charge.Identity() {
				continue
			}
			found[other.Identity()] = ok
		}
		lost = append(lost, charge)
	}
	if len(lost) == 0 {
		return nil, false, nil
	}
	for other, err, ok := nextPresent(); ok; other, err, ok = nextPresent() {
		if err != nil {
			return nil, false, err
		}
		found[other.Identity()] = true
	}
	return slices.DeleteFunc(lost, func(charge ledger.Charge) bool { return found[charge.Identity()] }), true, nil
}
