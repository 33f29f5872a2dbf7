package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/ledger/internal/pb"
)

// workload is the analysts and the steward. They are outside the cluster, and try one
// node after another until they get a reply.
type workload struct {
	*simulator
	cluster    *cluster
	catalogLog *catalogLog

	meanCost int64
	// commandChance is the steward's share of all actions.
	commandChance float64

	// hasOwnIDs is false if the IDs stand for generated ones, whose jobs wait for no intent.
	hasOwnIDs bool

	ids         []*jobID
	jobs        []*job
	submissions []*submission
	clientCalls []*clientCall // those still open
	busyUntil   time.Duration
}

// A jobID is an analyst's name for a job. One that is misused has several.
type jobID struct {
	analyst   *analyst
	text      string
	jobs      []*job
	cancelled bool // somebody has asked for that
	ended     bool // a reply has called it cancelled with no job, so it is never unknown again
	void      bool // they were told that no job has the ID, or ever will
	// lacksIntent says that some try went without the vault's word, before the vault or the upgrade, or under an allowance.
	lacksIntent bool
}

// A job is one request. Its text is its index in workload.jobs.
type job struct {
	id       *jobID
	text     []byte
	claim    *pb.Claim
	reuse    bool
	patience time.Duration
	home     int
	shards   []int
	// reachesFirst means that it misuses an ID, and its home can reach that of the ID's first request.
	reachesFirst bool
	// projectVersion is the oldest version of its project that it has been sent with.
	projectVersion uint64
	hazards

	// The model's knowledge.
	logged    *pb.Job    // as its home has committed it
	final     *pb.Record // once its home has committed one
	stored    bool       // its home has committed its answer's key
	storedIn  uint64     // the entry that did
	abandoned bool       // its home has committed that
	forgotten bool       // its home has since been restarted with no vault, and so with no jobs
	answer    []byte     // once one has been released
	// conflicted says that it has been told that its ID names another request.
	conflicted bool
}

// A submission is one try at a job, through one node. The ledger keeps its index in
// workload.submissions as the sampler, so the model knows which try was logged.
type submission struct {
	job   *job
	token *token
	at    time.Duration
	// As they were at that time.
	clockJumps    int
	boundSettings uint64
	ledIndex      uint64 // of the job's home
}

// A clientCall is something that a person wants of the cluster.
type clientCall struct {
	name  string
	shard int // the only one that it may depend on, or everyShard
	// once means that the person never comes back.
	once, ended bool
	// byAnalyst means that the person may also find the strays.
	byAnalyst bool
}

const everyShard = -1

func (l *workload) jobOf(text []byte) *job { return l.jobs[numberIn(text)] }

func (l *workload) submissionOf(logged *pb.Job) *submission {
	return l.submissions[logged.Sampler]
}

func numberIn(text []byte) int {
	number, err := strconv.Atoi(string(text))
	if err != nil {
		failf("the ledger has changed a request: %v", err)
	}
	return number
}

// work has people come in bursts for a while.
func (w *world) work(duration time.Duration) {
	w.busyUntil = w.now + duration
	var burst func()
	burst = func() {
		if w.now >= w.busyUntil {
			return
		}
		for range pick(w.random, 1, 1, 1, 2, 5) {
			w.after(w.between(0, 5*time.Millisecond), w.act)
		}
		w.after(w.between(0, 700*time.Millisecond), burst)
	}
	burst()
}

func (w *world) act() {
	w.projects.act()
	w.upkeep.act()
	if w.sliced && w.chance(w.commandChance/2) {
		w.plotFoldBehindHold()
	}
	if w.chance(w.commandChance) {
		w.command()
	}
	if w.sharing != nil && w.chance(0.1) {
		w.buySharedTable()
	}
	if len(w.jobs) == 0 || w.chance(0.6) {
		j := w.drawJob(w.newID())
		for range pick(w.random, 1, 1, 1, 2) {
			w.submit(j)
		}
		if w.chance(0.03) {
			w.cancel(j.id) // it may overtake its job
		}
		return
	}
	j := w.jobs[len(w.jobs)-1-w.random.IntN(min(len(w.jobs), pick(w.random, 3, 1000)))]
	if j.isPurchase() {
		return // no person has its ID
	}
	switch w.random.IntN(5) {
	case 0:
		w.cancel(j.id)
	case 1:
		w.lookUp(j.id)
	case 2:
		w.count("job: ID misused")
		w.submit(w.drawJob(j.id))
	default:
		w.submit(j)
	}
}

