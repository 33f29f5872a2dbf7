package query

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"ration/internal/bucket"
	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/slicing"
)

// A patientHistory takes one patient through random loads into a real bucket, with sliced jobs in between.
// It adds up what the patient loses, and what each day spends. With a mistake planted in it, the loss must be able to pass the spend.
type patientHistory struct {
	mistake string
	random  *rand.Rand
	jobs    map[string]historyJob // that have been planned, by any history
	state   *bucket.State
	files   *historyFiles
	// former is the bucket of the patient's other ID, if they have one. isMerged says that it has been merged into the first.
	former   *patientHistory
	isMerged bool

	counters           map[uint32]*slicing.Counters // by column
	base, forTime      float64                      // of each day, since every load and every job covers all days
	everKept           map[day.Day]bool
	lost, lostToTiming float64
	lostByBothIDs      float64
}

// A patient can have two of historyDays.
var (
	historyWard = wardWith(24, 2)
	historyDays = day.Range{First: searchDays.First, Last: searchDays.First + 2}
)

type historyFiles struct{ files sync.Map }

func (f *historyFiles) Read(name bucket.Name) ([]byte, error) {
	data, _ := f.files.Load(name)
	return data.([]byte), nil
}

func (f *historyFiles) Write(data []byte) (bucket.Name, error) {
	name := sha256.Sum256(data)
	f.files.Store(name, data)
	return name, nil
}

// load sends rows that have one code in every column, and mostly more of them than a day can keep.
func (h *patientHistory) load(table schema.Schema, kind bucket.Kind, code uint32) {
	var sent []bucket.DayRows
	for today := historyDays.First; today <= historyDays.Last; today++ {
		rows := bucket.DayRows{Day: today}
		rows.Codes = make([][]uint32, len(table.Columns))
		for key := range min(3, h.random.Uint64N(12)) {
			rows.Patients, rows.Keys = append(rows.Patients, 1), append(rows.Keys, 1+key+10*uint64(today))
			for i := range rows.Codes {
				rows.Codes[i] = append(rows.Codes[i], code)
			}
		}
		sent = append(sent, rows)
	}
	folds := kind.Folds()
	switch {
	case h.mistake == "a deleted row frees its place" && kind == bucket.Delete, h.mistake == "a corrected row keeps its counters" && kind == bucket.Correct:
		folds = false
	case h.mistake == "a late row displaces a kept one" && kind == bucket.Append:
		kind = bucket.ReplaceAll
	case h.mistake == "rows beyond a day's limit are read", h.mistake == "rows beyond a day's limit take time":
		table.Unit.RowsPerDay++
	case h.mistake == "rows beyond the limit on days are read":
		table.Unit.Burst++
	}
	header := bucket.ParcelHeader{Table: table.Position, Hashes: bucket.Range{Last: math.MaxUint64}, Days: historyDays}
	parcel := bucket.Parcel{Name: must(h.files.Write(must(bucket.EncodeParcel(&table, header, sent)))), Days: historyDays}
	h.state = must(h.state.Apply(bucket.Load{Table: &table, Days: historyDays, Source: h.random.Uint32N(5) / 4, Kind: kind, Parcels: []bucket.Parcel{parcel}}, h.files))

	for position := range table.Columns {
		if counters := h.counters[table.ColumnNumber(position)]; counters != nil && folds && (position == 0 || h.mistake != "a load folds only one column") {
			h.base += counters.Largest().At(historyDays.First).Float64()
			counters.Clear(historyDays)
		}
	}
}

func (h *patientHistory) erase() {
	if h.state = must(h.state.Erase([]*schema.Dataset{historyWard}, []uint64{1}, 0, h.files)); h.mistake == "an erasure forgets the patient" {
		h.state = bucket.Empty(bucket.Range{Last: math.MaxUint64})
	}
}

