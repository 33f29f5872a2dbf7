package transport

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"ration/internal/cluster/uptime"
)

// Both ends of a new connection show their machines' clocks before anything else. A machine that
// is put back has no working connection, so it compares clocks with a peer before it hears it.
// Fellow members of a Raft group also compare them every clockBeats, which keeps drift from hiding a loss.
const clockBeats = 1200

type clocks struct {
	mutex   sync.Mutex
	watcher func(NodeID, uptime.Sample) bool
	unseen  map[NodeID]uptime.Sample // each peer's newest, until there is a watcher
}

var errClockInDoubt = errors.New("its clock suggests that this machine has lost time")

// OnClock sets the function that sees a sample of a peer's clock before any message on its connection.
// It is called at once for the connections so far, and must not block. If it returns
// false, the connection is closed, and all other peers are asked for their clocks.
func (t *Transport) OnClock(watcher func(NodeID, uptime.Sample) (mayHear bool)) {
	c := &t.clocks
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for node, sample := range c.unseen {
		if !watcher(node, sample) {
			for _, lane := range t.peer(node).lanes {
				lane.hangUp()
			}
		}
	}
	c.watcher, c.unseen = watcher, nil
}

func (c *clocks) note(node NodeID, reading uptime.Reading, asked time.Duration) (mayHear bool) {
	sample := uptime.Sample{Peer: reading, Asked: asked, Answered: uptime.Now().Uptime}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.watcher != nil {
		return c.watcher(node, sample)
	}
	if c.unseen == nil {
		c.unseen = map[NodeID]uptime.Sample{}
	}
	c.unseen[node] = sample
	return true
}

// exchangeClocks ends a greeting that began at an uptime. The peer reads its clock only after the handshake.
func (t *Transport) exchangeClocks(k *link, node NodeID, began time.Duration) error {
	if err := binary.Write(k, binary.LittleEndian, uptime.Now()); err != nil {
		return err
	}
	var reading uptime.Reading
	if err := binary.Read(k, binary.LittleEndian, &reading); err != nil {
		return err
	}
	if t.clocks.note(node, reading, began) {
		return nil
	}
	for _, other := range t.Acquaintances() {
		t.peer(other).quickestLane().askClock()
	}
	return errClockInDoubt
}

// askClock opens no connection.
func (l *lane) askClock() {
	if l.newest() != nil {
		l.offer(frame{verb: verbAskClock, call: uint64(uptime.Now().Uptime)})
	}
}

func (l *lane) tellClock(question frame) {
	reading, _ := binary.Append(nil, binary.LittleEndian, uptime.Now()) // its size is fixed
	l.offer(frame{verb: verbClock, call: question.call, payload: reading})
}

func (p *peer) hearClock(answer frame) {
	var reading uptime.Reading
	if _, err := binary.Decode(answer.payload, binary.LittleEndian, &reading); err == nil {
		p.transport.clocks.note(p.node, reading, time.Duration(answer.call))
	}
}
