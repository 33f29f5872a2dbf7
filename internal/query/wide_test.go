//go:build unix

package query

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"ration/internal/budget"
	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
)

func withShare(dataset *schema.Dataset, share float64) *schema.Dataset {
	return varied(dataset, true, func(u *schema.Unit) { u.PatientShare = share })
}

var (
	// denseWard keeps 104 days a year, and gives half of each to wide charges.
	denseWard     = varied(ward, true, func(u *schema.Unit) { u.DaysPerYear, u.Burst, u.PatientShare = 104, 8, 0.5 })
	wardTriennium = day.Range{First: wardDays.Last - 1095, Last: wardDays.Last}
)

func TestAJobGoesWideWhereThatTakesFarLess(t *testing.T) {
	t.Parallel()
	const byCode = "SELECT code, COUNT(DISTINCT patient_id) FROM labs GROUP BY 1"
	week := day.Range{First: wardDays.First, Last: wardDays.First + 6}
	for _, c := range []struct {
		sql  string
		days day.Range
		// times is u, the most times that a patient can lose the daily price. It is 0 if the job should not go wide.
		times  float64
		sliced bool
	}{
		{sql: plainPatients, days: wardTriennium, times: 1},
		{sql: plainPatients, days: week},
		{sql: plainPatients + " WHERE code = 'a'", days: wardTriennium, times: 1},
		{sql: cohortPatients, days: wardTriennium, times: 1},
		{sql: "SELECT COUNT(DISTINCT patient_id) FROM visits WHERE amount = 3 AND patient_id IN (SELECT patient_id FROM labs)", days: wardDays, sliced: true},
		{sql: "SELECT code, COUNT(DISTINCT patient_id) FROM drugs WHERE code <> 'x' GROUP BY 1", days: wardTriennium, times: 2},
		{sql: byCode, days: wardTriennium, times: 4.0 / 3},
		{sql: "SELECT EXTRACT(year FROM day), COUNT(DISTINCT patient_id) FROM labs GROUP BY 1", days: wardTriennium, times: 4},
		{sql: "SELECT date_trunc('month', day), COUNT(DISTINCT patient_id) FROM labs GROUP BY 1", days: wardTriennium},
		{sql: "SELECT AVG(n) FROM (SELECT LEAST(COUNT(*), 9) AS n FROM visits GROUP BY patient_id) p", days: wardTriennium, times: 1},
		{sql: plainPatients + " UNION ALL " + cohortPatients, days: wardTriennium, times: 1},
		{sql: "SELECT COUNT(*) FROM visits", days: wardTriennium},
		{sql: visitsOfCohort, days: wardTriennium},
	} {
		for _, ask := range []privacy.Ask{{Rho: "0.0002"}, {Epsilon: "0.002"}} {
			for _, lanes := range []Lanes{nil, lanesThatSay(1000, nil)} {
				statement := must(Parse(c.sql)).On(lanes)
				plan, daily := must(Prepare(statement, denseWard, c.days, ask)), must(Prepare(statement.Daily().Unsliced(), denseWard, c.days, ask))
				if isWide := plan.Wide.Cost > 0; isWide != (c.times > 0) || c.sliced != (plan.Slice != "") || daily.Wide.Cost > 0 {
					t.Errorf("%s on %v has the wide charge %v and the slice %q", c.sql, c.days, plan.Wide, plan.Slice)
					continue
				} else if !isWide {
					continue
				}
				want := c.times * (daily.Cost - daily.TimeCost).Float64() / 104
				if math.Abs(plan.Wide.Cost.Float64()/want-1) > 0.001 || plan.Wide.Days != schema.WideDays(c.days, false) || plan.Cost != plan.Wide.Cost+plan.TimeCost {
					t.Errorf("%s with %+v costs %v, with the wide charge %v; want %g", c.sql, ask, plan.Cost, plan.Wide, want)
				}
				if !slices.Equal(plan.Noises, daily.Noises) || plan.DailyCost != daily.Cost || plan.Fingerprint != daily.Fingerprint {
					t.Errorf("%s has the noise %v, and %v at the daily price", c.sql, plan.Noises, daily.Noises)
				}
				if program := must(plan.Parts()[0].ProgramToRun()); program != nil && program.Scan.Jitter != plan.Parts()[0].Scan.Jitter {
					t.Errorf("%s runs with the jitter of the daily price", c.sql)
				}
				charged := must(PrepareCharged(must(Parse(c.sql)), denseWard, chargeFor(plan)))
				if !slices.EqualFunc(charged.Parts(), plan.Parts(), func(a, b *Plan) bool { return a.Scan.Jitter == b.Scan.Jitter }) || charged.DailyCost != plan.DailyCost {
					t.Errorf("%s has other terms once it is charged", c.sql)
				}
			}
		}
	}
}

