package simulation

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var plant = flag.Bool("plant", false, "build the simulation with each planted bug, and require a violation")

// A patch replaces text that occurs once in a file under internal/.
type patch struct{ file, right, wrong string }

// plantedBugs exist only in the compiler's overlay, never in the product.
var plantedBugs = map[string][]patch{
	"release before commit": {{
		"ledger/leader/attempt.go", "func (l *leader) proposeDecision(a *attempt, pin *pb.Pin) {",
		`func (l *leader) proposeDecision(a *attempt, pin *pb.Pin) {
		if a.submitter != nil && a.reserve.GetAttempt() != nil {
			early := &pb.Record{Job: pb.Decode[pb.Job](a.encoded), State: pb.State_STATE_ANSWERED, Draw: &pb.Draw{}}
			l.reply(*a.submitter, &pb.Reply{Record: pb.Encode(early)})
		}`,
	}},
	"hold freed by a timer": {{
		"ledger/leader/recovery.go", "		if !rc.pending(c.askAt,",
		`		if rc.now.UnixMilli() > c.hold.SinceMillis+5000 {
			rc.learnOutcome(&pb.Resolve{Attempt: c.hold.Attempt}, true)
		}
		if !rc.pending(c.askAt,`,
	}},
	"attempt number reused after an abort": {{
		"ledger/leader/attempt.go", "delete(l.undecided, name.Sequence)",
		"delete(l.undecided, name.Sequence)\nif !committed { l.sequence = name.Sequence - 1 }",
	}},
	"a shard's no is not logged": {{
		"ledger/leader/recovery.go",
		"rc.proposals.propose(&pb.Command{Kind: &pb.Command_Fence{Fence: attempt}}, " +
			"func(r state.Result) { rc.gate.tellOutcome(attempt, r.Outcome, rc.gate.outcomeTo(from)) })",
		"rc.gate.reply(from, &pb.Reply{Outcome: pb.Outcome_OUTCOME_ABORTED})",
	}},
	"a deposed leader answers look-ups": {{
		"ledger/leader/proposals.go", "open.barriers = append(open.barriers, then)", "_ = open\nthen()",
	}},
	"only the home is asked about a hold": {{
		"ledger/leader/recovery.go", "return shard == home || shard == rc.index", "return true",
	}},
	"a home depends on the scheduler": {{
		"ledger/leader/planner.go", "(p.wanted || p.alone)", "p.wanted",
	}, {
		"ledger/leader/planner.go", "for l.isDown(central) {", "for false {",
	}},
	"vote from an empty disk": {{
		"cluster/replica/core/group.go", "	if g.replica == nil || g.replica.id != body.GetTo() {",
		`	if g.replica == nil && body.GetType() == pb.MsgPreVote {
			g.recreate(&raftlog.Origin{Replica: body.GetTo()}, nil, func() {})
			return nil
		}
		if g.replica == nil || g.replica.id != body.GetTo() {`,
	}},
	"old disk trusted": {{
		"cluster/replica/raftlog/mark.go", "func (l *Log) Covers(mark Mark) bool {",
		"func (l *Log) Covers(mark Mark) bool {\nif mark.Disk == l.identity.Disk { return true }",
	}},
	"high-water mark not synced": {{
		"cluster/replica/raftlog/mark.go", "err = file.SyncData()", "",
	}},
	"empty disks found a group again": {{
		"cluster/replica/raftlog/open.go", "Original: mark == Mark{}", "Original: true",
	}, {
		"cluster/replica/raftlog/mark.go", " && len(l.otherDisks) == 0", "", // which would nearly always stop it too
	}},
	"reinstalled machines found their groups again": {{
		"cluster/replica/core/founding.go", " || disks[n.Self-1] != n.Log.Mark().Disk", "",
	}},
	"a founding that does not ask every first node": {{
		"cluster/replica/core/founding.go", "if disk := f.disks[node]; disk != 0 {",
		"if disk := f.disks[node]; disk != 0 || f.ticks%canvassTicks == canvassTicks/2 {",
	}},
	"acknowledgement before the sync": {{
		"cluster/replica/core/replica.go", "r.append(write, sendResponses, func() {",
		"sendResponses()\nr.append(write, func() {}, func() {",
	}},
	"leader serves before it has applied its own term": {{
		"cluster/replica/core/apply.go", "if ownTerm && !r.serving {", "if r.leadership != nil && !r.serving {",
	}},
	"log trimmed past the durable state": {{
		"cluster/replica/raftlog/trim.go", "min(end, durable[g.origin.Store])", "min(end, g.released)",
	}},
	"a revoked token spends on arrival": {
		{"ledger/leader/leader.go", "l.RefusalOf(from.user, from.revokedAt); refusal != nil {", "l.RefusalOf(from.user, from.revokedAt); false {"},
		{"ledger/state/decide.go", "case s.HasLostAccess(job.Claim, job.RevokedAt):", "case false:"},
	},
	"a revoked token spends after waiting": {
		{"ledger/leader/check.go", "c.env.IsBeingRevoked(a.key.Analyst, c.job.RevokedAt)", "false"},
		{"ledger/leader/expiry.go", "s.HasLostAccess(waiter.Claim, waiter.RevokedAt)", "false"},
		{"ledger/state/decide.go", " || s.HasLostAccess(job.Claim, record.Job.RevokedAt)", ""},
		{"ledger/state/decide.go", "case s.HasLostAccess(job.Claim, job.RevokedAt):",
			"case arrives && s.HasLostAccess(job.Claim, job.RevokedAt):"},
	},
	"one seed on two data versions": {
		{"ledger/client/catalog.go", ".AsOf(pin.Version)", ""},
		{"ledger/client/catalog.go", "version != pin.Version", "version < pin.Version"},
		{"ledger/client/catalog.go", "dataset.History(version)", "dataset.History(pin.Version)"},
	},
	"data pinned by its version number": {{
		"ledger/client/catalog.go", " || pin.History != 0 && pin.History != dataset.History(version)", "",
	}},
	"reuse of an answer that nobody has read": {{
		"ledger/state/reuse.go", "x.format >= FormatV3 && key != readable.Key()", "false",
	}},
	"a cancellation that overtakes its job binds only the first shard": {{
		"ledger/state/decide.go", "case !arrives && (record.State", "case !arrives && record.Unsent() && s.index > 0:\n" +
			"arrives, record = true, &pb.Record{Job: job}\ncase !arrives && (record.State",
	}, {
		"ledger/leader/home.go", "case l.Stored(key) != nil:", "case l.Stored(key) != nil && !l.Record(key).Unsent():",
	}},
	"a round's yes is sent before it is logged": {{
		"ledger/leader/vote.go", "if !logged {", "if true || logged {",
	}},
	"holds committed under an old limit": {{
		"ledger/state/decide.go", "decide.SettingsVersion != d.settingsVersion", "false",
	}},
	"a load confirmed before a home has logged it": {{
		"ledger/client/binding.go", "replaced > 0 {", "replaced > version {",
	}},
	"reuse of replaced rows": {{
		"ledger/state/reuse.go", "AppendUint64(text, rows.filed)", "AppendUint64(text, 0)",
	}, {
		"ledger/state/reuse.go", "history != job.DataHistory", "false",
	}},
	"a pinned block is dropped": {{
		"ledger/state/unfinished.go", "oldest = job.catalogVersion", "",
	}},
	"a resting job keeps other days' blocks": {{
		"ledger/state/unfinished.go", " && u.catalogCopy.PinsReplacedData(job)", "",
	}},
	"a home without the index asks no other shard": {{
		"ledger/leader/index.go", "{ return !l.isDown(shard) })", "{ return false })",
	}, {
		"ledger/leader/leader.go", "	l.spreadIDs()\n", "",
	}},
	"a recovered charge stays at its home": {{
		"ledger/state/rollback.go", "s.oweCharge(dataset, charge)", "",
	}},
	"a witness forgets what led to a mark": {{
		"cluster/replica/core/witness.go", "n.Log.PeerAncestry(remembered)", "nil",
	}},
	"patience follows the time of day": {{
		"ledger/leader/expiry.go", "min(max(now.Sub(t.now), 0), longestTurnGap)", "max(now.Sub(t.now), 0)",
	}},
	"an index forgets that an ID is taken": {{
		"ledger/state/index.go", "return known, rival", "return known, nil",
	}},
	"a new leader forgets the unfinished jobs": {{
		"ledger/leader/finisher.go", "		e.inherited, e.chargedAt = true, applied\n		f.rest(e)", "e.inherited, e.chargedAt = true, applied",
	}},
}

