package slabstore

import (
	"sync"

	"ration/internal/lanes/circuit"
)

// Idle machines may keep one of so many parts of the memory for columns, beside it.
const idleMachineParts = 16

// kernels are those of every machine. A job's jitter relies on that.
var kernels = circuit.Available()[0]

// A machine is one core's working memory. It keeps bits of the slabs that it ran, until it is wiped.
type machine struct {
	*circuit.Machine
	buffer []circuit.Vector // for the planes that are read from a file
	era    uint64
}

func (m *machine) sizeBytes() int64 { return m.Bytes() + int64(len(m.buffer))*circuit.VectorBytes }

func (m *machine) wipe() {
	m.Wipe()
	clear(m.buffer)
}

// machines spares jobs from faulting in fresh memory. It is safe for concurrent use.
type machines struct {
	mostIdleBytes int64

	mutex     sync.Mutex
	idle      []*machine
	idleBytes int64
	// An era ends when a set is freed. busy counts the machines that were taken in this one, and stale those of earlier ones.
	era         uint64
	busy, stale int
}

func (p *machines) take() *machine {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.busy++
	if len(p.idle) == 0 {
		return &machine{Machine: circuit.NewMachine(kernels), era: p.era}
	}
	m := p.idle[len(p.idle)-1]
	p.idle[len(p.idle)-1] = nil
	p.idle, p.idleBytes = p.idle[:len(p.idle)-1], p.idleBytes-m.sizeBytes()
	return m
}

// giveBack keeps a machine if it is of this era and there is room, and otherwise wipes it.
func (p *machines) giveBack(m *machine) {
	m.Continue = nil
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if m.era == p.era && p.idleBytes+m.sizeBytes() <= p.mostIdleBytes {
		p.busy, p.idle, p.idleBytes = p.busy-1, append(p.idle, m), p.idleBytes+m.sizeBytes()
		return
	}
	p.mutex.Unlock()
	m.wipe()
	p.mutex.Lock()
	if m.era == p.era {
		p.busy--
	} else {
		p.stale--
	}
}

// wipe has all that any machine holds now overwritten, at once or when it is given back.
func (p *machines) wipe() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	idle := p.idle
	p.era, p.busy, p.stale = p.era+1, 0, p.stale+p.busy+len(idle)
	p.idle, p.idleBytes = nil, 0
	go func() {
		for _, m := range idle {
			p.giveBack(m)
		}
	}()
}

// areWiped reports whether the last wipe has ended.
func (p *machines) areWiped() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.stale == 0
}
