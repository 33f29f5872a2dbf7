package answerstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	pb "ration/internal/store/answerstore/answerstorepb"
	"ration/internal/tally"
)

// The simple way to check that no answer is lost is to ask the nodes for each one in the ledger's list.
// This one names a *witness* for each stripe: one node that should have all of it. If the witnesses'
// tallies of a period add up to the list's, they have every answer of that period. Otherwise it goes on to
// shorter periods, and at last asks for single answers: first their witnesses, and then every other node.
//
// Some periods never agree, since an answer is lost, or a node has a copy that the ledger was never told of.
// So a Checker remembers what it found in such a period, for as long as both tallies stay the same.

// A List has every answer that must be kept.
type List interface {
	// Tallies sums up a period's answers for each period of the level below.
	Tallies(ctx context.Context, within tally.Period) (map[tally.Period]tally.Tally, error)
	// Keys returns each key of a period as often as Tallies counts it.
	Keys(ctx context.Context, within tally.Period) ([]tally.Key, error)
}

// Missing describes the listed answers that none of some nodes has.
type Missing struct {
	Count       int
	First, Last int64 // their earliest and latest Key.Millis
}

// Loss describes them as the catalog does once a steward has acknowledged their loss.
func (m Missing) Loss() string {
	charged := func(millis int64) string { return time.UnixMilli(millis).UTC().Format("2006-01-02 15:04:05.000") }
	return fmt.Sprintf("%s: %d, charged from %s to %s UTC", catalog.LostAnswers, m.Count, charged(m.First), charged(m.Last))
}

func (m Missing) plus(other Missing) Missing {
	if m.Count == 0 || other.Count == 0 {
		return cmp.Or(m, other)
	}
	return Missing{m.Count + other.Count, min(m.First, other.First), max(m.Last, other.Last)}
}

const (
	// fewKeys is the most answers of a period that are asked for one by one, unless it is of the shortest.
	fewKeys = 256
	// mostVerdicts bounds a Checker's memory to about 20 MB.
	mostVerdicts = 1 << 17
)

var errListChanged = errors.New("a shard changed its leader while it listed its answers")

// A Checker compares the nodes' answers with a List. It is safe for concurrent use.
type Checker struct {
	store    *Store
	mutex    sync.Mutex
	verdicts map[tally.Period]verdict
}

// A verdict is what is missing of a period with certain tallies.
type verdict struct {
	listed, witnessed tally.Tally
	missing           Missing
	nodes             []transport.NodeID // that were asked, in order of ID
}

// NewChecker returns a Checker that remembers nothing yet.
func (s *Store) NewChecker() *Checker {
	return &Checker{store: s, verdicts: map[tally.Period]verdict{}}
}

// Check returns the listed answers of which none of the nodes has an intact copy. It is quickest if nodes that
// are still fetching answers come last. It passes over any busy period that begins after the time until, since
// answers on their way make those differ. After an error the result has what was found so far, and a repeat goes on from there.
func (c *Checker) Check(ctx context.Context, list List, nodes []transport.NodeID, until time.Time) (Missing, error) {
	run := &check{Checker: c, list: list, nodes: slices.Sorted(slices.Values(nodes)), until: until, stripesOf: map[transport.NodeID]stripeSet{}}
	l := c.store.layoutOf(c.store.config.Catalog.View())
	for stripe := 0; stripe < stripes && len(nodes) > 0; stripe++ {
		witness := nodes[max(0, slices.IndexFunc(nodes, func(node transport.NodeID) bool { return slices.Contains(l.Keepers(stripe), node) }))]
		set := run.stripesOf[witness]
		set.add(stripe)
		run.witnesses[stripe], run.stripesOf[witness] = witness, set
	}
	found, _, err := run.byPeriods(ctx, tally.AllTime)
	return found.missing, err
}

// A check is one call of Check.
type check struct {
	*Checker
	list      List
	nodes     []transport.NodeID
	until     time.Time
	witnesses [stripes]transport.NodeID
	stripesOf map[transport.NodeID]stripeSet // each witness
}

// period judges a period by its tallies. lasting is true if the same tallies will always mean the same result.
func (c *check) period(ctx context.Context, p tally.Period, listed, witnessed tally.Tally) (_ Missing, lasting bool, err error) {
	c.mutex.Lock()
	found := c.verdicts[p]
	c.mutex.Unlock()
	switch start, _ := p.Millis(); {
	case listed == witnessed:
		return Missing{}, true, nil
	case found.listed == listed && found.witnessed == witnessed && (found.missing.Count == 0 || slices.Equal(found.nodes, c.nodes)):
		return found.missing, true, nil
	case listed.Count > fewKeys && !c.until.IsZero() && int64(start) > c.until.UnixMilli():
		return Missing{}, false, nil
	case listed.Count > fewKeys && p.Level > 0:
		found, lasting, err = c.byPeriods(ctx, p)
	default:
		found, lasting, err = c.byKeys(ctx, p)
	}
	if err == nil && found.listed.Count < listed.Count {
		err = errListChanged
	}
	if err != nil || !lasting || found.listed != listed || found.witnessed != witnessed {
		return found.missing, false, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.verdicts) >= mostVerdicts {
		clear(c.verdicts)
	}
	found.nodes = c.nodes
	c.verdicts[p] = found
	return found.missing, true, nil
}

