package simulation

import (
	"io"
	"time"

	"ration/internal/shipping"
)

// RunAimed plays a seed with no storm. It sets up two moments that a storm meets only once in thousands of seeds.
func RunAimed(seed uint64, trace io.Writer) Report {
	return play(seed, trace, func(w *world) {
		w.vault = w.drawVault()
		w.found()
		w.commit(w.drawAttachment())
		w.run(3 * time.Second)
		w.cutCancellationsShort()
		w.disaster(w.loseHomeBeforeItTells)
	})
}

// cutCancellationsShort kills a node whose cancellations have reached only some shards. Their jobs come later.
func (w *world) cutCancellationsShort() {
	door := pick(w, w.inService()...)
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
