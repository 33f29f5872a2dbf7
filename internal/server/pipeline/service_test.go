package pipeline

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/admission"
	"ration/internal/admission/admissiontest"
	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogtest"
	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/ledger/client/clienttest"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/server/account"
	"ration/internal/store/answerstore"
)

const visits = `
name: visits
cap: {rho: 1000}
unit: {column: patient, rows_per_day: 1, protect: day}
day: {column: day, zone: UTC}
columns:
  sex: {type: category, values: [F, M]}
`

var loaded = day.Range{First: 0, Last: 99}

// fixture is three nodes' services on a real ledger and catalog. Their days are empty,
// and their answers are kept in memory.
type fixture struct {
	t       *testing.T
	catalog *catalog.Catalog
	ledger  *clienttest.Ledger
	nodes   []*Service
	user    *catalog.User

	scans, reachable, lost atomic.Int32
	holders                atomic.Int32 // see Rows.FewHolders
	dayRows                atomic.Int64 // see Rows.DayRows
	unaware                atomic.Bool  // of that loss, though scans fail
	// othersReach says that the days are within reach of some node, whatever reachable says.
	othersReach atomic.Bool
	// faulty makes a scan return a result that its plan cannot read.
	faulty atomic.Bool
	// afterPlanning runs once, between the planning and the submission of the next job.
	afterPlanning atomic.Pointer[func()]
	// beforeCharge runs once, when the next job has passed all that could hold it back.
	beforeCharge atomic.Pointer[func()]
	// beforeRelease, once it has run, makes Lost say that the ledger has let the rows go.
	beforeRelease atomic.Pointer[func()]
	// panicsIn names a method that panics.
	panicsIn atomic.Value
	// A test that locks one of these holds up all scans, or all writes of answers.
	scanning, storing sync.RWMutex
	answers           sync.Map
	// While building is locked, jobs in lanes wait: before their charge if isBehind, and after it if lacksSlabs.
	building                         sync.RWMutex
	isBehind, lacksSlabs, buildsFail atomic.Bool
	slabChecks                       atomic.Int32 // calls of AwaitSlabs
	// freePuts counts the large free answers that were stored. None is while vaultIsDown.
	freePuts    atomic.Int32
	vaultIsDown atomic.Bool
}

func newFixture(t *testing.T, shards int, settings *budget.Settings) *fixture {
	return fixtureOf(t, catalog.ThisRelease, shards, settings)
}

// fixtureOf is newFixture for a cluster whose oldest node has a release.
func fixtureOf(t *testing.T, release catalog.Release, shards int, settings *budget.Settings) *fixture {
	f := &fixture{t: t, catalog: catalogtest.FoundedBy(t, release, 1, shards, 1).Catalog(1)}
	f.reachable.Store(1)
	table, err := schema.Parse([]byte(visits))
	f.must(err)
	_, err = f.catalog.CreateOnBlocks(t.Context(), "admin", schema.Of(table), settings)
	f.must(err)
	f.must(f.catalog.AddUser(t.Context(), "admin", "ada", catalog.Analyst, apitypes.NewTokenText(), time.Time{}))
	f.user = f.catalog.View().UserNamed("ada")
	f.load(1)
	f.ledger = clienttest.New(t, f.catalog.View, 3)
	for node := 1; node <= 3; node++ {
		service := New(Config{
			Admission: admissiontest.New(2), Catalog: f.catalog, Rows: f, Answers: f, Ledger: f.ledger.Client(node),
			Accounts: account.New(f.catalog, f.ledger.Client(node)), Logger: slog.New(slog.DiscardHandler),
			MostCellsOfAny: func(context.Context) int { return admissiontest.New(2).MostCells() },
		})
		t.Cleanup(service.Close)
		f.nodes = append(f.nodes, service)
	}
	return f
}

func immediate() *budget.Settings { return &budget.Settings{Immediate: true} }

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) load(id uint64) {
	_, err := f.catalog.CommitLoad(f.t.Context(), "admin", "visits", catalog.Load{ID: id, Days: loaded}, catalog.LoadBase{})
	f.must(err)
}

func (f *fixture) Run(ctx context.Context, dataset *catalog.Dataset, program *cohort.Program) (*scan.Partial, error) {
	if f.mayPanic("Run"); f.lacksSlabs.Load() {
		admission.StepAside(ctx)
		f.AwaitSlabs(ctx, dataset.ID, program.Scan.Days)
	}
	return cohort.Run(dataset.Schema.Tables, program, make(cohort.Memory, len(dataset.Schema.Tables)))
}

func (f *fixture) Scan(_ context.Context, dataset *catalog.Dataset, _ int, spec *scan.Scan) (*scan.Partial, error) {
	f.mayPanic("Scan")
	f.scans.Add(1)
	f.scanning.RLock()
	defer f.scanning.RUnlock()
	if f.faulty.Load() {
		spec = &scan.Scan{Days: spec.Days}
	}
	checked, err := scan.Check(dataset.Schema.Tables[0], spec)
	if err != nil || f.lost.Load() > 0 {
		return nil, errors.New("the scan failed")
	}
	return checked.NewPartial(), nil
}

