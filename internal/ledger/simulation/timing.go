package simulation

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica/core"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/ledger/client/relay"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/shipping"
)

// A timed run has no faults and no model. Its nodes have one core each, on which messages, syncs and calls to the vault
// cost about what they do on the machines of docs/performance.md. See journal/a-charge-on-40-shards.md.
const (
	messageWork = 120 * time.Microsecond // at each end
	entryWork   = 60 * time.Microsecond
	syncWork    = 200 * time.Microsecond
	callWork    = 700 * time.Microsecond
	byteWork    = 45 * time.Nanosecond

	// These are medians.
	oneWay    = time.Millisecond
	twoSyncs  = 1500 * time.Microsecond
	vaultRead = 5 * time.Millisecond
	vaultPut  = 13 * time.Millisecond

	timedNodes, timedDays, timedAnalysts = 200, 3652, 100
	warmUp                               = 2 * time.Second
)

// A Load is what a timed run offers.
type Load struct {
	Shards        int
	JobsPerSecond float64
	Duration      time.Duration
	// Widths are in days, and equally likely. 85% of jobs end on the newest day.
	Widths []int32
	// Scanning is the chance that a node's core is taken when it is needed. It then comes free within 10 ms.
	Scanning float64
	// Stall is how long the host stops each machine, every stallInterval.
	Stall time.Duration
}

// timing is what a timed run has measured.
type timing struct {
	Load
	// jobs draws them, so that a change to the code leaves them the same.
	jobs  *rand.Rand
	waits []time.Duration // from each job's submission to its seed
	work  time.Duration
}

// RunTimed returns the waits for charges in order, the nodes' time on their cores, and counts of what they did.
func RunTimed(seed uint64, load Load) (waits []time.Duration, work time.Duration, _ Report) {
	measured := &timing{Load: load, jobs: rand.New(rand.NewPCG(seed, 1))}
	report := play(seed, nil, func(w *world) {
		w.timing, w.release = measured, catalog.ThisRelease
		w.foundTimed()
		w.offerJobs(warmUp)
		measured.waits, measured.work = nil, 0
		clear(w.report.Counts)
		w.offerJobs(load.Duration)
	})
	slices.Sort(measured.waits)
	return measured.waits, measured.work, report
}

func (w *world) foundTimed() {
	w.vault = &vault{files: map[string]vaultFile{}}
	w.shards, w.replicas, w.logFileBytes, w.firstNodes, w.days = w.timing.Shards, manyReplicas, 1<<20, timedNodes, timedDays
	first := &site{}
	for range timedNodes {
		w.addMachine(first)
	}
	w.nodes, w.placement = first.machines, core.Placement{}
	for i, id := range w.nodeIDs()[:w.shards*w.replicas] {
		w.placement[groupOf(i/w.replicas)] = append(w.placement[groupOf(i/w.replicas)], id)
	}
	w.founding, w.network, w.relays, w.model = w.placement, newNetwork(timedNodes), relay.ThresholdsFor(1), newModel(w)
	w.commit(&catalogpb.Entry{Change: &catalogpb.Entry_Found{Found: &catalogpb.Found{
		Shards: uint32(w.shards), Replicas: uint32(w.replicas), Arrange: w.arrangement(0),
		Admin: &catalogpb.AddUser{Name: "admin", Roles: uint32(catalog.Operator), Token: storedToken("admin")},
	}}})
	for i := range timedAnalysts {
		user := &analyst{name: fmt.Sprint("analyst", i)}
		w.commit(&catalogpb.Entry{Change: &catalogpb.Entry_AddUser{AddUser: &catalogpb.AddUser{Name: user.name, Roles: uint32(catalog.Analyst), Token: user.newToken()}}})
		w.users = append(w.users, user)
	}
	schemaJSON, _ := json.Marshal(schema.Schema{Name: datasetName, Cap: privacy.Cap{Rho: blockCap}, Unit: w.unit()})
	settings := &budget.Settings{Policy: budget.PolicyFair, Immediate: true, HorizonDays: 200, DaySeconds: 86400}
	w.commit(&catalogpb.Entry{Change: &catalogpb.Entry_CreateDataset{CreateDataset: &catalogpb.CreateDataset{SchemaJson: schemaJSON, Settings: pb.EncodeOrdered(settings)}}})
	w.commitLoad(0, timedDays-1, false)
	w.commit(&catalogpb.Entry{Change: &catalogpb.Entry_AttachVault{AttachVault: catalog.Attachment("file:///vault", "vault", catalog.NoAllowance)}})
	for _, n := range w.nodes {
		n.view, n.placement = w.latest(), w.placement
		w.after(w.between(0, 300*time.Millisecond), n.start)
	}
	w.await("the founding", time.Minute, w.whole)
	w.run(2 * time.Second)
	for _, n := range w.nodes {
		n.process.later(w.between(0, stallInterval), n.process.stall)
		for shard := range w.shards {
			n.process.router.Leader(groupOf(shard))
		}
	}
	w.run(2 * time.Second)
}

