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
	longQueue, widthStep = 8, 0.25
	// A window narrows too while it is over spareWidth times as wide as its use, so that a burst meets a narrow one.
	spareWidth = 3
	// A job that has waited for lateTime joins the latecomers, who have only one user's turn between them.
	// So new jobs soon stop waiting when an overload is over, however long its backlog is.
	lateTime = 4 * time.Second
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
}

// capacities keeps a third of a window for each Length. So long jobs alone make no queue that narrows it.
func capacities(width int64) []int64 { return []int64{width, width - width/3, width / 3} }

type lease struct {
	place *Allotment
	lapse *time.Timer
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
		u.windows[call.Dataset] = &datasetWindow{newGradedPool(capacities(call.LeastWidth)...), float64(call.LeastWidth)}
	}
	return u.windows[call.Dataset]
}

func (w *datasetWindow) await(ctx context.Context, length Length) (*Allotment, error) {
	early, cancel := context.WithTimeout(ctx, lateTime)
	defer cancel()
	if place, err := w.places.TakeFor(early, length, 1); err == nil {
		return place, nil
	}
	return w.places.TakeFor(For(ctx, latecomers), length, 1)
}

func (u *usher) lend(ticket uint64, place *Allotment) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.leases[ticket] = lease{place, time.AfterFunc(placeLease, func() { u.takeBack(ticket) })}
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
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if call.Queue > longQueue || spareWidth*w.places.Usage().Used < int64(w.width) {
		w.width -= widthStep
	} else {
		w.width += widthStep
	}
	w.width = max(w.width, float64(call.LeastWidth))
	w.places.resize(capacities(int64(w.width))...)
}
