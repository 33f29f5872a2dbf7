package scheduler

import (
	"fmt"
	"math"
	"sort"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/privacy"
)

// The default policy. Unlocked budget goes to whoever asks first, so under
// contention it unlocks only what has been spent, and budget goes out as
// advances. What it decides is each block's level: the appetite up to which the
// demand that the block can still expect would just use what it has left.
// Solving that anew at each step corrects the errors of earlier ones.
//
// docs/scheduler.md explains the parts, and journal/scheduler-policy.md gives
// what each is worth. Amounts in this file are parts of the cap.
const (
	// Demand this many days ahead counts 1/e as much as today's, and modest demand at the
	// horizon. Nor is demand looked for further ahead than the dataset has been in use, or
	// for modest demand than modestForesightTimes as far.
	foresightDays        = 200
	modestForesightTimes = 6
	// A departure from the usual demand is expected to last this long.
	swingDays = 20
	// The forecast has interest move on to younger blocks. It may also stay, for this part of
	// the block's age, or of twice the time in use if that is less.
	lingering = 0.15

	// A block keeps these for modest jobs that nobody has foreseen.
	//
	// An exhausted block ends every range across it, so at least one share and this are kept.
	leastInsurance = 0.01
	// Newcomers ask about old days. This is enough if they replace a sixth of the analysts. It
	// shrinks as appetites grow alike, since it is then taken from jobs that are as good as any.
	newcomerInsurance = 0.09
	// This much is kept of the shares of the analysts who have not asked of late.
	silentInsurance = 0.4
	// A busy dataset also keeps this from its first jobs, and lets it go over recentDays.
	startInsurance = 0.4
	// For this long after its first job, it is not yet known whether shared tables will be wanted.
	undecidedDays = 2

	// This much more of the silent analysts' shares is expected in the classes up to 16 shares, so
	// that a level stays high enough for their rare large jobs.
	rareInsurance, rareClass = 0.04, shareClass + 8

	// At the end of its life a block keeps at most so many times the demand that it still expects.
	demandMargin = 20

	// The level is multiplied by this, and by up to 2 as appetites grow alike: turning a job away
	// gains nothing if the job that takes its place is no better, and that one may never come.
	stretch = 0.85
)

// cumulative holds, for each class, the demand of all classes from 1 up to it.
// Entry 0 holds that of modest jobs.
type cumulative [classes]float64

// outlook is a forecast, arranged to answer for each block.
type outlook struct {
	// daily is the recent demand on a block in each band, and ahead all that a
	// block can expect from the start of the band on.
	daily [bands]cumulative
	ahead [bands + 1]cumulative

	horizonDays float64
	usedDays    float64 // since the first job
	idleDays    float64 // since the newest day was loaded
	share       float64
	insured     float64 // for modest jobs
	rare        float64
	stretch     float64
	pressure    float64 // what is usually asked of a block in its life, up to 1
}

