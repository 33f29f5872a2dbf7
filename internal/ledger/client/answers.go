package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ration/internal/ledger/internal/pb"
	"ration/internal/tally"
)

// listPause, between two reads of one list, leaves a leader time for jobs.
const listPause = 4 * time.Millisecond

// AnswerList is the ledger's list of every stored answer that a retry can ask for. Its tallies of all time are current.
// A shorter period's may come from a deposed leader, so a reader must see that their counts add up.
type AnswerList struct {
	client *Client
	shards []int
}

// AnswerList returns the list of the jobs whose homes are these shards.
func (c *Client) AnswerList(shards []int) AnswerList { return AnswerList{c, shards} }

// Tallies sums up a period's answers for each period of the level below.
func (l AnswerList) Tallies(ctx context.Context, within tally.Period) (map[tally.Period]tally.Tally, error) {
	tallies := map[tally.Period]tally.Tally{}
	return tallies, l.read(ctx, within, false, func(_ int, listed *pb.ListedAnswers) {
		for _, each := range listed.Tallies {
			p := tally.Period{Level: within.Level - 1, Number: each.Period}
			tallies[p] = tallies[p].Plus(tally.Tally{Count: each.Count, Sum: each.Sum})
		}
	})
}

// Keys returns a period's answers, each once for every shard that lists it.
func (l AnswerList) Keys(ctx context.Context, within tally.Period) (keys []tally.Key, err error) {
	type listing struct {
		shard int
		key   tally.Key
	}
	seen := map[listing]bool{}
	err = l.read(ctx, within, true, func(shard int, listed *pb.ListedAnswers) {
		for key := range slices.Chunk(listed.Keys, tally.KeyBytes) {
			if each := (listing{shard, tally.Key(key)}); !seen[each] {
				seen[each], keys = true, append(keys, each.key)
			}
		}
	})
	return keys, err
}

// read asks all shards at once, and then again those that have more to say.
func (l AnswerList) read(ctx context.Context, within tally.Period, keys bool, use func(shard int, _ *pb.ListedAnswers)) error {
	c, next, freshness := l.client, map[int][]byte{}, pb.Freshness_FRESHNESS_LOOSE
	if within == tally.AllTime {
		freshness = pb.Freshness_FRESHNESS_CURRENT
	}
	for shards := l.shards; len(shards) > 0; {
		calls := make([]*call, len(shards))
		for i, shard := range shards {
			answers := &pb.ReadAnswers{Level: uint32(within.Level), Period: within.Number, Keys: keys, Start: next[shard]}
			calls[i] = c.caller.begin(shard, preferred, readRequest(&pb.Read{Freshness: freshness, Answers: answers}))
		}
		var again []int
		for i, shard := range shards {
			reply, err := c.caller.wait(ctx, calls[i], 0)
			if err != nil {
				return err
			}
			if reply.Answers == nil {
				return fmt.Errorf("the leader of shard %d has yet to be upgraded", shard)
			}
			use(shard, reply.Answers)
			if next[shard] = reply.Answers.Next; reply.Answers.Incomplete || len(next[shard]) > 0 {
				again = append(again, shard)
			}
		}
		if shards = again; len(again) > 0 {
			c.host.NewSignal().Wait(ctx, listPause)
		}
	}
	return nil
}
