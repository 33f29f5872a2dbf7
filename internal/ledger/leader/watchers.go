package leader

import (
	"slices"
	"time"

	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

type watcher struct {
	caller
	job   pb.Key // which may reuse the draw that it waits for
	until time.Time
}

// watchers wait for one job. There may be thousands, each of whom repeats itself every few seconds.
type watchers struct {
	list   []watcher
	places map[caller]int // in list
	// pruneAt is the length at which those who have stopped asking are next left out.
	pruneAt int
}

// addWatcher adds a caller, or renews one.
func (f *finisher) addWatcher(w *watchers, from caller, job pb.Key) {
	added := watcher{from, job, f.now.Add(ledger.WatchLife)}
	if at, known := w.places[from]; known {
		w.list[at] = added
		return
	}
	if len(w.list) >= w.pruneAt {
		w.list = slices.DeleteFunc(w.list, func(other watcher) bool { return !f.pending(other.until, ledger.WatchLife) })
		w.places, w.pruneAt = map[caller]int{}, 2*len(w.list)+1
		for at, other := range w.list {
			w.places[other.caller] = at
		}
	}
	w.places[from], w.list = len(w.list), append(w.list, added)
}
