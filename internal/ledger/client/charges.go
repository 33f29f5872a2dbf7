package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// ShardState is one shard's part of a dataset, as an audit needs it.
type ShardState struct {
	// Settled is how long the charge log was before any shard's Head was read.
	Settled        uint64
	Head           Head
	Blocks         []budget.Block
	Holds          []ledger.Charge
	CatalogVersion uint64
	// Restores has the length of the charge log at each of the shard's restores.
	Restores []uint64
	// ExactRestores are the places in Restores of those that kept the counters of slices.
	ExactRestores []uint32
	// Err is set, and nothing else, if the shard did not answer.
	Err error
}

// States reads every shard. Package audit says why each is read twice.
func (c *Client) States(ctx context.Context, dataset *catalog.Dataset) []ShardState {
	// A shard that is silent now is asked again, and counts as having settled nothing.
	before, _ := c.caller.askEach(ctx, c.everyShard(), required, headRequest(dataset))
	read := readOf(dataset, day.All, pb.Freshness_FRESHNESS_SETTLED)
	read.ListHolds = true
	replies, err := c.caller.askEach(ctx, c.everyShard(), required, readRequest(read))
	if !errors.Is(err, errSpendUnconfirmed) {
		err = nil // it may name another shard
	}
	states := make([]ShardState, len(replies))
	for i, reply := range replies {
		if reply == nil {
			states[i].Err = cmp.Or(context.Cause(ctx), err, c.errSilent(i))
			continue
		}
		book := budget.Assemble(reply.Snapshot)
		states[i] = ShardState{
			Settled: before[i].GetHead().GetCharges(), Head: Head{reply.Head.Charges, reply.Head.Chain},
			Blocks: slices.AppendSeq(book.Blocks(day.All), book.Unloaded(day.All)), CatalogVersion: reply.CatalogVersion, Restores: reply.Restores, ExactRestores: reply.ExactRestores,
		}
		for _, hold := range reply.Holds {
			states[i].Holds = append(states[i].Holds, hold.Charge())
		}
	}
	return states
}

// headRequest asks for the end of a charge log, and for no day's balance.
func headRequest(dataset *catalog.Dataset) *pb.Request {
	return readRequest(readOf(dataset, day.Range{First: 1}, pb.Freshness_FRESHNESS_CURRENT))
}

// Charges yields the first length charges of a shard, a few pages at a time.
func (c *Client) Charges(ctx context.Context, dataset *catalog.Dataset, shard int, length uint64) iter.Seq2[ledger.Charge, error] {
	return func(yield func(ledger.Charge, error) bool) {
		for done := uint64(0); done < length; {
			charges, err := c.chargesAfter(ctx, dataset, shard, done)
			if err != nil {
				yield(ledger.Charge{}, err)
				return
			}
			for _, charge := range charges[:min(uint64(len(charges)), length-done)] {
				done++
				if !yield(charge, nil) {
					return
				}
			}
		}
	}
}

// chargesAfter returns at least one of the charges after the first done. A
// deposed leader may lack them, and is asked until its successor is found.
func (c *Client) chargesAfter(ctx context.Context, dataset *catalog.Dataset, shard int, done uint64) ([]ledger.Charge, error) {
	request := &pb.Request{Kind: &pb.Request_Charges{Charges: &pb.ReadCharges{Dataset: dataset.ID, Page: done / ledger.ChargesPerPage}}}
	for deadline := c.host.Elapsed() + required.total; c.host.Elapsed() < deadline; c.host.NewSignal().Wait(ctx, firstResend) {
		reply, err := c.caller.ask(ctx, shard, required, request)
		if err != nil {
			return nil, err
		}
		charges := make([]ledger.Charge, 0, len(reply.Pages)*ledger.ChargesPerPage)
		for i, page := range reply.Pages {
			decoded, err := ledger.DecodeCharges(page)
			if err != nil {
				return nil, err
			}
			addMarks(decoded, reply.Marks[i])
			charges = append(charges, decoded...)
		}
		if had := int(done % ledger.ChargesPerPage); len(charges) > had {
			return charges[had:], nil
		}
	}
	return nil, c.errSilent(shard)
}

func addMarks(page []ledger.Charge, marks []byte) {
	for i := range page {
		if mark := marks[i*ledger.MarkBytes:][:ledger.MarkBytes]; [ledger.MarkBytes]byte(mark) != [ledger.MarkBytes]byte{} {
			page[i].Mark = mark
		}
	}
}
