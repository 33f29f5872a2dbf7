package bucket

import (
	"math/bits"

	"ration/internal/day"
	"ration/internal/schema"
)

// A patientDay is a day on which one patient has rows in a load, or was ever kept, or both.
type patientDay struct {
	day    day.Day
	kept   bool // by an earlier load
	passes bool // the verdict of dayLimit.admit
	// doubted says that an earlier load may have kept it, but the record of that was lost.
	doubted bool

	laterDebt int64 // admit's working
}

// A dayLimit limits one patient's days, so that any L consecutive days hold at most
// schema.Unit.MostDays(L) of those that were ever kept. Every price relies on that.
//
// Let each kept day cost `cost` and each passing day repay `refill`. The rule is then that no
// interval [s, t] has cost·count − refill·(t − s) above size. The simple check of a new day d
// tries every s ≤ d and t ≥ d. But the two sides add, so it is enough to know the worst of each:
// the debt that earlier days leave at d, and the debt that later days would pass back to it.
type dayLimit struct {
	size, cost, refill int64
	pause              day.Range // days that repay nothing, which only makes the rule stricter
	keepsNewYears      bool      // each 1 January passes, and costs nothing
}

func newDayLimit(unit schema.Unit) dayLimit {
	const cost = schema.YearDays - 1 // which makes the refill a whole number
	stated := unit.Stated()
	return dayLimit{size: int64(stated.Burst) * cost, cost: cost, refill: int64(stated.DaysPerYear - stated.Burst), pause: noDays, keepsNewYears: unit.KeepsNewYears}
}

func (l dayLimit) isFree(of day.Day) bool { return l.keepsNewYears && of.IsNewYear() }

// staggered returns one patient's limit, in a dataset that begins on a day.
//
// All who come often use up their burst in its first days, and then keep each day as they earn
// it. They would do so in step for years, and counts would rise and fall with them. So each
// begins to earn after a delay that their hash picks, of less than the time to earn one day.
// With a burst of 1 they fall out of step by themselves, and a delay does harm
// (journal/days-per-year.md).
func (l dayLimit) staggered(patient uint64, begins day.Day) dayLimit {
	if l.size > l.cost && l.refill > 0 {
		owed, _ := bits.Mul64(patient, uint64(l.cost))
		l.pause = day.Range{First: begins, Last: begins + day.Day(int64(owed)/l.refill) - 1}
	}
	return l
}

// earning counts the days that repay, from one day until a later one.
func (l dayLimit) earning(from, until day.Day) day.Day {
	return until - from - day.Day(l.pause.Intersect(day.Range{First: from, Last: until - 1}).Len())
}

// carry returns what is left of a debt after so many days.
func (l dayLimit) carry(debt int64, days day.Day) int64 { return max(0, debt-l.refill*int64(days)) }

// admit decides on a patient's days, which are in order and distinct. One that was kept before
// always passes, since it is counted already. The others pass, earliest first, while they fit.
// A doubted day counts whether or not it passes. Those that were really kept did fit, so however
// many are doubted, they leave no more than a full debt.
func (l dayLimit) admit(days []patientDay) {
	var debt int64
	for i := len(days) - 1; i >= 0; i-- {
		days[i].laterDebt = debt
		if (days[i].kept || days[i].doubted) && !l.isFree(days[i].day) {
			debt = min(debt+l.cost, l.size)
		}
		if i > 0 {
			debt = l.carry(debt, l.earning(days[i-1].day, days[i].day))
		}
	}
	debt = 0
	for i := range days {
		if i > 0 {
			debt = l.carry(debt, l.earning(days[i-1].day, days[i].day))
		}
		isFree := l.isFree(days[i].day)
		days[i].passes = isFree || days[i].kept || debt+l.cost+days[i].laterDebt <= l.size
		if (days[i].passes || days[i].doubted) && !isFree {
			debt = min(debt+l.cost, l.size)
		}
	}
}

// AdmitDays reports which of a patient's days, which are in order and distinct, a dataset's first load would keep.
// begins is that load's first day. The result overwrites passes, if that has room.
func AdmitDays(passes []bool, unit schema.Unit, patient uint64, begins day.Day, days []day.Day) []bool {
	var room [64]patientDay
	own := room[:0]
	for _, of := range days {
		own = append(own, patientDay{day: of, passes: true})
	}
	if unit.ProtectsPatient() {
		newDayLimit(unit).staggered(patient, begins).admit(own)
	}
	passes = passes[:0]
	for _, one := range own {
		passes = append(passes, one.passes)
	}
	return passes
}
