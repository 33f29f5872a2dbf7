package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
)

// A machine that was taken for lost may come back after another has got its configuration. The two are twins,
// with one certificate. The node is the one that its address leads to, and the other is turned away.
// That one stops if it too finds another process at its address.
//
// Each process draws an instance. A dialler offers its own as one more protocol in the handshake, and is sent
// the other's in a frame. Releases before 0.5.0 ignore both.

const (
	instanceFormat = "instance/%x"
	// askInstance, in place of a lane, asks only for that frame.
	askInstance = laneCount
)

var errNoLane = errors.New("the link is for no lane")

func (t *Transport) newAcceptedLink(socket net.Conn) *link {
	k := new(link)
	k.Conn = tls.Server(socket, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		for _, offered := range hello.SupportedProtos {
			var instance uint64
			if _, err := fmt.Sscanf(offered, instanceFormat, &instance); err == nil {
				k.instance.Store(instance)
			}
		}
		return t.tls, nil
	}})
	return k
}

// introduce answers an accepted link, and fails unless that may join its lane.
func (t *Transport) introduce(k *link, node NodeID, lane byte) error {
	if lane == askInstance {
		return errors.Join(t.say(k, verbInstance), errNoLane)
	}
	if k.instance.Load() == 0 {
		return nil
	}
	// Another instance's links are most often those of a machine that has since booted.
	if p := t.peer(node); len(p.linksBesides(k.instance.Load())) > 0 {
		switch found := t.instanceAtAddress(node); found {
		case 0: // so it can only dial, and there is no telling
		case k.instance.Load():
			for _, other := range p.linksBesides(found) {
				other.close() // a twin dials again, and is told then
			}
		default:
			t.config.Logger.Warn("turning away a machine whose place another has taken", "peer", node, "from", k.RemoteAddr().String())
			return t.turnAway(k)
		}
	}
	return t.say(k, verbInstance)
}

// turnAway reads for a while before the link is closed, since unread bytes would reset it, and lose the last word.
func (t *Transport) turnAway(k *link) error {
	return errors.Join(errNoLane, t.say(k, verbReplaced), t.greet(k, dialTimeout, func() error {
		_, err := io.Copy(io.Discard, k)
		return err
	}))
}

// say writes to a link that no lane has yet.
func (t *Transport) say(k *link, what verb) error {
	return t.greet(k, greetTimeout, func() error { return writeFrames(k, []frame{{verb: what, call: t.instance}}) })
}

// linksBesides returns the open links that are known to lead to another instance.
func (p *peer) linksBesides(instance uint64) (others []*link) {
	for _, l := range p.lanes {
		l.mutex.Lock()
		others = append(others, l.links...)
		l.mutex.Unlock()
	}
	return slices.DeleteFunc(others, func(k *link) bool { return k.instance.Load() == 0 || k.instance.Load() == instance })
}

// instanceAtAddress returns 0 if nothing answers there.
func (t *Transport) instanceAtAddress(node NodeID) (instance uint64) {
	k, err := t.dial(t.ctx, node, askInstance, new(dialTimeout))
	if err != nil {
		return 0
	}
	defer k.close()
	_ = t.greet(k, dialTimeout, func() error {
		f, err := (&frameReader{from: k}).next()
		instance = f.call
		return err
	})
	return instance
}

// hearOfInstance reports whether a frame was about instances.
func (t *Transport) hearOfInstance(k *link, f frame) bool {
	if f.verb == verbInstance {
		k.instance.Store(f.call)
	} else if f.verb == verbReplaced && t.config.Replaced != nil {
		t.spawn(func() { // the peer may be the one that was left behind, with old addresses
			if found := t.instanceAtAddress(t.self); found != 0 && found != t.instance {
				t.config.Replaced()
			}
		})
	}
	return f.verb == verbInstance || f.verb == verbReplaced
}
