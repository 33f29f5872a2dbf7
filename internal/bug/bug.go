// Package bug turns a panic in the work on one job into that job's error. Plans and scans
// are the same on every node, so a panic that ended one node would end each that took over.
package bug

import (
	"errors"
	"fmt"
	"path"
	"runtime"
	"strings"
)

// Error is a panic that was caught. It has only the place, since the
// panic's value and a stack's arguments may hold exact numbers.
type Error struct{ place string }

func (e *Error) Error() string { return "a bug in Ration, at " + e.place }

// In reports whether an error is, or wraps, a caught panic.
func In(err error) bool {
	_, found := errors.AsType[*Error](err)
	return found
}

// Catch, when deferred, ends a panic and puts an *Error in its place. What the work held must be released by a defer.
func Catch(err *error) {
	if recover() != nil {
		*err = &Error{placeOfPanic()}
	}
}

// Contained returns work that fails where it would panic, as a new goroutine needs.
func Contained(work func() error) func() error {
	return func() (err error) {
		defer Catch(&err)
		return work()
	}
}

// placeOfPanic names the line that panicked first, since a deferred function may have passed the panic on.
func placeOfPanic() (place string) {
	var callers [64]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(0, callers[:])])
	for isNext, more := false, true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if frame.Function == "runtime.gopanic" {
			isNext = true
		} else if isNext && !strings.HasPrefix(frame.Function, "runtime.") {
			place, isNext = fmt.Sprintf("%s (%s:%d)", path.Base(frame.Function), path.Base(frame.File), frame.Line), false
		}
	}
	return place
}