// merge moves the rows of the former ID to the first.
func (h *patientHistory) merge() {
	found, rows := must(h.former.state.LookUp(historyWard, bucket.Lookup{Leaving: []uint64{1}, ForMerge: true, MostBytes: 1 << 20}, h.files)), bucket.Transfer{}
	rows.Take(found.Rows, func(uint64) (uint64, bool) { return 1, true })
	ward := wardWith(24, 2)
	for _, table := range ward.Tables {
		switch h.mistake {
		case "a merge adds up both IDs' places":
			table.Unit.RowsPerDay *= 2
		case "a merge adds up both IDs' days":
			table.Unit.Burst *= 2
		}
	}
	parcel := bucket.Parcel{Name: must(h.files.Write(bucket.EncodeErasure(nil, rows, bucket.Range{Last: math.MaxUint64}, [32]byte{})))}
	load := bucket.Load{Days: historyDays, Kind: bucket.Erase, Rules: bucket.Merges, Parcels: []bucket.Parcel{parcel}, Revisions: []*schema.Dataset{ward}}
	if h.state, h.isMerged = must(h.state.Apply(load, h.files)), true; h.mistake != "a merged ID keeps its rows" {
		h.former.erase()
	}
}

// withFormerID returns a job's integers for both of the patient's IDs, given those for the first, and those for nobody.
func (h *patientHistory) withFormerID(job historyJob, first, without [][]float64) [][]float64 {
	both := job.integers(h.former.storedRows())
	for i := range both {
		for cell := range both[i] {
			both[i][cell] += first[i][cell] - without[i][cell]
		}
	}
	return both
}

func (h *patientHistory) storedRows() cohort.Memory {
	stored := make(cohort.Memory, len(historyWard.Tables))
	for position, table := range historyWard.Tables {
		for _, part := range must(h.state.Segments(position, historyDays)) {
			built, days := must(part.Build(h.files)), part.Days().Intersect(historyDays)
			for today := days.First; today <= days.Last; today++ {
				rows := must(built.Rows(today))
				for at := range rows.Patients {
					row := cohort.Row{Day: today}
					for i, c := range table.Columns {
						row.Codes = append(row.Codes, (rows.Values[i][at]+c.Size())%(c.Size()+1))
					}
					stored[position], h.everKept[today] = append(stored[position], row), true
				}
			}
		}
	}
	return stored
}

type historyJob struct {
	*Plan
	integers func(cohort.Memory) [][]float64
	jitters  float64
}

// jittersMoved returns how far a full day of a patient moves a job's time, in jitters. The parts' delays are independent.
func jittersMoved(job *Plan, dataset *schema.Dataset) (jitters float64) {
	for _, part := range job.Parts() {
		shift := part.Scan.Shift(part.table)
		if part.Program != nil {
			shift = must(cohort.Check(dataset.Tables, part.Program)).Shift(dataset.Unit.MostDays(part.Days.Len()))
		}
		jitters = math.Hypot(jitters, float64(shift)/float64(part.Scan.Jitter))
	}
	return jitters
}

func (h *patientHistory) job(sql string, limits Limits) historyJob {
	name := fmt.Sprint(sql, limits)
	if _, planned := h.jobs[name]; !planned {
		plan := must(Prepare(must(Parse(sql)).Within(limits), historyWard, historyDays, privacy.Ask{Rho: "0.001"}))
		h.jobs[name] = historyJob{plan, noisedIntegers(plan, historyWard), jittersMoved(plan, historyWard)}
	}
	return h.jobs[name]
}

