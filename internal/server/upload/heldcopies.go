package upload

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
)

// A withdrawal replaces each held load by a copy without the withdrawn rows. journal/rewriting-held-loads.md has the argument.

// decodedCopies is about how many times the memory of its parcels a part takes while it is copied.
const decodedCopies = 4 * uploadCopies

// A heldCopier makes the copies for one attempt of a withdrawal.
type heldCopier struct {
	*Service
	dataset *catalog.Dataset
	// These are as they will be after the withdrawal.
	aliases  *catalog.Aliases
	isErased map[uint64]bool

	begun []catalog.Load // the copies that may have parcels
	steps []func()
}

func (s *Service) newHeldCopier(dataset *catalog.Dataset) *heldCopier {
	return &heldCopier{Service: s, dataset: dataset, aliases: dataset.Aliases, isErased: map[uint64]bool{}}
}

// follow has the copies follow a planned erasure.
func (c *heldCopier) follow(e *erasure) {
	if e.listing != nil {
		c.aliases = c.aliases.With(e.listing.Merged, 0, true)
	}
	for _, patient := range e.patients {
		c.isErased[patient] = true
	}
}

// close lets the copies be taken for idle loads. Unless they may be committed, it deletes them.
func (c *heldCopier) close(mayBeCommitted bool) {
	for i, end := range c.steps {
		if end(); !mayBeCommitted {
			c.store.Discard(c.dataset, c.begun[i])
		}
	}
}

// copyAll passes over the held loads that could never be accepted.
func (c *heldCopier) copyAll(ctx context.Context, view *catalog.View, withdrawal catalog.Load) (copies []catalog.HeldCopy, _ error) {
	if withdrawal.Kind != bucket.Erase && !withdrawal.Retires() || withdrawal.IsDryRun {
		return nil, nil
	}
	for _, held := range c.dataset.Held.Open() {
		days := held.Days
		if withdrawal.Retires() && !held.IsUndated() {
			days.First = max(days.First, withdrawal.Days.Last+1)
		}
		switch {
		case days.Len() == 0 || held.CheckAcceptable(c.dataset) != nil:
		case !view.Allows(catalog.Release070):
			return nil, apitypes.Errorf(http.StatusConflict, catalog.CodeUpgrading,
				"nothing was done, since the held load %d would lose its rows; settle it, or finish the upgrade", held.Version)
		case withdrawal.Retires() && days == held.Days:
			copies = append(copies, catalog.HeldCopy{Original: held.ID, ID: held.ID})
		default:
			copied, err := c.copyLoad(ctx, held, days)
			if errors.Is(err, errUnreadable) {
				return nil, apitypes.Errorf(http.StatusConflict, apitypes.CodeLoadHeld,
					`nothing was done, since the rows of the held load %d are out of reach; check the nodes with "ration status", or dismiss it`, held.Version)
			} else if err != nil {
				return nil, err
			}
			copies = append(copies, copied)
		}
	}
	return copies, nil
}

var errUnreadable = errors.New("a parcel can't be read")

func (c *heldCopier) copyLoad(ctx context.Context, held *catalog.HeldLoad, days day.Range) (none catalog.HeldCopy, _ error) {
	request, original, err := readHeld(held, c.dataset.ID)
	if err != nil {
		return none, err
	}
	t, parts := original, request.Commit.Parts
	t.Days = days
	rand.Read(t.Nonce[:])
	c.begun, c.steps = append(c.begun, t.named()), append(c.steps, c.store.BeginStep(t.Dataset, t.loadID()))

	load := t.named()
	request.Ticket, request.Commit.Parts = t.String(), nil
	for _, part := range parts {
		parcels, err := c.copyPart(ctx, held.Load, parcelsOf(part), t)
		if err != nil {
			return none, err
		}
		if parcels != nil {
			load.Parcels, request.Commit.Parts = append(load.Parcels, parcels...), append(request.Commit.Parts, c.seal(t, parcels))
		}
	}
	request.Commit.Clamps = request.Commit.Clamps[days.First-original.Days.First:]
	if named := request.Commit.NamedDays; named != nil {
		named.From, named.To = max(named.From, days.First), max(named.To, days.First)
	}
	encoded, err := json.Marshal(request)
	if err != nil {
		return none, err
	}
	return catalog.HeldCopy{Original: held.ID, ID: load.ID, FirstDay: days.First, Request: encoded}, c.store.Confirm(ctx, c.dataset, load)
}

// copyPart stores one upload's rows again, under a new ticket. It returns nil if the ticket has none of its days.
func (c *heldCopier) copyPart(ctx context.Context, original catalog.Load, parcels []catalog.Parcel, t ticket) ([]catalog.Parcel, error) {
	days, sizeBytes := parcels[0].Days.Intersect(t.Days), int64(0)
	if days.Len() == 0 {
		return nil, nil
	}
	for _, parcel := range parcels {
		sizeBytes += parcel.SizeBytes
	}
	memory, err := c.bodies.Take(ctx, min(decodedCopies*sizeBytes, c.bodies.LargestTake()))
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	var files [][]byte
	for _, parcel := range parcels {
		file, err := c.store.ReadParcel(ctx, c.dataset, original, parcel)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errUnreadable, err)
		}
		files = append(files, file)
	}
	isStaying := func(patient uint64) bool { return !c.isErased[c.aliases.Kept(patient)] }
	rows, err := bucket.JoinParcels(t.table(c.dataset), files, days, isStaying)
	if err != nil {
		return nil, err
	}
	cutter := t.newCutter(c.dataset, c.aliases)
	for _, one := range slices.DeleteFunc(rows, func(one bucket.DayRows) bool { return len(one.Patients) == 0 }) {
		cutter.add(one, map[uint64]uint64{})
	}
	if parcels, files, err = cutter.finish(days); err != nil {
		return nil, err
	}
	return parcels, c.putAll(ctx, c.dataset, t, parcels, files)
}
