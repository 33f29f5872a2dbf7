package segmentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/store/scanning"
	"ration/internal/store/segmentstore/segmentstorepb"
)

type (
	fileRequest = segmentstorepb.FileRequest
	fileReply   = segmentstorepb.FileReply
)

// These bound silence, and not the time that a slow link takes.
const (
	seekTimeout     = 2 * time.Second  // for a call that is answered from memory
	askTimeout      = 10 * time.Second // for a question to the ledger
	transferTimeout = 2 * time.Minute  // for a call that reads, writes or moves files
	workTimeout     = time.Hour        // for a call that applies loads
)

// A fetcher gets a file or a manifest from wherever there is a copy, finds out whether there is one, and fills the vault's gaps.
type fetcher struct {
	*common
	localDisk     *localDisk
	vaultFiles    *vaultFiles
	manifestCache *manifestCache
	availability  *availability
}

func timeoutOf(verb segmentstorepb.FileRequest_Verb) time.Duration {
	switch verb {
	case segmentstorepb.FileRequest_SEEK, segmentstorepb.FileRequest_SUSPECT, segmentstorepb.FileRequest_DISCARD, segmentstorepb.FileRequest_CONFIRM_PURGE:
		return seekTimeout
	case segmentstorepb.FileRequest_SEEK_ONWARD, segmentstorepb.FileRequest_VOUCH, segmentstorepb.FileRequest_CONFIRM_LOSS:
		return askTimeout
	case segmentstorepb.FileRequest_TRY, segmentstorepb.FileRequest_SEAL, segmentstorepb.FileRequest_SHIP:
		return workTimeout
	}
	return transferTimeout
}

// ask makes one call, to another node or to this one. It gives up on a node that stays down, such as a paused one.
func (c *common) ask(ctx context.Context, node transport.NodeID, request *fileRequest) (*fileReply, error) {
	const mostChecksDown = 3 // a busy node can seem down for a moment
	if !c.config.Network.Up(node) {
		return nil, transport.ErrUnreachable
	}
	payload, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	checksDown := 0
	watched, end := scanning.WhileAdvancing(ctx, time.Second, func(context.Context) bool {
		if checksDown++; c.config.Network.Up(node) {
			checksDown = 0
		}
		return checksDown < mostChecksDown
	})
	defer end()
	payload, err = c.config.Network.CallWithin(watched, timeoutOf(request.Verb), node, transport.BucketFile, payload)
	if err != nil && watched.Err() != nil && ctx.Err() == nil {
		err = transport.ErrUnreachable
	}
	if err != nil {
		return nil, err
	}
	reply := new(fileReply)
	return reply, proto.Unmarshal(payload, reply)
}

// askEach asks several nodes at once. It returns the replies of those that gave one.
func (c *common) askEach(ctx context.Context, nodes []transport.NodeID, request *fileRequest) map[transport.NodeID]*fileReply {
	replies, _ := c.askUntil(ctx, nodes, request, func(map[transport.NodeID]*fileReply) bool { return false })
	return replies
}

// stragglerTime is how long the last nodes are waited for once enough others have replied.
const stragglerTime = 2 * time.Second

// askUntil is askEach, but ends soon after the replies are enough. It also returns the last failure.
func (c *common) askUntil(
	ctx context.Context, nodes []transport.NodeID, request *fileRequest, areEnough func(map[transport.NodeID]*fileReply) bool,
) (replies map[transport.NodeID]*fileReply, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies = map[transport.NodeID]*fileReply{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			reply, err := c.ask(ctx, node, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failure = err
			} else if replies[node] = reply; areEnough(replies) {
				time.AfterFunc(stragglerTime, cancel)
			}
		})
	}
	calls.Wait()
	return replies, failure
}

// askInTurn returns the first reply that any of the nodes gives.
func (c *common) askInTurn(ctx context.Context, nodes []transport.NodeID, request *fileRequest) (*fileReply, error) {
	cause := transport.ErrUnreachable
	for _, node := range nodes {
		reply, err := c.ask(ctx, node, request)
		if err == nil || ctx.Err() != nil {
			return reply, err
		}
		if !errors.Is(err, transport.ErrUnreachable) {
			cause = err
		}
	}
	return nil, fmt.Errorf("%w: %w", ErrUnavailable, cause)
}

// namedBy returns, for each key, the nodes whose replies name it.
func namedBy(dataset uint32, replies map[transport.NodeID]*fileReply) map[key][]transport.NodeID {
	nodes := map[key][]transport.NodeID{}
	for node, reply := range replies {
		for k := range setOf(decodeKeys(dataset, reply.Keys)) {
			nodes[k] = append(nodes[k], node)
		}
	}
	return nodes
}

