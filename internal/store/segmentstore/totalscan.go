package segmentstore

import (
	"context"
	"errors"
	"runtime"
	"time"
	"unsafe"

	"ration/internal/cohort"
	"ration/internal/scan"
	"ration/internal/segment"
	"ration/internal/store/scanning"
	"ration/internal/timeline"
)

// buildTotal makes the total that the scan has claimed, on one core and with a delay of its own. The scan then uses it like any other.
// Building keeps its core, unless that is the only one. A full node would otherwise give it one turn among hundreds, and stay full for want of the total.
func (l *localScan) buildTotal(ctx context.Context) error {
	defer timeline.Log("total", time.Now())
	s, d := l.store, &l.division
	l.onlyIfWarm = false // since this reads rows
	room, err := scanning.Allocate(s.config.Memory, d.building, int(d.building.bytes))
	if err != nil {
		return errors.Join(errUnread, err)
	}
	words := unsafe.Slice((*uint64)(unsafe.Pointer(&room[0])), d.plan.Words)
	work := scanning.Spread[*worker]{
		Cores: s.config.Admission.Cores, Progress: &s.progress, Pieces: 1, MostTotals: 1, KeepsCore: s.config.Admission.Cores.Count() > 1,
		Typical: d.plan.BuildTime(d.building.days.Len()), Jitter: d.buildJitter(l.question, d.building.days),
		NewTotal: func() *worker { return new(worker) }, Begin: l.beginLegs, Rest: func(*worker) {},
		Prepare: func(w *worker, proceed func() bool) (isReady bool) {
			w.pass = &segment.Pass{Pass: d.plan.StartBuilding(d.building.days, words, proceed)}
			return w.prepare(l.toBuild, func(tables cohort.Segments) error { return segment.Each(tables[l.table], w.pass.Prepare, proceed) })
		},
		Do: func(w *worker, _ int, proceed func() bool) {
			w.leg.take(l.toBuild)
			for _, p := range l.toBuild {
				if w.err == nil {
					w.err = w.pass.Add(p.tables[l.table][0])
				}
				p.reading.release()
			}
			w.finish()
			w.err = errors.Join(w.err, d.plan.Accumulate(words, proceed))
		},
	}
	workers, err := l.runWarm(ctx, &work, l.toBuild)
	if err != nil {
		return err
	}
	if workers[0].err != nil {
		return errors.Join(errUnread, workers[0].err)
	}
	d.kept = append(d.kept, d.building)
	s.totals.end(d, words)
	return nil
}

// addTotals adds the scan's totals to a result.
func (l *localScan) addTotals(partial *scan.Partial, proceed func() bool) {
	adder := l.plan.NewAdder(partial)
	for _, t := range l.kept {
		if proceed() {
			adder.Add(t.days, t.words)
		}
	}
	adder.Flush()
	runtime.KeepAlive(l)
}