func TestASchemaWithNoPatientShareHasNoWideCharge(t *testing.T) {
	t.Parallel()
	if plan := must(Prepare(must(Parse(plainPatients)), withShare(denseWard, 0), wardTriennium, privacy.Ask{Error: "100"})); plan.Wide.Cost > 0 || plan.Terms() != nil {
		t.Errorf("the job has the wide charge %v", plan.Wide)
	}
}

func TestTimeTakesLittleOfAWideJobAndLosesNoMore(t *testing.T) {
	t.Parallel()
	for _, lanes := range []Lanes{nil, lanesThatSay(1000, nil)} {
		plan := must(Prepare(must(Parse(plainPatients)).On(lanes), denseWard, wardTriennium, privacy.Ask{Error: "100"}))
		forTime, forNoise := plan.TimeCost.Float64()*float64(plan.Days.Len()), plan.Wide.Cost.Float64()*float64(plan.Wide.Days.Len())
		if forTime > 0.02*forNoise {
			t.Errorf("time takes %g, beside %g for the noise", forTime, forNoise)
		}
		moved, days := jittersMoved(plan, denseWard), float64(denseWard.Unit.MostDays(plan.Days.Len()))
		if lanes != nil {
			moved, days = 4*0.007/512*3*privacy.NominalGates/float64(plan.Scan.Jitter), 1
		}
		if lost := days * moved * moved / 2 / (usableShare * plan.TimeCost.Float64()); lost > 1+1e-5 || lost < 0.98 {
			t.Errorf("a day loses %g of what it pays for time", lost)
		}
	}
}

func TestAWideChargeCoversNoPlanThatLosesMore(t *testing.T) {
	t.Parallel()
	const byYear = "SELECT EXTRACT(year FROM day), COUNT(DISTINCT patient_id) FROM visits GROUP BY 1"
	plan := must(Prepare(must(Parse(plainPatients)), denseWard, wardTriennium, privacy.Ask{Error: "100"}))
	if _, err := PrepareCharged(must(Parse(byYear)), denseWard, chargeFor(plan)); err == nil {
		t.Error("a count by year runs under the charge of one count, whose noise is the same")
	}
}

func TestNoPatientLosesMoreThanAWideChargeSupposes(t *testing.T) {
	t.Parallel()
	plain := []string{
		plainPatients, "SELECT code, COUNT(DISTINCT patient_id) FROM labs GROUP BY 1", "SELECT day, COUNT(DISTINCT patient_id) FROM labs GROUP BY 1",
		"SELECT date_trunc('month', day), urgent, COUNT(DISTINCT patient_id), COUNT(DISTINCT patient_id) FILTER (WHERE amount > 0) FROM labs GROUP BY 1, 2",
		"SELECT code, COUNT(DISTINCT patient_id) FROM drugs WHERE code <> 'x' GROUP BY 1",
		"SELECT code, COUNT(DISTINCT patient_id) FROM drugs WHERE code = 'a' OR amount > 3 GROUP BY 1",
		"SELECT COUNT(*), COUNT(DISTINCT patient_id) FROM drugs", "SELECT MEDIAN(amount), SUM(amount) FROM labs",
	}
	planned, few, tight := 0, 0, 0
	for seed := range uint64(*cohortQueries / 2) {
		sql, ask, limits := randomCohortQuery(seed), privacy.Ask{Rho: "0.001"}, Limits{}
		if seed%2 == 0 {
			ask = privacy.Ask{Epsilon: "0.05"}
		}
		if int(seed/2) < len(plain) {
			sql = plain[seed/2]
		} else if seed%5 == 0 {
			limits = Limits{RowsPerDay: int(seed / 5 % 3), Days: int(seed / 15 % 3), Groups: int(seed / 45 % 3)}
		}
		plan, err := Prepare(must(Parse(sql)).Within(limits).Unsliced(), ward, wardDays, ask)
		if err != nil {
			continue
		}
		var supposed, worst float64
		for _, part := range plan.Parts() {
			supposed += part.wholePatientLoss().Float64()
		}
		integers := noisedIntegers(plan, ward)
		nobody := integers(make(cohort.Memory, len(ward.Tables)))
		for _, patient := range lonePatients[seed%10*40:][:40] {
			worst = max(worst, lossBetween(plan.Noises, ward.Cap.Order, integers(patient), nobody)/supposed)
		}
		if worst > justOverOne {
			t.Errorf("%s\nwithin %+v, a patient loses %g times what a wide charge supposes", sql, limits, worst)
		}
		if planned++; supposed < 3*plan.Cost.Float64() {
			few, tight = few+1, tight+int(min(worst+0.01, 1))
		}
	}
	if t.Logf("of %d plans, %d bound a patient by a few days, and %d of those are tight", planned, few, tight); few < planned/10 || tight < few/4 {
		t.Error("the test has lost its power")
	}
}

