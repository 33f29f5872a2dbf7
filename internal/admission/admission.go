// Package admission shares a node among its callers, so that none of them can
// stop the rest. It knows no protocol: a listener wraps its sockets with Listen,
// and brackets each request with Enter and Leave.
//
// A node has three kinds of resource, and one rule for each:
//
//   - What is held for a while, such as memory or a place in a window, is a Pool. Nobody
//     may hold more than they leave free, so there is always room for somebody who holds little.
//   - Cores are lent in short slices, to the user who has had the least.
//   - What is used up, such as disk, is an allowance that refills with time.
//
// A pool that jobs hold while they scan keeps room for short ones: see Length.
// One Pool is for all nodes together: see ClusterWindow.
//
// A context names the user whom work counts against. Every amount follows from a
// request, its plan or a released answer, and never from the values in rows.
package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ration/internal/catalog"
)

// Limits that are the same on every node.
const (
	// LeastQueueing is how long a request may queue if its caller offers no longer.
	LeastQueueing = time.Second
	// WorkTimeout is how long a request may last beyond the wait that its caller offers.
	WorkTimeout = 2 * time.Minute
	// DefaultStoredBytesPerDay is Config.StoredBytesPerDay unless an operator sets it. A dashboard
	// server at 200 jobs a second stores about half of it.
	DefaultStoredBytesPerDay = 64 << 30

	// Each of the four pools of memory has this part of the node's.
	memoryParts = 8
	// connectionBytes is the memory of a connection with a small request open.
	connectionBytes = 32 << 10
	mostConnections = 128 << 10

	// readsAtOnce lets one user run eight, and exportsAtOnce two.
	readsAtOnce, exportsAtOnce = 16, 5
	// Beyond leastBackground, jobs that nobody's request was admitted for get half of the cores.
	leastBackground = 4
	// Longer work leaves each Length one of these many parts of a pool of memory or of the window, or else so many places.
	memoryRoomParts, windowRoomParts, roomPlaces = 8, 4, 3
)

// Error is a refusal that a later retry may escape.
type Error struct{ Code, Message string }

func (e *Error) Error() string { return e.Message }

// The refusals.
var (
	ErrOverloaded = &Error{"overloaded",
		"Your requests have queued on this node for as long as you offered to wait. " +
			"Retry with the same ID and a longer wait, or send fewer at once."}
	ErrClusterFull = &Error{"overloaded",
		"The cluster has more queries than it can scan, and this one has queued for as long as you offered to wait. " +
			"This request paid nothing. Retry with the same ID and a longer wait, or send fewer at once."}
	ErrTooManyOpen = &Error{"too_many_open",
		"Your open requests take your whole share of this node. Retry when some have ended, or use another node."}
	ErrStorageSpent = &Error{"storage_allowance_spent",
		"Your jobs have stored as many bytes as this node allows one user for now. Stored jobs can still be " +
			"read and retried. Retry later, ask for smaller answers, or ask an operator " +
			"for more free disk or a higher user_storage_mib_per_day."}
)

// Config is the size of a node.
type Config struct {
	Cores       int // that may scan or compute at once
	Processors  int // that the whole node runs on
	MemoryBytes int64
	Descriptors int // that the process may have open
	// StoredBytesPerDay is what each user may add to the cluster's disks through this node.
	StoredBytesPerDay int64
	// FillsMachine says that Cores leaves no processor free. A thread that the network wakes would then often wait for the
	// kernel's next tick, so work offers its processor after each Quantum. See journal/cores-for-scans.md.
	FillsMachine bool
}

