package shipping

import (
	"bytes"
	"maps"
	"testing"
	"time"
)

// idle lets time pass while no call returns.
func (m *member) idle(duration time.Duration) {
	for until := m.now.Add(duration); m.now.Before(until); {
		m.turn()
	}
}

// follow lets a replica be asked whether it could lead, as at each heartbeat.
func (m *member) follow() *member {
	m.shipper.Follow()
	for range 10 {
		m.shipper.Abstains()
		m.runOne()
	}
	return m
}

func TestASlowVaultNeverLetsTheAllowanceBeUsed(t *testing.T) {
	for _, latency := range []time.Duration{600 * time.Millisecond, 2 * time.Second, 20 * time.Second} {
		m := startShipping(t)
		for range 20 {
			m.idle(latency)
			if m.log(); m.spends || m.outage && latency < time.Second {
				t.Fatalf("calls that take %v give the status %+v, and the allowance is in use: %t", latency, m.status, m.spends)
			}
			for len(m.pending) > 0 {
				m.runOne()
			}
		}
	}
}

func TestSilenceIsAnOutageWhoseAllowanceWaitsForAFailure(t *testing.T) {
	m := startShipping(t)
	m.log()
	if m.idle(SilentAfter + time.Second); !m.outage || m.spends {
		t.Errorf("in the silence, outage: %t, allowance: %t", m.outage, m.spends)
	}
	m.files.failRate = 1
	if !m.settle().spends {
		t.Error("the allowance is not used though calls fail")
	}
}

func TestALeaderThatTakesOverInASilentOutageUsesTheAllowanceAtOnce(t *testing.T) {
	m := startShipping(t)
	m.log()
	m.settle()
	for _, test := range []struct{ lacksVault, starting, spends bool }{{true, false, true}, {false, false, false}, {true, true, false}} {
		r := m.copy().follow()
		r.lacksVault, r.starting = test.lacksVault, test.starting
		r.shipper.Lead()
		if r.idle(OutageAfter); r.spends != test.spends {
			t.Errorf("for %+v, the allowance is in use: %t", test, r.spends)
		}
	}
}

func TestANodesOwnStallIsNoOutage(t *testing.T) {
	m := startShipping(t)
	m.log()
	m.turn()
	m.now, m.files.readOnly = m.now.Add(time.Minute), true // so its write has timed out
	m.runOne()
	m.files.readOnly = false
	for range 100 {
		m.turn()
		if m.runOne(); m.outage {
			t.Fatalf("the status is %+v", m.status)
		}
	}
}

func TestOnlyAReplicaThatHasSeenItsRecordUsesTheAllowance(t *testing.T) {
	m := startShipping(t)
	backup := m.copy()
	m.log()
	m.settle()
	for name, test := range map[string]struct {
		replica *member
		spends  bool
	}{
		"a leader that has just opened":       {m.copy(), false},
		"a follower that lacks the head":      {backup.follow(), false},
		"a follower that has seen its record": {m.copy().follow(), true},
	} {
		m.files.failRate = 1
		r := test.replica
		if r.shipper.Lead(); !r.settle().outage || r.spends != test.spends || r.shipper.Abstains() == test.spends {
			t.Errorf("%s has an outage: %t, uses the allowance: %t, hands over: %t", name, r.outage, r.spends, r.shipper.Abstains())
		}
	}
}

func TestAnOutageShowsUntilTheVaultHasAllThatWasAnsweredInIt(t *testing.T) {
	m := startShipping(t)
	m.files.readOnly = true
	m.log()
	m.settle()
	m.files.readOnly = false
	for m.spends {
		m.log() // also while the write that ends the outage is under way
		m.runOne()
		m.turn()
	}
	if m.status.LagEntries == 0 || !m.status.CatchingUp {
		t.Errorf("after the first write, the status is %+v", m.status)
	}
	if m.settle(); m.status.CatchingUp {
		t.Errorf("in the end, the status is %+v", m.status)
	}
}