func TestNoMemberLosesMoreThanAWideChargeSupposes(t *testing.T) {
	t.Parallel()
	tight, withSpans := 0, 0
	for seed := range uint64(*cohortQueries / 2) {
		sql, ask, limits := randomMemberQuery(seed), privacy.Ask{Rho: "0.001"}, Limits{}
		if seed%3 == 0 {
			ask = privacy.Ask{Epsilon: "0.05"}
		}
		if seed%4 == 0 {
			limits = Limits{RowsPerDay: int(seed / 4 % 3), Days: int(seed / 12 % 3), Groups: int(seed / 36 % 3)}
		}
		plan, err := Prepare(must(Parse(sql)).Within(limits).Unsliced(), members, memberDays, ask)
		if err != nil {
			continue
		}
		var supposed, worst, bySpans float64
		for _, part := range plan.Parts() {
			supposed += part.wholePatientLoss().Float64()
		}
		integers := noisedIntegers(plan, members)
		nobody := integers(make(cohort.Memory, len(members.Tables)))
		for _, patient := range loneMembers[seed%10*40:][:40] {
			whole, noSpans := integers(patient), slices.Clone(patient)
			noSpans[spansTable] = nil
			worst = max(worst, lossBetween(plan.Noises, members.Cap.Order, whole, nobody)/supposed)
			bySpans = max(bySpans, lossBetween(plan.Noises, members.Cap.Order, whole, integers(noSpans))/supposed)
		}
		if worst > justOverOne {
			t.Errorf("%s\nwithin %+v, a member loses %g times what a wide charge supposes", sql, limits, worst)
		}
		if tight += int(min(worst+0.01, 1)); bySpans > 1e-6 {
			if withSpans++; plan.wideCharge(members).Days != schema.WideDays(plan.Days, true) {
				t.Errorf("%s\nreads spans, and would charge only %v", sql, plan.wideCharge(members).Days)
			}
		}
	}
	if t.Logf("%d plans are tight, and %d read spans", tight, withSpans); min(tight, withSpans) < *cohortQueries/100 {
		t.Error("the test has lost its power")
	}
}

// A wideHistory has one patient whose history fits a year, and a real book of the ledger. Analysts who know the patient's rows fill
// that book with wide, daily and sliced jobs, while days are loaded in any order, replaced, reclaimed and retired.
type wideHistory struct {
	mistake string
	random  *rand.Rand
	dataset *schema.Dataset
	book    *budget.Book
	version uint64

	year            day.Range // that has the patient's events
	events          []day.Day
	newYears        []day.Day // on which their span is kept
	codes           map[day.Day]uint32
	loaded, retired day.Range
	read            []day.Range // by some job
	mostKept        int
	lost            float64
}

const drugsTable, spansTable = 1, 4

