package audit

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
)

// hold turns the last charge of a shard back into a hold.
func (b *books) hold(shard int) {
	last := len(b.logs[shard]) - 1
	hold := b.logs[shard][last]
	hold.Seal, hold.ID = nil, ""
	b.logs[shard], b.holds[shard] = b.logs[shard][:last], append(b.holds[shard], hold)
}

func TestJobsUnderWayAreNoAlarmAndNeverLookFree(t *testing.T) {
	b := newBooks(t, epsilonCap(t))
	b.answer("released, and still held by a shard", loaded, privacy.Ask{Rho: "0.1"})
	b.hold(0)
	b.charge("in doubt", b.release(loaded, privacy.Ask{Rho: "0.02"}))
	b.hold(0)
	b.hold(1)
	b.hold(2)
	b.charge("seen only by the shard that was read last", b.release(loaded, privacy.Ask{Rho: "0.003"}))
	b.remove(0, 0)
	b.remove(2, 1)
	b.late[1] = 1

	report := verifyBoth(t, evidence{export: b.export(), answers: b.answers})
	if report.UndecidedJobs != 1 || report.JobsDuringExport != 1 || report.Holds != 4 || len(report.Blocks) != loaded.Len() ||
		slices.ContainsFunc(report.Blocks, func(block Block) bool { return block.Spent.String() != "0.103" }) {
		t.Errorf("got %+v", report)
	}
}

func TestAnIDWithTwoHomesIsListed(t *testing.T) {
	b := usualBooks(t)
	source, other := b.answer("source", weekOn(0), privacy.Ask{Rho: "0.01"}), b.release(weekOn(1), privacy.Ask{Rho: "0.01"})
	b.request = `{"rho":0.01,"sql":"SELECT 3"}`
	other.RequestSHA256 = sha256.Sum256([]byte(b.request))
	b.reply("narrow", other, b.charge("narrow", other))
	b.reply("last", source, nil)
	report := verifyBoth(t, evidence{export: b.export(), answers: b.answers})
	if want := []JobName{{"ada", "last"}, {"ada", "narrow"}}; !slices.Equal(report.SharedIDs, want) {
		t.Errorf("got %v", report.SharedIDs)
	}
}

func TestOneRequestThatTwoHomesAnsweredUnderOneIDFails(t *testing.T) {
	b := usualBooks(t)
	b.answer("narrow", weekOn(1), privacy.Ask{Rho: "0.01"})
	verifyBoth(t, evidence{export: b.export(), answers: b.answers}, CodeTwoAnswers)
}

// TestEveryCutOfALiveLedgerVerifies interleaves the commit protocol with the
// exporter's two rounds at random.
func TestEveryCutOfALiveLedgerVerifies(t *testing.T) {
	partial := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		all, live, cut := newBooks(t, epsilonCap(t)), newBooks(t, epsilonCap(t)), newBooks(t, epsilonCap(t))
		var actors [][]func() // each takes its steps in order
		for job := range 12 {
			id, first := fmt.Sprint(job), day.Day(random.IntN(40))
			release := all.release(day.Range{First: first, Last: first + day.Day(random.IntN(44))}, privacy.Ask{Rho: "0.01"})
			home := all.charge(id, release).Shard
			var holding, deciding []func()
			for _, shard := range ledger.ShardsOf(release.Days, shardCount) {
				part := all.logs[shard][len(all.logs[shard])-1]
				charge := func() {
					live.holds[shard] = slices.DeleteFunc(live.holds[shard], func(h ledger.Charge) bool { return h.Sequence == part.Sequence })
					live.logs[shard] = append(live.logs[shard], part)
				}
				if shard == home {
					deciding = slices.Insert(deciding, 0, charge)
				} else {
					holding, deciding = append(holding, func() { live.holds[shard] = append(live.holds[shard], part) }), append(deciding, charge)
				}
			}
			actors = append(actors, append(holding, deciding...))
		}
		var settled [shardCount]int
		var exporter []func()
		for _, shard := range random.Perm(shardCount) {
			exporter = append(exporter, func() { settled[shard] = len(live.logs[shard]) })
		}
		for _, shard := range random.Perm(shardCount) {
			exporter = append(exporter, func() {
				cut.logs[shard], cut.holds[shard] = slices.Clone(live.logs[shard]), slices.Clone(live.holds[shard])
				cut.late[shard] = len(live.logs[shard]) - settled[shard]
			})
		}
		for len(exporter) > 0 {
			if actor := &actors[random.IntN(len(actors))]; random.IntN(6) == 0 {
				exporter[0]()
				exporter = exporter[1:]
			} else if len(*actor) > 0 {
				(*actor)[0]()
				*actor = (*actor)[1:]
			}
		}
		report, err := Verify(strings.NewReader(cut.export()), Options{PublicKey: publicOf(key)})
		if must(t, err); !report.Valid {
			t.Fatalf("seed %d: %v", seed, report.Problems)
		}
		partial += report.JobsDuringExport
	}
	if partial == 0 {
		t.Error("no cut fell within a job")
	}
}