func (l *workload) newID() *jobID { return l.newIDOf(pick(l.random, l.catalogLog.users...)) }

func (l *workload) newIDOf(user *analyst) *jobID {
	id := &jobID{analyst: user, text: strconv.Itoa(len(l.ids))}
	l.ids = append(l.ids, id)
	return id
}

func (w *world) drawJob(id *jobID) *job {
	days := w.newestDay() + 1
	last := days - 1 - pick(w.random, 0, 0, w.random.Int32N(days))
	return w.newJob(id, max(0, last-pick(w.random, 6, day.RunDays, w.random.Int32N(days), days)), last)
}

func (w *world) newJob(id *jobID, first, last int32) *job {
	days := ledger.Days(first, last)
	j := &job{
		id: id, text: fmt.Append(nil, len(w.jobs)), reuse: w.chance(0.2),
		claim: &pb.Claim{
			Dataset: datasetID, Analyst: id.analyst.id, First: first, Last: last,
			Cost: 1 + w.random.Int64N(2*w.meanCost),
		},
		patience: pick(w.random, 0, 3*time.Second, time.Hour, time.Hour),
		home:     ledger.Home(days, w.shards), shards: ledger.ShardsOf(days, w.shards),
	}
	w.drawSlice(j.claim)
	w.drawWide(j)
	w.projects.draw(j)
	w.upkeep.draw(j)
	w.drawHazards(j)
	w.jobs, id.jobs = append(w.jobs, j), append(id.jobs, j)
	return j
}

func (l *workload) submit(j *job) {
	e := &clientCall{name: "submission of " + j.String(), shard: j.home, once: l.chance(0.2)}
	l.askAs(j.id, e, func(r *request) (*client.Job, error) { return r.submit(j) })
}

func (l *workload) cancel(id *jobID) {
	id.cancelled = true
	l.askAs(id, &clientCall{name: "cancellation", shard: everyShard}, (*request).cancel)
}

func (l *workload) lookUp(id *jobID) {
	l.askAs(id, &clientCall{name: "look-up of " + id.text, shard: everyShard}, (*request).locate)
}

func (j *job) String() string {
	return fmt.Sprintf("job %s (request %s, %v)", j.id.text, j.text, j.claim)
}

// askAs asks about a job with its analyst's newest token, or sometimes with an older one.
func (l *workload) askAs(id *jobID, e *clientCall, handle func(*request) (*client.Job, error)) {
	tokens := id.analyst.tokens
	sent := tokens[max(0, len(tokens)-pick(l.random, 1, 1, 1, 2))]
	wait := pick(l.random, 0, 0, 2*time.Second, 6*time.Second)
	e.byAnalyst = true
	l.ask(e, func(t *task) error {
		err := t.serve(sent, id, wait, handle)
		switch {
		case errors.Is(err, catalog.ErrRevokedToken) && sent.revokedAt == 0:
			failf("the token %s is called revoked, and is not", sent.text)
		case errors.Is(err, client.ErrConflict) && len(id.jobs) == 1:
			failf("the ID of %v is said to name another request", id.jobs[0])
		case errors.Is(err, catalog.ErrRevokedToken), errors.Is(err, client.ErrConflict), errors.Is(err, client.ErrUnknownJob),
			errors.Is(err, client.ErrNoRoom) && id.analyst.id == pb.Buyer && !l.cluster.model.hasRoomFor(id.jobs[0]):
			l.count("reply: " + err.Error())
			return nil
		}
		return err
	})
}

// ask tries a clientCall through any node, and through others until one try succeeds.
func (l *workload) ask(e *clientCall, try func(*task) error) {
	if !e.once {
		l.clientCalls = append(l.clientCalls, e)
	}
	var again func()
	again = func() {
		if e.ended {
			return
		}
		doors := l.cluster.nodes
		if e.byAnalyst {
			doors = slices.Concat(doors, l.cluster.strays)
		}
		if p := pick(l.random, doors...).process; p != nil {
			p.spawn(func(t *task) {
				if err := try(t); err != nil {
					l.logf("the %s fails on node %d: %v", e.name, t.id, err)
					return
				}
				e.ended = true
				l.clientCalls = slices.DeleteFunc(l.clientCalls, func(other *clientCall) bool { return other == e })
			})
		}
		if !e.once {
			l.after(l.between(time.Second, 3*time.Second), again)
		}
	}
	again()
}

func decode[M proto.Message](data []byte, message M) M {
	if err := proto.Unmarshal(data, message); err != nil {
		failf("cannot decode a %T: %v", message, err)
	}
	return message
}
