package pipeline

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/canonical"
	"ration/internal/catalog"
	"ration/internal/ledger"
	"ration/internal/ledger/budget"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/ledger/scheduler"
	"ration/internal/privacy"
	"ration/internal/query"
)

// prepared is a request that has been planned and priced against this node's
// copy of the catalog.
type prepared struct {
	*query.Plan
	dataset     *catalog.Dataset
	dataVersion uint64
}

// notInCatalog is a refusal that a node with a newer catalog might not give.
type notInCatalog struct {
	refusal *apitypes.Error
	plan    *query.Plan // nil if the dataset is what is missing
	version uint64      // of the catalog that lacks it
}

func (e notInCatalog) Error() string { return e.refusal.Message }
func (e notInCatalog) Unwrap() error { return e.refusal }

// prepare plans a request. It asks its peers before it says that a dataset or a
// day does not exist.
func (s *Service) prepare(ctx context.Context, request apitypes.JobRequest) (prepared, error) {
	planning := s.Admission.Cores.Planning(ctx)
	statement, err := query.ParseSharing(request.SQL, planning)
	if err != nil {
		return prepared{}, refusal(err)
	}
	p, err := prepareWith(s.Catalog.View(), statement, request)
	planning.End()
	if _, missing := errors.AsType[notInCatalog](err); missing {
		s.Catalog.Refresh(ctx)
		p, err = prepareWith(s.Catalog.View(), statement, request)
		planning.End()
	}
	if missing, ok := errors.AsType[notInCatalog](err); ok && missing.plan != nil {
		p.Plan = missing.plan
	}
	if p.Plan != nil {
		if crowded := s.Admission.Grow(ctx, p.Work.PlanBytes); crowded != nil {
			return prepared{}, crowded
		}
	}
	return p, err
}

func prepareWith(view *catalog.View, statement *query.Statement, request apitypes.JobRequest) (prepared, error) {
	dataset := view.Dataset(statement.Dataset())
	if dataset == nil {
		return prepared{}, notInCatalog{version: view.Version, refusal: apitypes.Errorf(http.StatusNotFound, catalog.CodeUnknownDataset,
			"There is no dataset %q. List them with: ration dataset list", statement.Dataset())}
	}
	plan, err := query.Prepare(statement, dataset.Schema, request.Days(), askOf(request))
	if err != nil {
		return prepared{}, refusal(err)
	}
	version, missing := dataset.Version(plan.Days)
	if missing != nil {
		loaded := "No day of " + statement.Dataset() + " is loaded yet."
		if spans := dataset.Spans(); len(spans) > 0 {
			loaded = "The first loaded day is " + spans[0].Days.First.String() + " and the last is " + dataset.Newest.String() + "."
		}
		return prepared{}, notInCatalog{apitypes.Errorf(http.StatusUnprocessableEntity, scheduler.CodeDayNotLoaded,
			"No data is loaded for %s. %s Ask for loaded days only.", missing, loaded), plan, view.Version}
	}
	return prepared{plan, dataset, version}, nil
}

// refusal turns the planner's error into the API's.
func refusal(err error) error {
	if fault, ok := errors.AsType[*query.Error](err); ok {
		return &apitypes.Error{Status: http.StatusBadRequest, Code: fault.Code, Message: fault.Message, Position: fault.Position}
	}
	return err
}

func (p prepared) claim(user *catalog.User) budget.Claim {
	return budget.Claim{Analyst: budget.Analyst(user.ID), Days: p.Days, Cost: p.Cost}
}

// job returns the request as its home stores it.
func (p prepared) job(user *catalog.User, id string, request apitypes.JobRequest) *pb.Job {
	identity := identityOf(request)
	return &pb.Job{
		Id: id, Request: identity, Digest: digestOf(identity), DataVersion: p.dataVersion, RevokedAt: user.RevokedAt,
		Claim:       &pb.Claim{Dataset: p.dataset.ID, Analyst: user.ID, First: int32(p.Days.First), Last: int32(p.Days.Last), Cost: int64(p.Cost)},
		Fingerprint: p.Fingerprint[:], Reuse: request.MayReuse(), PatienceMillis: request.PatienceOrDefault().Milliseconds(),
		Noise: receipt.AppendNoise(nil, p.Noises), NoiseSize: ledger.NoiseSize(p.Noises), Sampler: query.Sampler,
	}
}

// replan returns the plan of a stored job, with the noise that it was priced for.
func (s *Service) replan(ctx context.Context, job *pb.Job) (*query.Plan, error) {
	dataset, err := s.datasetOf(ctx, job)
	if err != nil {
		return nil, err
	}
	planning := s.Admission.Cores.Planning(ctx)
	defer planning.End()
	plan, err := planCharged(job, dataset, planning)
	if err != nil && ctx.Err() == nil {
		s.Logger.Error("a charged job cannot be planned", "error", err)
	}
	return plan, err
}

func planCharged(job *pb.Job, dataset *catalog.Dataset, sharer query.Sharer) (*query.Plan, error) {
	var request apitypes.JobRequest
	var noises []privacy.Noise
	if err := errors.Join(json.Unmarshal(job.Request, &request), json.Unmarshal(job.Noise, &noises)); err != nil {
		return nil, err
	}
	statement, err := query.ParseSharing(request.SQL, sharer)
	if err != nil {
		return nil, err
	}
	plan, err := query.Prepare(statement.Accepted(), dataset.Schema, request.Days(), askOf(request))
	if err != nil {
		return nil, err
	}
	return plan.AsCharged(job.Sampler, ledger.ClaimOf(job.Claim).Days, noises)
}

func askOf(request apitypes.JobRequest) privacy.Ask {
	return privacy.Ask{Rho: request.Rho, Epsilon: request.Epsilon, Error: request.Error}
}

// identityOf returns, as canonical JSON, all that makes two requests the same.
// So a retry may spell its cost another way.
func identityOf(request apitypes.JobRequest) []byte {
	text := append(make([]byte, 0, len(request.SQL)+96), '{')
	cost := func(name string, number json.Number) {
		if value, err := number.Float64(); err == nil {
			text = append(canonical.AppendFloat(append(text, name...), value), ',')
		}
	}
	cost(`"epsilon":`, request.Epsilon)
	cost(`"error":`, request.Error)
	text = append(request.From.Append(append(text, `"from":"`...)), `",`...)
	cost(`"rho":`, request.Rho)
	text = canonical.AppendString(append(text, `"sql":`...), request.SQL)
	return append(request.To.Append(append(text, `,"to":"`...)), `"}`...)
}

// digestOf is short because it only tells one analyst's requests apart.
func digestOf(identity []byte) []byte {
	digest := sha256.Sum256(identity)
	return digest[:16]
}
