package state

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/kv"
	"ration/internal/ledger/internal/pb"
	"ration/internal/tally"
)

func answeredRecord(number int, millis int64) *pb.Record {
	hash := sha256.Sum256(fmt.Append(nil, number))
	return &pb.Record{
		Job:  &pb.Job{Id: fmt.Sprint(number), Claim: &pb.Claim{Analyst: 1}, Request: make([]byte, 200)},
		Draw: &pb.Draw{ChargedMillis: millis, AnswerSha256: hash[:], AnswerStripe: uint32(number % 257)},
	}
}

// listedKeys reads the list as a checker does, and requires each period's keys to have its tally.
func listedKeys(t *testing.T, s *Shard, within tally.Period) map[tally.Key]bool {
	read := &pb.ReadAnswers{Level: uint32(within.Level), Period: within.Number}
	listed := s.ListAnswers(read)
	for listed.Incomplete {
		listed = s.ListAnswers(read)
	}
	all := map[tally.Key]bool{}
	for _, each := range listed.Tallies {
		var sum tally.Tally
		read := &pb.ReadAnswers{Level: read.Level - 1, Period: each.Period, Keys: true}
		for more := true; more; more = read.Start != nil {
			page := s.ListAnswers(read)
			for key := range slices.Chunk(page.Keys, tally.KeyBytes) {
				if !all[tally.Key(key)] {
					all[tally.Key(key)], sum = true, sum.Plus(tally.Key(key).Tally())
				}
			}
			read.Start = page.Next
		}
		if sum != (tally.Tally{Count: each.Count, Sum: each.Sum}) {
			t.Fatalf("the keys of %v add up to %v", each, sum)
		}
	}
	return all
}

// Records come in format 2, from a release that keeps no list, and from this one, between savepoints and restarts.
func TestTheListHasEachStoredAnswerOnce(t *testing.T) {
	for seed := range uint64(5) {
		random, store, want := rand.New(rand.NewPCG(seed, 0)), kv.Memory{}, map[tally.Key]bool{}
		var last tally.Key
		for run := range 6 {
			s := Open(0, 1, store, func([]byte) {})
			s.format = FormatV3
			if run == 0 {
				s.format = FormatV2
			}
			keepsNoList := run > 0 && random.IntN(3) == 0
			if keepsNoList {
				s.answers = openAnswerList(openRecords(kv.Memory{}, func([]byte) {}))
			}
			for range 1 + random.IntN(3000) {
				record := answeredRecord(random.IntN(2000), 1<<40+random.Int64N(3)<<(6*random.IntN(7)))
				record.Job.Id = fmt.Sprint(random.Int()) // so some jobs share their answer's key
				if s.setFinal(record); !keepsNoList && random.IntN(1000) == 0 {
					s.Savepoint()
				}
				last, _ = answerOf(record)
				want[last] = true
			}
			s.setFinal(&pb.Record{Job: answeredRecord(run, 0).Job, State: pb.State_STATE_REUSED})
			if keepsNoList {
				s.records.archive.Savepoint()
				continue
			}
			if random.IntN(2) == 0 && !maps.Equal(listedKeys(t, s, tally.AllTime), want) {
				t.Fatalf("seed %d: the list is wrong in run %d", seed, run)
			}
			s.Savepoint()
		}
		s := Open(0, 1, store, func([]byte) {})
		for level := tally.Levels; level > 0; level-- {
			within := tally.PeriodOf(level, last.Millis())
			maps.DeleteFunc(want, func(key tally.Key, _ bool) bool { return tally.PeriodOf(level, key.Millis()) != within })
			if got := listedKeys(t, s, within); !maps.Equal(got, want) {
				t.Fatalf("seed %d: %v lists %d of %d answers", seed, within, len(got), len(want))
			}
		}
	}
}

var unlistedAnswers = flag.Int("answers", 200_000, "how many answers BenchmarkListingOldAnswers has")

// BenchmarkListingOldAnswers measures a leader's first reading of the records that 0.3.0 wrote.
func BenchmarkListingOldAnswers(b *testing.B) {
	store := kv.Memory{}
	records := openRecords(store, func([]byte) {})
	for number := range *unlistedAnswers {
		records.setFinal(answeredRecord(number, 1<<40+int64(number)))
	}
	records.archive.Savepoint()
	for b.Loop() {
		for list := openAnswerList(records); !list.complete; {
			list.catchUp()
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N**unlistedAnswers), "ns/answer")
}
