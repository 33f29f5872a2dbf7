package admission

import (
	"context"
	"errors"
	"time"

	"ration/internal/bug"
)

const (
	// A node's window has baseWindow places, which covers the round
	// trips of a large cluster, and windowPerProcessor, which keeps the processors busy. More
	// would only move the queue from here, where it is fair, to the ledger and the scans.
	baseWindow, windowPerProcessor = 48, 16
	// A long request takes a place more for each requestBytesPerPlace, as the ledger logs it.
	requestBytesPerPlace = 512
	// The jobs that wait for a build have as many places as this many windows.
	asideWindows = 16

	// readBytes is the memory that a read is expected to need.
	readBytes = 1 << 20

	// A plan that pauses is taken to need as long again as it has had, up to mostPlanningLeft.
	mostPlanningLeft = 5 * time.Millisecond
	// Planning is long once it has had mostShortPlanning. That is within a newcomer's horizon, and enough for most of the cohort mix.
	mostShortPlanning = 5 * time.Millisecond
	// A long plan is expected to need plannerBytes. Even the smallest node has leastPlanners.
	plannerBytes, leastPlanners = 64 << 20, 4
	// Planning allocates as it goes, and may pass plannerBytes once it has had mostSmallPlanning. The largest concept sets then
	// take several hundred megabytes. So a node has one such plan at a time for each largePlannerBytes of its memory.
	mostSmallPlanning, largePlannerBytes = 250 * time.Millisecond, 2 << 30
)

func windowPlaces(config Config) int64 {
	return int64(baseWindow + windowPerProcessor*config.Processors)
}

// PlacesFor returns how many places a job takes for its request.
func PlacesFor(requestBytes int) int64 { return 1 + int64(requestBytes/requestBytesPerPlace) }

// Window waits for a place among the jobs that this node has under way. A job keeps its place from
// before it is planned until its answer is computed, so whatever is slow, less comes in. It counts as short until it is planned.
//
// There is one window for all shards. With one for each, an overload would let in every job of the many
// quiet shards, and those are the dearest. A shard without a leader can fill it, but only for the few
// seconds until its jobs fail at once.
func (c *Controller) Window(ctx context.Context, length Length, requestBytes int) (*Allotment, error) {
	c.accountOf(UserOf(ctx)).share.noteJob()
	return c.window.TakeFor(ctx, length, PlacesFor(requestBytes))
}

// Aside returns a place for a job that is about to wait for a build, a long job's place or the cluster's window, so that it can leave its own to jobs that can run.
// The job keeps it until its answer is computed. It returns nil if the user has their share of those.
func (c *Controller) Aside(ctx context.Context, requestBytes int) *Allotment {
	return c.aside.TryTake(ctx, PlacesFor(requestBytes))
}

type stepAsideKey struct{}

// OnStepAside returns a context for which StepAside calls a function.
func OnStepAside(ctx context.Context, stepAside func()) context.Context {
	return context.WithValue(ctx, stepAsideKey{}, stepAside)
}

// StepAside says that the context's job may now take long, as it waits for a build or its planning has proved long.
// Only the job's own goroutine may call it.
func StepAside(ctx context.Context) {
	if stepAside, isJob := ctx.Value(stepAsideKey{}).(func()); isJob {
		stepAside()
	}
}

// Background waits for the turn of a charged job that has no place in a window.
func (c *Controller) Background(ctx context.Context, length Length) (*Allotment, error) {
	return c.background.TakeFor(ctx, length, 1)
}

// Lookup waits for the turn to find or cancel one job.
func (c *Controller) Lookup(ctx context.Context) (*Allotment, error) { return c.lookups.Take(ctx, 1) }

// Read waits for the turn of any other short request. Call end when its work is done.
func (c *Controller) Read(ctx context.Context) (end func(), err error) {
	if err := c.accountOf(UserOf(ctx)).share.admit(ctx, time.Second/readsPerShare); err != nil {
		return nil, err
	}
	turn, err := c.reads.Take(ctx, 1)
	if err != nil {
		return nil, err
	}
	memory, err := c.Memory.Take(ctx, readBytes)
	if err != nil {
		turn.Release()
		return nil, err
	}
	return func() {
		turn.Release()
		memory.Release()
	}, nil
}

// TryRead is Read for work that a reply can do without. It returns nil if it would have to wait.
func (c *Controller) TryRead(ctx context.Context) *Allotment { return c.reads.TryTake(ctx, 1) }

// GiantRole is what a node does for a request. Each waits only for those after it, on any node, so none waits for ever.
type GiantRole int

// The roles are to make the answer, to add up other nodes' scans, and only to scan; to check a schema, and to deal out an upload's rows.
const (
	Answering GiantRole = iota
	Relaying
	Scanning
	Declaring
	Uploading
	giantRoles
)

// TakeGiant waits for the turn of work that needs over half of Memory, and returns nil for any other.
// A pool would count such work as a fifth, and let in four at once. So it runs one at a time in each role.
func (c *Controller) TakeGiant(ctx context.Context, role GiantRole, bytes int64) (*Allotment, error) {
	if bytes <= c.Memory.capacity/2 {
		return nil, nil
	}
	return c.giants[role].Take(ctx, 1)
}

// BytesPerCell is the memory that a node must have for each cell of a giant. Stored
// columns may take half of that, and the rest must hold one giant in each role.
const BytesPerCell = 448

