package simulation

import (
	"fmt"
	"io"
	"time"

	"ration/internal/ledger/client"
	"ration/internal/shipping"
)

// RunAimed plays a seed with no storm. It sets up what a storm meets only once in thousands of seeds, or never.
func RunAimed(seed uint64, trace io.Writer) Report {
	return play(seed, trace, func(w *world) {
		w.vault = w.drawVault()
		w.found()
		w.commit(w.drawAttachment())
		w.run(3 * time.Second)
		w.cutCancellationsShort()
		if w.vault.sizes == (shipping.Sizes{}) { // small files could not keep up
			w.slowVaultDown()
		}
		w.disaster(w.loseHomeBeforeItTells)
	})
}

// cutCancellationsShort kills a node whose cancellations have reached only some shards. Their jobs come later.
func (w *world) cutCancellationsShort() {
	door := pick(w.random, w.inService()...)
	mend := w.cut([]*node{door}, []*node{w.leader(0)}, false)
	for _, user := range w.users {
		id := w.drawJob(w.newIDOf(user)).id
		if id.cancelled = true; door.process != nil {
			door.process.spawn(func(t *task) { _ = t.serve(user.tokens[0], id, 0, (*request).cancel) }) // nobody tries again
		}
	}
	w.run(300 * time.Millisecond)
	door.kill(false)
	mend()
	w.heal()
	for _, j := range w.jobs {
		w.submit(j)
	}
	w.demandProgress()
	w.audit()
}

// slowVaultDown has every call to the vault take many seconds. Jobs across all shards must run all the same, among other jobs.
func (w *world) slowVaultDown() {
	w.count("fault: every call to the vault takes many seconds")
	w.vault.latency = pick(w.random, 4*time.Second, 8*time.Second, 13*time.Second, 28*time.Second)
	send := func(j *job) {
		j.makeCheap()
		j.patience = time.Hour
		w.askAs(j.id, &clientCall{name: "submission of " + j.String(), shard: j.home}, func(r *request) (*client.Job, error) { return r.submit(j) })
	}
	othersPerCheck := pick(w.random, 0, 0.03)
	for range 2 {
		wide := w.newJob(w.newID(), 0, w.newestDay())
		send(wide)
		w.await(fmt.Sprintf("the wait of %v for a vault that takes %v", wide, w.vault.latency), jobPromise, func() bool {
			if w.chance(othersPerCheck) {
				send(w.drawJob(w.newID()))
			}
			return wide.stored
		})
	}
	lastCall := w.vault.latency
	w.vault.latency = 0
	w.run(lastCall)
	w.demandProgress()
}

// loseHomeBeforeItTells restores a home that has answered a wide job in an outage, before the other shards have logged that.
func (w *world) loseHomeBeforeItTells(d *disaster) {
	d.outages = true
	w.vault.outages++
	w.run(5 * time.Second)
	wide := w.newJob(w.newID(), 0, w.newestDay())
	wide.makeCheap()
	w.submit(wide)
	for end := w.now + 3*time.Second; w.now < end && d.nonces[wide] == ""; {
		w.run(time.Millisecond)
	}
	w.restartAll(nil)
	must(shipping.Order(w.vault, w.readRecord(groupOf(wide.home)), w.drawID))
	w.vault.outages--
	w.restoreShards([]int{wide.home}, nil)
}
