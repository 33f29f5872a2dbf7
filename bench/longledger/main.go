// Command longledger invents a long history for bench/audit. It writes the files
// "export", "earlier" and "answers" in a folder, with the code that a node uses.
package main

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"

	"ration/internal/apitypes"
	"ration/internal/audit"
	"ration/internal/audit/receipt"
	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
	"ration/internal/schema"
)

const (
	analysts    = 900
	loadVersion = analysts + 2
	runs        = 40
	// Every answerGap-th job has its answer in the file, and every reuseGap-th a reuse of it too.
	answerGap, reuseGap = 2, 20
	earlierPercent      = 90
	answerText          = `"columns":["n"],"rows":[[3]],"intervals":[[[1,5]]],"unit":"patient-day"`
)

var (
	jobs   = flag.Int("jobs", 11_000_000, "how many jobs were charged")
	shards = flag.Int("shards", 1, "how many shards the ledger has")
	folder = flag.String("out", ".", "the folder to write in")

	key    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	limit  = privacy.Cap{Rho: 1000 * privacy.One}
	loaded = day.Range{First: 0, Last: runs*day.RunDays - 1}
	cost   = privacy.One / 500_000
	noise  = receipt.AppendNoise(nil, []privacy.Noise{{Mechanism: "discrete_gaussian", Scale: 1000, Sensitivity: 1}})
	// spans are how many runs of days a job that spans shards may cover.
	spans = []int{2, 2, 2, 2, 2, 2, 4, 4, 4, 14}
)

func main() {
	flag.Parse()
	earlier, _ := exportOf(*jobs * earlierPercent / 100)
	export, places := exportOf(*jobs)
	err := errors.Join(
		save("earlier", func(w io.Writer) error { return earlier.Write(w, key) }),
		save("export", func(w io.Writer) error { return export.Write(w, key) }),
		save("answers", func(w io.Writer) error { return writeAnswers(w, places) }))
	if err != nil {
		log.Fatal(err)
	}
}

func save(name string, write func(io.Writer) error) error {
	file, err := os.Create(filepath.Join(*folder, name))
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	return errors.Join(write(out), out.Flush(), file.Close())
}

func nameOf(analyst uint32) string { return fmt.Sprint("analyst-", analyst) }

// invent returns a job's release, and its charge at its home. A third of jobs span runs of days.
func invent(job int) (receipt.Release, ledger.Charge) {
	random, span := rand.New(rand.NewPCG(uint64(job), 1)), 1
	if random.IntN(3) == 0 {
		span = spans[random.IntN(len(spans))]
	}
	first := day.Run(random.IntN(runs - span + 1))
	days := day.Range{First: first.Days().First, Last: (first + day.Run(span-1)).Days().Last}
	release := receipt.Release{
		AnswerSHA256: sha256.Sum256([]byte("{" + answerText + "}")), CatalogVersion: loadVersion, Cost: cost,
		DataVersion: loadVersion, Dataset: "visits", Days: days, Noise: noise,
		Nonce: fmt.Appendf(nil, "%0*d", ledger.NonceBytes, job),
	}
	charge := ledger.Charge{
		Millis: int64(job), Analyst: 1 + random.Uint32N(analysts), Days: days, Cost: cost,
		Home: uint32(ledger.Home(days, *shards)), Seal: release.Seal(),
		ID: fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64()),
	}
	if span > 1 && *shards > 1 {
		charge.Term, charge.Sequence = 1, uint64(job)
	}
	return release, charge
}

func partOn(shard int, charge ledger.Charge) ledger.Charge {
	if int(charge.Home) != shard {
		charge.Seal, charge.ID = nil, ""
	}
	return charge
}

func changes(yield func(apitypes.Change, error) bool) {
	version, isWanted := uint64(0), true
	add := func(change apitypes.Change) {
		version++
		change.Version = version
		isWanted = isWanted && yield(change, nil)
	}
	for analyst := range uint32(analysts) {
		add(apitypes.Change{Kind: "add_user", User: nameOf(analyst + 1)})
	}
	unit := schema.Unit{Column: "patient_id", RowsPerDay: 1}
	declared, err := json.Marshal(schema.Schema{Name: "visits", Cap: limit, Unit: unit})
	if err != nil {
		log.Fatal(err)
	}
	add(apitypes.Change{Kind: "create_dataset", Dataset: "visits", Schema: declared})
	add(apitypes.Change{Kind: "load", Dataset: "visits", From: &loaded.First, To: &loaded.Last})
}

// exportOf returns the ledger after so many jobs, and where each was charged.
func exportOf(jobs int) (*audit.Export, []receipt.Charge) {
	logs, chains := make([][]int, *shards), make([][sha256.Size]byte, *shards)
	places, spent := make([]receipt.Charge, jobs), [runs]privacy.Rho{}
	for job := range jobs {
		_, charge := invent(job)
		for _, shard := range ledger.ShardsOf(charge.Days, *shards) {
			logs[shard] = append(logs[shard], job)
			chains[shard] = ledger.Chain(chains[shard], partOn(shard, charge).Append(nil))
		}
		for run := charge.Days.First.Run(); run <= charge.Days.Last.Run(); run++ {
			spent[run] += charge.Cost
		}
		home := int(charge.Home)
		places[job] = receipt.Charge{Chain: bytes.Clone(chains[home][:]), Charges: uint64(len(logs[home])), Shard: home}
	}
	export := &audit.Export{Dataset: "visits", FirstKey: key.Public().(ed25519.PublicKey), Changes: changes}
	for index, charged := range logs {
		shard := audit.Shard{Settled: uint64(len(charged)), Charges: uint64(len(charged)), Chain: chains[index][:]}
		shard.Log = func(yield func(ledger.Charge, error) bool) {
			for _, job := range charged {
				_, charge := invent(job)
				if !yield(partOn(index, charge), nil) {
					return
				}
			}
		}
		for d := loaded.First; d <= loaded.Last; d++ {
			if d.Run().Shard(*shards) == index {
				block := budget.Block{Day: d, Cap: limit.Rho, Unlocked: limit.Rho, Spent: spent[d.Run()]}
				shard.Blocks = append(shard.Blocks, block)
			}
		}
		export.Shards = append(export.Shards, shard)
	}
	return export, places
}

// writeAnswers signs on every core.
func writeAnswers(w io.Writer, places []receipt.Charge) error {
	var signers sync.WaitGroup
	replies, cores := make(chan []byte, 1024), runtime.GOMAXPROCS(0)
	for core := range cores {
		signers.Go(func() {
			for job := core * answerGap; job < len(places); job += cores * answerGap {
				release, charge := invent(job)
				replies <- reply(charge.Analyst, charge.ID, release, &places[job])
				if job%reuseGap == 0 {
					replies <- reply(charge.Analyst, charge.ID+"-again", release, nil)
				}
			}
		})
	}
	go func() {
		signers.Wait()
		close(replies)
	}()
	for text := range replies {
		if _, err := w.Write(text); err != nil {
			return err
		}
	}
	return nil
}

func reply(analyst uint32, id string, release receipt.Release, place *receipt.Charge) []byte {
	charged := "0"
	if place != nil {
		charged = release.Cost.String()
	}
	text := fmt.Appendf(nil, `{"id":%q,"state":"answered",%s,"charged":%s,"receipt":`, id, answerText, charged)
	signed := receipt.Receipt{Analyst: nameOf(analyst), Charge: place, Job: id, Release: release, Request: []byte("{}")}
	return append(signed.AppendSigned(text, key), "}\n"...)
}
