package segmentstore

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/privacy"
	"ration/internal/store/segmentstore/segmentstorepb"
)

func allScansLong(c *cluster) { c.limits.longScan = 0 }

// byLoadAlone is for a test of the choice among holders, whose first scans find them all cold.
func byLoadAlone(c *cluster) { c.limits.longScan, c.limits.coldHolders = 0, 0 }

// A servedCall is one that a node has got for a scan.
type servedCall struct {
	*segmentstorepb.ScanRequest
	ctx   context.Context
	node  *simulatedNode
	serve func() (*segmentstorepb.ScanReply, error)
}

func (call servedCall) readsRows() bool { return !call.OnlyProgress && !call.Batches[0].IsDispatched }

func (c *cluster) intercept(server func(servedCall) (*segmentstorepb.ScanReply, error)) {
	for _, id := range c.ids() {
		n := c.node(id)
		n.Serve(transport.BucketScan, func(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error) {
			request := new(segmentstorepb.ScanRequest)
			must(0, proto.Unmarshal(payload, request))
			reply, err := server(servedCall{request, ctx, n, func() (*segmentstorepb.ScanReply, error) {
				served, err := n.store.serveScan(ctx, from, must(proto.Marshal(request)))
				reply := new(segmentstorepb.ScanReply)
				must(0, proto.Unmarshal(served, reply))
				return reply, err
			}})
			return must(proto.Marshal(reply)), err
		})
	}
}

func TestJobsThatComeTogetherShareAGroupsHoldersEvenlyWithFewQuestions(t *testing.T) {
	simulate(t, 25, 5, func(c *cluster) {
		c.fill()
		p, scans := c.placement(), make([]atomic.Int64, 1+len(c.ids()))
		var questions atomic.Int64
		c.intercept(func(call servedCall) (*segmentstorepb.ScanReply, error) {
			if call.OnlyProgress && call.node.id != p.Rankings[bucketID(call.Batches[0].Buckets[0]).group(p.groups)][0] {
				questions.Add(1)
			} else if call.readsRows() {
				scans[call.node.id].Add(1)
				time.Sleep(time.Second)
				call.IsOffer = false
			}
			return call.serve()
		})
		const each = 4
		var jobs sync.WaitGroup
		for _, id := range c.ids()[:each*p.Holders] {
			jobs.Go(func() { must(0, c.scan(id, c.view(), oldDays)) })
		}
		jobs.Wait()
		for _, id := range c.ids() {
			if scans[id].Load() != each {
				c.t.Errorf("node %d had %d scans, want %d", id, scans[id].Load(), each)
			}
		}
		if questions.Load() > int64(len(c.ids())) {
			c.t.Errorf("the dispatchers' partners were asked %d questions", questions.Load())
		}
	}, byLoadAlone)
}

func TestADispatchedBucketIsReadAgainOnlyWithALongerDelay(t *testing.T) {
	simulate(t, 25, 5, func(c *cluster) {
		c.fill()
		const first = time.Millisecond
		asker, holders := c.node(c.outsider(firstBucket)), c.placement().holders(firstBucket)
		for _, one := range []struct {
			fault string
			want  []time.Duration
		}{
			{"the dispatcher is stopping", []time.Duration{first}},
			{"a holder turns it away", []time.Duration{first}},
			{"a holder's reply is lost", []time.Duration{first, privacy.RepeatJitter(first, privacy.NewestShares, 1)}},
			{"the dispatcher's reply is lost", []time.Duration{first, privacy.RepeatJitter(first, privacy.NewestShares, 1)}},
		} {
			var jitters []time.Duration
			hasStruck := false
			strikes := func(fault string) bool {
				isNow := fault == one.fault && !hasStruck
				hasStruck = hasStruck || isNow
				return isNow
			}
			c.node(holders[0]).store.gathers.isStopping.Store(strikes("the dispatcher is stopping"))
			c.intercept(func(call servedCall) (*segmentstorepb.ScanReply, error) {
				if call.readsRows() && strikes("a holder turns it away") {
					return skipAll(call.ScanRequest, true), nil
				}
				if call.readsRows() && !call.node.store.gathers.isStopping.Load() {
					call.serve = func() (*segmentstorepb.ScanReply, error) { // since a delay would spin for ever in virtual time
						jitters = append(jitters, must(call.node.store.gatherFor(call.ctx, call.ScanRequest)).scan.Jitter)
						return new(segmentstorepb.ScanReply), nil
					}
				}
				reply, err := call.serve()
				if call.readsRows() && strikes("a holder's reply is lost") || !call.OnlyProgress && !call.readsRows() && strikes("the dispatcher's reply is lost") {
					return nil, transport.ErrUnreachable
				}
				return reply, err
			})
			spec := scanOf(oldDays)
			spec.Jitter = first
			q := must(plainQuestion(c.dataset().Schema, 0, spec))
			g := &gather{store: asker.store, question: q, first: q, dataset: 1, revision: c.dataset().Revision, pinVersion: headOf(c.dataset()).version}
			g.pinHistory = c.dataset().History(g.pinVersion)
			forgetStandings()
			if unanswered := must(g.collect(asker.ctx, []bucketID{firstBucket})); len(unanswered) > 0 || !hasStruck || !slices.Equal(jitters, one.want) {
				c.t.Errorf("when %s, the bucket is read with the jitters %s, want %s", one.fault, jitters, one.want)
			}
		}
	}, allScansLong)
}