// Controller is one node's admission. It is safe for concurrent use.
//
// Whoever needs several of its pools takes them in the order of the fields, which
// rules out deadlock. No core is held while waiting for a pool.
type Controller struct {
	open       *Pool // the bytes of open requests
	background *Pool // charged jobs whose own requests are not at hand
	// Exports counts the long reads: of the whole ledger, or of a profile.
	Exports *Pool
	reads   *Pool // requests that are not about one job, while they are worked on
	lookups *Pool // requests that find or cancel a job, while the ledger is asked
	window  *Pool
	aside   *Pool  // jobs that have left the window to wait for a build, or for the cluster's window; nobody waits for a place here
	Loans   *Loans // of places in the window
	// largePlanners are the queries whose planning may take more memory than a place among planners stands for.
	largePlanners *Pool
	planners      *Pool // queries whose planning is long
	// Memory is the bytes of results, uploads and replies.
	Memory *Pool
	// Patients is the bytes of the sets of distinct patients that this node gathers.
	Patients *Pool
	// large is the bytes of the scans that need more than Patients counts for one take.
	large *semaphore.Weighted
	// These each have room for one take, since a take must leave as much free. See TakeGiant.
	giants [giantRoles]*Pool
	// Serving is the bytes of the scans and checks of answers that this node runs for others.
	// Jobs wait for those while they hold Memory, so it is apart from the rest.
	Serving *Pool
	Cores   *Cores

	config            Config
	connections       *connections
	storedBytesPerDay atomic.Int64                 // see FollowDisk
	view              atomic.Pointer[catalog.View] // the last one followed
	users             sync.Map                     // from a user's ID to its *account
}

// New returns a controller of which nothing is held.
func New(config Config) *Controller {
	memory := config.MemoryBytes / memoryParts
	// A quarter of the descriptors are kept for files and for other nodes.
	connections := min(int(memory/connectionBytes), config.Descriptors-config.Descriptors/4, mostConnections)
	// Open requests cannot take every connection, so there is always one to make way for a new one.
	requests := connections - connections/8
	planners := max(leastPlanners, memory/plannerBytes)
	ofMemory := func() *Pool { return newPoolKeeping(memory/memoryRoomParts, memory) }
	c := &Controller{
		background: newPoolKeeping(roomPlaces, int64(leastBackground+config.Cores/2+2*roomPlaces)), Exports: NewPool(exportsAtOnce),
		window: newPoolKeeping(windowPlaces(config)/windowRoomParts, windowPlaces(config)), reads: NewPool(readsAtOnce), lookups: NewPool(windowPlaces(config)),
		planners: newGradedPool(planners+roomPlaces, planners), aside: NewPool(asideWindows * windowPlaces(config)),
		Memory: ofMemory(), Patients: ofMemory(), Serving: ofMemory(), Cores: NewCores(config.Cores),
		config: config, open: NewPool(int64(requests) * connectionBytes), connections: newConnections(connections, config.Cores),
	}
	c.large = semaphore.NewWeighted(2 * c.MostScanBytes())
	for role := range c.giants {
		c.giants[role] = NewPool(2)
	}
	c.largePlanners = NewPool(1 + max(1, config.MemoryBytes/largePlannerBytes)) // since a take must leave as much free
	c.Loans = &Loans{window: c.window, places: windowPlaces(config)}
	c.Memory.isGrowable, c.Cores.givesWay = true, config.FillsMachine
	c.Memory.trifle = readBytes // replies have no length, so large ones may wait in the line of short work
	c.storedBytesPerDay.Store(config.StoredBytesPerDay)
	return c
}

// Follow ends the requests whose tokens have been revoked. Pass it to Catalog.Watch.
func (c *Controller) Follow(view *catalog.View) {
	previous := c.view.Swap(view)
	for id, user := range c.users.Range {
		if previous == nil || previous.User(id.(uint32)) != view.User(id.(uint32)) {
			user.(*account).endRevoked(view)
		}
	}
}

// Usage is how much of one resource is in use.
type Usage struct {
	Used, Capacity int64
	Waiting        int
}

// Usage describes each resource, for operators. Patients is left out, since its use counts rows.
func (c *Controller) Usage() map[string]Usage {
	return map[string]Usage{
		"background_jobs": c.background.Usage(), "exports": c.Exports.Usage(), "reads": c.reads.Usage(),
		"job_slots": c.window.Usage(), "lookups": c.lookups.Usage(), "result_bytes": c.Memory.Usage(),
		"serving_bytes": c.Serving.Usage(), "request_bytes": c.open.Usage(), "cores": c.Cores.Usage(),
		"connections": c.connections.usage(), "held_jobs": c.aside.Usage(),
	}
}
