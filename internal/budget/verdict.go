package budget

import (
	"ration/internal/day"
	"ration/internal/privacy"
)

// Final reports whether waiting cannot help the claim.
func (v *Verdict) Final() bool { return v.GetObstacle() > Obstacle_OBSTACLE_SHORT }

// NotFree returns the verdict on a job that may only reuse a release, and cannot.
func NotFree() *Verdict { return &Verdict{Obstacle: Obstacle_OBSTACLE_NOT_FREE} }

// Range returns the days from the first to the last that have the obstacle.
func (v *Verdict) Range() day.Range { return day.Range{First: day.Day(v.First), Last: day.Day(v.Last)} }

// Merge combines two shards' verdicts on one claim, and changes neither.
func Merge(a, b *Verdict) *Verdict {
	if a.GetObstacle() > b.GetObstacle() || b == nil {
		return a
	}
	if a.GetObstacle() < b.GetObstacle() || a == nil {
		return b
	}
	if b.Free < a.Free || b.Free == a.Free && b.Tightest < a.Tightest {
		a, b = b, a
	}
	return &Verdict{
		Obstacle: a.Obstacle, First: min(a.First, b.First), Last: max(a.Last, b.Last), Days: a.Days + b.Days,
		Tightest: a.Tightest, Free: a.Free, Steps: max(a.Steps, b.Steps), Ahead: max(a.Ahead, b.Ahead), InDoubt: a.InDoubt || b.InDoubt,
		AwaitsVault: a.AwaitsVault || b.AwaitsVault, InShare: a.InShare, Reserved: a.Reserved || b.Reserved,
	}
}

// add records an obstacle on a day later than any added before.
func (v *Verdict) add(obstacle Obstacle, d day.Day, free privacy.Rho, start estimate) {
	if obstacle < v.Obstacle {
		return
	}
	if obstacle > v.Obstacle {
		v.Obstacle, v.First, v.Days, v.Steps, v.Ahead, v.Reserved = obstacle, int32(d), 0, 0, 0, false
	}
	if v.Days == 0 || int64(free) < v.Free {
		v.Tightest, v.Free, v.InShare = int32(d), int64(free), start.inShare
	}
	v.Steps, v.Ahead, v.Reserved = max(v.Steps, start.steps), max(v.Ahead, start.ahead), v.Reserved || start.isReserved
	v.Last, v.Days = int32(d), v.Days+1
}
