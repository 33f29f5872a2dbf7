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
	latest := a
	if b.estimate().after(a.estimate()) {
		latest = b
	}
	return &Verdict{
		Obstacle: a.Obstacle, First: min(a.First, b.First), Last: max(a.Last, b.Last), Days: a.Days + b.Days,
		Tightest: a.Tightest, Free: a.Free, Steps: latest.Steps, ByChance: latest.ByChance, InDoubt: a.InDoubt || b.InDoubt,
		AwaitsVault: a.AwaitsVault || b.AwaitsVault,
	}
}

// add records an obstacle on a day later than any added before.
func (v *Verdict) add(obstacle Obstacle, d day.Day, free privacy.Rho, start estimate) {
	if obstacle < v.Obstacle {
		return
	}
	if obstacle > v.Obstacle {
		v.Obstacle, v.First, v.Days = obstacle, int32(d), 0
	}
	if v.Days == 0 || int64(free) < v.Free {
		v.Tightest, v.Free = int32(d), int64(free)
	}
	if v.Days == 0 || start.after(v.estimate()) {
		v.Steps, v.ByChance = start.steps, start.byChance
	}
	v.Last, v.Days = int32(d), v.Days+1
}

func (v *Verdict) estimate() estimate { return estimate{v.Steps, v.ByChance} }
