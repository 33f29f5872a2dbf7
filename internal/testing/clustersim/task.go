package clustersim

import (
	"cmp"
	"context"
	"iter"
	"runtime/debug"
	"time"

	"ration/internal/catalog"
	pb "ration/internal/ledger/ledgerpb"
	"ration/internal/server/account"
	"ration/internal/server/shardrpc/shardcore"
)

// A task stands for one goroutine of a process. It is a coroutine, so it can wait in
// the middle of a function, and yet only one thing in the world runs at a time.
type task struct {
	*process
	next  func() (struct{}, bool)
	yield func(struct{}) bool
}

// runEnded is the panic that unwinds the tasks that are left when a run ends.
type runEnded struct{}

// spawn starts a task, which runs no further once its process has ended.
func (p *process) spawn(work func(*task)) {
	p.later(0, func() {
		t := &task{process: p}
		var stop func()
		t.next, stop = iter.Pull(func(yield func(struct{}) bool) {
			defer passOnPanic()
			t.yield = yield
			work(t)
		})
		p.stopTasks = append(p.stopTasks, stop)
		t.next()
	})
}

// passOnPanic keeps the stack of an unforeseen panic, which would end with the task.
func passOnPanic() {
	switch cause := recover().(type) {
	case nil, runEnded:
	case crash, violation:
		panic(cause)
	default:
		failf("panic: %v\n%s", cause, debug.Stack())
	}
}

// wakeAfter has the task look again at what it waits for.
func (t *task) wakeAfter(delay time.Duration) { t.later(delay, func() { t.next() }) }

// waitUntil needs somebody to wake the task once it is ready.
func (t *task) waitUntil(ready func() bool) {
	for !ready() {
		if !t.yield(struct{}{}) {
			panic(runEnded{})
		}
	}
}

// waitAtMost reports whether the task became ready in time.
func (t *task) waitAtMost(limit time.Duration, ready func() bool) bool {
	deadline := t.now + limit
	t.wakeAfter(limit)
	t.waitUntil(func() bool { return ready() || t.now >= deadline })
	return ready()
}

func (t *task) sleep(duration time.Duration) { t.waitAtMost(duration, func() bool { return false }) }

// A call is a shardcore.Caller.
type call struct {
	task   *task
	number uint64
	ended  bool
	reply  *pb.Reply
	err    error
}

func (c *call) End(reply *pb.Reply, err error) {
	if c.ended {
		failf("call %d of node %d ends twice", c.number, c.task.id)
	}
	c.ended, c.reply, c.err = true, reply, err
	c.task.wakeAfter(0)
}

func (c *call) hasEnded() bool { return c.ended }

func (t *task) begin(shard int, patience shardcore.Patience, request *pb.Request) *call {
	c := &call{task: t}
	c.number = t.client.Begin(shard, patience, request, c)
	return c
}

func (t *task) call(shard int, patience shardcore.Patience, request *pb.Request) (*pb.Reply, error) {
	c := t.begin(shard, patience, request)
	t.waitUntil(c.hasEnded)
	return c.reply, c.err
}

// accounts returns the production service, whose calls this task waits for.
func (t *task) accounts() *account.Service {
	return account.New(ownCatalog{node: t.node}, shardCaller{t})
}

// ownCatalog is an account.Catalog. It has only View, since the simulation exports no audit.
type ownCatalog struct {
	account.Catalog
	node *node
}

func (c ownCatalog) View() *catalog.View { return c.node.view }

// shardCaller is an account.Shards.
type shardCaller struct{ task *task }

func (s shardCaller) Count() int { return s.task.client.Count() }
func (s shardCaller) All() []int { return s.task.client.All() }

func (s shardCaller) Call(
	_ context.Context, shard int, patience shardcore.Patience, request *pb.Request,
) (*pb.Reply, error) {
	return s.task.call(shard, patience, request)
}

func (s shardCaller) CallEach(
	_ context.Context, shards []int, patience shardcore.Patience, request *pb.Request,
) (replies []*pb.Reply, err error) {
	var calls []*call
	for _, shard := range shards {
		calls = append(calls, s.task.begin(shard, patience, request))
	}
	for _, c := range calls {
		s.task.waitUntil(c.hasEnded)
		replies, err = append(replies, c.reply), cmp.Or(err, c.err)
	}
	return replies, err
}
