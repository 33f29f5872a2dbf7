// Package dayblocks loads a dataset that has yet to migrate to segments: it checks uploaded rows, builds
// and stores their blocks, and publishes them.
//
// Blocks are stored under the load's own ID, where no job looks, and one change
// to the catalog makes all of them current. So a load that fails at any earlier
// point has changed nothing, and every step may be repeated on any node. A commit
// is refused only by the catalog, so that no node can contradict another.
package dayblocks

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/ingest"
	"ration/internal/store/blockstore"
)

// Store is the block store.
type Store interface {
	// Put returns once enough copies of the blocks are synced.
	Put(ctx context.Context, dataset *catalog.Dataset, draft blockstore.Draft, blocks map[day.Day][]byte) error
	// Confirm returns the blocks' digests. It fails with blockstore.ErrIncomplete unless every day has been Put.
	Confirm(ctx context.Context, dataset *catalog.Dataset, draft blockstore.Draft) (digests string, err error)
	// Get returns the day's block as of that Dataset value.
	Get(ctx context.Context, dataset *catalog.Dataset, of day.Day) (*column.Block, error)
	// EverKept returns each day's column.Block.EverKept, and the loaded days that it could not read.
	EverKept(ctx context.Context, dataset *catalog.Dataset, days day.Range, filter column.PatientFilter) (lists [][]byte, unread []day.Day)
	// Lost reports whether some day is known to have no copy left.
	Lost(dataset *catalog.Dataset, days day.Range) bool
	// AskForTurn makes IsTurnAsked true on every node, for some seconds.
	AskForTurn(ctx context.Context, dataset *catalog.Dataset)
	IsTurnAsked(dataset *catalog.Dataset) bool
}

// Ledger opens loaded days for jobs, whether or not anybody waits for it.
type Ledger interface {
	AwaitLoad(ctx context.Context, dataset *catalog.Dataset, days day.Range, version uint64) error
}

const (
	// putBytes bounds the blocks that one upload holds before it stores them.
	putBytes = 32 << 20
	// firstReadBytes is allocated before a body arrives.
	firstReadBytes = 4 << 20
	// uploadCopies counts the body, and the blocks that are built from it.
	uploadCopies = 2
	// codeTime is what building a block takes for each value.
	codeTime = 10 * time.Nanosecond
	// catchUpTime is how long a node waits for the version of the catalog at which a load began.
	catchUpTime = 2 * time.Second
)

// Service takes the steps of loads. Its refusals are *apitypes.Error or *catalog.Error.
type Service struct {
	catalog   *catalog.Catalog
	store     Store
	ledger    Ledger
	admission *admission.Controller
	// The memory of uploads, and of the stored days that they read. It follows
	// the number of rows, so no metric shows these pools and no job shares them.
	bodies, storedDays *admission.Pool
}

// NewService returns a node's service.
func NewService(catalog *catalog.Catalog, store Store, ledger Ledger, controller *admission.Controller) *Service {
	memory := controller.Memory.Usage().Capacity
	return &Service{
		catalog: catalog, store: store, ledger: ledger, admission: controller,
		bodies: admission.NewPool(memory), storedDays: admission.NewPool(memory),
	}
}

// Begin issues a ticket. It stores nothing.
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
	view := s.catalog.View()
	dataset = view.DatasetByID(dataset.ID)
	if err := checkAhead(dataset, days); err != nil {
		return apitypes.LoadTicket{}, err
	}
	t, err := newTicket(dataset, days, request, view.Version)
	if err != nil {
		return apitypes.LoadTicket{}, err
	}
	if request.Overdue {
		s.store.AskForTurn(ctx, dataset)
	}
	spans, _, _ := dataset.Resolve(days)
	reply := apitypes.LoadTicket{
		ID: t.String(), Schema: dataset.Schema.Tables[0],
		HashKey: dataset.HashKey, IDForm: dataset.IDForm, Loaded: dataset.Loaded(), Wait: s.store.IsTurnAsked(dataset),
		CountsLosses: view.Allows(catalog.Release040),
	}
	for _, span := range spans {
		reply.LoadedDays += span.Days.Len()
	}
	for i := range dataset.Loads {
		if dataset.Schema.Unit.ProtectsPatient() || dataset.Loads[i].Days.Intersect(days).Len() > 0 {
			reply.Loads++
		}
	}
	return reply, nil
}

