package pipeline

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/budget"
	"ration/internal/bug"
	"ration/internal/canonical"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/free"
	"ration/internal/query/syntax"
	"ration/internal/scan"
	"ration/internal/store/scanning"
	"ration/internal/vocabulary"
)

// prepared is a resolved request whose days are loaded.
type prepared struct {
	resolved
	dataVersion uint64
	meanings    uint64 // see client.Request
	// isForfeited says that its home may have answered it before a restart, and forgotten that.
	isForfeited bool
	release     catalog.Release  // of the oldest node
	project     *catalog.Project // nil unless the request names one
}

// notInCatalog is a refusal that a node with a newer catalog might not give.
type notInCatalog struct {
	refusal *apitypes.Error
	plan    *query.Plan // nil if the dataset is what is missing
	version uint64      // of the catalog that lacks it
}

func (e notInCatalog) Error() string { return e.refusal.Message }
func (e notInCatalog) Unwrap() error { return e.refusal }

func isNotInCatalog(err error) bool {
	_, missing := errors.AsType[notInCatalog](err)
	return missing
}

// A planner turns a request into a priced plan, under today's catalog or the one that a stored job pins.
// It reads no row and charges nothing.
type planner struct {
	*Config
	plans plans
}

// confirmMissing returns a request's refusal only if what it lacks is sure not to exist.
func (pl *planner) confirmMissing(ctx context.Context, user *catalog.User, request apitypes.JobRequest, refusal error) error {
	if apitypes.HasCode(refusal, syntax.OnlyPublic) || apitypes.HasCode(refusal, syntax.UnknownColumn) {
		return pl.confirmSchema(ctx, user, request)
	}
	missing, ok := errors.AsType[notInCatalog](refusal)
	if !ok {
		return refusal
	}
	var doubt error
	if missing.plan == nil {
		doubt = pl.Catalog.Recheck(ctx, "dataset")
	} else {
		doubt = pl.Accounts.ConfirmDays(ctx, user, missing.plan.Days)
	}
	if view := pl.Catalog.View(); view.Version > missing.version {
		_, refusal = pl.prepareWith(ctx, view, user, request)
	}
	return cmp.Or(doubt, refusal, error(client.ErrBehind))
}

// confirmSchema refuses a request again once this node has every update that was confirmed. So a query of lookups alone, which
// is answered after its refusal, reads no replaced one. An update waits for every shard, so that of any day can vouch for it.
func (pl *planner) confirmSchema(ctx context.Context, user *catalog.User, request apitypes.JobRequest) error {
	if doubt := pl.Accounts.ConfirmDays(ctx, user, day.Range{}); doubt != nil {
		return doubt
	}
	_, refusal := pl.prepareWith(ctx, pl.Catalog.View(), user, request)
	return cmp.Or(refusal, error(client.ErrBehind))
}

