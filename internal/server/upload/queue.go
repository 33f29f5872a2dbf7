package upload

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

// The catalog takes a commit only if its trial ran on top of the dataset's newest load. So of many trials that
// run at once, all but one would be wasted, and a slow one would never win. Commits therefore queue at one node, the keeper.
// The queue only saves work. If nodes disagree on the keeper, or a place runs out, a trial is overtaken and runs again.

const (
	// askTime is how long the keeper holds a request before it says that the place is not yet the first.
	askTime = time.Second
	// placeTime is how long a place lasts after it was last asked about.
	placeTime = 3 * askTime
)

// A Queue is one node's part in that. Its own places are used only while it is the keeper.
type Queue struct {
	self    transport.NodeID
	network catalog.Network
	catalog *catalog.Catalog

	mutex       sync.Mutex
	places      map[uint32][]*queued // by dataset, in order
	lastVersion uint64               // see queueRequest.CatalogVersion
}

type queued struct {
	id      uint64
	isLarge bool
	askedAt time.Time
	woken   chan struct{} // gets a value when the place may have become the first
}

type queueRequest struct {
	Dataset uint32
	Place   uint64
	Leaves  bool
	IsLarge bool
	// CatalogVersion is the newest that a node has as it leaves. The next in the queue waits for it.
	CatalogVersion uint64
}

type queueReply struct {
	IsFirst        bool
	CatalogVersion uint64
}

// NewQueue offers a node's queue to its peers.
func NewQueue(self transport.NodeID, network catalog.Network, catalog *catalog.Catalog) *Queue {
	q := &Queue{self: self, network: network, catalog: catalog, places: map[uint32][]*queued{}}
	network.Serve(transport.LoadQueue, func(ctx context.Context, _ transport.NodeID, payload []byte) ([]byte, error) {
		var request queueRequest
		if _, err := binary.Decode(payload, binary.LittleEndian, &request); err != nil {
			return nil, err
		}
		return binary.Append(nil, binary.LittleEndian, q.serve(ctx, request))
	})
	return q
}

// serve is the keeper's side. It adds any place that it doesn't know.
func (q *Queue) serve(ctx context.Context, request queueRequest) queueReply {
	reply, woken := q.update(request)
	if reply.IsFirst || request.Leaves {
		return reply
	}
	select {
	case <-woken:
	case <-time.After(askTime):
	case <-ctx.Done():
		return reply
	}
	reply, _ = q.update(request)
	return reply
}

func (q *Queue) update(request queueRequest) (_ queueReply, woken <-chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	places := q.places[request.Dataset]
	index := slices.IndexFunc(places, func(p *queued) bool { return p.id == request.Place })
	if index < 0 {
		index = entrance(places, request.IsLarge)
		places = slices.Insert(places, index, &queued{id: request.Place, isLarge: request.IsLarge, woken: make(chan struct{}, 1)})
	}
	own := places[index]
	own.askedAt = time.Now()
	places = slices.DeleteFunc(places, func(p *queued) bool { return p == own && request.Leaves || own.askedAt.Sub(p.askedAt) > placeTime })
	q.places[request.Dataset] = places
	if request.Leaves {
		q.lastVersion = request.CatalogVersion
	}
	if len(places) > 0 {
		select {
		case places[0].woken <- struct{}{}:
		default:
		}
	}
	return queueReply{len(places) > 0 && places[0] == own, q.lastVersion}, own.woken
}

// entrance returns where a load joins a queue. A small one passes all large ones but the first. So a
// night's feeds wait for one part of a history and not for all, and a stream of them can't keep that part waiting.
func entrance(places []*queued, isLarge bool) int {
	large := 0
	for index, p := range places {
		if p.isLarge {
			large++
		}
		if large == 2 && !isLarge {
			return index
		}
	}
	return len(places)
}

// ask puts a request to the keeper, which is the first node that answers. Silence never lets a place pass,
// since a keeper is most likely to be silent when it is overloaded and hundreds are waiting.
func (q *Queue) ask(ctx context.Context, request queueRequest) queueReply {
	for _, node := range q.catalog.View().NodesIn(catalog.Active) {
		if node.ID == q.self {
			break
		}
		if !q.network.Up(node.ID) {
			continue
		}
		if reply, err := q.askPeer(ctx, node.ID, request); err == nil || ctx.Err() != nil {
			return reply
		}
	}
	return q.serve(ctx, request)
}

func (q *Queue) askPeer(ctx context.Context, peer transport.NodeID, request queueRequest) (reply queueReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, placeTime)
	defer cancel()
	payload, _ := binary.Append(nil, binary.LittleEndian, request) // fails only for a type without a fixed size
	if payload, err = q.network.Call(ctx, peer, transport.LoadQueue, payload); err == nil {
		_, err = binary.Decode(payload, binary.LittleEndian, &reply)
	}
	return reply, err
}

// A place is the first in a dataset's queue.
type place struct {
	queue          *Queue
	request        queueRequest
	catalogVersion uint64 // that the place before it left with
}

// wait returns once the caller may try a load of a dataset. The caller must leave the place.
func (q *Queue) wait(ctx context.Context, dataset uint32, isLarge bool) (place, error) {
	p := place{queue: q, request: queueRequest{Dataset: dataset, Place: rand.Uint64(), IsLarge: isLarge}}
	for {
		reply := q.ask(ctx, p.request)
		if ctx.Err() != nil {
			p.leave()
			return p, ctx.Err()
		}
		if reply.IsFirst {
			p.catalogVersion = reply.CatalogVersion
			return p, nil
		}
	}
}

// holdDuring keeps the place for as long as some work takes. At other times it runs out, so a node whose disk hangs holds up nobody.
func (p place) holdDuring(work func()) {
	working, stop := context.WithCancel(context.Background())
	defer stop()
	go func() {
		for {
			select {
			case <-time.After(askTime):
				p.queue.ask(working, p.request)
			case <-working.Done():
				return
			}
		}
	}()
	work()
}

func (p place) leave() {
	p.request.Leaves, p.request.CatalogVersion = true, p.queue.catalog.View().Version
	p.queue.ask(context.Background(), p.request)
}