// A Part is some consecutive days of a load.
type Part struct {
	LoadID    string
	Steward   string // who sends it
	First     day.Day
	Body      io.Reader // what ingest.AppendDay wrote
	SizeBytes int64
	DryRun    bool // compare the rows with the stored ones, and store nothing
}

// Upload stores the blocks of a part's days.
func (s *Service) Upload(ctx context.Context, dataset *catalog.Dataset, part Part) (counts apitypes.UploadReply, err error) {
	first, sizeBytes := part.First, part.SizeBytes
	t, err := parseTicket(part.LoadID, dataset.ID)
	if err != nil {
		return counts, err
	}
	if sizeBytes <= 0 || sizeBytes > apitypes.MaxUploadBytes {
		return counts, apitypes.Errorf(http.StatusRequestEntityTooLarge, "bad_upload_size", "an upload needs a Content-Length of 1 to %d bytes; send fewer days at once", apitypes.MaxUploadBytes)
	}
	memory, err := s.bodies.Take(ctx, uploadCopies*sizeBytes+putBytes)
	if err != nil {
		return counts, err
	}
	defer memory.Release()
	// Announcing a large body allocates little.
	received := bytes.NewBuffer(make([]byte, 0, min(sizeBytes, firstReadBytes)+bytes.MinRead))
	if _, err := io.CopyN(received, part.Body, sizeBytes); err != nil {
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
		if blocks[of], err = s.build(ctx, dataset, t, part.Steward, of, rows, &counts); err != nil {
			return counts, err
		}
		if part.DryRun {
			delete(blocks, of)
			continue
		}
		if heldBytes += len(blocks[of]); heldBytes >= putBytes || len(data) == 0 {
			if err := s.store.Put(ctx, dataset, t.draft(dataset), blocks); err != nil {
				return counts, explain(err)
			}
			blocks, heldBytes = map[day.Day][]byte{}, 0
		}
	}
	return counts, nil
}

// current returns the dataset once this node's catalog is as new as the load's ticket.
func (s *Service) current(ctx context.Context, t ticket) (*catalog.Dataset, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTime)
	defer cancel()
	if s.catalog.Await(ctx, t.Begun) != nil {
		return nil, apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeStale, "this node's catalog is older than the load: retry, or use another node")
	}
	return s.catalog.View().DatasetByID(t.Dataset), nil
}

// base returns the dataset that a load builds on. Every node merges an append
// with the same blocks, so a repeated upload stores the same bytes.
func (s *Service) base(ctx context.Context, t ticket) (*catalog.Dataset, error) {
	dataset, err := s.current(ctx, t)
	if err != nil {
		return nil, err
	}
	if published(dataset, t) != 0 {
		return nil, apitypes.Errorf(http.StatusConflict, apitypes.CodeLoadPublished, "this load is already published; begin another")
	}
	if err := dataset.CheckBase(t.Days, t.draft(dataset).Base); err != nil {
		return nil, err
	}
	return dataset, checkAhead(dataset, t.Days) // anybody may write a ticket
}

// published returns the version of a load, or of another that resumes the same, or 0 if none is committed.
func published(dataset *catalog.Dataset, t ticket) uint64 {
	id := t.firstID()
	for i := range slices.Backward(dataset.Loads) {
		if load := &dataset.Loads[i]; load.Days == t.Days && cmp.Or(load.Resumes, load.ID) == id {
			return load.Version
		}
	}
	return 0
}

