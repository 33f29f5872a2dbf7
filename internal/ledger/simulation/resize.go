package simulation

import (
	"io"
	"maps"
	"slices"
	"time"
)

const fewReplicas, manyReplicas = 3, 5

// RunWithResizes plays a seed in which the shards go from five replicas to three and back, among the other faults.
func RunWithResizes(seed uint64, trace io.Writer) Report {
	return play(seed, trace, func(w *world) {
		w.resizes = true
		w.found()
		w.storm(append(slices.Repeat([]fault{{"", resize}}, 10), faults...))
		if w.reckless {
			w.run(5 * time.Second)
			return
		}
		w.demandProgress()
		w.audit()
	})
}

// resize places each shard on some of its nodes, or on more, whether they are up or not.
func resize(w *world, n *node) {
	wanted := fewReplicas + manyReplicas - w.replicas
	if len(w.inService()) < wanted {
		return
	}
	if w.replicas = wanted; wanted == fewReplicas {
		w.note("fault: fewer replicas", n)
	} else {
		w.note("fault: more replicas", n)
	}
	placement := maps.Clone(w.placement)
	for shard := range w.shards {
		members := slices.Clone(placement[groupOf(shard)])
		w.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		for _, id := range w.drawPlacement() {
			if !slices.Contains(members, id) {
				members = append(members, id)
			}
		}
		placement[groupOf(shard)] = members[:wanted]
	}
	w.place(placement)
}

// fewestVoters is the size of the smallest group that a shard may have.
func (s *shape) fewestVoters() int {
	if s.resizes {
		return fewReplicas
	}
	return s.replicas
}