func fairStep(book *budget.Book, asks []*budget.Ask) *budget.Step {
	forecast := recall(book)
	forecast.learn(book, asks)
	stored, err := proto.Marshal(forecast)
	if err != nil {
		panic(fmt.Sprintf("scheduler: encoding a forecast: %v", err))
	}
	span, limit, o := book.Span(), float64(book.Cap()), newOutlook(book, forecast)
	step := &budget.Step{
		First: int32(span.First), Unlocked: make([]int64, span.Len()), Levels: make([]int64, span.Len()),
		Forecast: stored, Asks: asks,
		Outlook: &budget.Outlook{Analysts: forecast.Analysts, Rates: make([]uint64, len(forecast.Analysts)), BaseRate: forecast.baseRate(), Votes: forecast.votes()},
	}
	for at := range forecast.Analysts {
		step.Outlook.Rates[at] = forecast.rate(at)
	}
	units := func(level float64) int64 {
		if forecast.Steps == 0 {
			return 0 // with nothing to go by, books keep their first level
		}
		return int64(max(1, min(level*limit, float64(budget.OpenLevel))))
	}
	fresh := 1 - o.keptForSharing(book, budget.Block{Day: book.Newest(), Cap: book.Cap() - book.Projects().ReservedOn(book.Newest()+1)})
	for next := range book.Unloaded(day.Range{First: book.Newest() + 1, Last: book.Newest() + 1}) {
		fresh -= float64(next.Spent) / limit
	}
	fresh -= float64(book.Projects().ReservedOn(book.Newest()+1)) / limit
	step.Outlook.FreshLevel = units(o.at(0, 0).level(fresh))
	wideParts, wideLimit := forecast.wideParts(), book.Settings().WideLimit(book.Cap())
	if forecast.Wide != nil {
		step.WideLevels = make([]int64, span.Len())
	}
	for block := range book.All(span) {
		future, open := o.at(int(book.Newest()-block.Day), o.idleDays), block.Cap-block.Reserved
		step.Levels[block.Day-span.First] = units(future.level(float64(open-block.Spent)/limit - o.keptForSharing(book, block)))
		if part := wideParts[future.band]; part > 0 { // wide jobs are taken to have the same appetites as the rest
			step.WideLevels[block.Day-span.First] = units(future.level(float64(wideLimit-block.WideReserved-block.Wide) / limit / part))
		}

		unlocked := max(block.Unlocked-block.Advanced, block.Spent)
		lifeSteps := max(budget.StepsPerDay*max(o.horizonDays-future.age, 0), budget.StepsPerDay*budget.ShortestLifeDays-float64(block.Steps), 1)
		surplus := max(0, float64(open-unlocked)-future.reserve()*limit)
		// What the fastest pace could not open in time is kept only for the block's own demand.
		overdue := float64(open-unlocked) - max((lifeSteps-1)*float64(book.FastestPace()), demandMargin*future.demand()*limit)
		more := privacy.Rho(min(math.Ceil(max(surplus/lifeSteps, overdue)), float64(book.FastestPace())))
		step.Unlocked[block.Day-span.First] = int64(unlocked + more)
	}
	return step
}

func newOutlook(book *budget.Book, f *Forecast) *outlook {
	settings := book.Settings()
	o := &outlook{horizonDays: float64(settings.Horizon()), usedDays: f.days(), share: float64(max(1, book.OrdinaryShare())) / float64(book.Cap())}
	for newest := range book.All(day.Range{First: book.Newest(), Last: book.Newest()}) {
		o.idleDays = float64(newest.Steps) / budget.StepsPerDay
	}

	var usualAhead, swingAhead cumulative
	for band := bands - 1; band >= 0; band-- {
		usual, recent := accumulate(f.Usual, band), accumulate(f.Recent, band)
		o.daily[band] = recent
		o.pressure += (usual[0] + usual[classes-1]) * bandDays(band)
		extend := func(foresight float64, from, to int) {
			swing := 1 / (1/foresight + 1.0/swingDays)
			usualKept, swingKept := math.Exp(-bandDays(band)/foresight), math.Exp(-bandDays(band)/swing)
			for class := from; class < to; class++ {
				usualAhead[class] = usualAhead[class]*usualKept + usual[class]*foresight*(1-usualKept)
				swingAhead[class] = swingAhead[class]*swingKept + (recent[class]-usual[class])*swing*(1-swingKept)
				o.ahead[band][class] = usualAhead[class] + swingAhead[class]
			}
		}
		extend(min(o.horizonDays, modestForesightTimes*(swingDays+f.days())), 0, 1)
		extend(min(foresightDays, swingDays+f.days()), 1, classes)
	}
	o.pressure = min(1, o.pressure)

	likeness, silent := f.likeness(), max(0, 1-float64(len(f.Analysts))/float64(max(1, settings.GetAnalysts())))
	o.stretch, o.rare = stretch*(1+likeness), rareInsurance*silent
	o.insured = max(o.share+leastInsurance, newcomerInsurance*(1-likeness)*(1-silent)) + silentInsurance*silent +
		startInsurance*o.pressure*math.Exp(-f.days()/recentDays)
	return o
}