func newWideHistory(seed uint64, mistake string) *wideHistory {
	r := rand.New(rand.NewPCG(seed, 5))
	h := &wideHistory{mistake: mistake, random: r, codes: map[day.Day]uint32{}}
	h.dataset = withShare([]*schema.Dataset{ward, members}[seed%2], []float64{1, 1, 0.5}[r.IntN(3)])
	first := []day.Day{day.Date(2025, 12, 31), day.Date(2025, 7, 1)}[r.IntN(2)]
	h.year, h.retired = day.Range{First: first, Last: first + 364}, day.Range{First: first - 9999, Last: first - 9999}
	for today, chance := first, []float64{1, 1, 1, 0.01}[r.IntN(4)]; today <= h.year.Last; today++ {
		if (today == first || r.Float64() < chance) && h.mayKeep(append(slices.Clone(h.events), today)) {
			h.events = append(h.events, today)
		}
	}
	if h.dataset.Unit.KeepsNewYears {
		h.newYears = []day.Day{first.NewYear(0), first.NewYear(1)}
	}
	h.mostKept = len(h.kept())
	h.book = budget.NewBook(h.dataset.DayCap(), 0, 1)
	h.book.Configure(&budget.Settings{Immediate: true, PatientPercent: uint32(h.dataset.Unit.SharePercent())})
	h.load([]day.Range{{First: first - 1500, Last: first + 1500}, {First: first - 800, Last: first}, {First: h.events[len(h.events)-1], Last: first + 1200}}[r.IntN(3)])
	return h
}

func (h *wideHistory) kept() []day.Day { return slices.Concat(h.newYears, h.events) }

// mayKeep reports whether some ascending days of events are within the steward's limit.
func (h *wideHistory) mayKeep(days []day.Day) bool {
	for last := range days {
		for first := range last {
			if last-first >= h.dataset.Unit.Stated().MostDays(int(days[last]-days[first])+1) {
				return false
			}
		}
	}
	return !slices.ContainsFunc(days, func(d day.Day) bool { return d == d.NewYear(0) || !h.year.Contains(d) })
}

// load also replaces the days that were loaded, which gives the patient other codes there.
func (h *wideHistory) load(days day.Range) {
	if h.version++; h.version > 1 {
		h.book.Fold(days, h.version)
		days = day.Range{First: min(days.First, h.loaded.First), Last: max(days.Last, h.loaded.Last)}
	}
	h.book.Open(days, h.version, days.Last)
	h.loaded = days
}

func (h *wideHistory) change() {
	at := h.random.IntN(len(h.events))
	switch of := h.events[at]; h.random.IntN(4) {
	case 0:
		h.load(day.Range{First: h.year.First - 1500, Last: h.year.Last + 1500})
	case 1:
		h.load(day.Range{First: of, Last: of})
		h.codes[of] = h.random.Uint32N(3)
	case 2:
		h.fill(h.kept()[:at])
		h.retired.Last = max(h.retired.Last, of-1)
	default: // a reclaim frees a day that no job has read, whatever wide charges it has
		moved := slices.Clone(h.events)
		moved[at]++
		if h.mistake == "a day that was read is reclaimed" {
			h.fill([]day.Day{of})
		} else if slices.ContainsFunc(h.read, func(days day.Range) bool { return days.Contains(of) }) {
			return
		}
		if !slices.Contains(h.events, of+1) && h.mayKeep(moved) {
			h.events = moved
		}
	}
}

func (h *wideHistory) rows() cohort.Memory {
	rows := make(cohort.Memory, len(h.dataset.Tables))
	for _, of := range h.events {
		rows[drugsTable] = append(rows[drugsTable], cohort.Row{Day: of, Codes: []uint32{h.codeOn(of), 0, 0}})
	}
	for _, of := range h.newYears { // the price does not go by a span's dates, so this one starts as early as its rows allow
		columns := h.dataset.Tables[spansTable].Columns
		rows[spansTable] = append(rows[spansTable], cohort.Row{Day: of, Codes: []uint32{0, 0, uint32(int64(h.newYears[0]) - columns[2].Min), columns[3].Null()}})
	}
	return rows
}

func (h *wideHistory) codeOn(of day.Day) uint32 { return (uint32(of) + h.codes[of]) % 3 }