// plantedVaultBugs show only in runs with a vault.
var plantedVaultBugs = map[string][]patch{
	"a restore starts at the shipped spend":       {{"budget/writeoff.go", "max(ceiling, r.used[i])", "max(0*ceiling, r.used[i])"}},
	"a seed skips the ceiling":                    {{"ledger/leader/gate.go", "(e.covered || g.isCovered(e.job.Claim))", "true"}},
	"a lease skips the gate":                      {{"ledger/leader/finisher.go", "f.gate.seedMayLeave(e, shipped)", "true"}},
	"a yes skips the ceiling":                     {{"ledger/leader/vote.go", "rc.refuseUncovered(round, holding, reply)", ""}},
	"a lossless restore spends an abandoned hold": {{"ledger/state/restore.go", "case slices.Contains(s.intactEpochs, named) && ", "case false && "}},
	"a lossless restore writes off its holds":     {{"ledger/state/restore.go", "return v.allowance.GetLossless() && ", "return false && "}},
	"a commit skips the gate":                     {{"ledger/leader/attempt.go", "case l.IsStrict():", "case false:"}},
	"a refusal skips the gate":                    {{"ledger/leader/home.go", "pb.State_STATE_ANSWERED && l.IsStrict()", "pb.State_STATE_ANSWERED && record.State != pb.State_STATE_REFUSED && l.IsStrict()"}},
	"a balance shows an unshipped charge":         {{"ledger/leader/read.go", "r.gate.spend.shownInOutage(read, reply)", "reply"}},
	"a ceiling is logged before the vault has it": {{
		"ledger/leader/gate.go", "	hasSavings :=", "g.vaultCeilings = g.Ceilings(g.vaultCeilings)\nhasSavings :=",
	}},
	"a ceiling falls in the vault alone": {
		{"budget/ceilings.go", "first || wanted < r.ceilings[i]", "first"},
		{"budget/ceilings.go", "c.partOfCap(parts[i]) < r.ceilings[i]", "false"},
	},
	"the default ceiling ignores what is unlocked": {{"budget/ceilings.go", "max(balance, r.unlocked[i])", "balance"}},
	"a write-off counts against no limit":          {{"budget/writeoff.go", "r.writtenOff[i]+lost\n\t\t\tr.againstLimits[i] += lost", "0"}},
}

