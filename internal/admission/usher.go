package admission

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"ration/internal/cluster/transport"
)

const (
	// A job that met more than longQueue scans for each core narrows its window by widthStep, and any other widens it as much.
	// So a window has room for the time that jobs spend elsewhere, as with a distant vault.
	longQueue, widthStep = 12, 0.25
	// A short job that kept its place for slowTime narrows the window by slowSteps. After 8 s it would have paid and got 503.
	slowTime, slowSteps = 3 * time.Second, 16
	// A window narrows too while it is over spareWidth times as wide as its use, so that a burst meets a narrow one.
	spareWidth = 3
	// A job that has waited for lateTime joins the latecomers, who have only one user's turn between them.
	// So new jobs soon stop waiting when an overload is over, however long its backlog is.
	lateTime = 4 * time.Second
	// A short latecomer also waits for a lull, or the backlog would keep every core's queue long. Each job that met at most
	// lullQueue scans for each core lets in lullPlaces of them. With no lull, one still goes in each longestLullWait.
	lullQueue, lullPlaces, longestLullWait = 2, 2, 100 * time.Millisecond
)

// An usher gives out the places of a ClusterWindow. It stores nothing, and a new one starts with empty windows.
type usher struct {
	mutex   sync.Mutex
	windows map[uint32]*datasetWindow
	leases  map[uint64]lease // by ticket
}

type datasetWindow struct {
	places *Pool
	width  float64 // guarded by the usher's mutex
	// lateLine is full while a latecomer waits for one of lulls.
	lateLine, lulls chan struct{}
}

// capacities keeps a third of a window for each Length. So long jobs alone make no queue that narrows it.
func capacities(width int64) []int64 { return []int64{width, width - width/3, width / 3} }

type lease struct {
	place *Allotment
	lapse *time.Timer
	since time.Time
}

func newUsher() *usher {
	return &usher{windows: map[uint32]*datasetWindow{}, leases: map[uint64]lease{}}
}

func (u *usher) serve(ctx context.Context, _ transport.NodeID, payload []byte) ([]byte, error) {
	var call placeCall
	if _, err := binary.Decode(append(slices.Clip(payload), byte(Short)), binary.BigEndian, &call); err != nil {
		return nil, err
	}
	ctx, window := For(ctx, call.User), u.windowFor(call)
	switch call.Verb {
	case takeIfFree:
		place := window.places.TryTakeFor(ctx, call.Length, 1)
		if place == nil {
			return []byte("full"), nil
		}
		u.lend(call.Ticket, place)
	case takeInTurn:
		place, err := window.await(ctx, call.Length)
		if err != nil {
			return nil, err
		}
		u.lend(call.Ticket, place)
	case renew:
		u.renew(call.Ticket)
	case leave:
		u.adjust(window, call)
		u.takeBack(call.Ticket)
	default:
		return nil, errors.New("the call to the usher has an unknown verb")
	}
	return nil, nil
}

func (u *usher) windowFor(call placeCall) *datasetWindow {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.windows[call.Dataset] == nil {
		u.windows[call.Dataset] = &datasetWindow{newGradedPool(capacities(call.LeastWidth)...), float64(call.LeastWidth), make(chan struct{}, 1), make(chan struct{}, 2*lullPlaces)}
	}
	return u.windows[call.Dataset]
}

func (w *datasetWindow) await(ctx context.Context, length Length) (*Allotment, error) {
	early, cancel := context.WithTimeout(ctx, lateTime)
	defer cancel()
	if place, err := w.places.TakeFor(early, length, 1); err == nil {
		return place, nil
	}
	if length == Short {
		if err := w.awaitLull(ctx); err != nil {
			return nil, err
		}
	}
	return w.places.TakeFor(For(ctx, latecomers), length, 1)
}

func (w *datasetWindow) awaitLull(ctx context.Context) error {
	select {
	case w.lateLine <- struct{}{}:
		defer func() { <-w.lateLine }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	select {
	case <-w.lulls:
	case <-time.After(longestLullWait):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

func (w *datasetWindow) noteLull() {
	for range lullPlaces {
		select {
		case w.lulls <- struct{}{}:
		default:
		}
	}
}

func (u *usher) lend(ticket uint64, place *Allotment) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.leases[ticket] = lease{place, time.AfterFunc(placeLease, func() { u.takeBack(ticket) }), time.Now()}
}

func (u *usher) renew(ticket uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if held, isHeld := u.leases[ticket]; isHeld {
		held.lapse.Reset(placeLease)
	}
}

func (u *usher) takeBack(ticket uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if held, isHeld := u.leases[ticket]; isHeld {
		held.lapse.Stop()
		held.place.Release()
		delete(u.leases, ticket)
	}
}

// adjust follows what a job has met, even one whose place had lapsed.
func (u *usher) adjust(w *datasetWindow, call placeCall) {
	if call.Queue == unknownQueue {
		return
	}
	if call.Queue <= lullQueue {
		w.noteLull()
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	switch held, isHeld := u.leases[call.Ticket]; {
	case isHeld && call.Length == Short && time.Since(held.since) >= slowTime:
		w.width -= slowSteps * widthStep
	case call.Queue > longQueue || spareWidth*w.places.Usage().Used < int64(w.width):
		w.width -= widthStep
	default:
		w.width += widthStep
	}
	w.width = max(w.width, float64(call.LeastWidth))
	w.places.resize(capacities(int64(w.width))...)
}
