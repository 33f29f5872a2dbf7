package replica_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"ration/internal/cluster/replica"
	"ration/internal/cluster/replica/replicatest"
	"ration/internal/cluster/transport"
	"ration/internal/kv"
)

// counter is a machine that numbers the distinct requests that it is sent. A
// request is a sender's node (4 bytes), a key (8 bytes) and any padding. The reply
// is the key and its number, which must never change.
type counter struct {
	node     *replicatest.Node
	store    kv.Store
	count    uint64 // in the store only as of a savepoint
	leading  bool
	proposal []byte
}

var countKey = []byte("count")

func newCounters(node *replicatest.Node) replica.MachineFactory {
	return func(_ replica.GroupID, store kv.Store) replica.Machine {
		c := &counter{node: node, store: store}
		if saved := store.Get(countKey); saved != nil {
			c.count = binary.BigEndian.Uint64(saved)
		}
		return c
	}
}

func (c *counter) Apply(_, _ uint64, data []byte) {
	for len(data) > 0 {
		request := data[4 : 4+binary.BigEndian.Uint32(data)]
		data = data[4+len(request):]
		key := request[4:12]
		value := c.store.Get(key)
		if value == nil {
			c.count++
			value = append(binary.BigEndian.AppendUint64(make([]byte, 0, len(request)), c.count), request[12:]...)
			c.store.Set(key, value)
		}
		if c.leading {
			c.node.Transport.Send(replica.NodeID(binary.BigEndian.Uint32(request)), transport.JobReply, slices.Concat(key, value[:8]))
		}
	}
}

func (c *counter) Savepoint()  { c.store.Set(countKey, binary.BigEndian.AppendUint64(nil, c.count)) }
func (c *counter) Lead(uint64) { c.leading = true }
func (c *counter) Follow()     { c.leading, c.proposal = false, nil }

func (c *counter) Receive(_ replica.NodeID, payload []byte) {
	c.proposal = append(binary.BigEndian.AppendUint32(c.proposal, uint32(len(payload))), payload...)
}

func (c *counter) Turn(time.Time) []byte {
	proposal := c.proposal
	c.proposal = nil
	return proposal
}

// counters is a cluster of counter machines, and a client on each node.
type counters struct {
	*replicatest.Cluster
	t       testing.TB
	waiting sync.Map // from a key to its call
	numbers map[replica.GroupID]map[uint64]uint64
	lastKey uint64
}

type call struct {
	node    *replicatest.Node
	group   replica.GroupID
	request []byte
	number  chan uint64
}

func startCounters(t testing.TB, options replicatest.Options) *counters {
	c := &counters{t: t, numbers: map[replica.GroupID]map[uint64]uint64{}}
	options.Build = func(node *replicatest.Node) replica.MachineFactory {
		node.Transport.Handle(transport.JobReply, func(_ replica.NodeID, reply []byte) {
			if waiting, ok := c.waiting.LoadAndDelete(binary.BigEndian.Uint64(reply)); ok {
				waiting.(*call).number <- binary.BigEndian.Uint64(reply[8:])
			}
		})
		node.Host.OnLeader(func(group replica.GroupID) {
			for _, waiting := range c.waiting.Range {
				if call := waiting.(*call); call.node == node && call.group == group {
					node.Host.Send(group, call.request)
				}
			}
		})
		return newCounters(node)
	}
	c.Cluster = replicatest.New(t, options)
	return c
}

// ask sends a request, again every second, and returns 0 if patience runs out.
func (c *counters) ask(node *replicatest.Node, group replica.GroupID, key uint64, padding []byte, patience time.Duration) uint64 {
	request := binary.BigEndian.AppendUint32(make([]byte, 0, 12+len(padding)), uint32(node.ID))
	request = append(binary.BigEndian.AppendUint64(request, key), padding...)
	waiting := &call{node, group, request, make(chan uint64, 1)}
	c.waiting.Store(key, waiting)
	for ; patience > 0; patience -= time.Second {
		node.Host.Send(group, request)
		select {
		case number := <-waiting.number:
			return number
		case <-time.After(time.Second):
		}
	}
	c.waiting.Delete(key)
	return 0
}

// add has a group number some new keys, and checks that it counts on.
func (c *counters) add(via replica.NodeID, group replica.GroupID, keys, paddingBytes int) {
	c.t.Helper()
	if c.numbers[group] == nil {
		c.numbers[group] = map[uint64]uint64{}
	}
	for range keys {
		c.lastKey++
		want := uint64(len(c.numbers[group]) + 1)
		if got := c.ask(c.Node(via), group, c.lastKey, make([]byte, paddingBytes), time.Minute); got != want {
			c.t.Fatalf("group %d gave a new key the number %d, want %d", group, got, want)
		}
		c.numbers[group][c.lastKey] = want
	}
}

// verify checks that every key so far has kept its number.
func (c *counters) verify(via replica.NodeID) {
	c.t.Helper()
	for group, numbers := range c.numbers {
		for key, want := range numbers {
			if got := c.ask(c.Node(via), group, key, nil, time.Minute); got != want {
				c.t.Fatalf("key %d of group %d has the number %d, and had %d", key, group, got, want)
			}
		}
	}
}

// settle waits until the group is led by the first of the nodes, and they are
// its only members, all voting and caught up.
func (c *counters) settle(group replica.GroupID, nodes ...replica.NodeID) {
	c.t.Helper()
	settled := func(member replica.Member, node replica.NodeID) bool {
		return member == replica.Member{Node: node, Replica: member.Replica}
	}
	replicatest.Eventually(c.t, fmt.Sprintf("group %d to settle on nodes %v", group, nodes), func() bool {
		leader := c.Leader(group)
		return leader.Leader == nodes[0] && slices.EqualFunc(leader.Members, slices.Sorted(slices.Values(nodes)), settled) && !slices.ContainsFunc(nodes, func(node replica.NodeID) bool {
			return !slices.ContainsFunc(c.Node(node).Host.Status(), func(own replica.Status) bool {
				return own.Group == group && own.Applied == leader.Applied && own.Term == leader.Term
			})
		})
	})
}

// reinstall puts a new machine in the place of one of group 0's three, and waits for it to vote.
func (c *counters) reinstall(node replica.NodeID) {
	c.t.Helper()
	c.settle(0, 1, 2, 3)
	c.Kill(node)
	c.Disks[node] = nil
	c.Start(node)
	c.settle(0, 1, 2, 3)
}