func (c *check) byPeriods(ctx context.Context, within tally.Period) (found verdict, lasting bool, err error) {
	listed, err := c.list.Tallies(ctx, within)
	if err != nil || len(listed) == 0 {
		return found, false, err
	}
	witnessed, err := c.witnessed(ctx, within, within.Level-1)
	if err != nil {
		return found, false, err
	}
	lasting = true
	for _, p := range slices.SortedFunc(maps.Keys(listed), func(a, b tally.Period) int { return cmp.Compare(a.Number, b.Number) }) {
		missing, lasts, err := c.period(ctx, p, listed[p], witnessed[p])
		found.listed, found.missing, lasting = found.listed.Plus(listed[p]), found.missing.plus(missing), lasting && lasts
		if err != nil {
			return found, false, err
		}
	}
	for _, each := range witnessed {
		found.witnessed = found.witnessed.Plus(each)
	}
	return found, lasting, nil
}

func (c *check) byKeys(ctx context.Context, p tally.Period) (found verdict, lasting bool, err error) {
	listed, err := c.list.Keys(ctx, p)
	if err != nil {
		return found, false, err
	}
	var keys []recordKey
	for _, key := range listed {
		keys, found.listed = append(keys, decodeKey(key[:])), found.listed.Plus(key.Tally())
	}
	slices.SortFunc(keys, compareKeys)
	keys = slices.Compact(keys)
	isWitness := func(node transport.NodeID, key recordKey) bool { return c.witnesses[key.stripe()] == node }
	isOther := func(node transport.NodeID, key recordKey) bool { return !isWitness(node, key) }
	if keys, err = c.lacking(ctx, keys, isWitness); err != nil {
		return found, false, err
	}
	unwitnessed := len(keys)
	// A copy that another node has handed over meanwhile is with its witness at the end.
	for _, isAsked := range []func(transport.NodeID, recordKey) bool{isOther, isWitness} {
		if keys, err = c.lacking(ctx, keys, isAsked); err != nil {
			return found, false, err
		}
	}
	if len(keys) > 0 {
		found.missing = Missing{len(keys), keys[0].millis, keys[len(keys)-1].millis}
	}
	witnessed, err := c.witnessed(ctx, p, p.Level)
	found.witnessed = witnessed[p]
	return found, len(keys) == unwitnessed, err // no tally shows it if another node loses its copy
}

// witnessed adds up what the witnesses have of their stripes, for each period of a level.
func (c *check) witnessed(ctx context.Context, within tally.Period, level int) (map[tally.Period]tally.Tally, error) {
	requests, tallies := map[transport.NodeID]*pb.Request{}, map[tally.Period]tally.Tally{}
	for node, set := range c.stripesOf {
		requests[node] = allTime(set).within(within).request(pb.Request_TALLY)
		requests[node].Level = uint32(level)
	}
	return tallies, c.ask(ctx, requests, func(reply *pb.Reply) {
		for _, each := range reply.Tallies {
			p := tally.Period{Level: level, Number: each.Period}
			tallies[p] = tallies[p].Plus(tally.Tally{Count: each.Count, Sum: each.Sum})
		}
	})
}

// lacking returns the keys of which no node that is asked has an intact copy.
func (c *check) lacking(ctx context.Context, keys []recordKey, isAsked func(transport.NodeID, recordKey) bool) ([]recordKey, error) {
	var held []recordKey
	for page := range slices.Chunk(keys, pageKeys) {
		requests := map[transport.NodeID]*pb.Request{}
		for _, node := range c.nodes {
			if asked := slices.DeleteFunc(slices.Clone(page), func(key recordKey) bool { return !isAsked(node, key) }); len(asked) > 0 {
				requests[node] = &pb.Request{Verb: pb.Request_HAS, Keys: encodeKeys(asked)}
			}
		}
		if err := c.ask(ctx, requests, func(reply *pb.Reply) { held = append(held, decodeKeys(reply.Keys)...) }); err != nil {
			return nil, err
		}
	}
	return without(keys, held), nil
}

// ask calls nodes at once, and passes on their replies one at a time.
func (c *check) ask(ctx context.Context, requests map[transport.NodeID]*pb.Request, use func(*pb.Reply)) error {
	var mutex sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	for node, request := range requests {
		calls.Go(func() error {
			reply, err := c.store.call(ctx, node, request)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				use(reply)
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}
