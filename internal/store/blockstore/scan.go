package blockstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/admission"
	"ration/internal/bug"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/column"
	"ration/internal/privacy"
	"ration/internal/store/blockstore/blockstorepb"
	"ration/internal/store/scanning"
)

// catalogPatience bounds a call's wait for the catalog, which a node whose disk hangs may never store.
const catalogPatience = 5 * time.Second

var errTooLarge = errors.New("the partial result is too large for one reply")

// Scan returns the exact result of a scan over the blocks that are current in
// this Dataset value. It counts each of them exactly once, or fails: with
// ErrUnavailable, because the context has ended or may queue no longer, or because
// the scan is invalid. Its work counts against the context's user, on every node.
func (s *Store) Scan(ctx context.Context, dataset *catalog.Dataset, scan *column.Scan) (*column.Partial, error) {
	if sets := patientSets(scan); sets > 0 {
		return s.scanInPortions(ctx, dataset, scan, sets)
	}
	return s.scanOnce(ctx, dataset, scan, 0)
}

// scanOnce makes one pass over the blocks. patientBytes estimates its sets of patients.
func (s *Store) scanOnce(
	ctx context.Context, dataset *catalog.Dataset, scan *column.Scan, patientBytes int64,
) (*column.Partial, error) {
	checked, err := checkScan(dataset.Schema.Tables[0], scan)
	if err != nil {
		return nil, err
	}
	keys, err := currentKeys(dataset, scan.Days)
	if err != nil {
		return nil, err
	}
	g := &gather{store: s, dataset: dataset, scan: scan, checked: checked, blocks: len(keys), patientBytes: patientBytes}
	if _, absent := s.shelf.find(keys); len(absent) == 0 && !s.spared(s.self) {
		err = g.collectFrom(ctx, s.self, keys, nil)
	} else {
		err = g.collect(ctx, keys, nil)
	}
	if err == nil && len(g.putOff) > 0 {
		g.checked.lastResort = true
		slices.SortFunc(g.putOff, compareKeys)
		err = g.collect(ctx, g.putOff, nil)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if err != nil {
		return nil, err
	}
	return g.total, nil
}

// scanned is one node's part of a scan.
type scanned struct {
	partial *column.Partial
	skipped []key         // the blocks that partial leaves out
	stalled bool          // some of those were left out for a slow disk
	worked  time.Duration // for which the node had a core for it
}

func (s *Store) serveScan(ctx context.Context, _ transport.NodeID, payload []byte) (_ []byte, err error) {
	defer bug.Catch(&err)
	request, scan := new(blockstorepb.ScanRequest), new(column.Scan)
	if err := proto.Unmarshal(payload, request); err != nil {
		return nil, err
	}
	if request.OnlyProgress {
		return proto.Marshal(&blockstorepb.ScanReply{IdleMillis: s.progress.Idle().Milliseconds()})
	}
	catchingUp, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	if err := errors.Join(scan.UnmarshalBinary(request.Scan), s.catalog.Await(catchingUp, request.CatalogVersion)); err != nil {
		return nil, err
	}
	dataset := s.catalog.View().DatasetByID(request.Keys.GetDataset())
	if dataset == nil {
		return nil, fmt.Errorf("there is no dataset %d", request.Keys.GetDataset())
	}
	checked, err := checkScan(dataset.Schema.Tables[0], scan)
	if err != nil {
		return nil, err
	}
	checked.lastResort = request.LastResort
	ctx = admission.For(ctx, request.User)
	memory, err := s.admission.Serving.Take(ctx, s.ScanBytes(checked.cost)+partialCopies*request.PatientBytes)
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	result, err := s.scanHeld(ctx, dataset, checked, decodeKeys(request.Keys))
	if err != nil {
		return nil, err
	}
	var reply []byte
	ended := s.code(ctx, checked, request.PatientBytes, func() {
		reply, err = encodeScanReply(result)
	})
	return reply, errors.Join(ended, err)
}

// code runs work that encodes or decodes a partial result. Only sets of patients
// grow with the rows. The work cannot pause, so neither does the delay that hides them.
func (s *Store) code(ctx context.Context, scan checkedScan, patientBytes int64, work func()) error {
	if patientBytes == 0 {
		return s.overCells(ctx, scan.cost, work)
	}
	jitter := scan.jitter / column.LightStage
	estimate := time.Duration(int64(scan.cost.Cells)+patientBytes/entryBytes)*cellTime + privacy.MeanDelay(jitter)
	return s.admission.Cores.Compute(ctx, estimate, func() {
		work()
		scanning.Delay(jitter)
	})
}

func encodeScanReply(result scanned) ([]byte, error) {
	encoded, err := result.partial.MarshalBinary()
	if err != nil {
		return nil, err
	}
	reply := &blockstorepb.ScanReply{
		Partial: encoded, Skipped: encodeKeys(result.skipped), Stalled: result.stalled, WorkedMicros: result.worked.Microseconds(),
	}
	if proto.Size(reply) > transport.MaxPayloadBytes {
		reply = &blockstorepb.ScanReply{Outcome: blockstorepb.ScanReply_TOO_LARGE}
	}
	return proto.Marshal(reply)
}
