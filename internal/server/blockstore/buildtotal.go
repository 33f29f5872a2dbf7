package blockstore

import (
	"cmp"
	"context"
	"time"
	"unsafe"

	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/server/admission"
)

// buildTotal adds to the scan's totals one of those blocks of a period that can be read.
// The node keeps it if that is all of them.
//
// It comes first and keeps its core, unless that is the only one. A node that is full would
// otherwise give it one turn among hundreds, and stay full for want of that total.
func (l *localScan) buildTotal(ctx context.Context) error {
	var whole *total
	defer func() { l.store.totals.built(whole) }()
	cores := l.store.admission.Cores
	turn := cores.Turn(ctx)
	defer turn.End()
	err := turn.Yield(admission.Slice)
	if err != nil {
		return err
	}
	pauseAt := time.Now().Add(about(admission.Slice))
	built, err := l.fillTotal(func() bool {
		if cores.Count() == 1 && time.Now().After(pauseAt) && turn.Yield(l.plan.BuildTime(len(l.building))) == nil {
			pauseAt = time.Now().Add(about(admission.Slice))
		}
		return ctx.Err() == nil
	})
	if err != nil || ctx.Err() != nil {
		return cmp.Or(err, context.Cause(ctx))
	}
	l.kept = append(l.kept, built)
	if len(built.loads) == len(l.building) {
		whole = built
	}
	return nil
}

// A row can move the time of building further than that of the scan which the job paid
// for, so the jitter is as many times wider.
func (l *localScan) fillTotal(proceed func() bool) (*total, error) {
	built := &total{days: day.Range{First: l.building[0].day, Last: l.building[len(l.building)-1].day}}
	room, err := allocate(&l.store.totals.memory, built, l.plan.Words*wordBytes)
	if err != nil {
		return nil, err
	}
	built.words = unsafe.Slice((*uint64)(unsafe.Pointer(&room[0])), l.plan.Words)
	builder := l.plan.NewBuilder(built.words, proceed)
	blur := privacy.Blur(time.Duration(float64(l.jitter) * l.plan.Exposure()))
	copies, absent := l.store.shelf.find(l.building)
	l.skip(absent...)
	for _, c := range copies {
		spin(blur/time.Duration(len(copies)), proceed)
		if proceed() && l.read(c, func(block *column.Block) bool { return builder.AddWhile(c.key.day, block, proceed) }) {
			built.loads = append(built.loads, c.key.load)
		}
	}
	builder.Finish(proceed)
	return built, nil
}