// plantedCheckBugs show only in RunWithChecks.
var plantedCheckBugs = map[string][]patch{
	"silence accepts an invitation":         {{"ledger/leader/invitation.go", "false; acceptance == nil {", "false; false {"}},
	"a watch brings no job back":            {{"ledger/leader/home.go", "if note.unawaited {", "if false {"}},
	"a proposed withdrawal is missed":       {{"ledger/leader/check.go", "slices.ContainsFunc(l.configuring.GetRevocations(), withdraws)", "withdraws == nil"}},
	"doubt passes a check":                  {{"ledger/client/check.go", "finding := worker.Check(q)", "finding := max(worker.Check(q), ledger.Stands)"}},
	"a job pays for an answer out of reach": {{"ledger/leader/original.go", "!heard || !readable && mayComeBack", "!heard && mayComeBack"}},
}

// plantedAimedBugs take thousands of seeds to show in any other run.
var plantedAimedBugs = map[string][]patch{
	"a cancellation that was cut short is forgotten": {{
		"ledger/client/lookup.go", "cmp.Or(err, errPartlyCancelled)", "cmp.Or(err, error(ErrUnknownJob))",
	}},
	"a restored home aborts an old attempt": {{
		"ledger/state/restore.go", "return pb.Outcome_OUTCOME_COMMITTED", "return pb.Outcome_OUTCOME_ABORTED",
	}},
}

// plantedPaymentBugs show only in RunWithPayment.
var plantedPaymentBugs = map[string][]patch{
	"a shard pays for shapes twice": {{"ledger/state/shapes.go", "d.shapesPaid = payment.Version", ""}},
	"a payment outlasts a load": {
		{"catalog/shapes.go", "d.Closed == 0 || d.Closed > change.Begun", "false"},
		{"catalog/load.go", "cmp.Or(v.checkTrial(d, change), v.checkCensus(d, change))", "v.checkCensus(d, change)"},
	},
}

// plantedUpkeepBugs show only in RunWithUpkeep.
var plantedUpkeepBugs = map[string][]patch{
	"an answer outlives every erasure":    {{"ledger/state/vintage.go", "v.versionOf(original) < v.oldest || ", ""}},
	"a load is taken for another table's": {{"ledger/client/catalog.go", "uint32(load.Table)}", "uint32(load.Table + 1)}"}},
}

