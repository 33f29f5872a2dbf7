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
	"ration/internal/shipping"
)

// chargesPerRecovery bounds one log entry, as each charge brings its job's request.
const chargesPerRecovery = 16

var errNotRecovered = errors.New("the shard cannot take the lost charges yet")

// A fork is where the charges of one dataset in a kept state part from those of its shard.
type fork struct {
	dataset *catalog.Dataset
	// shared counts the charges that both logs begin with, and present all of the shard's.
	shared, present uint64
	// rest are the kept state's other charges, and its holds. gated is as in Kept.Gated.
	rest  []ledger.Charge
	gated []bool
	// found has the identities of the shard's other charges, and held those of its holds.
	found, held map[string]bool
}

// Recover logs again the charges that a replica's kept state has and its shard lacks, unless they were never released. It
// may be repeated. It reports whether the shard had lost any that may have been, which stays so afterwards.
func (c *Client) Recover(ctx context.Context, shard int, store kv.Store) (differ bool, err error) {
	kept := state.OpenKept(shard, c.Shards(), store)
	var forks []*fork
	for _, id := range kept.Datasets() {
		f, err := c.findFork(ctx, shard, id, kept)
		if err != nil {
			return false, err
		}
		forks = append(forks, f)
	}
	isVaultWhole, discards := c.hasVaultKeptAll(kept, forks), false
	for _, f := range forks {
		var lost []*pb.LostCharge
		for i, charge := range f.rest {
			isLacking, recovered := !f.found[charge.Identity()], c.lostCharge(kept, charge, f.gated[i])
			// Another home's commit was shipped there, so it counts unless the shard has it, or will get it for its hold.
			isCommit := charge.ID == "" && !recovered.Held
			if isVaultWhole && f.gated[i] && (!isCommit || !isLacking || f.held[charge.Identity()]) {
				discards = true
			} else if differ = true; isLacking {
				lost = append(lost, recovered)
			}
		}
		err = errors.Join(err, c.logAgain(ctx, shard, f, lost))
	}
	if err == nil && discards {
		// Only a shard that has all that the vault has can ship a new entry.
		_, err = c.caller.ask(ctx, shard, required, readRequest(&pb.Read{Shipped: true, Freshness: pb.Freshness_FRESHNESS_CURRENT}))
	}
	return differ, err
}

// hasVaultKeptAll reports whether nothing suggests that the vault once had an entry of a kept state which the shard lacks.
func (c *Client) hasVaultKeptAll(kept state.Kept, forks []*fork) bool {
	view := c.host.View()
	if view.Vault == nil || max(view.Vault.BackfillStarted, view.Forks.Healed) > kept.CatalogVersion() {
		return false
	}
	var shared uint64
	for _, f := range forks {
		shared += f.shared
		for i, charge := range f.rest {
			if f.gated[i] && kept.IsStored(charge) {
				return false
			}
		}
	}
	return shared >= shipping.NotedExtent(kept.Store)
}

// lostCharge gives up the seed of a gated charge. Nothing shows that its answer was released, and a new one could pass the cap.
func (c *Client) lostCharge(kept state.Kept, charge ledger.Charge, isGated bool) *pb.LostCharge {
	lost := kept.Lost(charge)
	if c.host.View().Forks.IsShared(charge.Analyst) {
		lost.Record = nil // the job may be that of the user who was lost
	}
	if isGated && lost.Record.GetDraw().GetSeed() != nil {
		lost.Record.State, lost.Record.Draw.Seed = pb.State_STATE_ABANDONED, nil
	}
	return lost
}

// HashKept names a kept state by its charges.
func (c *Client) HashKept(shard int, store kv.Store) []byte {
	kept, hash := state.OpenKept(shard, c.Shards(), store), sha256.New()
	for _, id := range kept.Datasets() {
		for charge := range kept.Charges(id) {
			fmt.Fprint(hash, id, charge.Identity())
		}
	}
	return hash.Sum(nil)
}

func (c *Client) findFork(ctx context.Context, shard int, id uint32, kept state.Kept) (*fork, error) {
	dataset := c.host.View().DatasetByID(id)
	if dataset == nil {
		return nil, ErrBehind
	}
	request := headRequest(dataset)
	request.GetRead().ListHolds = true
	reply, err := c.caller.ask(ctx, shard, required, request)
	if err != nil {
		return nil, err
	}
	f := &fork{dataset: dataset, present: reply.Head.GetCharges(), found: map[string]bool{}, held: map[string]bool{}}
	for _, hold := range reply.Holds {
		f.held[hold.Charge().Identity()] = true
	}
	if err := f.compare(c.Charges(ctx, dataset, shard, f.present), kept.Charges(id)); err != nil {
		return nil, err
	}
	f.gated = kept.Gated(id, f.rest)
	return f, nil
}

// compare holds in memory only what follows the shared start.
func (f *fork) compare(present iter.Seq2[ledger.Charge, error], kept iter.Seq[ledger.Charge]) error {
	nextPresent, stop := iter.Pull2(present)
	defer stop()
	for charge := range kept {
		if len(f.rest) == 0 {
			other, err, ok := nextPresent()
			if err != nil {
				return err
			}
			if ok && other.Millis == charge.Millis && other.Identity() == charge.Identity() {
				f.shared++
				continue
			}
			f.found[other.Identity()] = ok
		}
		f.rest = append(f.rest, charge)
	}
	for len(f.rest) > 0 {
		other, err, ok := nextPresent()
		if !ok || err != nil {
			return err
		}
		f.found[other.Identity()] = true
	}
	return nil
}

func (c *Client) logAgain(ctx context.Context, shard int, f *fork, lost []*pb.LostCharge) (err error) {
	for charges := range slices.Chunk(lost, chargesPerRecovery) {
		recovery := &pb.Recover{Dataset: f.dataset.ID, Compared: f.present, Charges: charges}
		reply, callErr := c.caller.ask(ctx, shard, required, &pb.Request{Kind: &pb.Request_Recover{Recover: recovery}})
		if callErr != nil {
			return callErr
		}
		if reply.Status != pb.Status_STATUS_OK {
			err = errNotRecovered // and the other charges need not wait for these
		}
	}
	return err
}