// keptForSharing returns what a block keeps for the shared tables that it has yet to buy. Demand
// first chooses them after a day, so until then a busy dataset keeps all that they may have.
func (o *outlook) keptForSharing(book *budget.Book, block budget.Block) float64 {
	settings := book.Settings()
	due := float64(settings.SharedDue(block.Common(), block.Day, book.Newest()))
	if o.usedDays < undecidedDays && settings.FollowsDemand() && settings.Analysts >= budget.LeastSharers {
		due = max(due, o.pressure*float64(settings.SharedLimit(block.Common())))
	}
	return max(0, due-float64(block.Shared)) / float64(book.Cap())
}

func accumulate(asked []float32, band int) (sums cumulative) {
	for class, amount := range asked[band*classes:][:classes] {
		if sums[class] = float64(amount); class > 1 {
			sums[class] += sums[class-1]
		}
	}
	return sums
}

// future is what one block can expect.
type future struct {
	*outlook
	age        float64
	band       int
	through    float64 // how far it is through its band
	lingerDays float64
	lifeLeft   float64 // as a part of the horizon
}

// at returns the future of a block that is some days older than the newest,
// which was loaded idleDays ago. While no days arrive, demand stays on the same
// blocks, and is expected to for as long again.
func (o *outlook) at(days int, idleDays float64) future {
	f := future{outlook: o, age: float64(days) + idleDays, band: bandOf(days)}
	f.through = min(1, (float64(days-ageBands[f.band])+min(1, idleDays))/bandDays(f.band))
	f.lingerDays = lingering*min(float64(days), 2*o.usedDays) + max(0, idleDays-1)
	f.lifeLeft = 1 - f.age/o.horizonDays
	return f
}

// expected returns the demand to come: of modest jobs for class 0, and otherwise of the classes
// from 1 up to that one. Insurance runs down with the block's life only as far as the dataset is idle.
func (f future) expected(class int) float64 {
	lingers := f.daily[f.band][class] * f.lingerDays
	if class == 0 {
		lingers = max(lingers, f.insured*max(f.lifeLeft, f.pressure))
	} else {
		lingers += f.rare * min(1, float64(class)/rareClass)
	}
	return f.ahead[f.band][class]*(1-f.through) + f.ahead[f.band+1][class]*f.through + lingers
}

// demand returns all that the block is expected to be asked for, without any insurance.
func (f future) demand() (sum float64) {
	for _, class := range [...]int{0, classes - 1} {
		sum += f.ahead[f.band][class]*(1-f.through) + f.ahead[f.band+1][class]*f.through + f.daily[f.band][class]*f.lingerDays
	}
	return max(0, sum)
}

// level returns the appetite up to which the expected demand fits what is left.
func (f future) level(left float64) float64 {
	if left -= f.expected(0); left <= 0 {
		return f.share * classEnd(0)
	}
	if f.expected(classes-1) <= left {
		return math.Inf(1)
	}
	class := 1 + sort.Search(classes-2, func(below int) bool { return f.expected(below+1) > left })
	below := 0.0
	if class > 1 {
		below = f.expected(class - 1)
	}
	return f.stretch * f.share * classEnd(float64(class-1)+(left-below)/(f.expected(class)-below))
}

// reserve returns how much of the block should stay locked. The rest is
// surplus, and unlocks evenly up to the horizon. Unlocking cannot be undone and
// an advance serves a job as well, so a busy dataset keeps a wide margin.
func (f future) reserve() float64 {
	return f.pressure * (f.expected(0) + 2*f.expected(classes-1) + 0.5)
}