func (s *Service) build(
	ctx context.Context, dataset *catalog.Dataset, t ticket, steward string, of day.Day, rows column.Rows, counts *apitypes.UploadReply,
) ([]byte, error) {
	if len(rows.Codes) != len(dataset.Schema.Tables[0].Columns) {
		return nil, badRows(of, errors.New("they don't have the schema's columns"))
	}
	// An upload that is under way queues for as long as it takes.
	memory, err := s.storedDays.Take(admission.For(ctx, admission.UserOf(ctx)), s.storedDays.LargestTake())
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	rows, err = s.combine(ctx, dataset, t, steward, of, rows, counts, memory)
	if err != nil {
		return nil, err
	}
	var block []byte
	estimate := time.Duration(len(rows.Patients)*len(rows.Codes)) * codeTime
	if ended := s.admission.Cores.Compute(ctx, estimate, func() { block, err = column.Build(dataset.Schema.Tables[0], rows) }); ended != nil {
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

// Commit publishes a load, all of whose days must have been uploaded. Only a refusal
// among apitypes.LoadRefusals is final.
func (s *Service) Commit(ctx context.Context, actor string, dataset *catalog.Dataset, id string, request apitypes.CommitRequest) (apitypes.LoadCommit, error) {
	t, err := parseTicket(id, dataset.ID)
	if err != nil {
		return apitypes.LoadCommit{}, err
	}
	version := published(s.catalog.View().DatasetByID(t.Dataset), t)
	if version == 0 {
		version, err = s.decide(ctx, actor, dataset, t, request)
		// What refused it may have been a load that resumes it.
		if version = cmp.Or(version, published(s.catalog.View().DatasetByID(t.Dataset), t)); version == 0 {
			return apitypes.LoadCommit{}, explain(err)
		}
	}
	err = s.ledger.AwaitLoad(ctx, s.catalog.View().DatasetByID(t.Dataset), t.Days, version)
	return apitypes.LoadCommit{Version: version, Ready: err == nil}, err
}

// decide puts what this node finds to the catalog, which returns an earlier outcome if there is one.
func (s *Service) decide(ctx context.Context, actor string, dataset *catalog.Dataset, t ticket, request apitypes.CommitRequest) (version uint64, err error) {
	draft := t.draft(dataset)
	load := catalog.Load{ID: draft.ID, Days: t.Days, Appends: t.Appends, Resumes: t.Resumes}
	counted := s.catalog.View()
	base, err := s.base(ctx, t)
	if err == nil {
		draft.Base, err = withIDForm(base, draft, request.IDForm)
	}
	if err == nil {
		draft.Base.Losses, err = request.Losses, s.validateLosses(base, t, request.Losses)
	}
	if err == nil {
		load.Digests, err = s.store.Confirm(ctx, base, draft)
	}
	if err == nil && base.Schema.Unit.ProtectsPatient() {
		err = s.checkLimit(ctx, t, base, load)
	}
	if err == nil && s.catalog.View().Arranged != counted.Arranged {
		return s.decide(ctx, actor, dataset, t, request) // the copies may have been on a node that is gone
	}
	if err == nil {
		draft.Base.Counted = counted.Version
		return s.catalog.CommitLoad(ctx, actor, dataset.Schema.Name, load, draft.Base)
	}
	if refusal, ok := errors.AsType[*apitypes.Error](explain(err)); ok && !refusal.Retryable() {
		return s.catalog.RefuseLoad(ctx, actor, dataset.Schema.Name, load, &catalog.Error{Code: refusal.Code, Message: refusal.Message})
	}
	return 0, err
}

// withIDForm adds a commit's form of IDs to the load's base. It may only add to the dataset's form,
// since under another one a later load would give the same patients other hashes.
func withIDForm(dataset *catalog.Dataset, draft blockstore.Draft, text []byte) (catalog.LoadBase, error) {
	var stored, form ingest.IDForm
	refusal := apitypes.Errorf(http.StatusBadRequest, apitypes.CodeBadIDForm,
		"a load may only add to the dataset's form of IDs: use the ration command of this cluster's version")
	if len(text) > 0 && json.Unmarshal(text, &form) != nil {
		return draft.Base, refusal
	}
	if !form.IsSettled() {
		return draft.Base, nil
	}
	draft.Base.IDForm, draft.Base.Alone = text, true
	if err := dataset.CheckBase(draft.Days, draft.Base); err != nil {
		return draft.Base, err
	}
	_ = json.Unmarshal(dataset.IDForm, &stored) // it has passed this check, or is empty
	if !form.Keeps(stored, dataset.Schema.Unit) {
		return draft.Base, refusal
	}
	return draft.Base, nil
}

// explain gives the block store's failures their codes, and the catalog's refusals their status.
func explain(err error) error {
	if refusal, ok := errors.AsType[*catalog.Error](err); ok && apitypes.LoadRefusals[refusal.Code] != 0 {
		return &apitypes.Error{Status: apitypes.LoadRefusals[refusal.Code], Code: refusal.Code, Message: refusal.Message}
	}
	switch {
	case errors.Is(err, blockstore.ErrIncomplete):
		return apitypes.Errorf(http.StatusConflict, apitypes.CodeLoadIncomplete, "%v; begin another load, and upload every day before its commit", err)
	case errors.Is(err, blockstore.ErrAltered):
		return apitypes.Errorf(http.StatusConflict, apitypes.CodeLoadIncomplete, "%v", err)
	case errors.Is(err, blockstore.ErrUnavailable):
		return apitypes.Errorf(http.StatusServiceUnavailable, "storage_unavailable", `%v; check the nodes with "ration status"`, err)
	}
	return err
}