func (h *patientHistory) ask(job historyJob, stored cohort.Memory) {
	with, without := job.integers(stored), job.integers(make(cohort.Memory, len(stored)))
	if h.mistake == "a job's limits are for each segment" { // and a segment ends with the first day
		with = job.integers(withoutRows(stored, func(row cohort.Row) bool { return row.Day == historyDays.First }))
		for cell, more := range job.integers(withoutRows(stored, func(row cohort.Row) bool { return row.Day != historyDays.First }))[0] {
			with[0][cell] += more
		}
	}
	if h.former != nil {
		both := h.withFormerID(job, with, without)
		if h.lostByBothIDs += lossBetween(job.Noises, historyWard.Cap.Order, both, without); h.isMerged { // from then on, the person loses as one patient does
			with = both
		}
	}
	h.lost += lossBetween(job.Noises, historyWard.Cap.Order, with, without)

	rows, places := 0, 0
	for _, read := range job.Reads() {
		rows += len(withoutRows(stored, func(row cohort.Row) bool { return !read.Days.Contains(row.Day) })[read.Table])
		places += historyWard.Tables[read.Table].Unit.RowsPerDay
	}
	moved := job.jitters * float64(rows) / float64(places)
	h.lostToTiming += moved * moved / 2

	sliced := job.Sliced()
	if column := job.Slice.Column(); job.Slice != "" {
		if h.counters[column] == nil {
			h.counters[column] = &slicing.Counters{}
		}
		h.counters[column].Add(job.Slice, job.Days, sliced.Cost)
	}
	h.base += (job.Cost - job.TimeCost - sliced.Cost).Float64()
	h.forTime += job.TimeCost.Float64()
}

// spentOnNoise returns a day's spend, without the part for time.
func (h *patientHistory) spentOnNoise() float64 {
	byTable := make([]float64, len(historyWard.Tables))
	for column, counters := range h.counters {
		table, _ := historyWard.ColumnByNumber(column)
		byTable[table.Position] += counters.Largest().At(historyDays.First).Float64()
	}
	if h.mistake == "only the largest table counts" {
		return h.base + slices.Max(byTable)
	}
	return h.base + byTable[0] + byTable[1] + byTable[2]
}

var historyQueries = []string{
	"SELECT COUNT(*) FROM $table WHERE $test",
	"SELECT day, COUNT(*) FROM $table WHERE $test GROUP BY 1",
	"SELECT day, COUNT(*) FROM $table WHERE $test GROUP BY ROLLUP (day)",
	"SELECT code, COUNT(DISTINCT patient_id) FROM $table WHERE $test GROUP BY 1",
	"SELECT day, COUNT(*) FROM $table WHERE $test AND patient_id NOT IN (SELECT patient_id FROM labs) GROUP BY 1",
	"SELECT COUNT(DISTINCT patient_id) FROM visits WHERE patient_id IN (SELECT patient_id FROM $table WHERE $test)",
}

// runHistory returns what the patient loses to noise and to timing, each as a part of what their kept days have spent on that.
func runHistory(seed uint64, mistake string, jobs map[string]historyJob) (toNoise, toTiming float64) {
	return newPatientHistory(seed, mistake, jobs).run()
}

func newPatientHistory(seed uint64, mistake string, jobs map[string]historyJob) *patientHistory {
	return &patientHistory{
		mistake: mistake, random: rand.New(rand.NewPCG(seed, 1)), jobs: jobs, state: bucket.Empty(bucket.Range{Last: math.MaxUint64}), files: new(historyFiles),
		counters: map[uint32]*slicing.Counters{}, everKept: map[day.Day]bool{},
	}
}

func (h *patientHistory) run() (toNoise, toTiming float64) {
	r := h.random
	// One query is asked of each value in turn, since that spends no more than one job does.
	sql, limits, tables := historyQueries[r.IntN(len(historyQueries))], Limits{Days: r.IntN(4) / 3}, historyWard.Tables[r.IntN(2):2]
	position := r.IntN(2)
	for round := range 2 + r.Uint32N(3) {
		for _, table := range tables {
			h.load(*table, bucket.Kind(r.IntN(int(bucket.Adopt))), round%3)
			if h.load(*table, bucket.Append, round%3); h.former != nil && !h.isMerged {
				h.former.load(*table, bucket.Append, round%3)
			}
		}
		if h.former != nil && !h.isMerged && r.IntN(2) == 0 {
			h.merge()
		}
		stored := h.storedRows()
		for _, table := range tables {
			c := &table.Columns[position]
			test := fmt.Sprintf("%s = '%s'", c.Name, c.AppendText(nil, round%3))
			h.ask(h.job(strings.NewReplacer("$table", table.Name, "$test", test).Replace(sql), limits), stored)
		}
		if r.IntN(12) == 0 {
			h.erase()
		}
	}
	days := float64(min(len(h.everKept), historyWard.Unit.MostDays(historyDays.Len()))) + 1e-300
	return h.lost / (days * h.spentOnNoise()), h.lostToTiming / (days * h.forTime)
}

