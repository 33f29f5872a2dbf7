package audit

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/audit/receipt"
	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/privacy"
	"ration/internal/schema"
)

const (
	shardCount  = 3
	loadVersion = 4
)

var (
	key       = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	strangers = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{2}, ed25519.SeedSize))
	measures  = []privacy.Sensitivity{{L1: 1, L2: 1}, {L1: 110, L2: 55}}
	// loaded has two runs on each shard, on either side of 1970-01-01.
	loaded = day.Range{First: -3 * day.RunDays, Last: 3*day.RunDays - 1}
)

// weekOn returns days that only one shard meters.
func weekOn(shard day.Run) day.Range {
	return day.Range{First: shard.Days().First, Last: shard.Days().First + 6}
}

// books stands in for a cluster. Whatever a test does to its logs, export
// writes chains, totals and a signature to match, as a forger with the key would.
type books struct {
	analyst struct {
		id   uint32
		name string
	}
	t          testing.TB
	key        ed25519.PrivateKey
	firstKey   ed25519.PublicKey // nil until a rotation
	dataset    string
	limit      privacy.Cap
	unit       schema.Unit
	measures   []privacy.Sensitivity
	changes    []apitypes.Change
	logs       [shardCount][]ledger.Charge
	chains     [shardCount][sha256.Size]byte // as receipts quoted them
	holds      [shardCount][]ledger.Charge
	late       [shardCount]int // charges at the end of each log that came during the export
	sequence   uint64
	kept       [shardCount][]uint64    // the length of each log at each restore
	writtenOff [shardCount]privacy.Rho // on each of a shard's days
	request    string                  // that receipts show
	project    uint64                  // that charges name
	answers    []string
}

func newBooks(t testing.TB, limit privacy.Cap) *books {
	b := &books{t: t, key: key, dataset: "visits", request: requestText, measures: measures, unit: schema.Unit{Column: "patient_id", RowsPerDay: 1}, changes: []apitypes.Change{
		{Version: 1, Kind: "found", User: "admin"},
		{Version: 2, Kind: "add_user", User: "ada"},
		{Version: 3, Kind: "create_dataset", Dataset: "visits"},
		{Version: loadVersion, Kind: "load", Dataset: "visits", From: &loaded.First, To: &loaded.Last},
		{Version: 5, Kind: "revoke_tokens", User: "ada"},
	}}
	b.analyst.id, b.analyst.name = 2, "ada"
	b.setCap(limit)
	return b
}

func epsilonCap(t testing.TB) privacy.Cap {
	limit, err := privacy.EpsilonCap(10, 1e-7)
	must(t, err)
	return limit
}

