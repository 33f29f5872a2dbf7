// Package upload is a node's side of loading. A load has three steps, and each may be repeated on any node:
//
//  1. Begin issues a ticket, which says what is to be loaded.
//  2. Upload cuts some days' rows into one parcel for each bucket, and stores the parcels where no job looks.
//  3. Commit has the holders of the rows try the load, checks what they report, and publishes it with one change to the catalog.
//
// A load that fails before that change has changed nothing. A commit is refused only by the catalog, so that no node
// can contradict another. journal/loads-that-do-not-collide.md argues why loads that run at once can't pass a guard together.
package upload

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/store/segmentstore"
)

// Store is what loading needs of the segment store.
type Store interface {
	// BeginStep keeps an erasure from taking the load for a killed one, until some time after end is called.
	BeginStep(dataset uint32, load uint64) (end func())
	// Put returns the parcel with its name, once enough copies of it are synced.
	Put(ctx context.Context, dataset *catalog.Dataset, load catalog.Load, parcel catalog.Parcel, data []byte) (catalog.Parcel, error)
	// ReadParcel returns the file of one of a held load's parcels.
	ReadParcel(ctx context.Context, dataset *catalog.Dataset, load catalog.Load, parcel catalog.Parcel) ([]byte, error)
	// Confirm fails with segmentstore.ErrIncomplete unless each of the load's parcels still has enough copies.
	Confirm(ctx context.Context, dataset *catalog.Dataset, load catalog.Load) error
	// Try says, for each bucket and each of the load's days, what the load would do after the dataset's loads.
	Try(ctx context.Context, dataset *catalog.Dataset, load catalog.Load) ([]segmentstore.Trial, error)
	// LookUp says what each bucket has of some patients, after the dataset's loads.
	LookUp(ctx context.Context, dataset *catalog.Dataset, asked bucket.Lookup) ([]bucket.Findings, error)
	// GiveUpLostFiles lets the load replace days of which every copy is lost.
	GiveUpLostFiles(ctx context.Context, dataset uint32, load catalog.Load) error
	// ConfirmFiles fails with segmentstore.ErrUnavailable if there is no vault, and some of a dataset's rows are out of reach.
	ConfirmFiles(ctx context.Context, dataset uint32) error
	// Purge says where the rows that were withdrawn from a dataset may still be.
	Purge(ctx context.Context, dataset uint32) apitypes.Erasure
	// Discard deletes the parcels of a load that the catalog has refused.
	Discard(dataset *catalog.Dataset, load catalog.Load)
}

// Ledger opens loaded days for jobs, whether or not anybody waits for it.
type Ledger interface {
	AwaitLoad(ctx context.Context, dataset *catalog.Dataset, days day.Range, version uint64) error
}

// catchUpTime is how long a node waits for a version of the catalog that it knows to exist.
const catchUpTime = 2 * time.Second

// Service takes the steps of loads. Its refusals are *apitypes.Error or *catalog.Error.
type Service struct {
	catalog   *catalog.Catalog
	store     Store
	ledger    Ledger
	queue     *Queue
	admission *admission.Controller
	// bodies is the memory of uploads. It follows the number of rows, so no metric shows this pool and no job shares it.
	bodies *admission.Pool
}

// NewService returns a node's service.
func NewService(catalog *catalog.Catalog, store Store, ledger Ledger, queue *Queue, controller *admission.Controller) *Service {
	return &Service{catalog, store, ledger, queue, controller, admission.NewPool(controller.Memory.Usage().Capacity)}
}