// MostCells returns how many cells the node has memory for.
func (c *Controller) MostCells() int { return int(c.config.MemoryBytes / BytesPerCell) }

// MostViewBytes returns the memory that all saved views may take.
func (c *Controller) MostViewBytes() int64 { return c.config.MemoryBytes / 16 }

// MostSchemaBytes returns the memory that the schemas of all datasets may take.
func (c Config) MostSchemaBytes() int64 { return c.MemoryBytes / memoryParts }

// MostUploadBytes returns the memory that one upload may take, which is what the stored columns and the kernel leave.
func (c *Controller) MostUploadBytes() int64 { return 2 * c.MostScanBytes() }

// MostScanBytes returns the memory that a scan should keep within. Twice that is what the stored columns and the kernel leave.
func (c *Controller) MostScanBytes() int64 { return c.config.MemoryBytes * 3 / 16 }

// TakeForScan waits for the memory of a scan's patients and rows. A pool counts a large take as less than it is, so
// large takes are also counted in full. Each user may have MostScanBytes of them, and all users twice that.
func (c *Controller) TakeForScan(ctx context.Context, length Length, bytes int64) (release func(), err error) {
	allotment, err := c.Patients.TakeFor(ctx, length, bytes)
	if err != nil || bytes <= c.Patients.LargestTake() {
		return allotment.Release, err
	}
	own, ofOwn, ofAll := c.accountOf(UserOf(ctx)).large, min(bytes, c.MostScanBytes()), min(bytes, 2*c.MostScanBytes())
	if own.Acquire(ctx, ofOwn) == nil {
		if c.large.Acquire(ctx, ofAll) == nil {
			return func() {
				c.large.Release(ofAll)
				own.Release(ofOwn)
				allotment.Release()
			}, nil
		}
		own.Release(ofOwn)
	}
	allotment.Release()
	return nil, context.Cause(ctx)
}

// errLongPlanning ends a try at planning, so that it holds no memory while it waits.
var errLongPlanning = errors.New("planning needs a place")

// Plan runs work that parses and plans one query, and that returns the errors of its Planning.
// Most such work is brief and small. Any that proves long is run again, once it has one of the few
// places that bound the memory of syntax trees, planners and compilers. It is run again whenever it has to wait for a long or a large plan's place. A panic becomes a *bug.Error.
func (c *Controller) Plan(ctx context.Context, work func(*Planning) error) (err error) {
	defer bug.Catch(&err)
	planning := &Planning{Turn: Turn{cores: c.Cores, ctx: ctx}, largePlanners: c.largePlanners}
	defer planning.End()
	defer planning.leavePlaces()
	for length := Short; ; length = Long {
		if err := work(planning); !errors.Is(err, errLongPlanning) {
			return err
		}
		planning.End()
		if planning.leavePlaces(); planning.isLarge() {
			if planning.large, err = c.largePlanners.Take(ctx, 1); err != nil {
				return err
			}
		}
		if planning.place, err = c.takePlanner(ctx, length); err != nil {
			return err
		}
	}
}

// takePlanner has all users with long work share one turn among short plans. Their next plan is
// probably long too, and it would have to be tried on their small part of the cores before anybody knew.
func (c *Controller) takePlanner(ctx context.Context, length Length) (*Allotment, error) {
	if user := UserOf(ctx); length == Long || !c.planners.hasLongWork(user) && !c.window.hasLongWork(user) {
		return c.planners.TakeFor(ctx, length, 1)
	}
	together := callerOf(ctx)
	together.user = longWorkers
	if place := c.planners.tryTake(together.user, 1); place != nil {
		return place, nil
	}
	StepAside(ctx)
	return c.planners.Take(context.WithValue(ctx, callerKey{}, &together), 1)
}

// Planning is a query.Sharer: it takes a core only once planning proves long.
type Planning struct {
	Turn
	largePlanners *Pool
	place         *Allotment    // nil in the first try
	large         *Allotment    // of largePlanners, or nil
	had           time.Duration // in whole slices, and by the estimates of the steps that cannot pause
}

func (p *Planning) isLarge() bool { return p.had > mostSmallPlanning }

func (p *Planning) leavePlaces() {
	p.place.Release()
	p.large.Release()
	p.large = nil
}

// mayHave counts more time, and reports whether the planning has a place for that.
func (p *Planning) mayHave(more time.Duration) bool {
	if p.place == nil {
		return more <= trivialWork
	}
	if p.had += more; p.had > mostShortPlanning && p.had-more <= mostShortPlanning {
		StepAside(p.ctx)
	}
	if p.isLarge() && p.large == nil {
		if p.large = p.largePlanners.TryTake(p.ctx, 1); p.large == nil {
			return false
		}
	}
	return p.had <= mostShortPlanning || p.place.TryLengthen(p.ctx, Long)
}

// User returns the user whom planning counts against.
func (p *Planning) User() uint32 { return UserOf(p.ctx) }

// Pause returns once planning may go on for a quantum.
func (p *Planning) Pause() error {
	if !p.mayHave(Quantum) {
		return errLongPlanning
	}
	return p.Yield(min(p.had, mostPlanningLeft))
}

// Compute runs a step that cannot pause.
func (p *Planning) Compute(estimate time.Duration, work func()) error {
	if !p.mayHave(estimate) {
		return errLongPlanning
	}
	p.End()
	return p.cores.compute(p.ctx, estimate, work) // the planner refuses a query by a panic of its own
}
