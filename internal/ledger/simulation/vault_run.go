package simulation

import (
	"io"
	"slices"
	"time"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/shipping"
)

// RunWithVault is Run for a cluster with a vault. Its storm harms the vault too. It may then
// have a long outage of the vault, and ends with a disaster. One run in ten never attaches its vault.
func RunWithVault(seed uint64, trace io.Writer) Report { return play(seed, trace, (*world).withVault) }

func (w *world) drawVault() *vault {
	small := shipping.Sizes{Tail: 1 << 10, File: 4 << 10, Log: 8 << 10, Memory: 16 << 10}
	return &vault{files: map[string]vaultFile{}, sizes: pick(w.random, small, shipping.Sizes{})}
}

func (w *world) drawAttachment() *catalogpb.Entry {
	return &catalogpb.Entry{Change: &catalogpb.Entry_AttachVault{AttachVault: catalog.Attachment("file:///vault", "vault", w.drawAllowance())}}
}

func (w *world) withVault() {
	w.vault = w.drawVault()
	w.withDrawnVault()
}

func (w *world) withDrawnVault() {
	w.found()
	w.reckless = false // the disaster does that, and repairs it
	attaches := w.chance(0.9)
	if attaches {
		attachment := w.drawAttachment()
		w.after(pick(w.random, 0, w.between(0, 5*time.Second)), func() { w.commit(attachment) })
	}
	w.storm(slices.Concat(faults, slices.Repeat(vaultFaults, 3)))
	w.demandProgress()
	if attaches && w.chance(0.05) {
		w.longVaultOutage()
	}
	w.audit()
	w.disaster(w.strikeAndRestore)
}

var vaultFaults = []fault{
	{"fault: vault down", func(w *world, _ *node) { w.forAWhile(&w.vault.outages) }},
	{"fault: cut off from the vault", func(w *world, n *node) { w.forAWhile(&n.vaultCuts) }},
	{"fault: vault loses replies and delays writes", func(w *world, _ *node) { w.forAWhile(&w.vault.flaky) }},
	{"fault: slow vault", func(w *world, _ *node) { w.forAWhile(&w.vault.slow) }},
	{"fault: allowance changed", func(w *world, _ *node) { w.setAllowance(w.drawAllowance()) }},
}

func (m *nemesis) forAWhile(inForce *int) {
	*inForce++
	m.undoLater(func() { *inForce-- })
}

func (w *world) drawAllowance() catalog.Allowance {
	if w.apart {
		return catalog.NoAllowance
	}
	return pick(w.random, catalog.NoAllowance, catalog.NoAllowance, catalog.NoAllowance, catalog.Allowance{},
		catalog.Allowance{Limited: true, PartsPerMillion: 30_000}, catalog.Allowance{Limited: true, PartsPerMillion: 150_000})
}

func (c *catalogLog) setAllowance(allowance catalog.Allowance) {
	if c.latest().Vault != nil {
		change := &catalogpb.Allowance{Limited: allowance.Limited, PartsPerMillion: allowance.PartsPerMillion}
		c.commit(&catalogpb.Entry{Change: &catalogpb.Entry_SetAllowance{SetAllowance: change}})
	}
}

// longVaultOutage holds the cluster to promises 2 and 5 under the allowance "unlocked", while leaders come and go.
func (w *world) longVaultOutage() {
	w.count("fault: vault down for over five minutes")
	w.setAllowance(catalog.Allowance{})
	before := slices.Clone(w.model.blocks)
	w.projects.noteOutage(w.latest())
	w.work(10 * time.Second)
	w.run(5 * time.Second)
	w.vault.outages++
	began, healthy, fittingSince := w.now, w.healthyShards(), map[*job]time.Duration{}
	for _, at := range []time.Duration{15 * time.Second, jobPromise} {
		w.after(at, func() {
			w.takeDown(w.leader(w.random.IntN(w.shards)), w.chance(0.5))
			w.work(10 * time.Second)
		})
	}
	for ; w.now < began+jobPromise+time.Minute; w.run(checkInterval) {
		w.owedHold(began, healthy)
		w.owedJob(fittingSince, healthy)
	}
	for d, b := range w.model.blocks {
		if b.unlocked < before[d].unlocked {
			failf("the outage has locked day %d again, from %d to %d", d, before[d].unlocked, b.unlocked)
		}
	}
	advanced := func(b block) bool { return b.spent > b.unlocked }
	for _, j := range w.jobs {
		if w.model.isOwedAnswer(j) && !j.claim.IsWide() && j.claim.Project == 0 && !w.projects.needsReturns(j.claim, 0) &&
			!slices.ContainsFunc(w.model.blocksOf(j.claim), advanced) {
			failf("the outage keeps back the answer of %v, which took only unlocked budget", j)
		}
	}
	w.vault.outages--
	w.projects.noteOutage(nil)
	w.demandProgress()
}
