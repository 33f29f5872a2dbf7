// Package uptime notices that a machine has lost time, as it does when it is resumed from a snapshot.
//
// The clock that counts from a machine's boot is in the snapshot too. It runs on while a process is
// stopped or dead, and setting the date does not move it. So a peer's clock keeps a steady lead over
// this machine's, unless one of the two machines is paused or put back (journal/lost-time.md).
package uptime

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// leastLoss is the most that a machine may lose unnoticed.
	leastLoss = time.Second
	// Two sound clocks part by at most one part in driftDivisor.
	driftDivisor = 2000
)

// A Reading says how long a machine has run.
type Reading struct {
	Boot   uint64 // names one boot of one machine
	Uptime time.Duration
	Booted time.Duration // since 1970, by the machine's present date
}

// Where the system names no boot, each process counts as one.
var boot = sync.OnceValue(func() uint64 {
	name, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return rand.Uint64()
	}
	hash := sha256.Sum256(name)
	return binary.LittleEndian.Uint64(hash[:])
})

// Now reads this machine's clock.
func Now() Reading {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // every system has that clock
	return Reading{boot(), time.Duration(now.Nano()), time.Duration(time.Now().UnixNano() - now.Nano())}
}

// A Sample is a peer's reading, which it took between two uptimes of this machine.
type Sample struct {
	Peer            Reading
	Asked, Answered time.Duration
}

// A Lead bounds how far the clock of one boot of a peer was ahead of this machine's, at an uptime of this machine.
type Lead struct {
	Boot     uint64
	Most, At time.Duration
	Booted   time.Duration // as in a Reading
}

// Lead returns the bound that the sample alone gives.
func (s Sample) Lead() Lead {
	return Lead{s.Peer.Boot, s.Peer.Uptime - s.Asked, s.Asked, s.Peer.Booted}
}

// Guess returns the lead that another boot or machine should have, if both dates are right.
func (l Lead) Guess(other Reading) Lead {
	return Lead{other.Boot, l.Most + l.Booted - other.Booted, l.At, other.Booted}
}

// Compare returns the better of the two bounds, and the time that the sample proves this machine to
// have lost, or 0. A message's delay can only hide a loss, and never passes for one.
func (l Lead) Compare(s Sample) (better Lead, lost time.Duration) {
	if l.Boot != s.Peer.Boot {
		return s.Lead(), 0
	}
	most := l.Most + (s.Answered-l.At).Abs()/driftDivisor
	if lost := s.Peer.Uptime - s.Answered - most; lost > leastLoss {
		return s.Lead(), lost
	}
	if s.Lead().Most <= most {
		return s.Lead(), 0
	}
	// Small losses must not add up to a large one.
	return Lead{l.Boot, max(most, s.Peer.Uptime-s.Answered), s.Answered, s.Peer.Booted}, 0
}
