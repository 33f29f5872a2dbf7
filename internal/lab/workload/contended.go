package workload

import (
	"cmp"
	"encoding/json"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
)

// scenario describes a population of analysts that asks for too much.
type scenario struct {
	blocks, analysts int
	lengthDays       int
	load             float64
	// skew is the Zipf exponent of how often analysts ask.
	skew float64
	// students is the part of the analysts who run wide studies and the rest
	// watch recent weeks. If it is zero, all follow the standard mix.
	students float64
	// watchers makes everyone watch recent weeks.
	watchers bool
	// A job's cost is proportional to width^-thrift, times a log-normal factor
	// for its analyst and another for itself, of these deviations.
	thrift, analystSpread, jobSpread float64
	// The least and most patience, in days. It is log-uniform between them.
	patience [2]float64

	// turnover makes most analysts join late or leave early.
	turnover bool
	// replaces gives every sixth analyst's account to a newcomer halfway, who begins with a study of
	// the last year for up to an equal share.
	replaces bool
	// surges multiplies the rate by five for two stretches of a month or so.
	surges bool
	// bursts puts all jobs into one day of the week.
	bursts bool
	// archive moves most demand to one old half-year, from halfway on.
	archive bool
	// returns sends half of the jobs of the second half back to the days of the first surge.
	returns bool
	// occasional makes a tenth of the analysts ask twice a year, for one to
	// three equal shares.
	occasional bool
	// dashboards is the part of the jobs that come from a few standing queries.
	dashboards float64
	// intruder is Flooder, Splitter or empty.
	intruder string
}

var (
	minutesToDays = [2]float64{5.0 / (24 * 60), 3}
	hoursToWeek   = [2]float64{1.0 / 24, 7}
	oneDay        = [2]float64{1, 1}

	watcherWidths = newLottery(65, 30, 5, 0, 0)
	studentWidths = newLottery(10, 10, 25, 33, 22)
)

func contendedWorkloads() []Workload {
	workload := func(name, summary string, s scenario) Workload {
		return Workload{Name: name, Summary: summary, Contended: true, generate: s.generate}
	}
	return []Workload{
		workload("crowd", "small jobs crowd the newest blocks, against three-year studies at the same cost",
			scenario{load: 2.5, skew: 1, students: 0.25, jobSpread: 1, patience: oneDay}),
		workload("studies", "the same, but wide jobs ask for less",
			scenario{load: 2.5, skew: 1, students: 0.25, thrift: 0.7, jobSpread: 1, patience: oneDay}),
		workload("peers", "analysts ask equally often, at very uneven costs",
			scenario{load: 3, analysts: 200, thrift: 0.5, jobSpread: 1.8, patience: minutesToDays}),
		workload("young", "a dataset that starts with two weeks of data",
			scenario{load: 2, blocks: 14, skew: 0.8, students: 0.3, thrift: 0.5, analystSpread: 0.7, jobSpread: 0.7, patience: hoursToWeek}),
		workload("surge", "demand jumps fivefold, twice",
			scenario{load: 2, skew: 0.9, students: 0.2, thrift: 0.8, analystSpread: 0.5, jobSpread: 0.8, patience: minutesToDays, surges: true}),
		workload("flooder", "one analyst asks for as much as all others together, in small jobs",
			scenario{load: 1.5, skew: 0.8, students: 0.25, thrift: 0.7, analystSpread: 0.5, jobSpread: 0.8, patience: minutesToDays, intruder: Flooder}),
		workload("splitter", "one analyst cuts large jobs into forty pieces",
			scenario{load: 2, analysts: 400, skew: 0.7, students: 0.3, thrift: 0.6, analystSpread: 0.8, jobSpread: 0.6, patience: hoursToWeek, intruder: Splitter}),
		workload("newcomers", "most analysts join late or leave early",
			scenario{load: 3, analysts: 600, skew: 1, students: 0.35, thrift: 0.4, analystSpread: 0.6, jobSpread: 1, patience: minutesToDays, turnover: true}),
		workload("archive", "halfway through, demand moves to one old half-year",
			scenario{load: 1.5, skew: 0.9, students: 0.15, thrift: 0.6, analystSpread: 0.4, jobSpread: 0.9, patience: hoursToWeek, archive: true}),
		workload("returns", "months after a surge, analysts who come and go return to its days",
			scenario{load: 3, analysts: 900, skew: 0.6, students: 0.3, thrift: 0.6, analystSpread: 0.6, jobSpread: 0.8, patience: minutesToDays, surges: true, turnover: true, returns: true}),
		workload("replaced", "halfway through, newcomers replace a sixth of the analysts, and ask about the last year",
			scenario{load: 3, analysts: 900, skew: 0.5, students: 0.2, thrift: 0.7, analystSpread: 0.5, jobSpread: 0.8, patience: minutesToDays, replaces: true}),
		workload("large", "rare jobs above an equal share, against streams of small ones",
			scenario{load: 4, skew: 1.1, students: 0.2, thrift: 0.9, jobSpread: 0.5, patience: hoursToWeek, occasional: true}),
		workload("famine", "the standard mix at five times the supply",
			scenario{load: 5, analysts: 900, skew: 1, thrift: 0.3, analystSpread: 1, jobSpread: 0.5, patience: minutesToDays}),
		workload("alike", "a young dataset whose analysts all ask for recent weeks, as often and at the same cost",
			scenario{load: 1.5, blocks: 30, watchers: true, thrift: 1, patience: oneDay}),
		workload("dashboards", "two jobs in five repeat one of sixty standing queries",
			scenario{load: 2.5, skew: 1, students: 0.25, thrift: 0.7, jobSpread: 0.8, patience: oneDay, dashboards: 0.4}),
		workload("equals", "three months in which all analysts follow the standard mix, as often and at the same cost",
			scenario{load: 1.5, lengthDays: 90, blocks: 365, analysts: 200, patience: oneDay}),
		workload("sprint", "four weeks on a new dataset, among equals whose costs vary a little",
			scenario{load: 2, lengthDays: 28, blocks: 7, analysts: 100, watchers: true, thrift: 0.5, jobSpread: 0.4, patience: minutesToDays}),
		workload("weekly", "ten weeks in which nearly equal analysts all work on the same day of the week",
			scenario{load: 2.5, lengthDays: 70, blocks: 60, analysts: 250, skew: 0.2, watchers: true, thrift: 0.8, jobSpread: 0.3, patience: hoursToWeek, bursts: true}),
		workload("pilot", "two months on a young dataset, with uneven analysts who come and go",
			scenario{load: 3, lengthDays: 60, blocks: 90, analysts: 200, skew: 0.7, students: 0.2, thrift: 0.6, analystSpread: 0.5, jobSpread: 0.7, patience: minutesToDays, turnover: true}),
	}
}

