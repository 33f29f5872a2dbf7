package shipping

import (
	"sync/atomic"
	"time"
)

// SlowCall is the longest of the recent calls to a vault. An uneven vault has quick calls too, so the last
// one says little of how long to wait for the next. It is safe for concurrent use.
type SlowCall struct{ took atomic.Int64 }

// Note counts a call, and forgets an eighth of the earlier ones' time.
func (s *SlowCall) Note(took time.Duration) { s.took.Store(int64(max(took, s.Took()*7/8))) }

// Took is 0 before the first call.
func (s *SlowCall) Took() time.Duration { return time.Duration(s.took.Load()) }
