package pipeline

import "sync/atomic"

// retryShare is a moving average, over about retryMemory jobs, of how many of
// them had an ID that was known already. Racing updates may lose one, which an
// estimate can afford.
type retryShare struct{ parts atomic.Int64 }

const (
	retryMemory = 32
	retryWhole  = 1 << 20
)

func (r *retryShare) observe(retry bool) {
	parts := r.parts.Load()
	if parts -= parts / retryMemory; retry {
		parts += retryWhole / retryMemory
	}
	r.parts.Store(parts)
}

func (r *retryShare) common() bool { return r.parts.Load() > retryWhole/8 }
