package privacy

import (
	"fmt"
	"math"
	"strconv"
	"time"
)

// A scan's time is one more count, and its noise is a Delay. A longer jitter costs less
// budget and wastes more of the processor. journal/price-of-time.md weighs these limits.
const (
	// A job spends one part in timeParts of the budget that it takes on its time.
	timeParts = 100
	// A price of one part in negligibleParts of a day's cap is not worth a longer jitter:
	// 300,000 such jobs take 2% of the cap.
	negligibleParts = 15_000_000
	// At one part in smallParts, 5,000 jobs on narrow slices take 2% of the cap for their time.
	smallParts = 250_000

	// leastJitter is too short to be worth shortening.
	leastJitter = 2 * time.Microsecond
	// BriefJitter wastes so little that a job may buy it under any cap.
	BriefJitter = 64 * time.Microsecond
	// A job may buy up to longJitter to make its price negligible, and up to longestJitter to make it small.
	longJitter, longestJitter = 12 * time.Millisecond, 100 * time.Millisecond
	// MostJitter is the most that a job is given where the proof needs more than it would buy.
	MostJitter = time.Second

	// largestRealCap is about ε = 180. A larger cap protects nobody and serves
	// for trials, so its jobs are not slowed down for the sake of slices or of δ.
	largestRealCap = 100 * One
)

// Exposure says how far a patient can move the time of a scan.
type Exposure struct {
	Shift time.Duration // by the rows of one day
	// Days is as in Sensitivity. The time is a single cell, so it is all the days that a patient can have in the job's range.
	Days int
}

// costAt returns what the time costs each day under a jitter.
func (e Exposure) costAt(jitter time.Duration) Rho {
	ratio := float64(e.Shift) / float64(jitter)
	return roundUp(float64(max(1, e.Days)) * ratio * ratio / 2)
}

// JitterAt returns the jitter under which each day loses so much.
func (e Exposure) JitterAt(loss float64) time.Duration {
	shifts := math.Sqrt(float64(max(1, e.Days)) / (2 * loss))
	return time.Duration(math.Ceil(shifts * float64(e.Shift)))
}

// UsualDelay returns the mean delay at a small price. It serves to weigh ways to run a scan, whatever the job offers. With no cap, time is free.
func (e Exposure) UsualDelay(dayCap Rho) time.Duration {
	if dayCap == 0 {
		return 0
	}
	return MeanDelay(e.JitterAt(max(1, dayCap/smallParts).Float64()))
}

// JitterOfPart returns the jitter for a pass over part of a job's range. A patient can have so many days there, of those in the job's Exposure.
func JitterOfPart(jitter time.Duration, days, of int) time.Duration {
	return min(jitter, time.Duration(math.Ceil(float64(jitter)*math.Sqrt(float64(max(1, days))/float64(max(1, of))))))
}

// TimePrice divides a job's charge between its noise and its time. Under the zero value, time is free.
type TimePrice struct {
	exposure Exposure
	// Time gets one of so many parts of the charge, but no less than least and no more than most.
	parts, least, most Rho
	shortest           time.Duration // the jitter that most pays for
	// If that is less than ample, time gets as much of ample as one of ampleParts allows.
	ample Rho
	// reserved is the share of both parts that buys nothing. See Sizing.
	reserved float64
}

// Reserving returns the price of a job that also leaves room in the cap for the sizes of a dataset's storage.
func (p TimePrice) Reserving(sizing Sizing) TimePrice {
	p.reserved = sizing.reservedShare()
	return p
}

// ReservingShapes returns the price of a job that also leaves room for the shapes of slabs.
func (p TimePrice) ReservingShapes() TimePrice {
	p.reserved += ShapesShare
	return p
}

// usable returns the most that a patient-day may lose for an amount that is charged.
func (p TimePrice) usable(charged Rho) float64 { return float64(charged.Float64() * (1 - p.reserved)) }

// ChargeFor returns the least amount that pays for a loss, and leaves the reserves their shares.
func (p TimePrice) ChargeFor(loss float64) Rho { return roundUp(loss / (1 - p.reserved)) }