// claimFor returns what the ledger is asked for, with the history's mistake.
func (h *wideHistory) claimFor(plan *Plan) budget.Claim {
	claim := budget.Claim{Analyst: 1, Days: plan.Days, Cost: plan.Cost, Sliced: plan.Sliced(), Wide: budget.Wide(plan.Wide)}
	if !claim.IsWide() {
		return claim
	}
	days, unit, factor := &claim.Wide.Days, h.dataset.Unit, 1.0
	switch h.mistake {
	case "363 days before are charged":
		days.First++
	case "363 days after are charged":
		days.Last--
	case "future days are skipped":
		days.Last = min(days.Last, h.loaded.Last+1)
	case "days before the first load are skipped":
		days.First = max(days.First, h.loaded.First-1)
	case "retired days are skipped":
		days.First = max(days.First, h.retired.Last)
	case "spans end with the range":
		*days = schema.WideDays(plan.Days, false)
	case "spans are divided by K":
		factor = float64(unit.WideDivisor()) / float64(unit.DaysPerYear)
	case "the loss is divided by the range's days":
		factor = min(1, float64(unit.WideDivisor())/float64(unit.MostDays(plan.Days.Len())))
	case "groups are forgotten":
		factor = 1 / float64(plan.Scan.Groups())
	case "the reserves are forgotten":
		factor = usableShare
	case "a slice has the wide price":
		if slice := sliceOf(plan.table, plan.Scan); slice != "" && plan.Program == nil {
			claim.Days, claim.Sliced.Slice, claim.Sliced.Cost, claim.Wide = *days, slice, claim.Wide.Cost, budget.Wide{}
			return claim
		}
	}
	claim.Wide.Cost = privacy.Rho(factor * float64(claim.Wide.Cost))
	claim.Cost = claim.Wide.Cost + plan.TimeCost
	return claim
}

const usableShare = 0.978

// ask runs a query for as much as the book allows, to within a part in a thousand.
func (h *wideHistory) ask(sql string, days day.Range, rho float64) {
	if days.Intersect(h.loaded) != days || days.First <= h.retired.Last {
		return
	}
	statement, rows := must(Parse(sql)), h.rows()
	for range 11 {
		plan, err := Prepare(statement, h.dataset, days, privacy.Ask{Rho: json.Number(fmt.Sprintf("%.12f", rho))})
		// A count at the daily price on many days would fill them, and lose little.
		if rho /= 2; err != nil || plan.Wide.Cost == 0 && days.Len() > 1 || plan.Days.First <= h.retired.Last || h.book.Charge(h.claimFor(plan)) != nil {
			continue
		}
		integers := noisedIntegers(plan, h.dataset)
		h.lost += lossBetween(plan.Noises, h.dataset.Cap.Order, integers(rows), integers(make(cohort.Memory, len(rows))))
		read := plan.Reads()[0]
		moved := jittersMoved(plan, h.dataset) * float64(len(withoutRows(rows, func(row cohort.Row) bool { return !read.Days.Contains(row.Day) })[read.Table]))
		h.lost, h.read = h.lost+moved*moved/2, append(h.read, plan.Days)
	}
}

// fill spends what some kept days have left, at the daily price.
func (h *wideHistory) fill(days []day.Day) {
	for _, of := range days {
		sql := "SELECT COUNT(DISTINCT patient_id) FROM enrolment"
		if !slices.Contains(h.newYears, of) {
			sql = "SELECT COUNT(*) FROM drugs" + []string{"", h.testOf(of)}[h.random.IntN(2)]
		}
		h.ask(sql, day.Range{First: of, Last: of}, h.dataset.DayCap().Float64()*0.99999)
	}
}

func (h *wideHistory) testOf(of day.Day) string {
	return fmt.Sprintf(" WHERE code = '%s'", h.dataset.Tables[drugsTable].Columns[0].Values[h.codeOn(of)])
}

func (h *wideHistory) askWide() {
	r, rho := h.random, h.dataset.Cap.Rho.Float64()*h.dataset.Unit.PatientShare*0.9
	first, last, length := h.events[0], h.events[len(h.events)-1], day.Day([]int{364, 364, 800}[r.IntN(3)])
	days := []day.Range{{First: first - length, Last: first}, {First: last, Last: last + length}, {First: first, Last: first + length}}[r.IntN(3)]
	switch kind := r.IntN(5); {
	case kind == 0:
		h.ask("SELECT code = 'a', COUNT(DISTINCT patient_id) FROM drugs WHERE code IS NOT NULL GROUP BY 1", day.Range{First: first, Last: first + 1100}, rho/2)
	case kind == 1:
		for _, of := range h.events[:min(3, len(h.events))] {
			h.ask("SELECT COUNT(DISTINCT patient_id) FROM drugs"+h.testOf(of), days, rho)
		}
	case kind == 2 && h.newYears != nil:
		h.ask("SELECT COUNT(DISTINCT patient_id) FROM enrolment", day.Range{First: h.newYears[0].NewYear(-1), Last: h.newYears[0]}, rho)
	default:
		h.ask("SELECT COUNT(DISTINCT patient_id) FROM drugs", days, rho)
	}
}

