package replica

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"ration/internal/cluster/replica/raftlog"
	"ration/internal/cluster/transport/transporttest"
	"ration/internal/cluster/uptime"
)

func TestOnlyAnUnexplainedAbsenceCountsAsABoot(t *testing.T) {
	if err := makeMemoryFolder(); err != nil {
		t.Skip(err)
	}
	for name, c := range map[string]struct {
		absence                       time.Duration
		restarts, isContinued, isBoot bool
	}{
		"a stall":                      {absence: longestStall / 10},
		"a restart":                    {absence: longestRestart / 2, restarts: true},
		"a stop by a signal":           {absence: time.Hour, isContinued: true},
		"a snapshot of a running node": {absence: 2 * longestStall, isBoot: true},
		"one of a node that was down":  {absence: 2 * longestRestart, restarts: true, isBoot: true},
	} {
		m := &machineMemory{markFile: filepath.Join(t.TempDir(), "mark"), logger: slog.New(slog.DiscardHandler)}
		h := &Host{memory: m}
		h.ctx, h.cancel = context.WithCancel(t.Context())
		h.watchForAbsence()
		for c.isContinued && m.pulse.continuedAt.Load() == 0 {
			if err := syscall.Kill(os.Getpid(), syscall.SIGCONT); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Millisecond)
		}
		h.cancel()
		h.tasks.Wait()

		mark := raftlog.Mark{Disk: 1, Boot: 1, Sequence: 1}
		m.Keep(mark)
		if ranAt := uptime.Now().Uptime - c.absence; c.restarts {
			m.pulse.ranAt = 0
			m.save(pulseName, ranAt)
		} else {
			m.pulse.ranAt = ranAt
		}
		if !c.isContinued {
			m.pulse.continuedAt.Store(0) // another case's signal may have come late
		}
		h.compareClock(2, uptime.Sample{})
		if forgot := m.Recall(mark.Disk) != mark; forgot != c.isBoot || (m.losses.Load() == 1) != c.isBoot {
			t.Errorf("after %s the machine has lost time %d times, and forgotten its mark: %v", name, m.losses.Load(), forgot)
		}
		m.close()
		_ = ClearMemory(m.markFile)
	}
}

func TestANodeHearsThatItIsContinuedWhileItOpensItsReplicas(t *testing.T) {
	var h *Host
	markFile := filepath.Join(t.TempDir(), "mark")
	t.Cleanup(func() { _ = ClearMemory(markFile) })
	h = New(Config{
		Dir: t.TempDir(), MarkFile: markFile, FirstNodes: 1, MayFound: func() bool { return false }, Transport: transporttest.New(t, 1).Node(1),
		Stalled: sync.OnceValue(func() bool { // which the first tick asks, within Start
			for h.memory.pulse.continuedAt.Load() == 0 && syscall.Kill(os.Getpid(), syscall.SIGCONT) == nil {
				time.Sleep(time.Millisecond)
			}
			return false
		}),
	})
	if err := h.Start(); err != nil {
		t.Fatal(err)
	}
	h.Close()
}

func TestAProcessThatDiesWhileItAwaitsItsSignalLeavesItsAbsenceToTheNext(t *testing.T) {
	if err := makeMemoryFolder(); err != nil {
		t.Skip(err)
	}
	markFile, now := filepath.Join(t.TempDir(), "mark"), uptime.Now().Uptime
	t.Cleanup(func() { _ = ClearMemory(markFile) })
	resumed, next := &machineMemory{markFile: markFile}, &machineMemory{markFile: markFile}
	resumed.pulse.ranAt = now - 2*longestStall
	resumed.save(pulseName, resumed.pulse.ranAt)
	if resumed.absenceUntil(now); next.absenceUntil(now) == 0 {
		t.Error("it passes for a restart")
	}
}