// about returns a request about some files of one bucket. There must be at least one.
func about(verb segmentstorepb.FileRequest_Verb, b bucketID, keys ...key) *fileRequest {
	return &fileRequest{Verb: verb, Dataset: keys[0].dataset, Bucket: uint32(b), Keys: encodeKeys(keys)}
}

func (s *Store) serveFile(ctx context.Context, _ transport.NodeID, payload []byte) (_ []byte, err error) {
	request, reply := new(fileRequest), new(fileReply)
	if err := proto.Unmarshal(payload, request); err != nil {
		return nil, err
	}
	if request.Verb != segmentstorepb.FileRequest_CONFIRM_PURGE { // which waits for tasks
		defer s.localFiles.beginTask()()
	}
	keys := decodeKeys(request.Dataset, request.Keys)
	var named []key
	switch verb := request.Verb; {
	case verb == segmentstorepb.FileRequest_STORE && len(keys) == 1:
		err = s.storeParcel(ctx, keys[0], request.Data, s.owedBytes(s.view()))
	case verb == segmentstorepb.FileRequest_FETCH && len(keys) == 1:
		reply.Data, reply.SizeBytes, err = s.localFiles.readPiece(keys[0], request.Offset, cmp.Or(max(request.MostBytes, 0), math.MaxInt64))
	case verb == segmentstorepb.FileRequest_SEEK:
		named = those(keys, s.localFiles.has)
	case verb == segmentstorepb.FileRequest_SUSPECT:
		s.suspect(bucketKey{request.Dataset, bucketID(request.Bucket)})
	case verb == segmentstorepb.FileRequest_SEEK_ONWARD:
		named, err = s.serveSeekOnward(ctx, request, keys)
	case verb == segmentstorepb.FileRequest_RENEW:
		named, err = s.localFiles.secure(keys)
	case verb == segmentstorepb.FileRequest_VOUCH:
		named, err = s.vouch(keys, request.CatalogVersion)
	case verb == segmentstorepb.FileRequest_DISCARD:
		s.states.discardTrial(request.Dataset, request.Load)
		s.endLease(request.Dataset, request.Load)
	case verb == segmentstorepb.FileRequest_TRY:
		reply.Data, err = s.serveTry(ctx, request, keys)
	case verb == segmentstorepb.FileRequest_LOOK_UP:
		reply.Data, err = serveLookup(ctx, s, request)
	case verb == segmentstorepb.FileRequest_SEAL:
		if named, err = s.serveSeal(ctx, request, keys); err == nil || errors.Is(err, errNoRoom) {
			s.lackedRoom.Store(err != nil)
		}
	case verb == segmentstorepb.FileRequest_SHIP:
		err = s.serveShip(ctx, keys)
	case verb == segmentstorepb.FileRequest_CONFIRM_PURGE:
		err = s.confirmPurge(request.Dataset, request.CatalogVersion)
	case verb == segmentstorepb.FileRequest_CONFIRM_LOSS:
		err = s.confirmLoss(ctx, request.Dataset)
	case verb == segmentstorepb.FileRequest_CONFIRM_IDLE:
		err = s.confirmIdle(ctx, loadKey{request.Dataset, request.Load})
	default:
		err = fmt.Errorf("node %d does not know the request: upgrade it", s.self)
	}
	if err != nil {
		return nil, err
	}
	reply.Keys, reply.Arranged = encodeKeys(named), s.view().Arranged
	return proto.Marshal(reply)
}

var errCut = errors.New("the bucket has been cut in two")

// subjectOf returns the dataset and the bucket of a request, once this node's catalog is as new as the caller's.
func (c *common) subjectOf(ctx context.Context, request *fileRequest) (*catalog.Dataset, bucketID, error) {
	dataset, err := c.awaitDataset(ctx, request.Dataset, request.CatalogVersion)
	switch b := bucketID(request.Bucket); {
	case err != nil:
		return nil, 0, err
	case !b.isOf(dataset):
		return nil, 0, errCut
	case dataset.History(request.Version) != request.History:
		return nil, 0, errOtherHistory
	default:
		return dataset, b, nil
	}
}

// obtain returns a live file of a bucket, and fetches it if this node has no sound copy.
func (f *fetcher) obtain(ctx context.Context, dataset *catalog.Dataset, b bucketID, file liveFile) ([]byte, error) {
	data, err := f.localDisk.readOrBorrowFile(ctx, dataset, b, file.key)
	if err == nil || errors.Is(err, scanning.ErrDiskHangs) {
		return data, err
	}
	if data, err = f.download(ctx, dataset, b, file); err != nil {
		return nil, err
	}
	if err := f.localDisk.checkRoom(len(data), quarterReserve); err != nil && file.kind != manifestFile { // a node deletes nothing until it has the manifests
		return nil, err
	}
	return data, f.localDisk.localFiles.writeUnlessHung(file.key, data)
}