// runWideHistory returns what the patient loses, as a part of what the manual's finer bound leaves for jobs.
func runWideHistory(seed uint64, mistake string) float64 {
	h := newWideHistory(seed, mistake)
	for range 1 + h.random.IntN(2) {
		for range h.random.IntN(4) {
			h.change()
		}
		h.askWide()
	}
	h.load(day.Range{First: h.year.First - 1500, Last: h.year.Last + 1500})
	h.fill(h.kept())
	share := h.dataset.Unit.PatientShare
	return h.lost / (usableShare * h.dataset.Cap.Rho.Float64() * (share + (1-share)*float64(h.mostKept)/float64(h.dataset.Unit.DaysPerYear)))
}

const wideHistories = 100

func TestWideDailyAndSlicedJobsTogetherLoseNoMoreThanTheCap(t *testing.T) {
	t.Parallel()
	var most float64
	for seed := range uint64(wideHistories) {
		lost := runWideHistory(seed, "")
		if most = max(most, lost); lost > 1+1e-5 {
			t.Errorf("seed %d: the patient loses %g times the bound", seed, lost)
		}
	}
	if most < 0.99 {
		t.Errorf("the histories are too mild: they lose at most %g of the bound", most)
	}
}

func TestPlantedMistakesInWideChargesAreCaught(t *testing.T) {
	t.Parallel()
	for _, mistake := range []string{
		"363 days before are charged", "363 days after are charged", "future days are skipped", "days before the first load are skipped",
		"retired days are skipped", "spans end with the range", "spans are divided by K", "the loss is divided by the range's days", "groups are forgotten",
		"the reserves are forgotten", "a slice has the wide price", "a day that was read is reclaimed",
	} {
		caught := false
		for seed := uint64(0); seed < 5*wideHistories && !caught; seed++ {
			caught = runWideHistory(seed, mistake) > 1.001
		}
		if !caught {
			t.Errorf("no history shows the mistake that %s", mistake)
		}
	}
}

func TestAStrayGroupTakesNoJobsWideChargeAway(t *testing.T) {
	t.Parallel()
	plain := datasetOf("t: {day: {column: day}, rows_per_day: 2, columns: {region: {type: category, values: [a, b, c, d, e]}, x: {type: boolean}, y: {type: boolean}}}")
	dataset := varied(plain, true, func(u *schema.Unit) { u.DaysPerYear, u.Burst, u.PatientShare = 100, 10, 0.5 })
	for sql, dearer := range map[string]float64{
		"SELECT region, COUNT(DISTINCT patient_id) FROM t %s GROUP BY 1":                           6.0 / 5,
		"SELECT x, y, COUNT(DISTINCT patient_id) FROM t %s GROUP BY 1, 2":                          9.0 / 4,
		"SELECT region, COUNT(*) FROM (SELECT DISTINCT patient_id, region FROM t %s) p GROUP BY 1": 6.0 / 5,
		"SELECT x, y, region, COUNT(*) FROM t %s GROUP BY 1, 2, 3":                                 0,
		"SELECT x, y, region, COUNT(DISTINCT patient_id) FROM t %s GROUP BY 1, 2, 3":               0,
	} {
		wideCost := func(where string, days int) float64 {
			asked := day.Range{First: year2026.First, Last: year2026.First + day.Day(days) - 1}
			return must(Prepare(must(Parse(fmt.Sprintf(sql, where))), dataset, asked, privacy.Ask{Rho: "0.0002"})).Wide.Cost.Float64()
		}
		const filled = "WHERE region IS NOT NULL AND x IS NOT NULL AND y IS NOT NULL"
		for _, days := range []int{30, 60, 90, 365} {
			with, without := wideCost("", days), wideCost(filled, days)
			if (with > 0) != (without > 0) || days == 90 && (with > 0) != (dearer > 0) || math.Abs(with-dearer*without) > with/1000 {
				t.Errorf("%s on %d days has the wide charge %g, and %g with no stray group", sql, days, with, without)
			}
		}
	}
}
