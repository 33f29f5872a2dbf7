package scheduler

import (
	"math"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
)

const (
	forecastFormat = 2

	// Demand is sorted into classes by appetite. Class 0 holds modest jobs, and
	// each other class ends at √2 times the appetite of the one before.
	classes    = 48
	shareClass = 7 // the class that ends at an equal share
	// Appetites within this many classes count as alike.
	likeClasses = 3
	// The chance that a job was modest falls with this power of its analyst's
	// usual total, in shares.
	sharpness = 8
	// A newcomer's jobs on the newest days pass for modest up to this many shares. With fewer, `returns` exhausts a block.
	newcomerShares = 2
	// An analyst is taken to have sent this many jobs more than were seen.
	unseenJobs = 0.5
	// An analyst is forgotten once their jobs have decayed to this many.
	forgottenJobs = 0.05
)

// How many days each mean remembers.
const (
	usualDays  = 90
	recentDays = 3
)

// ageBands are the ages, in days, at which each band begins, and the end of the last.
var ageBands = [...]int{0, 1, 3, 7, 10, 14, 21, 30, 45, 60, 90, 130, 180, 270, 365, 500, 650, 800, 950, 1100, 1300, 1500, 1800, 2200, 3000, 5000, 10000, 40000}

const bands = len(ageBands) - 1

// milestones are the ages at which an analyst's total on a block is tracked.
var milestones = [...]int{7, 30, 90, 365, 1100}

const lastMilestone = len(milestones) - 1

func bandOf(age int) int { return min(sort.SearchInts(ageBands[:], age+1), bands) - 1 }

func bandDays(band int) float64 { return float64(ageBands[band+1] - ageBands[band]) }

// classOf returns the class of an appetite given in equal shares.
func classOf(shares float64) int {
	return int(max(1, min(classes-1, math.Ceil(2*math.Log2(shares)+shareClass))))
}

// classEnd returns the appetite, in equal shares, at which a class ends.
func classEnd(class float64) float64 { return math.Exp2((class - shareClass) / 2) }

// recall returns the forecast that the last step left, or an empty one.
func recall(book *budget.Book) *Forecast {
	_, stored := book.LastStep()
	f := &Forecast{}
	if proto.Unmarshal(stored, f) != nil || f.Format != forecastFormat {
		return &Forecast{Format: forecastFormat, Usual: make([]float32, bands*classes), Recent: make([]float32, bands*classes)}
	}
	return f
}

// days returns how long the dataset has been in use.
func (f *Forecast) days() float64 { return float64(f.Steps) / budget.StepsPerDay }

// window returns the days that a mean with this memory spans by now. It is at
// least one, so that a first busy hour is not taken for the rule.
func (f *Forecast) window(memoryDays float64) float64 {
	return max(1, min(memoryDays, f.days()))
}

// fade makes room in means for one more step, and returns the weight of a job in it.
func (f *Forecast) fade(windowDays float64, means ...[]float32) (weight float32) {
	if f.Steps > budget.StepsPerDay {
		kept := float32(1 - 1/(windowDays*budget.StepsPerDay))
		for _, list := range means {
			for i, mean := range list {
				if list[i] = mean * kept; list[i] < 1e-20 {
					list[i] = 0 // arithmetic on subnormal numbers is slow
				}
			}
		}
	}
	return float32(1 / windowDays)
}

// learn folds one step's asks into the forecast.
func (f *Forecast) learn(book *budget.Book, asks []*budget.Ask) {
	if f.Steps == 0 && len(asks) == 0 {
		return
	}
	f.Steps++
	f.learnAnalysts(book, asks)
	// Early classes rest on little knowledge of the analysts, so they fade faster.
	usual := f.fade(max(1, f.window(4*usualDays)/4), f.Usual, f.Wide)
	recent := f.fade(f.window(recentDays), f.Recent)
	span, limit, horizon := book.Span(), float64(book.Cap()), book.Settings().Horizon()
	ordinary := float64(max(1, book.OrdinaryShare())) / limit
	for _, ask := range asks {
		claim := ask.Claim()
		if claim.Cost > book.MaxAdvance() {
			continue
		}
		at, _ := slices.BinarySearch(f.Analysts, ask.Analyst)
		from, to := ages(book, claim)
		cost, share := float64(claim.Cost)/limit, float64(max(1, min(book.Share(claim.Analyst), book.MaxAdvance())))/limit
		taken := cost * book.UsualBurden(claim) // of each block
		appetite := taken * float64(claim.Charged().Len()) * float64(f.rate(at)+f.baseRate()+1) / budget.RateDays
		class := classOf(appetite / ordinary * budget.OrdinaryWeight / float64(book.Settings().Weight(claim.Analyst)))
		modest := f.chanceModest(at, from, to, cost, share)
		if claim.Charged().First <= span.First {
			// It would have reached further back if the dataset were older.
			to = max(to, min(2*to, horizon))
		}
		for band := bandOf(from); band < bands && ageBands[band] < to; band++ {
			asked := float32(float64(ask.Weight) * taken * float64(min(to, ageBands[band+1])-max(from, ageBands[band])) / bandDays(band))
			if claim.IsWide() {
				f.Wide = append(f.Wide, make([]float32, bands-len(f.Wide))...)
				f.Wide[band] += usual * asked
			}
			f.Usual[band*classes] += usual * asked * modest
			f.Recent[band*classes] += recent * asked * modest
			f.Usual[band*classes+class] += usual * asked * (1 - modest)
			f.Recent[band*classes+class] += recent * asked * (1 - modest)
		}
	}
	f.forgetAnalysts()
}

