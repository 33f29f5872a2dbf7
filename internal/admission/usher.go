package admission

import (
	"context"
	"encoding/binary"
	"errors"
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
	width  float64 // the pool's capacity, before it is rounded down; guarded by the usher's mutex
}

type lease struct {
	place *Allotment
	lapse *time.Timer
}

func newUsher() *usher {
	return &usher{windows: map[uint32]*datasetWindow{}, leases: map[uint64]lease{}}
}

func (u *usher) serve(ctx context.Context, _ transport.NodeID, payload []byte) ([]byte, error) {
	var call placeCall
	if _, err := binary.Decode(payload, binary.BigEndian, &call); err != nil {
		return nil, err
	}
	ctx, window := For(ctx, call.User), u.windowFor(call)
	switch call.Verb {
	case takeIfFree:
		place := window.places.TryTake(ctx, 1)
		if place == nil {
			return []byte("full"), nil
		}
		u.lend(call.Ticket, place)
	case takeInTurn:
		place, err := window.await(ctx)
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
		u.windows[call.Dataset] = &datasetWindow{NewPool(call.LeastWidth), float64(call.LeastWidth)}
	}
	return u.windows[call.Dataset]
}

func (w *datasetWindow) await(ctx context.Context) (*Allotment, error) {
	early, cancel := context.WithTimeout(ctx, lateTime)
	defer cancel()
	if place, err := w.places.Take(early, 1); err == nil {
		return place, nil
	}
	return w.places.Take(For(ctx, latecomers), 1)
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
	if usage := w.places.Usage(); call.Queue > longQueue || spareWidth*usage.Used < usage.Capacity {
		w.width -= widthStep
	} else {
		w.width += widthStep
	}
	w.width = max(w.width, float64(call.LeastWidth))
	w.places.resize(int64(w.width))
}