func TestLongScansFindIdleHoldersOfTheReleaseBefore(t *testing.T) {
	simulate(t, 15, 3, func(c *cluster) {
		c.fill()
		p := c.placement()
		c.intercept(func(call servedCall) (*segmentstorepb.ScanReply, error) {
			reply, err := call.serve()
			if reply.Scans, reply.Cores = 0, 0; call.Batches[0].IsDispatched {
				c.t.Error("a scan was sent to a dispatcher")
			}
			if len(reply.Partial) > 0 && call.node.store.scansUnderWay.Load() > 0 {
				c.t.Errorf("node %d scanned though another was idle", call.node.id)
			}
			return reply, err
		})
		for _, ranking := range p.Rankings {
			for _, id := range ranking[:p.Holders-1] {
				c.node(id).store.scansUnderWay.Store(10)
			}
		}
		for range 5 {
			c.must(c.scan(1, c.view(), oldDays))
		}
	}, allScansLong, func(c *cluster) { c.release = catalog.Release060 })
}

func TestAColdHolderLeavesAScanToAWarmOneAndWarmsItself(t *testing.T) {
	simulate(t, 15, 3, func(c *cluster) {
		c.fill()
		holders := c.placement().holders(firstBucket)
		var scanned transport.NodeID
		c.intercept(func(call servedCall) (*segmentstorepb.ScanReply, error) {
			reply, err := call.serve()
			if call.readsRows() && len(reply.Partial) > 0 && slices.Contains(holders, call.node.id) {
				scanned = call.node.id
			}
			return reply, err
		})
		scanWith := func(cold []transport.NodeID) {
			for _, id := range cold {
				for _, held := range c.node(id).store.localFiles.list() {
					held.sections.list.Store(nil)
				}
			}
			c.must(c.scanIn(1, c.outsider(firstBucket), c.view(), oldDays))
			time.Sleep(time.Minute)
		}
		for _, warm := range holders {
			scanWith(holders) // which warms all three
			if scanWith(those(holders, func(id transport.NodeID) bool { return id != warm })); scanned != warm {
				c.t.Errorf("node %d scanned, though only %d was warm", scanned, warm)
			}
		}
	}, allScansLong)
}

func TestAScanThatWasExpectedWaitsForNoQuestion(t *testing.T) {
	simulate(t, 40, 1, func(c *cluster) {
		c.fill()
		asker := c.node(c.outsider(firstBucket)).store
		var questions, reads atomic.Int64
		c.intercept(func(call servedCall) (*segmentstorepb.ScanReply, error) {
			if call.OnlyProgress {
				questions.Add(1)
			} else if call.readsRows() {
				reads.Add(1)
				call.serve = func() (*segmentstorepb.ScanReply, error) { return &segmentstorepb.ScanReply{Cores: 1}, nil }
			}
			return call.serve()
		})
		scan := func() { must(asker.Scan(asker.ctx, c.dataset(), 0, scanOf(oldDays))) }
		scan()
		time.Sleep(300 * time.Millisecond) // in which dispatchers are forgotten, but not their partners
		reads.Store(0)
		asker.ExpectScan(1)
		if time.Sleep(100 * time.Millisecond); reads.Load() > 0 {
			c.t.Error("rows were read before the scan")
		}
		questions.Store(0)
		if scan(); questions.Load() > 0 || reads.Load() != int64(c.placement().groups) {
			c.t.Errorf("the scan took %d questions and %d reads", questions.Load(), reads.Load())
		}
	}, byLoadAlone, func(c *cluster) { c.limits.firstClassRows = 25 })
}

func TestALongPlainScanIsDispatchedThoughItsNodeLacksTheManifests(t *testing.T) {
	simulate(t, 15, 3, func(c *cluster) {
		c.fill()
		var dispatched atomic.Int64
		c.intercept(func(call servedCall) (*segmentstorepb.ScanReply, error) {
			if !call.OnlyProgress && !call.readsRows() {
				dispatched.Add(1)
			}
			return call.serve()
		})
		c.node(1).store.manifests.Clear()
		if c.must(c.scanIn(1, 1, c.view(), oldDays)); dispatched.Load() != int64(c.placement().groups) {
			c.t.Errorf("%d scans were dispatched", dispatched.Load())
		}
	}, allScansLong)
}