// ages returns the age of the last day that a claim charges, and one more than the first day's.
// What a wide claim takes of days that are yet to come is no demand on them: they will have spent it when they are loaded.
func ages(book *budget.Book, claim budget.Claim) (from, to int) {
	days := claim.Charged()
	days.Last = min(days.Last, max(claim.Days.Last, book.Newest()))
	from = max(0, int(book.Newest())-int(days.Last))
	return from, from + days.Len()
}

func (f *Forecast) learnAnalysts(book *budget.Book, asks []*budget.Ask) {
	weight := f.fade(f.window(usualDays), f.Jobs, f.Lifetimes)
	for _, ask := range asks {
		at, known := slices.BinarySearch(f.Analysts, ask.Analyst)
		if !known {
			f.Analysts, f.Jobs, f.Since = slices.Insert(f.Analysts, at, ask.Analyst), slices.Insert(f.Jobs, at, 0), slices.Insert(f.Since, at, f.Steps)
			f.Lifetimes = slices.Insert(f.Lifetimes, at*len(milestones), make([]float32, len(milestones))...)
		}
		claim, jobs := ask.Claim(), weight*float32(ask.Weight)
		f.Jobs[at] += jobs
		if claim.Sliced.Slice != "" {
			f.learnVote(claim)
		}
		from, to := ages(book, claim)
		cost := float32(min(claim.Cost, book.MaxAdvance())) / float32(book.Cap())
		for m, age := range milestones {
			if m == lastMilestone && from >= age {
				age = to // or older days would count nowhere
			}
			f.Lifetimes[at*len(milestones)+m] += jobs * cost * float32(max(0, min(to, age)-from))
		}
	}
}

func (f *Forecast) forgetAnalysts() {
	least := float32(forgottenJobs / f.window(usualDays))
	for at := len(f.Analysts) - 1; at >= 0; at-- {
		if f.Jobs[at] < least {
			for _, ballot := range f.Ballots {
				ballot.drop(f.Analysts[at])
			}
			f.Analysts, f.Jobs, f.Since = slices.Delete(f.Analysts, at, at+1), slices.Delete(f.Jobs, at, at+1), slices.Delete(f.Since, at, at+1)
			f.Lifetimes = slices.Delete(f.Lifetimes, at*len(milestones), (at+1)*len(milestones))
		}
	}
}

// rate returns how many jobs the analyst at an index sends in budget.RateDays.
func (f *Forecast) rate(at int) uint64 {
	return uint64(budget.RateDays * float64(f.Jobs[at]))
}

// baseRate returns how many jobs in budget.RateDays an analyst may well send
// without having shown it, because the dataset has not been in use for long.
// Without it everyone's first jobs would pass for rare ones, at any level.
func (f *Forecast) baseRate() uint64 {
	if f.Steps == 0 {
		return 0
	}
	return uint64(unseenJobs * budget.RateDays * max(0, 1/f.window(usualDays)-1.0/usualDays))
}

// wideParts returns, for a block in each band, the part of its coming demand that is wide.
func (f *Forecast) wideParts() (parts [bands]float64) {
	var wide, all float64
	for band := len(f.Wide) - 1; band >= 0; band-- {
		usual, kept := accumulate(f.Usual, band), math.Exp(-bandDays(band)/foresightDays)
		wide, all = wide*kept+float64(f.Wide[band])*(1-kept), all*kept+(usual[0]+usual[classes-1])*(1-kept)
		if wide > 0 {
			parts[band] = wide / max(wide, all)
		}
	}
	return parts
}

// likeness is 1 if all the demand that is not modest has about one appetite,
// and near 0 if appetites are spread widely.
func (f *Forecast) likeness() float64 {
	var total cumulative
	for band := range bands {
		for class, sum := range accumulate(f.Usual, band) {
			total[class] += sum * bandDays(band)
		}
	}
	total[0] = 0
	most := 0.0
	for class := likeClasses; class < classes; class++ {
		most = max(most, total[class]-total[class-likeClasses])
	}
	if most == 0 {
		return 0
	}
	part := most / total[classes-1]
	return part * part
}

// chanceModest estimates whether a job on some ages was modest, from what its analyst has
// usually asked of a block by the age of the job's oldest. The books know
// exactly, but each only for its own days.
func (f *Forecast) chanceModest(at, from, to int, cost, share float64) float32 {
	if cost > share {
		return 0
	}
	tenure := int((f.Steps-f.Since[at])/budget.StepsPerDay) + 1
	age := min(to, milestones[lastMilestone], tenure)
	if from < milestones[0] {
		age = min(to, milestones[lastMilestone], from+max(tenure, milestones[0])) // leaving out a few days gains nothing
	}
	m := sort.SearchInts(milestones[:], age)
	totals := f.Lifetimes[at*len(milestones):]
	asked := float64(totals[m])
	if m > 0 {
		asked -= float64(totals[m]-totals[m-1]) * float64(milestones[m]-age) / float64(milestones[m]-milestones[m-1])
	}
	// That misses a flood on days that are older than the tenure. So a job that leaves out the newest
	// days answers for all that its analyst has asked between the milestones around it.
	actual := asked / newcomerShares
	if from >= milestones[0] {
		before := min(sort.SearchInts(milestones[:], from+1), lastMilestone) - 1
		after := min(sort.SearchInts(milestones[:], to), lastMilestone)
		actual = float64(totals[after]-totals[before]) * min(1, float64(max(tenure, milestones[0]))/float64(to-from))
	}
	actual *= max(1, f.window(usualDays)/float64(tenure)) // the means also span the time before a newcomer came
	shares := max(asked+cost, actual) / share
	return float32(1 / (1 + math.Pow(shares, sharpness)))
}