func TestALeaderThatCannotOpenItsRecordUsesNoAllowance(t *testing.T) {
	m := startShipping(t)
	m.files.failRate = 1
	if m.log(); !m.settle().spends {
		t.Fatal("the allowance is not used though calls fail")
	}
	m.files.failRate, m.files.lacksKey = 0, true
	if m.settle().spends {
		t.Error("the allowance is used, though the record may be a restore's")
	}
	m.files.failRate, m.files.lacksKey = 1, false
	if m.settle().spends {
		t.Error("the allowance is used in the next outage")
	}
	m.files.failRate = 0
	if m.settle().outage {
		t.Error("the outage outlasts the key's arrival")
	}
}

func TestAVaultIsOnlySlowWhileItKeepsItsPace(t *testing.T) {
	const pace = 12 * time.Second
	m := startShipping(t)
	m.log()
	if m.idle(pace); !m.outage || m.slow {
		t.Errorf("in the first long call, outage: %t, slow: %t", m.outage, m.slow)
	}
	for len(m.pending) > 0 {
		m.runOne()
	}
	m.log()
	if m.idle(pace); !m.slow || m.spends {
		t.Errorf("in the second, slow: %t, allowance: %t", m.slow, m.spends)
	}
	if m.idle(2 * pace); !m.outage || m.slow {
		t.Errorf("once that is overdue, outage: %t, slow: %t", m.outage, m.slow)
	}
}

func TestAnUnevenVaultIsSlowThoughItsLastCallWasQuick(t *testing.T) {
	m := startShipping(t)
	for _, pace := range []time.Duration{4 * time.Second, time.Second} {
		m.log()
		for m.idle(pace); len(m.pending) > 0; {
			m.runOne()
		}
	}
	m.log()
	if m.idle(4 * time.Second); !m.slow {
		t.Errorf("outage: %t, slow: %t", m.outage, m.slow)
	}
	if m.callTook > 2*time.Second {
		t.Errorf("holds are timed as for calls of %v", m.callTook)
	}
}

func TestAMachineHearsOfTheHeadThatItsLogHasNoted(t *testing.T) {
	m := startShipping(t)
	m.log()
	m.settle()
	if reopened := m.copy(); m.noted != m.shipped || reopened.noted != m.shipped {
		t.Errorf("the head is %d. The machine has heard of %d, and after a restart of %d", m.shipped, m.noted, reopened.noted)
	}
}

func TestAnIdleGroupWritesNothingToAnOldCopyOfItsVault(t *testing.T) {
	m := startShipping(t)
	old := maps.Clone(m.files.content)
	for until := m.now.Add(2 * refreshInterval); m.now.Before(until); {
		m.settle()
	}
	own := m.files.content
	m.files.content = maps.Clone(old)
	m.log()
	if m.settle(); m.shipped == m.index || !maps.EqualFunc(m.files.content, old, bytes.Equal) {
		t.Errorf("the copy was written to, with the status %+v", m.status)
	}
	m.files.content = own
	if m.settle(); m.shipped == 0 || m.status.LagEntries > 0 || m.status.Fault != "" {
		t.Errorf("with the true vault back, the status is %+v", m.status)
	}
}

func TestALeaderStaysOnlyWhileTheVaultFails(t *testing.T) {
	m := startShipping(t)
	for _, failRate := range []float64{0, 1, 0} {
		m.files.failRate = failRate
		m.log()
		if stays := m.settle().shipper.Stays(); stays != (failRate > 0) {
			t.Errorf("with calls that fail at a rate of %v, it stays: %t", failRate, stays)
		}
	}
}

func TestALeaderWhoseCallHangsHeedsItsNodesCheck(t *testing.T) {
	m := startShipping(t)
	m.log()
	m.lacksVault = true
	if m.idle(SilentAfter / 2); m.spends {
		t.Error("it used the allowance before its own call was overdue")
	}
	if m.idle(SilentAfter); !m.spends {
		t.Error("it waits for its own call to time out")
	}
}
