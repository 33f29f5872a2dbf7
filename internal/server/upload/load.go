// Package upload is a node's side of loading: it checks uploaded rows, builds
// and stores their blocks, and publishes them.
//
// Blocks are stored under the load's own ID, where no job looks, and one change
// to the catalog makes all of them current. So a load that fails at any earlier
// point has changed nothing, and every step may be repeated on any node.
package upload

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/server/admission"
	"ration/internal/server/blockstore"
)

// Store is the block store.
type Store interface {
	// Put returns once enough copies of the blocks are synced.
	Put(ctx context.Context, dataset *catalog.Dataset, loadID uint64, blocks map[day.Day][]byte) error
	// Confirm fails with blockstore.ErrIncomplete unless every day has been Put.
	Confirm(ctx context.Context, dataset *catalog.Dataset, loadID uint64, days day.Range) error
	// Get returns the day's block as of that Dataset value.
	Get(ctx context.Context, dataset *catalog.Dataset, of day.Day) (*column.Block, error)
	// EverKept returns each day's column.Block.EverKept, and the loaded days that it could not read.
	EverKept(ctx context.Context, dataset *catalog.Dataset, days day.Range, filter column.PatientFilter) (lists [][]byte, unread []day.Day)
	// Lost reports whether some day is known to have no copy left.
	Lost(dataset *catalog.Dataset, days day.Range) bool
}

// Ledger opens loaded days for jobs, whether or not anybody waits for it.
type Ledger interface {
	AwaitLoad(ctx context.Context, dataset *catalog.Dataset, days day.Range, version uint64) error
}

const (
	// putBytes bounds the blocks that one upload holds before it stores them.
	putBytes = 32 << 20
	// uploadFloorBytes is the least that an upload counts for, as a small one may append to large days.
	uploadFloorBytes = 4 << 20
	// uploadCopies counts the body, and the blocks that are built from it.
	uploadCopies = 2
	// codeTime is what building a block takes for each value.
	codeTime = 10 * time.Nanosecond
)

// Service takes the steps of loads. Its refusals are *apitypes.Error or *catalog.Error.
type Service struct {
	catalog   *catalog.Catalog
	store     Store
	ledger    Ledger
	admission *admission.Controller
}

// NewService returns a node's service.
func NewService(catalog *catalog.Catalog, store Store, ledger Ledger, admission *admission.Controller) *Service {
	return &Service{catalog: catalog, store: store, ledger: ledger, admission: admission}
}

// Begin issues a ticket. It changes nothing.
func (s *Service) Begin(ctx context.Context, dataset *catalog.Dataset, request apitypes.LoadRequest) (apitypes.LoadTicket, error) {
	if request.From == nil || request.To == nil {
		return apitypes.LoadTicket{}, apitypes.Errorf(http.StatusBadRequest, "no_range", "give from and to: which days exist is public, so it can't come from the rows")
	}
	if request.IDRules < dataset.Schema.Unit.IDRules {
		return apitypes.LoadTicket{}, apitypes.Errorf(http.StatusBadRequest, "old_loader",
			"this loader would store some patients' IDs differently from the dataset's other loads: use the ration command of this cluster's version")
	}
	days := day.Range{First: *request.From, Last: *request.To}
	if err := checkDays(days); err != nil {
		return apitypes.LoadTicket{}, err
	}
	s.catalog.Refresh(ctx)
	view := s.catalog.View()
	dataset = view.DatasetByID(dataset.ID)
	spans, version, _ := dataset.Resolve(days)
	reply := apitypes.LoadTicket{
		ID: newTicket(dataset.ID, days, request, version, view.Version).String(), Schema: dataset.Schema,
		HashKey: dataset.HashKey, IDForm: dataset.IDForm, Loaded: dataset.Loaded(),
	}
	for _, span := range spans {
		reply.LoadedDays += span.Days.Len()
	}
	return reply, nil
}

// Upload stores the blocks of consecutive days from first on. The body is what
// ingest.AppendDay wrote, and is sizeBytes long.
func (s *Service) Upload(ctx context.Context, dataset *catalog.Dataset, id string, first day.Day, body io.Reader, sizeBytes int64) (counts apitypes.Upload, err error) {
	t, err := parseTicket(id, dataset.ID)
	if err != nil {
		return counts, err
	}
	if sizeBytes <= 0 || sizeBytes > apitypes.MaxUploadBytes {
		return counts, apitypes.Errorf(http.StatusRequestEntityTooLarge, "bad_upload_size", "an upload needs a Content-Length of 1 to %d bytes; send fewer days at once", apitypes.MaxUploadBytes)
	}
	memory, err := s.admission.Memory.Take(ctx, uploadCopies*max(sizeBytes, uploadFloorBytes))
	if err != nil {
		return counts, err
	}
	defer memory.Release()
	// Announcing a large body allocates little.
	received := bytes.NewBuffer(make([]byte, 0, min(sizeBytes, uploadFloorBytes)+bytes.MinRead))
	if _, err := io.CopyN(received, body, sizeBytes); err != nil {
		return counts, apitypes.Errorf(http.StatusServiceUnavailable, "upload_cut_short", "the upload was cut short; send it again")
	}
	if dataset, err = s.base(ctx, t); err != nil {
		return counts, err
	}
	data := received.Bytes()
	blocks, heldBytes := map[day.Day][]byte{}, 0
	for of := first; len(data) > 0; of++ {
		if !t.Days.Contains(of) || of-first >= apitypes.MaxUploadDays {
			return counts, apitypes.Errorf(http.StatusBadRequest, "day_outside_load", "send at most %d days at once, all within %s", apitypes.MaxUploadDays, t.Days)
		}
		var rows column.Rows
		if rows, data, err = ingest.CutDay(data); err != nil {
			return counts, badRows(of, err)
		}
		if blocks[of], err = s.build(ctx, dataset, t, of, rows, &counts); err != nil {
			return counts, err
		}
		if heldBytes += len(blocks[of]); heldBytes >= putBytes || len(data) == 0 {
			if err := s.store.Put(ctx, dataset, t.loadID(), blocks); err != nil {
				return counts, explain(err)
			}
			blocks, heldBytes = map[day.Day][]byte{}, 0
		}
	}
	return counts, nil
}