// request is a job before costs are scaled to the load. Its times are in days.
type request struct {
	at, patience float64
	analyst      string
	first, last  int
	size         float64 // in units that calibration fixes
	shares       float64 // or else in equal shares of the cap
	sql          string
}

func (s scenario) generate(o Options) (Header, iter.Seq[Job]) {
	o.Blocks, o.Analysts = cmp.Or(o.Blocks, s.blocks, 1100), cmp.Or(o.Analysts, s.analysts, 300)
	o.Days, o.JobsPerDay = cmp.Or(o.Days, s.lengthDays, 1100), cmp.Or(o.JobsPerDay, 1200)
	header := Header{Blocks: o.Blocks, DaySeconds: cmp.Or(o.DaySeconds, DefaultPatience), Cap: Cap{Rho: "1"}}

	if s.replaces {
		header.Accounts = o.Analysts
	}
	asked := 0.0
	for _, day := range s.days(o) {
		for _, r := range day {
			asked += r.size * float64(r.last-r.first+1)
		}
	}
	unit := cmp.Or(o.Load, s.load) * float64(o.Blocks+o.Days) / asked

	return header, func(yield func(Job) bool) {
		ids := names{seed: o.Seed}
		intrusions := rand.New(rand.NewPCG(o.Seed, 3))
		for number, day := range s.days(o) {
			if !o.Calm {
				day = append(day, s.intrude(intrusions, o, number, asked/float64(o.Days))...)
			}
			slices.SortStableFunc(day, func(a, b request) int { return cmp.Compare(a.at, b.at) })
			for _, r := range day {
				rho := min(1, max(1e-9, r.size*unit+r.shares/float64(o.Analysts)))
				job := Job{
					At: microseconds(r.at * header.DaySeconds), ID: ids.id(r.analyst), Analyst: r.analyst, First: r.first, Last: r.last,
					Rho: json.Number(strconv.FormatFloat(rho, 'g', 4, 64)), Patience: microseconds(r.patience * header.DaySeconds), SQL: r.sql,
				}
				if !yield(job) {
					return
				}
			}
		}
	}
}

// person is one analyst's habits.
type person struct {
	name         string
	successor    string // who is to have the account, if anybody
	widths       lottery
	size         float64
	joins, quits float64 // as parts of the trace's length
	occasional   bool
}

