package simulation

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"ration/internal/cluster/replica/core"
	"ration/internal/cluster/replica/raftlog"
	"ration/internal/day"
	"ration/internal/ledger/client"
	"ration/internal/ledger/internal/pb"
)

// A fork is the last phase of some runs. A machine is rolled back while nobody can expose
// it, so a shard loses charges whose answers were released, and must get them back from a
// replica that kept them. No single log is the truth meanwhile, so the model follows none.
type fork struct {
	// By nonce: the charges that either history may have made, and those that were released.
	proposed map[string]*pb.Claim
	released map[string]*client.Draw
	order    []string // the keys of released

	// provable has the charges that a node besides the victim knows to be committed. What a
	// leader committed just before it was rolled back leaves no proof.
	victim   core.NodeID
	provable map[string]bool

	entries   map[entryName]bool
	restored  bool
	usedAgain map[string]bool // the IDs that the second history has logged something about
}

type entryName struct {
	shard       int
	term, index uint64
}

func newFork() *fork {
	return &fork{
		proposed: map[string]*pb.Claim{}, released: map[string]*client.Draw{},
		entries: map[entryName]bool{}, usedAgain: map[string]bool{}, provable: map[string]bool{},
	}
}

func (w *world) forkHistory() {
	w.model.fork = newFork()
	w.restartAll(nil)
	w.awaitHealth()
	shard := w.random.IntN(w.shards)
	knowing := []*node{w.leader(shard)}
	for _, id := range w.placement[groupOf(shard)] {
		if n := w.node(id); n != knowing[0] && 2*len(knowing) < w.replicas {
			knowing = append(knowing, n)
		}
	}
	ignorant := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(knowing, n) })
	victim, witnesses := knowing[len(knowing)-1], knowing[:len(knowing)-1]
	w.note("fault: whole machine rolled back unnoticed", victim)
	w.model.fork.victim, w.commandChance = victim.id, 0

	mend := w.cut(knowing, ignorant, true)
	w.run(3 * time.Second) // for elections
	w.takeBackup(victim)
	w.work(3 * time.Second)
	w.run(3 * time.Second)
	w.leaveHolds(shard)
	mend()

	mend = w.cut(witnesses, append(ignorant, victim), true)
	w.restore(victim, victim.backups[len(victim.backups)-1])
	w.model.fork.restored = true
	lost := slices.Clone(w.model.fork.order)
	w.work(4 * time.Second)
	w.run(4 * time.Second)
	mend()

	w.awaitHealth()
	w.awaitBalances("spend that covers both histories", w.model.coversFork)
	for _, nonce := range lost {
		paid := w.model.fork.released[nonce]
		if j := w.jobOf(paid.Request.Text); len(j.id.jobs) == 1 && w.model.fork.provable[nonce] {
			w.demandDraw(j, paid)
		}
	}
	w.await("the return of the lost answers", time.Minute, func() bool { return len(w.clientCalls) == 0 })
}

// leaveHolds sends cheap jobs across a home's edge. It returns as soon as one is provably
// charged, while the other shard has yet to log that.
func (w *world) leaveHolds(home int) {
	edge := int32(cmp.Or(home, w.shards) * day.RunDays)
	if edge > w.newestDay() {
		return
	}
	for range 4 {
		j := w.newJob(w.newID(), edge-1, edge)
		j.makeCheap()
		w.submit(j)
	}
	for end, before := w.now+time.Second, w.model.fork.proven(); w.now < end && w.model.fork.proven() == before; {
		w.run(time.Millisecond)
	}
}

// demandDraw looks a job up until it shows its first charge, unless its ID was used again.
func (w *world) demandDraw(j *job, draw *client.Draw) {
	w.ask(&clientCall{name: "look-up of " + j.String(), shard: everyShard}, func(t *task) error {
		tokens := j.id.analyst.tokens
		return t.serve(tokens[len(tokens)-1], j.id, 0, func(r *request) (*client.Job, error) {
			stored, err := r.locate()
			usedAgain := w.model.fork.usedAgain[j.id.text]
			if err == nil && !usedAgain && (stored.Draw == nil || !bytes.Equal(stored.Draw.Nonce, draw.Nonce)) {
				err = fmt.Errorf("%v is given as %v", j, stored)
			}
			return stored, err
		})
	})
}

// salvage has the production code log again what a kept state has and its shard lacks.
func (p *process) salvage(kept *raftlog.KeptState) {
	if p.model.fork == nil {
		failf("node %d has kept entries that it takes its group to have lost", p.id)
	}
	if slices.Contains(p.salvaging, kept.Store) {
		return
	}
	p.salvaging = append(p.salvaging, kept.Store)
	p.spawn(func(t *task) {
		shard := shardOf(core.GroupID(kept.Group))
		store, _, _ := p.stores.Open(kept.Store)
		for {
			t.sleep(t.between(time.Second, 2*time.Second)) // so that shards recover in any order
			differ, err := t.client.Recover(context.Background(), shard, store)
			if err != nil {
				continue
			}
			if differ {
				p.count("recovery: lost charges logged again")
			}
			p.replicas.Discard(kept.Store, func() {})
			return
		}
	})
}

func (f *fork) noteEntry(node core.NodeID, name entryName, batch *pb.Batch) {
	secondHistory := f.restored && !f.entries[name]
	f.entries[name] = true
	for _, command := range batch.Decoded() {
		if secondHistory && command.GetStored() == nil {
			f.usedAgain[keyIn(command).GetId()] = true
		}
		if decide := command.GetDecide(); decide.GetNonce() != nil {
			nonce := string(decide.Nonce)
			f.proposed[nonce] = decide.Job.Claim
			f.provable[nonce] = f.provable[nonce] || node != f.victim
		}
	}
}

// proven counts the charges that are provable by now.
func (f *fork) proven() (count int) {
	for _, provable := range f.provable {
		if provable {
			count++
		}
	}
	return count
}

func (f *fork) noteDraw(paid *client.Draw) {
	nonce := string(paid.Nonce)
	if f.proposed[nonce] != nil && f.released[nonce] == nil {
		f.released[nonce], f.order = paid, append(f.order, nonce)
	}
}

// coversFork reports whether a day's spend has every released answer, also beyond the cap,
// and no charge twice.
func (m *model) coversFork(d int, used int64) bool {
	least, most := m.blockOn(d).answered, m.blockOn(d).answered.spend()
	for nonce, claim := range m.fork.proposed {
		if claim = partOn(claim, d); claim == nil {
			continue
		}
		most += claim.Cost
		if m.fork.released[nonce] != nil && m.fork.provable[nonce] {
			least = least.plus(claim, m.blockOn(d).foldAsOf(m.fork.released[nonce].Data.Version), 1)
		}
	}
	return least.spend() <= used && used <= most
}