// plantedSiteBugs show only in runs that lose a site.
var plantedSiteBugs = map[string][]patch{
	"a restored lineage gives way to the old one": {{"cluster/replica/core/restored.go", "return uint64(shipping.MaxRestores+1", "return 1<<63 | uint64(shipping.MaxRestores+1"}},
}

// plantedSliceBugs show only in runs with slices.
var plantedSliceBugs = map[string][]patch{
	"a shard holds for rows that it has folded": {{"ledger/state/holds.go", "s.isOutdated(hold.Claim)", "false"}},
	"a home charges for rows that it folded after the holds": {{
		"ledger/state/decide.go", "s.isOutdated(job.Claim.At(decide.HeldVersion))", "false",
	}},
	"a fold keeps no counters for its open holds": {{"budget/slices.go", "if slices.ContainsFunc(b.slicedHolds, f.cameDuring) {", "if false {"}},
	"a replacement does not fold":                 {{"ledger/state/configure.go", "!days.Appends && ", "false && "}},
	"an append folds":                             {{"ledger/state/configure.go", "!days.Appends && ", ""}},
}

// plantedWideBugs show only in runs with wide charges.
var plantedWideBugs = map[string][]patch{
	"only the shards of the days that are read hold a wide job": {{
		"ledger/leader/attempt.go", "slices.DeleteFunc(ledger.ShardsOf(claim.Charged()", "slices.DeleteFunc(ledger.ShardsOf(claim.Days()",
	}},
	"a wide charge misses its last day": {{"budget/wide.go", "Last: c.Wide.Days.Last}", "Last: c.Wide.Days.Last - 1}"}},
	"a load forgets the wide charge": {{
		"budget/book.go", "r.levels[i], r.unlocked[i] = b.freshLevel, r.used[i]-r.held[i]", "r.levels[i], r.used[i] = b.freshLevel, r.held[i]",
	}},
	"a savepoint forgets the share": {{"budget/snapshot.go", "r.wide.used, r.wide.held = toAmounts(state.WideUsed), toAmounts(state.WideHeld)", "if b.scratch { r.wide.used, r.wide.held = toAmounts(state.WideUsed), toAmounts(state.WideHeld) }"}},
	"nothing keeps to the share":    {{"budget/wide.go", "int64(s.GetPatientPercent()), 100)", "100, 100)"}},
	"an allowance covers wide jobs": {
		{"ledger/leader/gate.go", " && !claim.IsWide()", ""},
		{"budget/wide.go", "case r.outage:", "case false:"},
	},
	"a restart leaves the days to come their share": {{"budget/writeoff.go", "restart.Total = max(r.used[i], restart.Wide)", "continue"}},
}

// plantedProjectBugs show only in runs with projects.
var plantedProjectBugs = map[string][]patch{
	"a project opens though one shard lacks its reserve": {{"ledger/client/projects.go", "!slices.ContainsFunc(replies, lacksIt)", "!lacksIt(replies[0])"}},
	"a project opens before the vault has its reserve":   {{"ledger/client/projects.go", "Shipped: view.Vault != nil", "Shipped: false"}},
	"a refund misses the reserve":                        {{"budget/reserves.go", "if !how.isWrittenOff {", "if how.used > 0 {"}},
	"a restore writes the reserves off":                  {{"budget/writeoff.go", "max(r.unreserved(i, total), min(total, r.used[i]))", "max(total, 0)"}},
	"a removed member spends":                            {{"budget/reserves.go", " && slices.Contains(project.Members, uint32(portion.Analyst))", ""}},
}

// plantedVetoBugs show only in runs in which a home stays silent.
var plantedVetoBugs = map[string][]patch{
	"no holder vetoes":                   {{"ledger/leader/veto.go", "vetoAfter = 15 * time.Second", "vetoAfter = time.Hour"}},
	"a home ships without heeding":       {{"shipping/shipper.go", " && l.hasHeeded()", ""}},
	"a home keeps its memory after that": {{"ledger/leader/machine.go", "m.leadAfresh()", "m.leader.unheeded, m.leader.mustStartAfresh = nil, false"}},
	"a lost record is simply replaced":   {{"ledger/leader/heed.go", "trust != shipping.Fresh && l.MayBeVetoed()", "false"}},
	"a void charge stays spent":          {{"ledger/state/veto.go", "d.book.Void(claims[0], claims[1:])", ""}},
	"later charges keep their heads":     {{"ledger/state/veto.go", "s.unfinished.move(job, d.charges.head())", ""}},
	"a load folds a voidable slice":      {{"ledger/leader/heed.go", "if !l.MayBeVetoed() || configure.Fork", "if true || configure.Fork"}},
}