var errNoCopy = fmt.Errorf("%w: none has a copy of some rows; retry, or use another node", ErrUnavailable)

// unfoundError is errNoCopy for one file.
type unfoundError struct{ key key }

func (unfoundError) Error() string { return errNoCopy.Error() }
func (unfoundError) Unwrap() error { return errNoCopy }

// download gets a file from the bucket's keepers, or else from any node that has it, or else from the vault.
func (f *fetcher) download(ctx context.Context, dataset *catalog.Dataset, b bucketID, file liveFile) ([]byte, error) {
	view := f.view()
	p := f.placementOf(view, dataset)
	if data := f.downloadFrom(ctx, p.keepers(b), b, file); data != nil {
		return data, nil
	}
	others := f.askEach(ctx, p.ranking(b)[p.Durable:], about(segmentstorepb.FileRequest_SEEK, b, file.key))
	if data := f.downloadFrom(ctx, namedBy(dataset.ID, others)[file.key], b, file); data != nil {
		return data, nil
	}
	if data := f.vaultFiles.downloadFromVault(ctx, view, file); data != nil {
		return data, nil
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	f.availability.suspect(bucketKey{dataset.ID, b})
	return nil, unfoundError{file.key}
}

// downloadFrom returns nil if none of the nodes sends the file. Each caller starts at another of them, to spread the work.
// It asks the next node as soon as one fails or is slow, since that one's disk may hang.
func (c *common) downloadFrom(ctx context.Context, nodes []transport.NodeID, b bucketID, file liveFile) []byte {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first, patience := int(c.self)%max(1, len(nodes)), stragglerTime+time.Duration(file.sizeBytes/leastBytesPerSecond)*time.Second
	data, _ := firstResult(ctx, slices.Concat(nodes[first:], nodes[:first]), patience, func(node transport.NodeID) ([]byte, error) {
		return c.fetchFile(ctx, node, b, file.key)
	})
	return data
}

// firstResult asks nodes in turn, the next as soon as one fails or has taken some time. It leaves the other calls running.
func firstResult[Result any](
	ctx context.Context, unasked []transport.NodeID, patience time.Duration, ask func(transport.NodeID) (Result, error),
) (_ Result, isFound bool) {
	results := make(chan *Result, len(unasked)) // has nil for a failure
	for left := len(unasked); left > 0 && ctx.Err() == nil; {
		var isSlow <-chan time.Time
		if len(unasked) > 0 {
			go func(node transport.NodeID) {
				if result, err := ask(node); err == nil {
					results <- &result
				} else {
					results <- nil
				}
			}(unasked[0])
			unasked, isSlow = unasked[1:], time.After(patience)
		}
		select {
		case result := <-results:
			if left--; result != nil {
				return *result, true
			}
		case <-isSlow:
		case <-ctx.Done():
		}
	}
	return *new(Result), false
}

// fetchFile returns a file from one node, once it has matched its name.
func (c *common) fetchFile(ctx context.Context, node transport.NodeID, b bucketID, k key) ([]byte, error) {
	data, err := c.fetchPieces(ctx, node, b, k)
	if err == nil && !k.matches(data) {
		return nil, errDamaged
	}
	return data, err
}

// fetchPieces gets a file from one node in as many calls as it takes, so neither its size nor a slow link is a limit.
func (c *common) fetchPieces(ctx context.Context, node transport.NodeID, b bucketID, k key) (data []byte, _ error) {
	request := about(segmentstorepb.FileRequest_FETCH, b, k)
	for request.MostBytes = c.limits.pieceBytes; ; request.Offset = int64(len(data)) {
		reply, err := c.ask(ctx, node, request)
		if err != nil {
			return nil, err
		}
		if data == nil {
			data = slices.Grow(reply.Data, max(0, int(reply.SizeBytes)-len(reply.Data)))
		} else {
			data = append(data, reply.Data...)
		}
		if int64(len(data)) >= reply.SizeBytes || len(reply.Data) == 0 {
			return data, nil
		}
	}
}

// locate returns the nodes that have each of some files. It asks all nodes only for the files that no keeper has.
func (c *common) locate(ctx context.Context, p *placement, b bucketID, keys []key) map[key][]transport.NodeID {
	nodes := map[key][]transport.NodeID{}
	for _, asked := range [][]transport.NodeID{p.keepers(b), p.ranking(b)[p.Durable:]} {
		if keys = those(keys, func(k key) bool { return nodes[k] == nil }); len(keys) > 0 {
			for k, found := range namedBy(keys[0].dataset, c.askEach(ctx, asked, about(segmentstorepb.FileRequest_SEEK, b, keys...))) {
				nodes[k] = found
			}
		}
	}
	return nodes
}
