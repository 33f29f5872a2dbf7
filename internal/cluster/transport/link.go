package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"ration/internal/cluster/pki"
	"ration/internal/cluster/uptime"
)

const (
	dialTimeout = 3 * time.Second
	// A lane waits for a handshake twice as long as its last one took or was waited for, from
	// dialTimeout up to greetTimeout. A node that hundreds dial at once finishes them all late,
	// and would never catch up if they gave up and came again at the same pace.
	greetTimeout = 8 * dialTimeout
	// acceptPause follows an error such as a lack of file descriptors.
	acceptPause = 100 * time.Millisecond
)

// keepAlive only clears away connections to machines that are gone. At Go's default of
// 15 seconds, its probes would be most of the traffic of 200 idle nodes.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Minute}

var errNoAddress = errors.New("its address is not known")

// A link is an open connection, dialled by either side. Only its lane's writer
// writes to it.
type link struct {
	*tls.Conn
	instance atomic.Uint64 // of the peer, or 0 if it has not said
}

// close skips TLS's farewell, which would wait for a peer that doesn't read.
func (k *link) close() { _ = k.NetConn().Close() }

func (t *Transport) acceptAll() {
	for t.ctx.Err() == nil {
		socket, err := t.config.Listener.Accept()
		if err != nil {
			t.sleep(acceptPause)
			continue
		}
		accepted := t.newAcceptedLink(socket)
		greet := func() {
			if t.accept(accepted) != nil {
				accepted.close()
			}
		}
		if !t.spawn(greet) {
			accepted.close()
		}
	}
}

// accept learns whose connection this is, and for which lane.
func (t *Transport) accept(k *link) error {
	var lane [1]byte
	var node uint32
	err := t.greet(k, greetTimeout, func() (err error) {
		asked := uptime.Now().Uptime
		if _, err = io.ReadFull(k, lane[:]); err != nil {
			return err
		}
		if node, err = pki.NodeOf(k.ConnectionState().PeerCertificates[0]); err != nil || lane[0] > vouchForAll {
			return errors.Join(err, errOtherProtocol)
		}
		if lane[0] >= laneCount {
			return nil
		}
		return t.exchangeClocks(k, NodeID(node), asked)
	})
	if err != nil {
		return err
	}
	if lane[0] >= askOnce {
		return errors.Join(t.answerOnce(k, NodeID(node), lane[0]), errNoLane)
	}
	if err := t.introduce(k, NodeID(node), lane[0]); err != nil {
		return err
	}
	t.peer(NodeID(node)).lanes[lane[0]].attach(k)
	return nil
}

func (l *lane) dial(ctx context.Context) (*link, error) {
	dialled, err := l.peer.transport.dial(ctx, l.peer.node, byte(l.index), &l.patience)
	if err == nil {
		l.attach(dialled)
	}
	return dialled, err
}

// dial opens a link for a lane, and sets the patience for the next handshake. The context does not cover the handshake.
func (t *Transport) dial(ctx context.Context, node NodeID, lane byte, patience *time.Duration) (*link, error) {
	address := t.address(node)
	if address == "" {
		return nil, errNoAddress
	}
	timeout := dialTimeout
	if t.isLossless() {
		timeout = greetTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	socket, err := t.config.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	config := t.tls.Clone()
	config.ServerName = pki.NodeName(uint32(node))
	config.NextProtos = append(slices.Clip(config.NextProtos), fmt.Sprintf(instanceFormat, t.instance))
	dialled := &link{Conn: tls.Client(socket, config)}
	began := time.Now()
	err = t.greet(dialled, max(*patience, timeout), func() error {
		asked := uptime.Now().Uptime
		if _, err := dialled.Write([]byte{lane}); err != nil || lane >= laneCount {
			return err
		}
		return t.exchangeClocks(dialled, node, asked)
	})
	*patience = min(2*time.Since(began), greetTimeout)
	if err != nil {
		dialled.close()
		return nil, err
	}
	return dialled, nil
}

// greet runs a link's first reads and writes, which include the handshake, within a time limit.
func (t *Transport) greet(k *link, limit time.Duration, first func() error) error {
	if socket, isTCP := k.NetConn().(*net.TCPConn); isTCP {
		_ = socket.SetKeepAliveConfig(keepAlive) // without it, only traffic is higher
	}
	ctx, cancel := context.WithTimeout(t.ctx, limit)
	defer cancel()
	defer context.AfterFunc(ctx, k.close)()
	return first()
}

// attach adds a link to the lane and reads from it until it breaks.
func (l *lane) attach(k *link) {
	t := l.peer.transport
	l.mutex.Lock()
	l.links = append(l.links, k)
	l.mutex.Unlock()
	l.peer.certificate.Store(k.ConnectionState().PeerCertificates[0])
	l.peer.toldLateness.Store(-1) // either node may have restarted
	l.hear(0)
	l.peer.interruptDials()
	reading := t.spawn(func() {
		defer context.AfterFunc(t.ctx, k.close)()
		err := l.read(k)
		k.close()
		l.mutex.Lock()
		l.links = slices.DeleteFunc(l.links, func(other *link) bool { return other == k })
		l.mutex.Unlock()
		l.broke(err)
	})
	if !reading {
		k.close()
	}
}

func (l *lane) read(k *link) error {
	frames := frameReader{from: meter{k, l}}
	for {
		f, err := frames.next()
		if err != nil {
			return err
		}
		if !l.peer.transport.hearOfInstance(k, f) {
			l.receive(f)
		}
	}
}

// A meter takes any bytes as a sign of life, since one frame can take a slow link seconds.
type meter struct {
	link *link
	lane *lane
}

func (m meter) Read(buffer []byte) (int, error) {
	count, err := m.link.Read(buffer)
	if count > 0 {
		m.lane.hear(count)
	}
	return count, err
}

func (m meter) Write(data []byte) (int, error) {
	count, err := m.link.Write(data)
	m.lane.movedBytes.Add(int64(count))
	return count, err
}