func (f *fixture) mayPanic(method string) {
	if f.panicsIn.Load() == method {
		panic("a planted bug")
	}
}

func (f *fixture) ScanBytes(scan.Cost) int64 {
	f.mayPanic("ScanBytes")
	if meanwhile := f.afterPlanning.Swap(nil); meanwhile != nil {
		(*meanwhile)()
	}
	return 1 << 10
}

func (f *fixture) DayRows(uint32) int64 { return f.dayRows.Load() }

func (f *fixture) ExpectScan(uint32) {}

func (f *fixture) FewHolders(uint32) int { return int(f.holders.Load()) }

func (f *fixture) MustAwaitSlabs(uint32, day.Range) bool { return f.isBehind.Load() }

func (f *fixture) FailsSlabs(uint32, day.Range) bool { return f.buildsFail.Load() }

func (f *fixture) AwaitSlabs(context.Context, uint32, day.Range) bool {
	f.slabChecks.Add(1)
	f.building.RLock()
	defer f.building.RUnlock()
	return !f.buildsFail.Load()
}

func (f *fixture) Reachable(*catalog.Dataset, day.Range) bool {
	if meanwhile := f.beforeCharge.Swap(nil); meanwhile != nil {
		(*meanwhile)()
	}
	return f.reachable.Load() > 0
}

func (f *fixture) Lost(*catalog.Dataset, day.Range) bool {
	if meanwhile := f.beforeRelease.Swap(nil); meanwhile != nil {
		(*meanwhile)()
		return true
	}
	return f.lost.Load() > 0 && !f.unaware.Load()
}

func (*fixture) Advanced() bool { return true }

func (f *fixture) ReachableByAny(dataset *catalog.Dataset, days day.Range) bool {
	return f.Reachable(dataset, days) || f.othersReach.Load()
}

func (f *fixture) CanRead(dataset *catalog.Dataset, days day.Range, _ []int) bool {
	return f.ReachableByAny(dataset, days)
}

func (f *fixture) Put(_ context.Context, millis int64, hash [sha256.Size]byte, answer []byte) (answerstore.Key, int, error) {
	f.storing.RLock()
	defer f.storing.RUnlock()
	key := answerstore.Key{Millis: millis, SHA256: hash, Stripe: 7}
	f.answers.Store(key, answer)
	return key, len(answer), nil
}

func (f *fixture) PutThen(ctx context.Context, millis int64, hash [sha256.Size]byte, answer []byte, then func(answerstore.Stored, error)) {
	go func() {
		key, size, err := f.Put(ctx, millis, hash, answer)
		then(answerstore.Stored{Key: key, Bytes: size}, err)
	}()
}

func (f *fixture) PutVaultFirst(ctx context.Context, millis int64, answer []byte) (answerstore.Stored, error) {
	if f.vaultIsDown.Load() {
		return answerstore.Stored{}, answerstore.ErrNotInVault
	}
	f.freePuts.Add(1)
	key, size, err := f.Put(ctx, millis, sha256.Sum256(answer), answer)
	return answerstore.Stored{Key: key, Bytes: size}, err
}

func (*fixture) Hurry() {}

func (f *fixture) Get(_ context.Context, key answerstore.Key) ([]byte, error) {
	f.mayPanic("Get")
	answer, found := f.answers.Load(key)
	if !found {
		return nil, answerstore.ErrLost
	}
	return answer.([]byte), nil
}

func count() apitypes.JobRequest {
	return apitypes.JobRequest{SQL: "SELECT sex, COUNT(*) FROM visits GROUP BY sex", From: 0, To: loaded.Last, Rho: json.Number("0.5")}
}

func (f *fixture) submit(node int, id string, request apitypes.JobRequest) (Outcome, error) {
	return f.nodes[node].Submit(f.t.Context(), f.user, id, request, 0)
}

func (f *fixture) answered(node int, id string, request apitypes.JobRequest) Outcome {
	f.t.Helper()
	outcome, err := f.nodes[node].Submit(f.t.Context(), f.user, id, request, time.Minute)
	if err != nil || outcome.State != apitypes.Answered {
		f.t.Errorf("job %s is %+v, with %v", id, outcome.Job, err)
	}
	return outcome
}

func (f *fixture) await(what string, done func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// awaitStored waits until the ledger has the key of a job's answer.
func (f *fixture) awaitStored(id string) {
	f.await("a stored answer", func() bool {
		stored, err := f.nodes[0].Ledger.Find(f.t.Context(), f.user, id)
		return err == nil && stored.Draw != nil && stored.Draw.Stored != nil
	})
}

func (f *fixture) wantSpent(want string) {
	f.t.Helper()
	balances, err := f.nodes[0].Accounts.Budget(f.t.Context(), f.user, f.catalog.View().Dataset("visits"), loaded)
	f.must(err)
	for _, block := range balances.Blocks {
		if block.Spent.String() != want || block.Held != 0 {
			f.t.Fatalf("a day is %+v, and should have spent %s", block, want)
		}
	}
}

func codeOf(err error) string {
	if failure, ok := errors.AsType[*apitypes.Error](err); ok {
		return failure.Code
	}
	return ""
}