func (s scenario) people(random *rand.Rand, o Options) ([]person, lottery) {
	people, rates := make([]person, o.Analysts), zipf(o.Analysts, s.skew)
	total := newLottery(rates...).total()
	for i := range people {
		p := person{name: analystName(i), widths: standardWidths, size: math.Exp(s.analystSpread * random.NormFloat64()), quits: 1}
		if s.students > 0 || s.watchers {
			p.widths = watcherWidths
			if random.Float64() < s.students {
				p.widths = studentWidths
			}
		}
		if s.turnover && random.IntN(5) > 0 {
			p.joins = random.Float64() * 0.9
			p.quits = p.joins + 0.1 + random.Float64()*0.5
		}
		if s.replaces && i%6 == 5 {
			p.successor = analystName(o.Analysts + i/6)
		}
		if p.occasional = s.occasional && i%10 == 9; p.occasional {
			rates[i] = total * 2 / 365 / o.JobsPerDay
		}
		people[i] = p
	}
	return people, newLottery(rates...)
}

// days yields the requests of well-behaved analysts, a day at a time.
func (s scenario) days(o Options) iter.Seq2[int, []request] {
	return func(yield func(int, []request) bool) {
		random, queries := rand.New(rand.NewPCG(o.Seed, 1)), rand.New(rand.NewPCG(o.Seed, 2))
		people, rates := s.people(random, o)
		standing := make([]request, 60)
		for i := range standing {
			width := widths[standardWidths.draw(queries)]
			standing[i] = request{first: 1 - width, size: math.Pow(float64(width), -s.thrift), sql: shapeQuery(queries)}
		}
		popularity := newLottery(zipf(len(standing), 1)...)
		for number := range o.Days {
			progress, newest := float64(number)/float64(o.Days), o.Blocks-1+number
			rate := o.JobsPerDay
			if s.surges && (progress >= 0.3 && progress < 0.33 || progress >= 0.7 && progress < 0.74) {
				rate *= 5
			}
			if s.bursts {
				if rate *= 7; number%7 != 0 {
					continue
				}
			}
			var day []request
			// The margin keeps rounding from putting a job before its newest block.
			for at := 0.001 + random.ExpFloat64()/rate; at < 1; at += random.ExpFloat64() / rate {
				p := &people[rates.draw(random)]
				if progress < p.joins || progress >= p.quits {
					continue
				}
				r := s.request(random, o, *p, progress, newest)
				if p.successor != "" && progress >= 0.5 {
					p.name, p.successor = p.successor, ""
					r.analyst, r.first, r.last, r.size, r.shares = p.name, max(0, newest-364), newest, 0, random.Float64()
				}
				r.at = float64(number) + at
				if random.Float64() < s.dashboards {
					panel := standing[popularity.draw(random)]
					r.first, r.last, r.size, r.sql = max(0, newest+panel.first), newest, panel.size, panel.sql
				} else if o.SQL {
					r.sql = standardQuery(queries)
				}
				day = append(day, r)
			}
			if !yield(number, day) {
				return
			}
		}
	}
}

func (s scenario) request(random *rand.Rand, o Options, p person, progress float64, newest int) request {
	r := request{analyst: p.name, patience: s.patience[0] * math.Pow(s.patience[1]/s.patience[0], random.Float64())}
	width := widths[p.widths.draw(random)]
	r.first, r.last = place(random, width, newest, 0.85)
	if s.archive && progress >= 0.5 && width < 365 && random.Float64() < 0.7 {
		r.first, r.last = place(random, width, min(182, o.Blocks/2), 0)
		r.first, r.last = r.first+o.Blocks/2, r.last+o.Blocks/2
		r.last = min(r.last, newest)
	}
	if s.returns && progress >= 0.5 && random.Float64() < 0.5 {
		r.last = o.Blocks + int((0.3+0.03*random.Float64())*float64(o.Days))
		r.first = max(0, r.last-width+1)
	}
	r.size = p.size * math.Exp(s.jobSpread*random.NormFloat64()) * math.Pow(float64(width), -s.thrift)
	if p.occasional {
		r.size, r.shares = 0, 1+2*random.Float64()
	}
	return r
}

// intrude returns one day's requests by the flooder or the splitter, who asks
// for as much as all others together do in a mean day.
func (s scenario) intrude(random *rand.Rand, o Options, number int, dailyAsk float64) (day []request) {
	if s.intruder == "" {
		return nil
	}
	jobs, pieces, mix := int(o.JobsPerDay)+1, 1, watcherWidths
	if s.intruder == Splitter {
		jobs, pieces, mix = jobs/100+1, 40, standardWidths
	}
	for range jobs {
		r := request{at: float64(number) + 0.001 + 0.998*random.Float64(), analyst: s.intruder, patience: 1}
		r.first, r.last = place(random, widths[mix.draw(random)], o.Blocks-1+number, 1)
		r.size = dailyAsk / float64(jobs*pieces*(r.last-r.first+1))
		if o.SQL {
			r.sql = "SELECT COUNT(*) FROM visits"
		}
		day = append(day, slices.Repeat([]request{r}, pieces)...)
	}
	return day
}