// prepare plans a request. It asks its peers for a dataset or a day that it lacks. A
// refusal for that may still be wrong: see confirmMissing.
func (pl *planner) prepare(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (p prepared, err error) {
	if err := pl.Catalog.ExcludeOldReleases(ctx); err != nil { // until then the shards keep to an older release's rules
		return prepared{}, err
	}
	err = confirmDenial(ctx, pl.Catalog, user, func(view *catalog.View) error {
		if p, err = pl.prepareCurrent(ctx, view, user, request); isNotInCatalog(err) {
			pl.Catalog.Refresh(ctx)
			p, err = pl.prepareCurrent(ctx, pl.Catalog.View(), user, request)
		}
		return err
	})
	if err == nil && p.SliceIsDearer {
		p, err = pl.dropSliceThatHinders(ctx, user, p)
	}
	if p.Plan != nil {
		if crowded := pl.Admission.Grow(ctx, p.Work.PlanBytes); crowded != nil {
			return prepared{}, crowded
		}
	}
	return p, err
}

// prepareWith returns as much as it has found out, even with an error.
func (pl *planner) prepareWith(ctx context.Context, view *catalog.View, user *catalog.User, request apitypes.JobRequest) (prepared, error) {
	r, err := pl.resolve(ctx, view, user, request)
	if err != nil {
		return prepared{resolved: r}, err
	}
	if refusal := checkProject(view, user, r); refusal != nil {
		return prepared{resolved: r}, notInCatalog{refusal, r.Plan, view.Version}
	}
	return pl.checkRunnable(view, r)
}

// prepareOn is prepareWith for a stored job's request, which keeps its dataset.
func (pl *planner) prepareOn(ctx context.Context, id uint32, request apitypes.JobRequest) (prepared, error) {
	view := pl.Catalog.View()
	dataset := view.DatasetByID(id)
	if dataset == nil {
		return prepared{}, client.ErrBehind
	}
	plan, err := pl.planOn(ctx, dataset, request)
	if err != nil {
		return prepared{}, err
	}
	return pl.checkRunnable(view, resolved{Plan: plan, asked: request, dataset: dataset})
}

func (pl *planner) checkRunnable(view *catalog.View, r resolved) (prepared, error) {
	version, missing := r.dataset.Version(r.Days)
	p := prepared{r, version, client.MeaningsOf(view), r.dataset.IsForfeited(ledger.Home(r.Days, view.Shards), r.Days.Last), view.Release, nil}
	if r.asked.Project != "" {
		if p.project = view.ProjectNamed(r.asked.Project); p.project == nil { // a stored job's, which must not pay from the common budget
			return p, client.ErrBehind
		}
	}
	if refusal := checkLoaded(r.dataset, r.Plan, missing); refusal != nil {
		return p, notInCatalog{refusal, r.Plan, view.Version}
	}
	if refusal := checkKeys(r.dataset, r.Plan); refusal != nil {
		return p, refusal
	}
	if r.dataset.KeepsBlocks() && runsProgram(r.Plan) {
		return p, errMigrating
	}
	if most := scanning.MostCells(pl.Admission); r.Cells > most {
		return p, apitypes.Errorf(http.StatusBadRequest, syntax.TooLarge, "this query has %d totals, and this node's memory allows %d: "+
			"keep fewer of a key's values with WHERE, or ask the operator for nodes with more memory", r.Cells, most)
	}
	if r.IsOutdated() {
		return p, errUpgrading
	}
	return p, nil
}

// refusal turns the planner's error into the API's.
func refusal(err error) error {
	if errors.Is(err, vocabulary.ErrUnavailable) {
		return ErrNoVocabulary
	}
	if fault, ok := errors.AsType[*query.Error](err); ok {
		return explained(fault)
	}
	if bug.In(err) { // every try would meet it
		return apitypes.Errorf(http.StatusBadRequest, syntax.Unsupported, "this query meets %v: write it another way, and please report this", err)
	}
	return err
}

func explained(fault *query.Error) *apitypes.Error {
	return &apitypes.Error{Status: http.StatusBadRequest, Code: fault.Code, Message: fault.Message, Position: fault.Position}
}

func (p prepared) claim(user *catalog.User) budget.Claim {
	claim := claimOf(p.Plan, budget.Analyst(user.ID))
	if p.project != nil {
		claim.Project = p.project.ID
	}
	return claim
}

// ignoresLimit returns a job's client.Request.IgnoresLimit.
func (p prepared) ignoresLimit() bool { return p.project != nil && p.release >= catalog.Release070 }

// asSent returns a job's client.Request.Sent. A connection's job needs none, since its ID follows from its days and its views.
func (p prepared) asSent(request apitypes.JobRequest) []byte {
	if p.release < catalog.Release070 || request.Mark == ledger.ConnectionMark || !lacksRange(request) && p.asked.Views == nil {
		return nil
	}
	request.Views = nil
	return identityOf(request)
}

// tablesRead returns a job's client.Request.Tables.
func (p prepared) tablesRead() (positions []uint32) {
	for _, read := range p.Reads() {
		positions = append(positions, uint32(read.Table))
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// giantCells returns a job's client.Request.Cells.
func giantCells(plan *query.Plan) int {
	if plan.Cells <= scan.MaxCells030 {
		return 0
	}
	return plan.Cells
}

// request returns the job as its home is to store it.
func (p prepared) request(user *catalog.User, id string) *client.Request {
	request := p.asked
	var wholes, whole query.Search
	if p.dataset.Settings.GetReuse() != budget.Reuse_REUSE_OFF {
		if wholes, whole = free.Wholes(p.Plan, p.dataset.FirstDeclared); !request.MayReuse() {
			wholes = query.Search{}
		}
	}
	return &client.Request{
		Wholes: client.Search(wholes), Whole: client.Search(whole), Cells: giantCells(p.Plan), IgnoresLimit: p.ignoresLimit(),
		ID: id, Dataset: p.dataset.ID, Claim: p.claim(user), Text: identityOf(request), Meanings: p.meanings, Project: p.project,
		Data: client.Pin{Version: p.dataVersion, History: p.dataset.History(p.dataVersion)}, Plan: nameOf(p.Plan, p.dataset), Tables: p.tablesRead(),
		Reuse: request.MayReuse() && !p.isForfeited, ReuseOnly: request.ReuseOnly, Patience: request.PatienceOrDefault(),
		Noise: receipt.AppendNoise(nil, p.Noises), Sampler: p.Sampler(),
		Fingerprint: p.fingerprint(), NoiseSize: ledger.NoiseSize(p.Noises), Searches: p.searches(), Scales: privacy.ScalesOf(p.Noises),
	}
}

// replan returns the plan of a charged job, with the noise that it was priced for.
func (pl *planner) replan(ctx context.Context, draw *client.Draw) (plan *query.Plan, err error) {
	dataset, err := pl.pinnedData(ctx, draw)
	if errors.Is(err, client.ErrOtherData) && pl.outlivesItsLoads(draw) {
		dataset, err = pl.datasetAsPlanned(ctx, &client.Job{Request: draw.Request})
	}
	if err != nil {
		return nil, err
	}
	err = pl.Admission.Plan(ctx, func(planning *admission.Planning) error {
		plan, err = planCharged(draw, dataset, planning)
		return err
	})
	// This is the schema that the job paid under, so only a later release could do better.
	if _, crowded := errors.AsType[*admission.Error](err); err != nil && !crowded && !errors.Is(err, vocabulary.ErrUnavailable) && ctx.Err() == nil && draw.Request.Sampler <= query.Sampler {
		return nil, fmt.Errorf("%w: %w", client.ErrHopeless, err)
	}
	return plan, err
}

// chargeOf returns a stored job's request, and what a charge pins of its plan.
func chargeOf(job *client.Request) (request apitypes.JobRequest, charge query.Charge, err error) {
	charge = query.Charge{Sampler: job.Sampler, Days: job.Claim.Days, Cost: job.Claim.Cost, Slice: job.Claim.Sliced.Slice}
	request, unread := requestOf(job.Text)
	charge.Terms, err = termsIn(job.Plan)
	err = errors.Join(err, unread, json.Unmarshal(job.Noise, &charge.Noises))
	return request, charge, err
}

func planCharged(draw *client.Draw, dataset *catalog.Dataset, sharer query.Sharer) (*query.Plan, error) {
	job := &draw.Request
	request, charge, err := chargeOf(job)
	if err != nil {
		return nil, err
	}
	if job.Claim.Analyst == budget.Buyer {
		return planPurchase(job, dataset, charge)
	}
	charge.Waited = job.Sampler == 1 && draw.Data.History != 0 // no charge of the releases with that sampler has one
	statement, err := parse(request, sharer)
	if err != nil {
		return nil, err
	}
	plan, err := query.PrepareCharged(sharedIfAllowed(statement, dataset).Within(limitsOf(request)), dataset.Schema, charge)
	if err != nil {
		return nil, err
	}
	// A job of an earlier release has no hash.
	if job.Plan != nil && !bytes.Equal(job.Plan, nameOf(plan, dataset)) {
		return nil, errOtherPlan
	}
	return plan, nil
}

var errOtherPlan = errors.New("the job was charged for another plan than its request has now")

func askOf(request apitypes.JobRequest) privacy.Ask {
	return privacy.Ask{Rho: request.Rho, Epsilon: request.Epsilon, Error: request.Error, MinGroupSize: request.MinGroupSize}
}

func limitsOf(request apitypes.JobRequest) query.Limits {
	return query.Limits{RowsPerDay: request.MaxRowsPerDay, Days: request.MaxDays, Groups: request.MaxGroups}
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
	count := func(name string, number int64) {
		if number != 0 {
			text = append(canonical.AppendFloat(append(text, name...), float64(number)), ',')
		}
	}
	if request.Daily {
		text = append(text, `"daily":true,`...)
	}
	cost(`"epsilon":`, request.Epsilon)
	cost(`"error":`, request.Error)
	text = append(request.From.Append(append(text, `"from":"`...)), `",`...)
	count(`"max_days":`, int64(request.MaxDays))
	count(`"max_groups":`, int64(request.MaxGroups))
	count(`"max_rows_per_day":`, int64(request.MaxRowsPerDay))
	count(`"min_group_size":`, request.MinGroupSize)
	if request.Project != "" {
		text = append(canonical.AppendString(append(text, `"project":`...), strings.ToLower(request.Project)), ',')
	}
	cost(`"rho":`, request.Rho)
	text = canonical.AppendString(append(text, `"sql":`...), request.SQL)
	if text = append(request.To.Append(append(text, `,"to":"`...)), '"'); request.Views != nil {
		text = appendViews(append(text, `,"views":`...), request.Views)
	}
	return append(text, '}')
}
