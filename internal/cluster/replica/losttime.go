package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"time"

	"ration/internal/cluster/replica/raftlog"
	"ration/internal/cluster/uptime"
)

// A machine that has lost time may have been resumed from a snapshot, and then its memory proves
// nothing. So it forgets, as in a boot, and the replicas start again, unconfirmed (journal/lost-time.md).

var errLostTime = errors.New("this machine was paused, or resumed from a snapshot")

// leadsName ends the name of the file in the machine's memory whose tail is a list of peerLead.
const leadsName = "leads"

// A loss that only dates suggest counts unless most of each group show their clocks within doubtWait.
// What they have shown settles it for doubtLife.
const doubtWait, doubtLife = 3 * time.Second, 10 * time.Second

type peerLead struct {
	Node NodeID
	uptime.Lead
}

// compareClock returns only once the replicas can no longer hear the peer, if the machine has lost time.
func (h *Host) compareClock(peer NodeID, sample uptime.Sample) (mayHear bool) {
	defer h.stopIfTimeWasLost()
	h.memory.noteRunning()
	return h.ctx.Err() != nil || h.memory.compareClock(peer, sample, h.mostOfEachGroup)
}

// mostOfEachGroup reports whether this node and the peers that agree are a majority of each of its groups.
// Fewer could have been put back together.
func (h *Host) mostOfEachGroup(agrees func(NodeID) bool) bool {
	s := h.session.Load()
	if s == nil {
		return false // the voters are on the disk
	}
	h.mutex.Lock()
	placement := h.placement
	h.mutex.Unlock()
	self := h.config.Transport.Self()
	return mostOfEach(votersOf(s.node.Status(), placement), self, agrees)
}

func votersOf(replicas []Status, placement Placement) (groups [][]NodeID) {
	for _, replica := range replicas {
		var voters []NodeID
		for _, member := range replica.Members {
			if !member.Learner {
				voters = append(voters, member.Node)
			}
		}
		if len(voters) == 0 { // it has yet to get its group's state
			voters = placement[replica.Group]
		}
		if len(voters) > 0 {
			groups = append(groups, voters)
		}
	}
	return groups
}

func mostOfEach(groups [][]NodeID, self NodeID, agrees func(NodeID) bool) bool {
	for _, nodes := range groups {
		agreeing := 0
		for _, node := range nodes {
			if node == self || agrees(node) {
				agreeing++
			}
		}
		if 2*agreeing <= len(nodes) {
			return false
		}
	}
	return true
}

func (h *Host) stopIfTimeWasLost() {
	if s := h.session.Load(); s != nil && s.isFromBeforeLostTime() {
		s.cancel(errLostTime)
	}
}

func (s *session) isFromBeforeLostTime() bool { return s.losses != s.host.memory.losses.Load() }

func (m *machineMemory) compareClock(peer NodeID, sample uptime.Sample, enough func(agrees func(NodeID) bool) bool) (mayHear bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.leads == nil {
		m.loadLeads()
		m.checkedAt = map[NodeID]time.Duration{}
	}
	at := slices.IndexFunc(m.leads, func(lead peerLead) bool { return lead.Node == peer })
	expected, isKnown := m.expectedLead(at, sample)
	lead, lost := expected.Compare(sample)
	switch waited := sample.Answered - m.doubtedAt; {
	case isKnown:
		m.checkedAt[peer] = max(m.checkedAt[peer], sample.Asked)
	case lost == 0:
		lead = sample.Lead()
	case m.doubtedAt == 0 || waited > doubtLife:
		m.doubtedAt = sample.Answered
		return false
	case enough(m.keptTimeWith): // so it is a date that is wrong
		lost = 0
	case waited < doubtWait:
		return false
	}
	if at < 0 {
		at, m.leads = len(m.leads), append(m.leads, peerLead{Node: peer})
	}
	if lost > 0 {
		m.logger.Warn("this machine was paused or resumed from a snapshot, which counts as a boot", "lost", lost, "peer", peer)
		gain := lead.Most - expected.Most
		for i := range m.leads { // or each other peer would show the same loss again
			m.leads[i].Most += gain
		}
		if !m.forget() {
			return // the old leads will show the next process the same
		}
	}
	m.leads[at].Lead = lead
	m.save(leadsName, m.leads)
	return true
}

// forget has the effect of a boot, and reports whether that will also hold for the next process.
func (m *machineMemory) forget() bool {
	m.losses.Add(1)
	m.closeFile() // so Keep does nothing until the next Recall
	err := ClearMemory(m.markFile)
	if err != nil {
		m.logger.Warn("cannot clear the machine's memory", "error", err)
	}
	return err == nil
}

// keptTimeWith reports whether a known peer has shown since the doubt that its clock agrees with this machine's.
func (m *machineMemory) keptTimeWith(peer NodeID) bool { return m.checkedAt[peer] > m.doubtedAt }

// expectedLead returns the lead at a position, which is -1 for a new peer. For a boot that this machine has not met, it is a guess.
func (m *machineMemory) expectedLead(at int, sample uptime.Sample) (lead uptime.Lead, isKnown bool) {
	switch {
	case at >= 0 && m.leads[at].Boot == sample.Peer.Boot:
		return m.leads[at].Lead, true
	case at >= 0:
		return m.leads[at].Guess(sample.Peer), false
	case len(m.leads) == 0:
		return sample.Lead(), false
	}
	// A lead that was taken since a restore would hide it, so the least counts.
	return slices.MinFunc(m.leads, func(a, b peerLead) int { return cmp.Compare(a.Most+a.Booted, b.Most+b.Booted) }).Guess(sample.Peer), false
}

func (m *machineMemory) loadLeads() {
	tail := m.load(leadsName)
	m.leads = make([]peerLead, len(tail)/binary.Size(peerLead{}))
	_, _ = binary.Decode(tail, binary.LittleEndian, m.leads) // the tail is long enough
}

// load returns the tail of a file that save wrote.
func (m *machineMemory) load(name string) []byte {
	data, _ := os.ReadFile(memoryPrefix(m.markFile) + name) // there is none after a boot
	_, tail := splitMemoryFile(data)
	return tail
}

// save gives up the mark if it fails, since the next process could not tell whether to trust that.
func (m *machineMemory) save(name string, tail any) {
	data, _ := binary.Append(m.head(raftlog.Mark{}), binary.LittleEndian, tail) // its size is fixed
	path := memoryPrefix(m.markFile) + name
	if makeMemoryFolder() != nil {
		return // there is no mark either
	}
	if os.WriteFile(path+".new", data, 0o600) != nil || os.Rename(path+".new", path) != nil {
		m.closeFile()
		_ = ClearMemory(m.markFile) // nothing else is left to try
	}
}
