package planes

import (
	"iter"
	"math/rand/v2"
	"strings"
	"unsafe"

	"ration/internal/scan"
)

// A second request sees how long a job keeps its core at a stretch. A long step would show when the rows before it had ended,
// and no delay hides that. So once a scan has read a row, all of its work offers to pause about as often as a delay does.
// What cannot, belongs in Scanner.Prepare. journal/steps-that-cannot-pause.md has the argument.

// PauseTime is the work between two offers to pause, in estimated nanoseconds.
const PauseTime = 4096

// Pacer counts one core's work, and lets its caller give way to other work.
type Pacer struct {
	proceed func() bool
	stopped bool
	worked  int // since the last pause
}

// Restart makes the pacer call proceed at each pause. Its count starts at random, so that no one row is sure to cause a pause.
func (p *Pacer) Restart(proceed func() bool) {
	*p = Pacer{proceed: proceed, worked: rand.IntN(PauseTime)}
}

// Pause reports whether to go on. A loop that has begun goes on anyway, since later steps rely on its result.
// It is a real call, so that Worked can be inlined.
//
//go:noinline
func (p *Pacer) Pause() bool {
	p.worked, p.stopped = 0, p.stopped || !p.proceed()
	return !p.stopped
}

// Stopped reports whether any Pause has failed.
func (p *Pacer) Stopped() bool { return p.stopped }

// Worked counts some work, and pauses if that is due.
func (p *Pacer) Worked(nanoseconds int) {
	if p.worked += nanoseconds; p.worked >= PauseTime {
		p.Pause()
	}
}

// Parts divides some rows, each of which takes rowTime. It yields the first row of each part, and the row after its last.
func (p *Pacer) Parts(rows, rowTime int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for from := 0; from < rows; {
			to := min(from+1+PauseTime/rowTime, rows)
			if !yield(from, to) {
				return
			}
			p.Worked((to - from) * rowTime)
			from = to
		}
	}
}

// Plain is a type that has no pointer, and so may be left uncleared.
type Plain interface {
	uint8 | uint16 | uint32 | uint64 | int64 | scan.Cell | listedGroup
}

// clearedBytes can be cleared within about PauseTime, even if their pages are new.
const clearedBytes = 32 << 10

// Uncleared returns new items, which may hold anything. make would clear them, in one step that cannot pause.
func Uncleared[Item Plain](length int) []Item {
	bytes := length * int(unsafe.Sizeof(*new(Item)))
	if bytes <= clearedBytes {
		return Stale(make([]Item, length))
	}
	var room strings.Builder // which is the standard library's way to such memory. At this size it starts a page, and so is aligned.
	room.Grow(bytes)
	room.WriteByte(0)
	return Stale(unsafe.Slice((*Item)(unsafe.Pointer(unsafe.StringData(room.String()))), length))
}

// SpoilsStale makes Stale fill memory with 0xA5, so that a result which relies on such memory is always wrong. It is off because
// that is slow and cannot pause. Only a TestMain turns it on. See journal/steps-that-cannot-pause.md.
var SpoilsStale bool

// Stale returns items that must be written before any result depends on them.
func Stale[Item Plain](items []Item) []Item {
	if SpoilsStale {
		spoil(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(items))), len(items)*int(unsafe.Sizeof(items[0]))))
	}
	return items
}

func spoil(bytes []byte) {
	for done := copy(bytes, "\xA5"); done < len(bytes); done *= 2 {
		copy(bytes[done:], bytes[:done])
	}
}

// Cleared writes zeros to some items. Even new memory needs that, or else the first row to reach one of its pages would wait microseconds for the kernel.
func Cleared[Item Plain](p *Pacer, items []Item) []Item {
	most := clearedBytes / int(unsafe.Sizeof(*new(Item)))
	for left := items; len(left) > 0; {
		part := min(most, len(left))
		clear(left[:part])
		left = left[part:]
		p.Worked(part * PauseTime / most)
	}
	return items
}

// Fresh returns new zeros whose pages are all in memory.
func Fresh[Item Plain](p *Pacer, length int) []Item { return Cleared(p, Uncleared[Item](length)) }