// Begin issues a ticket. It stores nothing.
func (s *Service) Begin(user *catalog.User, dataset *catalog.Dataset, request apitypes.LoadRequest) (reply apitypes.LoadTicket, err error) {
	view := s.catalog.View()
	dataset = knownTo(user, view.DatasetByID(dataset.ID))
	if request.Source == "" {
		request.Source = user.Source.Name
	}
	if err := checkUser(user, dataset, request.Source); err != nil {
		return reply, err
	}
	revision, err := readRevision(view, user, dataset, request.Revision)
	if err != nil {
		return reply, err
	}
	t, err := newTicket(view, dataset, request, revision)
	if err != nil {
		return reply, err
	}
	if request.Resumes != "" {
		earlier, err := s.readTicket(user, request.Resumes, dataset)
		if err != nil {
			return reply, err
		}
		t.Resumes = earlier.firstID()
	}
	if err := checkDeclared(dataset, t.Source); err != nil && t.Source != "" { // a ticket with no source may be for a restore or an erasure
		return reply, err
	}
	ids := dataset.IDsOf(t.Source)
	reply = apitypes.LoadTicket{
		ID: s.showTicket(user, t), Schema: t.table(dataset), Source: t.Source, HashKey: ids.HashKey, IDForm: ids.Form, IDsOf: ids.Owner,
		Loaded: dataset.Loaded(), Revision: showRevision(user, dataset, t.Revision), SeesCounts: !isToken(user), TakesLaterTables: true,
	}
	if view.Allows(catalog.Release070) {
		reply.NeedsRelease = reply.Schema.LoaderRelease()
	}
	reply.TakesNamedDays = view.Allows(catalog.Release070) && hasLastingSpans(reply.Schema)
	reply.NeedsOwnIDs = t.Source == "" && dataset.Senders.HasOnlyOwnIDs()
	reply.EarlierReadings, reply.Vocabulary = t.earlierReadings(dataset), dataset.SchemaAt(t.Revision).Vocabulary
	for _, run := range dataset.TableDays(int(t.Table), t.Days) {
		reply.LoadedDays += run.Len()
	}
	if dataset.HasPatients(int(t.Table)) {
		reply.LoadedDays = 1
	}
	if t.Source != "" {
		reply.LoadedDays = 0
		for range dataset.FeedDays(int(t.Table), dataset.SourceNumber(t.Source), t.Days) {
			reply.LoadedDays++
		}
	}
	return reply, nil
}

// Known returns a dataset as one of its loaders may know it. To a source's own user, a held load looks like a committed one.
func Known(user *catalog.User, dataset *catalog.Dataset) (*catalog.Dataset, error) {
	return knownTo(user, dataset), checkUser(user, dataset, user.Source.Name)
}

// CheckChange refuses to update a dataset's schema or give it a source while some of its rows are out of reach. See journal/regaining-loads.md.
func CheckChange(ctx context.Context, store Store, dataset *catalog.Dataset) error {
	if dataset == nil || len(dataset.Loads) == 0 {
		return nil
	}
	return explain(store.ConfirmFiles(ctx, dataset.ID))
}

// checkUser refuses a source's own user any load but one of that source.
func checkUser(user *catalog.User, dataset *catalog.Dataset, source string) error {
	if own := user.Source; !user.Roles.Has(catalog.Steward) && (own.Dataset != dataset.Schema.Name || !strings.EqualFold(own.Name, source)) {
		return apitypes.Errorf(http.StatusForbidden, "forbidden", "this token may load only the source %s of %s", own.Name, own.Dataset)
	}
	return nil
}

// open reads a load's ID, and returns the dataset as it is known to the user, once this node's catalog is as new as the ticket.
// A steward may write a ticket, so each step checks it again.
func (s *Service) open(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, id string) (*catalog.Dataset, ticket, error) {
	t, err := s.readTicket(user, id, dataset)
	if err == nil {
		err = s.catchUp(ctx, t.Begun)
	}
	if err != nil {
		return nil, t, err
	}
	dataset = knownTo(user, s.catalog.View().DatasetByID(t.Dataset))
	return dataset, t, t.check(dataset)
}

func (s *Service) catchUp(ctx context.Context, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTime)
	defer cancel()
	if s.catalog.Await(ctx, version) != nil {
		return apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeStale, "this node's catalog is older than the load: retry, or use another node")
	}
	return nil
}

// explain gives the store's failures their codes, and the catalog's refusals their status.
func explain(err error) error {
	if refusal, ok := errors.AsType[*catalog.Error](err); ok && apitypes.LoadRefusals[refusal.Code] != 0 {
		return stop(refusal.Code, "%s", refusal.Message)
	}
	switch {
	case isOvertaken(err): // another copy of the request is trying the load again
		return apitypes.Errorf(http.StatusServiceUnavailable, catalog.CodeOvertaken, "the load is not decided yet; retry")
	case errors.Is(err, segmentstore.ErrIncomplete):
		return stop(apitypes.CodeLoadIncomplete, "%v; begin another load, and upload every day before its commit", err)
	case errors.Is(err, bucket.ErrLostDays):
		return stop(apitypes.CodeDayLost, "%v", err)
	case errors.Is(err, segmentstore.ErrNoRoomToRewrite):
		return stop(apitypes.CodeNoRoom, "%v; ask an operator to make room, and then repeat this", err)
	case errors.Is(err, segmentstore.ErrUnavailable):
		return apitypes.Errorf(http.StatusServiceUnavailable, "storage_unavailable", `%v; check the nodes with "ration status"`, err)
	}
	return err
}

// stop returns a refusal whose code is among apitypes.LoadRefusals.
func stop(code, format string, arguments ...any) error {
	return apitypes.Errorf(apitypes.LoadRefusals[code], code, format, arguments...)
}
