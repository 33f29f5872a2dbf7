package replica

import (
	"encoding/binary"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"ration/internal/cluster/uptime"
)

// A hypervisor that sets the uptime forward hides a restore from the peers' clocks. The node then
// seems not to have run since the snapshot, so a long absence counts as lost time (journal/lost-time.md).

// pulseName ends the name of the file in the machine's memory whose tail is an uptime at which the node ran.
const pulseName = "pulse"

const (
	pulseInterval = time.Second
	// Overload explains up to longestStall in one process, and a restart up to longestRestart between two.
	longestStall, longestRestart = time.Minute, 10 * time.Minute
	// signalWait is how long a process that was stopped may take to hear its SIGCONT.
	signalWait = 3 * time.Second
)

// pulse has uptimes, which are 0 until this process has any.
type pulse struct {
	ranAt, savedAt time.Duration
	continuedAt    atomic.Int64
}

func (h *Host) watchForAbsence() {
	continued := make(chan os.Signal, 1)
	signal.Notify(continued, syscall.SIGCONT)
	h.tasks.Go(func() {
		for range continued {
			h.memory.pulse.continuedAt.Store(int64(uptime.Now().Uptime))
		}
	})
	h.tasks.Go(func() {
		defer close(continued)
		defer signal.Stop(continued)
		for {
			select {
			case <-time.After(pulseInterval):
			case <-h.ctx.Done():
				return
			}
			h.memory.noteRunning()
			h.stopIfTimeWasLost()
		}
	})
}

// noteRunning makes the machine forget if the node has been absent.
func (m *machineMemory) noteRunning() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := uptime.Now().Uptime
	absence := m.absenceUntil(now)
	if m.pulse.ranAt = now; absence > 0 {
		m.logger.Warn("this node has not run for so long that its machine may be from a snapshot, which counts as a boot", "for", absence.Round(time.Second).String())
		if !m.forget() {
			return
		}
		m.save(leadsName, m.leads)
	}
	if now-m.pulse.savedAt >= pulseInterval {
		m.pulse.savedAt = now
		m.save(pulseName, now)
	}
}

// absenceUntil returns for how long the node has not run, or 0 if something else than a snapshot explains that.
func (m *machineMemory) absenceUntil(now time.Duration) time.Duration {
	ranAt := m.pulse.ranAt
	if ranAt == 0 {
		// There is no pulse after a boot, or after release 0.4.0.
		if _, err := binary.Decode(m.load(pulseName), binary.LittleEndian, &ranAt); err != nil || now-ranAt <= longestRestart {
			return 0
		}
	} else if now-ranAt <= longestStall || m.wasJustContinued(now) {
		return 0
	}
	return now - ranAt
}

func (m *machineMemory) wasJustContinued(now time.Duration) bool {
	const looks = 100
	for range looks {
		if time.Duration(m.pulse.continuedAt.Load()) > max(now-longestStall, 0) {
			return true
		}
		m.save(pulseName, now-2*longestRestart) // in case the process is killed meanwhile
		time.Sleep(signalWait / looks)
	}
	return false
}