// overlayFor writes the patched files, and returns the path of an overlay with them.
func overlayFor(t *testing.T, patches []patch) string {
	folder, replacements := t.TempDir(), map[string]string{}
	for i, p := range patches {
		original, err := filepath.Abs(filepath.Join("../..", p.file))
		if err != nil {
			t.Fatal(err)
		}
		source, err := os.ReadFile(cmp.Or(replacements[original], original))
		if err != nil {
			t.Fatal(err)
		}
		if count := strings.Count(string(source), p.right); count != 1 {
			t.Fatalf("%s has %q %d times: fit this planted bug to the code as it is now", p.file, p.right, count)
		}
		replacements[original] = filepath.Join(folder, fmt.Sprint(i, ".go"))
		patched := strings.Replace(string(source), p.right, p.wrong, 1)
		if err := os.WriteFile(replacements[original], []byte(patched), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	overlay := filepath.Join(folder, "overlay.json")
	list, err := json.Marshal(map[string]any{"Replace": replacements})
	if err := errors.Join(err, os.WriteFile(overlay, list, 0o600)); err != nil {
		t.Fatal(err)
	}
	return overlay
}

var violationLine = regexp.MustCompile(`seed \d+: at .*`)

// Without -plant this checks only that the bugs still fit the code, since each
// needs a build of its own.
func TestPlantedBugsAreCaught(t *testing.T) {
	const runsAtOnce = 4 // each uses every core, except while it builds
	running := make(chan struct{}, runsAtOnce)
	bugs := maps.Clone(plantedBugs)
	maps.Copy(bugs, plantedVaultBugs)
	maps.Copy(bugs, plantedSliceBugs)
	maps.Copy(bugs, plantedWideBugs)
	maps.Copy(bugs, plantedProjectBugs)
	maps.Copy(bugs, plantedUpkeepBugs)
	maps.Copy(bugs, plantedSiteBugs)
	maps.Copy(bugs, plantedAimedBugs)
	maps.Copy(bugs, plantedCheckBugs)
	maps.Copy(bugs, plantedPaymentBugs)
	maps.Copy(bugs, plantedVetoBugs)
	for name, bug := range bugs {
		t.Run(name, func(t *testing.T) {
			overlay := overlayFor(t, bug)
			if !*plant {
				return
			}
			t.Parallel()
			running <- struct{}{}
			defer func() { <-running }()
			run := "-run=^TestSeeds$"
			switch {
			case plantedVaultBugs[name] != nil:
				run = "-run=^TestVaultSeeds$"
			case plantedAimedBugs[name] != nil:
				run = "-run=^TestAimedSeeds$"
			case plantedVetoBugs[name] != nil:
				run = "-run=^TestVetoSeeds$"
			case plantedCheckBugs[name] != nil:
				run = "-run=^TestCheckedSeeds$"
			case plantedPaymentBugs[name] != nil:
				run = "-run=^TestPaymentSeeds$"
			case plantedUpkeepBugs[name] != nil:
				run = "-run=^TestUpkeepSeeds$"
			case plantedSiteBugs[name] != nil:
				run = "-run=^TestLostSiteSeeds$"
			case plantedProjectBugs[name] != nil:
				run = "-run=^TestProjectSeeds$"
			case plantedWideBugs[name] != nil:
				run = "-run=^TestWideSeeds$"
			case plantedSliceBugs[name] != nil:
				run = "-run=^TestSlicedSeeds$"
			}
			arguments := []string{"test", "-overlay", overlay, "-vet=off", "-timeout=0",
				run, ".", "-seeds=20000", "-vault-seeds=2000", "-sliced-seeds=2000", "-wide-seeds=2000", "-project-seeds=2000", "-site-seeds=2000", "-aimed-seeds=20000", "-checked-seeds=2000", "-payment-seeds=2000", "-upkeep-seeds=2000", "-veto-seeds=2000"}
			output, _ := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
			found := violationLine.Find(output)
			if found == nil {
				t.Fatalf("not caught:\n%s", output)
			}
			t.Logf("%.200s", found)
		})
	}
}
