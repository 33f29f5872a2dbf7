package simulation

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
	"ration/internal/ledger/internal/pb"
	"ration/internal/shipping"
)

// RunWithVetoes plays a seed with no allowance, in which a home falls silent amid its jobs. The other shards must end their holds
// through the vault. The home then returns or is restored, and each day must have spent just what the released answers cost.
func RunWithVetoes(seed uint64, trace io.Writer) Report {
	return play(seed, trace, func(w *world) {
		w.release, w.apart, w.sliced, w.sharePercent = catalog.ThisRelease, true, w.chance(0.5), pick[int64](w.random, 0, 0, 50)
		if w.chance(0.3) {
			w.projects = &projects{world: w}
		}
		if w.vault = w.drawVault(); w.chance(0.3) {
			w.useThreeStores()
		}
		w.found()
		w.meanCost = blockCap / 300
		w.commit(w.drawAttachment())
		w.work(3 * time.Second)
		w.run(3 * time.Second)
		w.disaster(w.silenceHome)
		w.demandQuotedHeads()
		if w.projects != nil {
			w.projects.demandWholeReserves()
		}
	})
}

type gatedVetoer interface {
	shipping.Gated
	shipping.Vetoer
}

// gated only reads records until a disaster, since until then the model counts a charge as soon as it is committed.
type gated struct {
	gatedVetoer
	model *model
}

func (g gated) Doubts(own shipping.Group) []shipping.Doubt {
	doubts := g.gatedVetoer.Doubts(own)
	for i, doubt := range doubts {
		doubts[i].Veto = func(record *shipping.Record) []byte {
			vetoes := doubt.Veto(record)
			if g.model.vault.latency > 0 && !bytes.Equal(vetoes, record.Vetoes) {
				failf("a home is vetoed, and only its vault is slow")
			}
			if g.model.disaster == nil {
				return record.Vetoes
			}
			return vetoes
		}
	}
	return doubts
}

func (m *model) noteHeeded(vetoes *pb.Vetoes) {
	for _, veto := range vetoes.GetList() {
		if m.count("recovery: a replica heeds a veto"); veto.Job != nil {
			m.count("recovery: a replica voids a charge")
		}
		if len(veto.Reusers) > 0 {
			m.count("recovery: a replica voids a charge that was reused")
		}
	}
}

func (w *world) silenceHome(*disaster) {
	home := ledger.Home(ledger.Days(0, w.newestDay()), w.shards)
	var members []*node
	for _, id := range w.placement[groupOf(home)] {
		members = append(members, w.node(id))
	}
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(members, n) })
	w.work(4 * time.Second)
	w.run(time.Second)
	if w.chance(0.7) { // so that it commits what it can't ship
		for _, n := range members {
			n.vaultCuts++
			w.undoAfter(pick(w.random, 3*time.Second, time.Hour), func() { n.vaultCuts-- })
		}
	}
	w.sendWideJobs()
	w.run(w.between(0, pick(w.random, 30*time.Millisecond, 150*time.Millisecond, time.Second)))
	w.silence(members, others, w.leader(home))
	if w.chance(0.3) {
		w.forAWhile(&w.vault.flaky)
	}
	w.after(w.between(0, 20*time.Second), func() { w.load(0, w.newestDay()) })
	if w.chance(0.25) { // it returns just as the others give it up
		w.run(w.between(14*time.Second, 17*time.Second))
	} else {
		w.run(time.Second)
		w.await("the holds of a silent home", holdPromise-time.Second, func() bool {
			return !slices.ContainsFunc(others, func(n *node) bool { return n.process != nil && n.process.client.Backlog().Held > 0 })
		})
		w.work(2 * time.Second)
		w.run(2 * time.Second)
	}
	switch kind := w.random.IntN(5); {
	case kind == 0:
		w.restoreShards([]int{home}, members)
	case kind == 1 && w.vault.three == nil:
		w.count("disaster: a silent home's record is lost")
		delete(w.vault.files, fmt.Sprintf("groups/%d/record", groupOf(home)))
		must(0, shipping.AskForRecord(w.vault, shipping.Group(groupOf(home)), w.latest().Epoch(home), w.drawID()))
	}
	w.heal()
	w.after(w.between(0, 3*time.Second), func() { w.takeDown(w.leader(home), w.chance(0.5)) })
	w.work(4 * time.Second)
	w.run(4 * time.Second)
	w.await("the home's return", time.Minute, w.whole)
}

// sendWideJobs sends a burst, in which some jobs ask the same and some pay only on the home.
func (w *world) sendWideJobs() {
	for range 3 + w.random.IntN(10) {
		w.after(w.between(0, 100*time.Millisecond), func() {
			j := w.newJob(w.newID(), pick(w.random, 0, 0, 1, w.newestDay()), w.newestDay())
			j.reuse = w.chance(0.5)
			w.submit(j)
		})
	}
}

// silence keeps a home from the other nodes until the next healing.
func (m *nemesis) silence(members, others []*node, leader *node) {
	victims := slices.DeleteFunc(slices.Clone(members), func(n *node) bool { return n == leader })
	if m.chance(0.6) {
		victims[0] = leader
	}
	switch m.random.IntN(3) {
	case 0:
		m.count("fault: a home is cut off")
		m.undoAfter(time.Hour, m.cut(members, others, true))
	case 1:
		m.count("fault: most of a home is paused")
		for _, n := range victims {
			n.pauses++
			m.undoAfter(time.Hour, n.resume)
		}
	default:
		m.count("fault: most of a home is killed")
		for _, n := range victims {
			n.keptDown++
			n.kill(m.chance(0.5))
			m.undoAfter(time.Hour, func() { n.keptDown-- })
		}
	}
}

// A quotedHead is what a receipt says of its home's charge log.
type quotedHead struct {
	job *job
	client.Head
}

// demandQuotedHeads requires each shard's charges to lead to its head, through those that receipts have quoted.
func (w *world) demandQuotedHeads() {
	w.ask(&clientCall{name: "reading of the charge logs", shard: everyShard}, func(t *task) error {
		quoted, dataset := w.model.disaster.heads, t.view.DatasetByID(datasetID)
		for shard, state := range t.client.States(context.Background(), dataset) {
			if state.Err != nil {
				return state.Err
			}
			chains, ids := [][sha256.Size]byte{{}}, []string{""}
			for charge, err := range t.client.Charges(context.Background(), dataset, shard, state.Head.Charges) {
				if err != nil {
					return err
				}
				chains, ids = append(chains, charge.ChainAfter(chains[len(chains)-1])), append(ids, charge.ID)
			}
			has := func(head client.Head) bool {
				return head.Charges < uint64(len(chains)) && bytes.Equal(chains[head.Charges][:], head.Chain)
			}
			if !has(state.Head) {
				failf("the charges of shard %d do not lead to its head", shard)
			}
			for _, head := range quoted {
				if head.job.home == shard && (!has(head.Head) || ids[head.Charges] != head.job.id.text) {
					failf("the receipt of %v quotes a head that its home's log lacks", head.job)
				}
			}
		}
		return nil
	})
	w.await("the wait for the charge logs", time.Minute, func() bool { return len(w.clientCalls) == 0 })
}