// base returns the dataset that a load builds on. Every node merges an append
// with the same blocks, so a repeated upload stores the same bytes.
func (s *Service) base(ctx context.Context, t ticket) (*catalog.Dataset, error) {
	if err := s.catalog.Await(ctx, t.Begun); err != nil {
		return nil, err
	}
	dataset := s.catalog.View().DatasetByID(t.Dataset)
	if published(dataset, t) != 0 {
		return nil, apitypes.Errorf(http.StatusConflict, "load_published", "this load is already published; begin another")
	}
	if version, _ := dataset.Version(t.Days); t.Appends && version != t.BaseVersion || mustBeAlone(dataset) && dataset.LoadedSince(t.Begun) {
		return nil, apitypes.Errorf(http.StatusConflict, apitypes.CodeLoadConflict, "another load of %s finished first, so this one changed nothing; run it again", dataset.Schema.Name)
	}
	return dataset, nil
}

// mustBeAlone reports whether any load that commits first spoils another. A limit on a
// patient's days makes each day's rows depend on all the others.
func mustBeAlone(dataset *catalog.Dataset) bool { return dataset.Schema.Unit.ProtectsPatient() }

// published returns the version of a load, or 0 if it isn't committed.
func published(dataset *catalog.Dataset, t ticket) uint64 {
	id := t.loadID()
	if at := slices.IndexFunc(dataset.Loads, func(l catalog.Load) bool { return l.ID == id }); at >= 0 {
		return dataset.Loads[at].Version
	}
	return 0
}

func (s *Service) build(ctx context.Context, dataset *catalog.Dataset, t ticket, of day.Day, rows column.Rows, counts *apitypes.Upload) ([]byte, error) {
	if len(rows.Codes) != len(dataset.Schema.Columns) {
		return nil, badRows(of, errors.New("they don't have the schema's columns"))
	}
	rows, err := s.combine(ctx, dataset, t, of, rows, counts)
	if err != nil {
		return nil, err
	}
	var block []byte
	estimate := time.Duration(len(rows.Patients)*len(rows.Codes)) * codeTime
	if ended := s.admission.Cores.Compute(ctx, estimate, func() { block, err = column.Build(dataset.Schema, rows) }); ended != nil {
		return nil, ended
	}
	if err != nil {
		return nil, badRows(of, err)
	}
	if len(block) > blockstore.MaxBlockBytes {
		return nil, apitypes.Errorf(http.StatusBadRequest, "day_too_large", "%s would take more than %d MiB; split the data into several datasets", of, blockstore.MaxBlockBytes>>20)
	}
	return block, nil
}

func badRows(of day.Day, cause error) error {
	return apitypes.Errorf(http.StatusBadRequest, "bad_rows", "the rows of %s are refused (%v); load with the ration command of this cluster's version", of, cause)
}

// Commit publishes a load, all of whose days must have been uploaded.
func (s *Service) Commit(ctx context.Context, actor string, dataset *catalog.Dataset, id string, request apitypes.CommitRequest) (apitypes.LoadCommit, error) {
	t, err := parseTicket(id, dataset.ID)
	if err != nil {
		return apitypes.LoadCommit{}, err
	}
	s.catalog.Refresh(ctx)
	if published(s.catalog.View().DatasetByID(t.Dataset), t) == 0 {
		err = s.publish(ctx, actor, dataset, t, request)
	}
	// An earlier try may have got there meanwhile, and then this one's failure means nothing.
	version := published(s.catalog.View().DatasetByID(t.Dataset), t)
	if version == 0 {
		return apitypes.LoadCommit{}, err
	}
	err = s.ledger.AwaitLoad(ctx, s.catalog.View().DatasetByID(t.Dataset), t.Days, version)
	return apitypes.LoadCommit{Version: version, Ready: err == nil}, err
}

func (s *Service) publish(ctx context.Context, actor string, dataset *catalog.Dataset, t ticket, request apitypes.CommitRequest) error {
	load := catalog.Load{ID: t.loadID(), Days: t.Days, Appends: t.Appends}
	err := s.store.Confirm(ctx, dataset, load.ID, t.Days)
	if err == nil && dataset.Schema.Unit.ProtectsPatient() {
		err = s.checkLimit(ctx, t, load)
	}
	if err != nil {
		return explain(err)
	}
	base := catalog.LoadBase{DaysVersion: t.BaseVersion, IDForm: request.IDForm}
	if mustBeAlone(dataset) || len(request.IDForm) > 0 {
		base.AloneSince = &t.Begun
	}
	_, err = s.catalog.CommitLoad(ctx, actor, dataset.Schema.Name, load, base)
	return err
}

// explain gives the block store's failures their codes.
func explain(err error) error {
	switch {
	case errors.Is(err, blockstore.ErrIncomplete):
		return apitypes.Errorf(http.StatusConflict, apitypes.CodeLoadIncomplete, "nothing was published, as %v; upload every day first", err)
	case errors.Is(err, blockstore.ErrUnavailable):
		return apitypes.Errorf(http.StatusServiceUnavailable, "storage_unavailable", "%v; check the nodes with \"ration status\", and load again", err)
	}
	return err
}
