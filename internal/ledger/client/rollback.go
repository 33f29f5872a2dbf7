package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"

	"ration/internal/catalog"
	"ration/internal/kv"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/ledger/state"
)

// chargesPerRecovery bounds one log entry, as each charge brings its job's request.
const chargesPerRecovery = 16

var errNotRecovered = errors.New("the shard cannot take the lost charges yet")

// Recover logs again the charges that a replica's kept state has and its shard lacks. It
// may be repeated. It reports whether the two charge logs differ, which stays so afterwards.
func (c *Client) Recover(ctx context.Context, shard int, store kv.Store) (differ bool, err error) {
	kept := state.OpenKept(store)
	for _, id := range kept.Datasets() {
		dataset := c.host.View().DatasetByID(id)
		if dataset == nil {
			return false, ErrBehind
		}
		differs, err := c.recoverDataset(ctx, shard, dataset, kept)
		if err != nil {
			return false, err
		}
		differ = differ || differs
	}
	return differ, nil
}

// HashKept names a kept state by its charges.
func HashKept(store kv.Store) []byte {
	kept, hash := state.OpenKept(store), sha256.New()
	for _, id := range kept.Datasets() {
		for charge := range kept.Charges(id) {
			fmt.Fprint(hash, id, charge.Identity())
		}
	}
	return hash.Sum(nil)
}

func (c *Client) recoverDataset(
	ctx context.Context, shard int, dataset *catalog.Dataset, kept state.Kept,
) (bool, error) {
	head, err := c.caller.ask(ctx, shard, required, headRequest(dataset))
	if err != nil {
		return false, err
	}
	length := head.Head.GetCharges()
	lost, differ, err := missingFrom(c.Charges(ctx, dataset, shard, length), kept.Charges(dataset.ID))
	if err != nil {
		return false, err
	}
	for charges := range slices.Chunk(lost, chargesPerRecovery) {
		recovery := &pb.Recover{Dataset: dataset.ID, Compared: length}
		for _, charge := range charges {
			recovered := kept.Lost(charge)
			if c.host.View().Forks.IsShared(charge.Analyst) {
				recovered.Record = nil // the job may be that of the user who was lost
			}
			recovery.Charges = append(recovery.Charges, recovered)
		}
		request := &pb.Request{Kind: &pb.Request_Recover{Recover: recovery}}
		reply, callErr := c.caller.ask(ctx, shard, required, request)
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