func (w *world) offerJobs(duration time.Duration) {
	for end := w.now + duration; w.now < end; {
		random := w.timing.jobs
		w.run(time.Duration(random.ExpFloat64() / w.timing.JobsPerSecond * float64(time.Second)))
		width, last := pick(random, w.timing.Widths...), int32(timedDays-1)
		if random.Float64() < 0.15 {
			last -= random.Int32N(timedDays - width + 1)
		}
		pick(random, w.nodes...).process.spawn(func(t *task) { t.timeJob(ledger.Days(last-width+1, last)) })
	}
}

func (t *task) timeJob(days day.Range) {
	user, dataset := t.view.UserNamed(pick(t.random, t.users...).name), t.view.DatasetByID(datasetID)
	version, _ := dataset.Version(days)
	text, began := make([]byte, 400), t.now
	host{t.process}.Random(text)
	stored, err := t.client.Submit(context.Background(), user, &client.Request{
		ID: fmt.Sprintf("%x", text[:12]), Dataset: datasetID, Claim: budget.Claim{Analyst: budget.Analyst(user.ID), Days: days, Cost: 1},
		Text: text, Plan: text[:sha256.Size], Fingerprint: text[:sha256.Size], Data: client.Pin{Version: version, History: dataset.History(version)}, Patience: time.Hour,
	})
	if err != nil || stored.Draw == nil {
		failf("a job is not charged: %+v, %v", stored, err)
	}
	t.timing.waits = append(t.timing.waits, t.now-began)
	t.client.Finisher.Finish(stored.Draw, func(publish func(client.Answer), end func(client.StoredAnswer, error)) {
		t.running.sleep(t.around(150 * time.Millisecond))
		publish(client.Answer{JSON: text})
		end(client.StoredAnswer{Millis: stored.Draw.ChargedMillis, Bytes: len(text), InVault: true}, nil)
	})
}

// around draws a time of which one in 40 is twice the median.
func (s *simulator) around(median time.Duration) time.Duration {
	return time.Duration(float64(median) * math.Exp(0.35*s.random.NormFloat64()))
}

const stallInterval = 2 * time.Second

func (p *process) stall() {
	p.busyUntil = p.now + p.timing.Stall
	p.later(stallInterval, p.stall)
}

// spend keeps the process's core busy.
func (p *process) spend(work time.Duration) {
	p.busyUntil = max(p.busyUntil, p.now) + work
	p.timing.work += work
}

// awaitCore is the wait of whatever has just become ready on a node.
func (n *node) awaitCore() time.Duration {
	if n.chance(n.timing.Scanning) {
		return n.between(0, 10*time.Millisecond)
	}
	return 0
}

func (p *process) timeMessage(to core.NodeID, arrive func(receiver *process)) {
	p.count("messages")
	p.spend(messageWork)
	link := p.link(p.id, to)
	link.clearAt = max(link.clearAt, p.busyUntil+p.around(oneWay)+p.awaitCore())
	p.after(link.clearAt-p.now, func() {
		if receiver := p.machineAt(to).process; receiver != nil {
			receiver.step(func() {
				receiver.spend(messageWork)
				arrive(receiver)
			})
		}
	})
}

func (p *process) timeSync() time.Duration {
	p.count("syncs")
	p.spend(syncWork)
	return p.around(twoSyncs)
}

func (p *process) timeCall(work func(shipping.Files), done func()) {
	p.spend(callWork)
	files := &meteredVault{Files: p.vault, process: p, median: vaultRead}
	work(files)
	p.later(p.busyUntil-p.now+p.around(files.median)+p.awaitCore(), done)
}

// meteredVault counts the writes of one call.
type meteredVault struct {
	shipping.Files
	*process
	median time.Duration
}

func (v *meteredVault) Put(name string, data []byte) error {
	v.noteWrite(data)
	return v.Files.Put(name, data)
}

func (v *meteredVault) Swap(name, old string, data []byte) (string, error) {
	v.noteWrite(data)
	return v.Files.Swap(name, old, data)
}

func (v *meteredVault) noteWrite(data []byte) {
	v.count("writes")
	v.report.Counts["written-bytes"] += len(data)
	v.spend(time.Duration(len(data)) * byteWork)
	v.median = vaultPut
}