// BriefPrice returns a price that never pays for a jitter above 64 µs. Release 0.3.0 had no other.
func (e Exposure) BriefPrice() TimePrice {
	// most is rounded exactly as that release did. If the same offer bought a hair less noise, its stored answer would not be reused.
	const span = Rho(BriefJitter/leastJitter) * Rho(BriefJitter/leastJitter)
	least := e.costAt(BriefJitter)
	return TimePrice{exposure: e, parts: timeParts, least: least, most: span * min(least, MaxRho/span), shortest: leastJitter}
}

// Price returns the price of time under a cap. Its Part is never above BriefPrice's.
//
// breadth is the fraction of a column's values on which the job's noise is charged, or 1 if it is charged on all
// rows. Jobs about single facilities out of 200 can spend the cap 200 times over, and all their time is charged on all
// rows. So each may spend only 1/200 as much on its time.
func (e Exposure) Price(limit Cap, dayCap Rho, breadth float64) TimePrice {
	price := e.BriefPrice()
	if limit.Rho <= largestRealCap {
		price.parts = Rho(math.Ceil(timeParts / breadth))
		price.shortest = max(leastJitter, limit.provenJitter(time.Duration(max(1, e.Days))*e.Shift))
		price.most = e.costAt(price.shortest)
	}
	price.least = min(price.least, price.most, max(dayCap/negligibleParts, e.costAt(longJitter)), max(dayCap/smallParts, e.costAt(longestJitter)))
	return price
}

// TooSlow reports whether even the shortest jitter is too long for a new job.
func (p TimePrice) TooSlow() bool { return p.shortest > MostJitter }

// Part returns the part of a cost that pays for time.
func (p TimePrice) Part(cost Rho) Rho {
	return max(p.least, min(cost/max(1, p.parts), p.most), min(cost/ampleParts, p.ample))
}

// added returns a cost that leaves at least forNoise beside its Part.
func (p TimePrice) added(forNoise Rho) Rho {
	return forNoise + p.Beside(forNoise)
}

// Beside returns what time costs beside an amount that pays for noise.
func (p TimePrice) Beside(forNoise Rho) Rho {
	return max(p.Part(forNoise+forNoise/max(1, p.parts-1)+1), min(forNoise/(ampleParts-1)+1, p.ample))
}

// Jitter returns the jitter that a cost's Part pays for.
func (p TimePrice) Jitter(cost Rho) time.Duration { return p.JitterOf(p.Part(cost)) }

// JitterOf returns the jitter that an amount for time pays for.
func (p TimePrice) JitterOf(forTime Rho) time.Duration {
	return max(p.shortest, p.exposure.JitterAt(p.usable(forTime)))
}

// LeastOffer returns the refusal of all offers that pay only for a jitter above some length, unless no offer pays for less.
func (p TimePrice) LeastOffer(longest time.Duration) (_ TooLittle, exists bool) {
	tooLow, enough := p.least, MaxRho
	for enough-tooLow > 1 {
		if middle := tooLow + (enough-tooLow)/2; p.Jitter(middle) > longest {
			tooLow = middle
		} else {
			enough = middle
		}
	}
	return TooLittle{"rho", roundedAbove(enough.Float64())}, p.Jitter(enough) <= longest
}

// TooLittle refuses an asked cost that would leave nothing for the noise, or too little for the time.
type TooLittle struct {
	Name  string // of the cost that was asked: rho or epsilon
	Least string // a round amount that would run
}

func (e TooLittle) Error() string {
	return fmt.Sprintf("this %s is too little to pay for what the query's running time can tell about a patient: "+
		"give at least %[1]s = %s, or ask for fewer aggregates, groups and columns", e.Name, e.Least)
}

// roundedAbove returns a number of two digits that is above a positive x.
func roundedAbove(x float64) string {
	unit := math.Pow10(int(math.Floor(math.Log10(x))) - 1)
	return strconv.FormatFloat(math.Floor(x/unit+1.01)*unit, 'g', 2, 64)
}

// epsilonFor returns the largest ε up to most whose charge is within rho.
func (p TimePrice) epsilonFor(limit Cap, rho Rho, most float64, measures []Sensitivity) float64 {
	low, high := 0.0, most
	for high-low > high*1e-12 {
		middle := (low + high) / 2
		if p.ChargeFor(limit.sharedCost(middle, measures)) <= rho {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}