// usualBooks has jobs of each width and kind of noise, and then a reused answer.
func usualBooks(t testing.TB) *books {
	b := newBooks(t, epsilonCap(t))
	format1 := b.release(weekOn(0), privacy.Ask{Rho: "0.000001"})
	format1.Nonce = nil
	b.reply("narrow", format1, b.charge("narrow", format1))
	wide := b.answer("wide \"é\"", loaded, privacy.Ask{Rho: "0.1"})
	b.answer("laplace", day.Range{First: 20, Last: 40}, privacy.Ask{Epsilon: "0.3"})
	format2 := b.release(weekOn(1), privacy.Ask{Error: "2500"})
	format2.Plan = nil
	b.reply("middle", format2, b.charge("middle", format2))
	b.answer("last", weekOn(2), privacy.Ask{Rho: "0.2"})
	b.reply("again", wide, nil)
	return b
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (b *books) setCap(limit privacy.Cap) {
	declared, err := json.Marshal(schema.Schema{Name: "visits", Cap: limit, Unit: b.unit})
	must(b.t, err)
	b.limit, b.changes[2].Schema = limit, declared
}

// protectPatients makes the cap a patient's, and prices later jobs for it.
func (b *books) protectPatients() {
	b.unit.DaysPerYear, b.unit.Burst, b.measures = 24, 6, slices.Clone(measures)
	b.measures[0].Days, b.measures[1].Days = 1, 14
	b.setCap(b.limit)
}

func (b *books) dayCap() privacy.Rho { return (&schema.Schema{Cap: b.limit, Unit: b.unit}).DayCap() }

const requestText = `{"rho":0.000001,"sql":"SELECT 1 < 2"}`

const answerText = `"columns":["sex","n"],"rows":[["F<\u000a😀",3],["M",-0.000001]],"intervals":[[null,[1,5.25]],[null,[null,1000000000000000000000]]],"partial":[1],"unit":"patient-day"`

func (b *books) release(days day.Range, ask privacy.Ask) receipt.Release {
	cost, noises, err := privacy.Calibrate(b.limit, ask, b.measures, privacy.TimePrice{})
	must(b.t, err)
	return receipt.Release{
		AnswerSHA256: sha256.Sum256([]byte("{" + answerText + "}")), Cost: cost, DataVersion: loadVersion,
		CatalogVersion: uint64(len(b.changes)),
		Dataset:        b.dataset, Days: days, Noise: receipt.AppendNoise(nil, noises), Nonce: []byte(rand.Text()[:ledger.NonceBytes]),
		Plan: []byte("the plan's hash."), RequestSHA256: sha256.Sum256([]byte(b.request)),
	}
}

func (b *books) answer(id string, days day.Range, ask privacy.Ask) receipt.Release {
	release := b.release(days, ask)
	b.reply(id, release, b.charge(id, release))
	return release
}

func (b *books) charge(id string, release receipt.Release) *receipt.Charge {
	home, shards := ledger.Home(release.Days, shardCount), ledger.ShardsOf(terms{days: release.Days, wide: release.Wide}.paying(), shardCount)
	part := ledger.Charge{Millis: 1.8e12, Analyst: b.analyst.id, Days: release.Days, Cost: release.Cost, Wide: release.Wide, Home: uint32(home), Project: b.project}
	if part.Sliced = release.Sliced; part.Sliced.Slice != "" {
		part.Sliced.Version = release.CatalogVersion
	}
	if len(shards) > 1 {
		b.sequence++
		part.Term, part.Sequence = 1, ledger.NumbersAfter(len(b.kept[home]))+b.sequence
	}
	for _, shard := range shards {
		charge := part
		if shard == home {
			charge.Seal, charge.ID = release.Seal(), id
		}
		if mark := ledger.AnswerMark(release.Nonce, release.AnswerSHA256[:]); shard == home && release.Nonce != nil && release.Plan != nil {
			charge.Mark = mark[:]
		}
		b.logs[shard], b.chains[shard] = append(b.logs[shard], charge), ledger.Chain(b.chains[shard], charge.Exported().Append(nil))
	}
	return &receipt.Charge{Chain: slices.Clone(b.chains[home][:]), Charges: uint64(len(b.logs[home])), Shard: home}
}

func (b *books) reply(id string, release receipt.Release, charge *receipt.Charge) {
	charged := release.Cost.String()
	if charge == nil {
		charged = `0,"reused":true`
	}
	text := fmt.Appendf(nil, `{"id":%q,"state":"answered","from":"%s","to":"%s",%s,"charged":%s,"receipt":`, id, release.Days.First, release.Days.Last, answerText, charged)
	signed := receipt.Receipt{Analyst: b.analyst.name, Charge: charge, Job: id, Release: release, Request: []byte(b.request)}
	b.answers = append(b.answers, string(signed.AppendSigned(text, b.key))+"}")
}

func (b *books) build() *Export {
	export := &Export{Dataset: b.dataset, FirstKey: b.firstKey, HasShare: b.unit.PatientShare > 0}
	export.Changes = func(yield func(apitypes.Change, error) bool) {
		for i := 0; i < len(b.changes) && yield(b.changes[i], nil); i++ {
		}
	}
	if b.firstKey == nil {
		export.FirstKey = publicOf(b.key)
	}
	for index, log := range b.logs {
		var chain [sha256.Size]byte
		for _, charge := range log {
			chain = ledger.Chain(chain, charge.Exported().Append(nil))
		}
		shard := Shard{Settled: uint64(len(log) - b.late[index]), Charges: uint64(len(log)), Chain: chain[:], Holds: b.holds[index], Restores: b.kept[index]}
		shard.Log = func(yield func(ledger.Charge, error) bool) {
			for i := 0; i < len(log) && yield(log[i], nil); i++ {
			}
		}
		for d := b.listedDays().First; d <= b.listedDays().Last; d++ {
			if d.Run().Shard(shardCount) == index {
				block, start := budget.Block{Day: d, Cap: b.dayCap(), Unlocked: b.dayCap(), WrittenOff: b.writtenOff[index]}, uint64(0)
				for _, end := range shard.Restores {
					block.Spent, start = block.Spent+b.spend(d, log[start:end]), end
				}
				block.Spent += block.WrittenOff + b.spend(d, log[start:])
				block.Held = b.spend(d, log[start:], shard.Holds) - b.spend(d, log[start:])
				for _, charge := range log {
					block.Wide += min(charge.Wide.Cost, charge.Claim().CostOn(d))
				}
				if loaded.Contains(d) || block.Spent+block.Held > 0 {
					shard.Blocks = append(shard.Blocks, block)
				}
			}
		}
		export.Shards = append(export.Shards, shard)
	}
	return export
}

// spend works a day's spend out the plain way, for columns of under 16 values.
func (b *books) spend(d day.Day, logs ...[]ledger.Charge) (total privacy.Rho) {
	counters := map[[2]int][16]privacy.Rho{}
	for _, log := range logs {
		for i := range log {
			charge := &log[i]
			if !charge.Days.Contains(d) {
				total += charge.Claim().CostOn(d)
				continue
			}
			if total += charge.Cost; charge.Sliced.Slice == "" || charge.OnBase {
				continue
			}
			key := [2]int{int(charge.Sliced.Slice.Column())}
			for _, change := range b.changes[:charge.Sliced.Version] {
				if change.FoldsAll || change.Kind == "load" && *change.From <= d && d <= *change.To {
					key[1]++
				}
			}
			column := counters[key]
			for _, r := range charge.Sliced.Slice.Ranges() {
				for value := r.First; value <= r.Last; value++ {
					column[value] += charge.Sliced.Cost
				}
			}
			total, counters[key] = total-charge.Sliced.Cost, column
		}
	}
	for _, column := range counters {
		total += slices.Max(column[:])
	}
	return total
}

func (b *books) export() string {
	var text strings.Builder
	must(b.t, b.build().Write(&text, b.key))
	return text.String()
}

// evidence is what an auditor has. All but the export may be empty.
type evidence struct {
	export, earlier      string
	answers, moreAnswers []string // two files
	key                  ed25519.PublicKey
	strict               bool
	untied               bool // or else an export that has no other evidence comes with the usual key
	usualDays            bool // leaves the choice of a patient's days to the verifier
}

// verifyBoth requires both verifiers to find these codes, among others, or no
// problem at all if there are none. It returns the Go verifier's report.
func verifyBoth(t *testing.T, e evidence, codes ...string) *Report {
	t.Helper()
	if e.key == nil && e.earlier == "" && e.answers == nil && !e.untied {
		e.key = publicOf(key)
	}
	folder, options := t.TempDir(), Options{PublicKey: e.key, PatientDays: []int{1, 7}}
	arguments := []string{"../../verifier/verify.py", "--json", "--patient-days=1,7"}
	if e.usualDays {
		options.PatientDays, arguments = nil, arguments[:2]
	}
	if e.strict {
		options.Strict, arguments = true, append(arguments, "--strict")
	}
	give := func(flag, text string) io.Reader {
		path := filepath.Join(folder, fmt.Sprint(len(arguments)))
		must(t, os.WriteFile(path, []byte(text), 0o600))
		arguments = append(arguments, flag+path)
		return strings.NewReader(text)
	}
	files := slices.DeleteFunc([][]string{e.answers, e.moreAnswers}, func(lines []string) bool { return lines == nil })
	for i, lines := range files {
		options.Answers = append(options.Answers, AnswerFile{fmt.Sprint("file ", i+1), give("--answers=", strings.Join(lines, "\n"))})
	}
	if e.earlier != "" {
		options.Earlier = give("--earlier=", e.earlier)
	}
	if e.key != nil {
		arguments = append(arguments, "--key="+hex.EncodeToString(e.key))
	}
	report, err := Verify(give("", e.export), options)
	must(t, err)
	expect := func(t *testing.T, report *Report) {
		t.Helper()
		if report.Valid != (len(codes) == 0) || slices.ContainsFunc(codes, func(code string) bool { return report.ProblemCounts[code] == 0 }) {
			t.Fatalf("want %q, got %q: %q", codes, slices.Sorted(maps.Keys(report.ProblemCounts)), report.Problems)
		}
	}
	expect(t, report)

	// A history that is too long for memory takes another path, and must get the same report.
	options.sortLimits = tinySortLimits
	for i, lines := range files {
		options.Answers[i].Reader = strings.NewReader(strings.Join(lines, "\n"))
	}
	if e.earlier != "" {
		options.Earlier = strings.NewReader(e.earlier)
	}
	spilled, err := Verify(strings.NewReader(e.export), options)
	if err != nil || !reflect.DeepEqual(spilled, report) {
		t.Errorf("with temporary files, got %+v, %v", spilled, err)
	}

	t.Run("python", func(t *testing.T) {
		if _, err := exec.LookPath("python3"); err != nil {
			t.Skip(err)
		}
		command := exec.Command("python3", arguments...)
		command.Stderr, command.Env = t.Output(), append(os.Environ(), "PYTHON_CPU_COUNT=2")
		output, err := command.Output()
		if (err == nil) != (len(codes) == 0) {
			t.Errorf("it ended with %v", err)
		}
		second := new(Report)
		must(t, json.Unmarshal(rhoAsText.ReplaceAll(output, []byte(`"$1": $2`)), second))
		expect(t, second)
		if second.Valid {
			compareReports(t, report, second)
		}
		sameSpend := func(a, b Block) bool {
			return a.Day == b.Day && a.Spent == b.Spent && a.Lost == b.Lost && a.WrittenOff == b.WrittenOff
		}
		if report.LostJobs != second.LostJobs || report.ForgottenJobs != second.ForgottenJobs || !slices.EqualFunc(report.Blocks, second.Blocks, sameSpend) {
			t.Errorf("the verifiers differ on the spend:\n%+v\n%+v", report, second)
		}
	})
	return report
}

var rhoAsText = regexp.MustCompile(`"(spent|lost|written_off|rho|day_cap|reserve|most_spent)": "([0-9.]+)"`)

func compareReports(t *testing.T, first, second *Report) {
	nearly := func(a, b float64) bool { return math.Abs(a-b) <= 1e-9*a }
	near := func(a, b Guarantee) bool { return a.Delta == b.Delta && nearly(a.Epsilon, b.Epsilon) }
	same := first.Unit == second.Unit && first.Jobs == second.Jobs && first.JobsOfUnseenHomes == second.JobsOfUnseenHomes &&
		len(first.NotSeen) == len(second.NotSeen) && slices.Equal(first.SharedIDs, second.SharedIDs) &&
		fmt.Sprint(first.Projects) == fmt.Sprint(second.Projects) && reflect.DeepEqual(first.Answers, second.Answers) && slices.Equal(first.LaterKeys, second.LaterKeys) &&
		slices.EqualFunc(first.Blocks, second.Blocks, func(a, b Block) bool { return near(a.Guarantee, b.Guarantee) }) &&
		slices.EqualFunc(first.Patients, second.Patients, func(a, b Patient) bool {
			return a.Days == b.Days && a.Years == b.Years && near(a.Guarantee, b.Guarantee) && nearly(a.EpsilonAtCap, b.EpsilonAtCap) &&
				nearly(a.EpsilonChanged, b.EpsilonChanged) && nearly(a.EpsilonChangedAtCap, b.EpsilonChangedAtCap)
		})
	if !same {
		t.Errorf("the verifiers differ:\n%+v\n%+v", first, second)
	}
}
