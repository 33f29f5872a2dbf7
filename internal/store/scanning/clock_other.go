//go:build !linux

package scanning

import "time"

type threadClock struct{}

func startThreadClock() threadClock { return threadClock{} }

func (threadClock) sinceStart() time.Duration { return 0 }
