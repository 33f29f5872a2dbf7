package pipeline

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"ration/internal/admission"
	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/expr"
	"ration/internal/scan"
)

// scanParts returns a computation that has the exact result of each part of a plan. Each computation of a charge has a number
// of its own, which gives it its share of the price of time: see journal/repeated-scans.md.
func (ex *executor) scanParts(draw *client.Draw, dataset *catalog.Dataset, plan *query.Plan, scanned []byte, t *turn) (_ *query.Computation, err error) {
	var number uint64
	if !t.madeCharge {
		var tables []int
		for _, read := range plan.Reads() {
			tables = append(tables, read.Table)
		}
		if !ex.longShots.isDue(draw, ex.Rows.CanRead(dataset, draw.Request.Claim.Days, tables)) {
			return nil, client.ErrFinishing
		}
		if number, err = ex.Ledger.NumberComputation(t.ctx, draw); err != nil {
			return nil, err
		}
	}
	ex.keepPlace(t, len(draw.Request.Text))
	computation := plan.Compute(*draw.Seed, scanned)
	for range plan.Parts() {
		var exact *scan.Partial
		part := computation.Next()
		planned, err := part.ProgramToRun()
		if err != nil {
			return nil, err
		} else if planned != nil {
			program := *planned
			program.Scan = numbered(program.Scan, draw.Request.Sampler, number)
			ctx := admission.OnStepAside(t.ctx, func() {
				t.place.Leave()
				t.stepAside(ex.Admission, len(draw.Request.Text))
			})
			exact, err = ex.Rows.Run(ctx, dataset, &program)
		} else {
			exact, err = ex.Rows.Scan(t.ctx, dataset, part.Reads()[0].Table, ex.firstScans.of(part, draw.Request.Sampler, number))
		}
		if err != nil {
			ex.longShots.noteFailure(draw)
			return nil, err
		}
		computation.Add(exact)
	}
	return computation, nil
}

// numbered returns a plan's scan as the computation with some number runs it.
func numbered(planned *scan.Scan, sampler uint32, number uint64) *scan.Scan {
	spec, shares := *planned, privacy.NewestShares
	if sampler < expr.Sampler070 { // release 0.6.0 may have computed it too
		shares = privacy.SharesOf060
	}
	spec.Jitter = privacy.RepeatJitter(privacy.FirstJitter(planned.Jitter), shares, number)
	return &spec
}

// firstScans gives the jobs that share a plan the same first scan, since the store finds its compiled form by its address.
type firstScans [256]atomic.Pointer[firstScan]

type firstScan struct{ planned, first *scan.Scan }

// of is numbered for a plain plan.
func (f *firstScans) of(plan *query.Plan, sampler uint32, number uint64) *scan.Scan {
	if number > 0 || plan.Work.PlanBytes > mostKeptPlanBytes {
		return numbered(plan.Scan, sampler, number)
	}
	slot := &f[maphash.Comparable(planSeed, plan.Scan)%uint64(len(f))]
	kept := slot.Load()
	if kept == nil || kept.planned != plan.Scan {
		kept = &firstScan{plan.Scan, numbered(plan.Scan, sampler, 0)}
		slot.Store(kept)
	}
	return kept.first
}

// longShots spaces out a node's tries at jobs whose scans have failed, since each uses up a number. It must not
// stop them even if a file is missing: the vault may have that, or the job may skip its days.
type longShots struct {
	mutex   sync.Mutex
	byNonce map[string]longShot
}

type longShot struct {
	failedAt time.Time
	pause    time.Duration
}

func (l *longShots) isDue(draw *client.Draw, hasAllFiles bool) bool {
	const longestWithAllFiles = 15 * time.Second
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last := l.byNonce[string(draw.Nonce)]
	if hasAllFiles {
		last.pause = min(last.pause/4, longestWithAllFiles)
	}
	return time.Since(last.failedAt) >= last.pause
}

func (l *longShots) noteFailure(draw *client.Draw) {
	const firstPause, growth, longestPause, mostJobs = 2 * time.Second, 4, time.Hour, 1 << 17
	l.mutex.Lock()
	defer l.mutex.Unlock()
	last := l.byNonce[string(draw.Nonce)]
	if l.byNonce == nil || len(l.byNonce) == mostJobs {
		l.byNonce = map[string]longShot{}
	}
	l.byNonce[string(draw.Nonce)] = longShot{time.Now(), min(max(firstPause, growth*last.pause), longestPause)}
}

const mostUnstoredBytes = 32 << 20

// unstoredAnswers keeps the answers that this node has failed to store. Otherwise each retry
// would scan again while the disks are full, and each scan would have a longer delay.
type unstoredAnswers struct {
	mutex   sync.Mutex
	byNonce map[string]client.Answer
	bytes   int
}

// keep drops all other answers if there is no room. Other nodes may long since have stored those.
func (u *unstoredAnswers) keep(draw *client.Draw, answer client.Answer) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.byNonce == nil || u.bytes+len(answer.JSON) > mostUnstoredBytes {
		u.byNonce, u.bytes = map[string]client.Answer{}, 0
	}
	u.byNonce[string(draw.Nonce)] = answer
	u.bytes += len(answer.JSON)
}

func (u *unstoredAnswers) take(draw *client.Draw) (answer client.Answer, isKept bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	answer, isKept = u.byNonce[string(draw.Nonce)]
	delete(u.byNonce, string(draw.Nonce))
	u.bytes -= len(answer.JSON)
	return answer, isKept
}
