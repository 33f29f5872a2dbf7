package clustersim

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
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
		"ledger/attempt.go", "func (l *leader) proposeDecision(a *attempt) {",
		`func (l *leader) proposeDecision(a *attempt) {
		if a.submitter != nil && a.name != nil {
			early := &pb.Record{Job: a.job, State: pb.State_STATE_ANSWERED, Release: &pb.Release{}}
			l.reply(*a.submitter, &pb.Reply{Record: Encode(early)})
		}`,
	}},
	"hold freed by a timer": {{
		"ledger/recovery.go", "	for _, c := range l.chased {\n		if !l.pending(",
		`	for _, c := range l.chased {
		if l.now.UnixMilli() > c.hold.SinceMillis+5000 {
			l.learnOutcome(&pb.Resolve{Attempt: c.hold.Attempt}, true)
		}
		if !l.pending(`,
	}},
	"attempt number reused after an abort": {{
		"ledger/attempt.go", "delete(l.undecided, a.name.Sequence)",
		"delete(l.undecided, a.name.Sequence)\nif !committed { l.sequence = a.name.Sequence - 1 }",
	}},
	"a shard's no is not logged": {{
		"ledger/recovery.go",
		"l.propose(&pb.Command{Kind: &pb.Command_Fence{Fence: attempt}}, " +
			"func(r result) { l.reply(from, &pb.Reply{Outcome: r.outcome}) })",
		"l.reply(from, &pb.Reply{Outcome: pb.Outcome_OUTCOME_ABORTED})",
	}},
	"a deposed leader answers look-ups": {{
		"ledger/proposals.go", "open.barriers = append(open.barriers, then)", "_ = open\nthen()",
	}},
	"only the home is asked about a hold": {{
		"ledger/recovery.go", "return shard == home || shard == l.index", "return true",
	}},
	"a home depends on the scheduler": {{
		"ledger/planner.go", "(p.wanted || p.alone)", "p.wanted",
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
		{"ledger/leader.go", "if l.isRevoked(from.user, from.revokedAt) {", "if false {"},
		{"ledger/decide.go", "case s.isRevoked(job.Claim.Analyst, job.RevokedAt):", "case false:"},
	},
	"a revoked token spends after waiting": {
		{"ledger/expiry.go", "if s.isRevoked(waiter.Claim.Analyst, waiter.RevokedAt) {", "if false {"},
		{"ledger/decide.go", "case !arrives && s.isRevoked(job.Claim.Analyst, record.Job.RevokedAt):", "case false:"},
		{"ledger/decide.go", "case s.isRevoked(job.Claim.Analyst, job.RevokedAt):",
			"case arrives && s.isRevoked(job.Claim.Analyst, job.RevokedAt):"},
	},
	"one seed on two data versions": {
		{"server/shardrpc/shardcore/catalog.go", ".AsOf(pinned)", ""},
		{"server/shardrpc/shardcore/catalog.go", "version != pinned", "version < pinned"},
	},
	"holds committed under an old limit": {{
		"ledger/decide.go", "decide.SettingsVersion != d.settingsVersion", "false",
	}},
	"a load confirmed before a home has logged it": {{
		"server/account/binding.go", "replaced > 0 {", "replaced > version {",
	}},
	"reuse of replaced rows": {{
		"ledger/reuse.go", "AppendUint64(text, version)", "AppendUint64(text, 0)",
	}},
	"a pinned block is dropped": {{
		"ledger/unfinished.go", "oldest = job.CatalogVersion", "",
	}},
	"a resting job keeps other days' blocks": {{
		"ledger/unfinished.go", " && s.pinsReplacedData(job)", "",
	}},
	"a home without the index asks no other shard": {{
		"ledger/index.go", "others = append(others, shard)", "",
	}},
	"a recovered charge stays at its home": {{
		"ledger/rollback.go", "s.oweCharge(dataset, charge)", "",
	}},
	"a witness forgets what led to a mark": {{
		"cluster/replica/core/witness.go", "n.Log.PeerAncestry(remembered)", "nil",
	}},
	"patience follows the time of day": {{
		"ledger/expiry.go", "min(max(now.Sub(l.now), 0), longestTurnGap)", "max(now.Sub(l.now), 0)",
	}},
	"an index forgets that an ID is taken": {{
		"ledger/index.go", "return earlier == nil || bytes.Equal(earlier.Digest, job.Digest)",
		"return earlier == earlier",
	}},
	"a new leader forgets the unfinished jobs": {{
		"ledger/finisher.go", "return finisher{expected: expected}", "return finisher{}",
	}},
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
	for name, bug := range plantedBugs {
		t.Run(name, func(t *testing.T) {
			overlay := overlayFor(t, bug)
			if !*plant {
				return
			}
			t.Parallel()
			running <- struct{}{}
			defer func() { <-running }()
			arguments := []string{"test", "-overlay", overlay, "-vet=off", "-timeout=0",
				"-run=^TestSeeds$", ".", "-seeds=20000"}
			output, _ := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
			found := violationLine.Find(output)
			if found == nil {
				t.Fatalf("not caught:\n%s", output)
			}
			t.Logf("%.200s", found)
		})
	}
}