const patientHistories = 200

func TestAWholeHistoryOfLoadsAndJobsLosesNoMoreThanItsDaysSpend(t *testing.T) {
	t.Parallel()
	jobs, mostToNoise, mostToTiming := map[string]historyJob{}, 0.0, 0.0
	for seed := range uint64(patientHistories) {
		toNoise, toTiming := runHistory(seed, "", jobs)
		if mostToNoise, mostToTiming = max(mostToNoise, toNoise), max(mostToTiming, toTiming); max(toNoise, toTiming) > 1 {
			t.Errorf("seed %d: the patient loses %g of the spend on noise, and %g of that on time", seed, toNoise, toTiming)
		}
	}
	if min(mostToNoise, mostToTiming) < 0.99 {
		t.Errorf("the histories are too mild: they lose at most %g and %g of the spend", mostToNoise, mostToTiming)
	}
}

func TestPlantedMistakesInAHistoryAreCaught(t *testing.T) {
	t.Parallel()
	jobs := map[string]historyJob{}
	for _, mistake := range []string{
		"a deleted row frees its place", "a corrected row keeps its counters", "a late row displaces a kept one", "a load folds only one column",
		"an erasure forgets the patient", "rows beyond a day's limit are read", "rows beyond a day's limit take time", "rows beyond the limit on days are read",
		"a job's limits are for each segment", "only the largest table counts",
	} {
		caught := false
		for seed := uint64(0); seed < 5*patientHistories && !caught; seed++ {
			lost, toTiming := runHistory(seed, mistake, jobs)
			if strings.HasSuffix(mistake, "time") {
				lost = toTiming
			}
			caught = lost > justOverOne
		}
		if !caught {
			t.Errorf("no history shows the mistake that %s", mistake)
		}
	}
}

// runMergedHistory returns what the kept ID loses as a part of its days' spend, and what the person loses as a part of both IDs' days' spend.
func runMergedHistory(seed uint64, mistake string, jobs map[string]historyJob) (byKeptID, byBothIDs float64) {
	h := newPatientHistory(seed, mistake, jobs)
	h.former = newPatientHistory(^seed, "", jobs)
	h.former.files = h.files
	byKeptID, _ = h.run()
	return byKeptID, h.lostByBothIDs / ((float64(len(h.everKept)+len(h.former.everKept)) + 1e-300) * h.spentOnNoise())
}

func TestAMergedPersonLosesNoMoreThanTwoIDsDidAndThenAsOnePatient(t *testing.T) {
	t.Parallel()
	jobs, mostByKeptID, mostByBoth := map[string]historyJob{}, 0.0, 0.0
	for seed := range uint64(patientHistories) {
		byKeptID, byBoth := runMergedHistory(seed, "", jobs)
		if mostByKeptID, mostByBoth = max(mostByKeptID, byKeptID), max(mostByBoth, byBoth); byKeptID > 1 || byBoth > 2 {
			t.Errorf("seed %d: the kept ID loses %g of its days' spend, and the person %g of both IDs'", seed, byKeptID, byBoth)
		}
	}
	if mostByKeptID < 0.99 || mostByBoth < 1 {
		t.Errorf("the histories are too mild: they lose at most %g and %g of the spend", mostByKeptID, mostByBoth)
	}
	for _, mistake := range []string{"a merge adds up both IDs' places", "a merge adds up both IDs' days", "a merged ID keeps its rows"} {
		lost := 0.0
		for seed := uint64(0); seed < 5*patientHistories && lost <= justOverOne; seed++ {
			lost, _ = runMergedHistory(seed, mistake, jobs)
		}
		if lost <= justOverOne {
			t.Errorf("no history shows the mistake that %s", mistake)
		}
	}
}
