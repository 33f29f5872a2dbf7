package pipeline

import (
	"encoding/json"
	"fmt"
	"math"
	"sort"
	"strconv"
)

// The ledger offers a cost in ρ, and an analyst who asked in error or epsilon needs it in that
// unit. No formula gives it exactly: errors are rounded to whole counts, large costs buy another
// kind of noise, and time has its own price. So a formula guesses, and the planner has the last word.

// Offers are round numbers of three digits. Those are numbered in order: 1.00 is 0, 1.01 is 1 and 10.0 is 900.
const roundNumbersPerDecade = 900

func roundNumber(index int) json.Number {
	decade := int(math.Floor(float64(index) / roundNumbersPerDecade))
	value, _ := strconv.ParseFloat(fmt.Sprint(100+index-decade*roundNumbersPerDecade, "e", decade-2), 64) // the planner refuses one out of range
	return json.Number(strconv.FormatFloat(value, 'f', -1, 64))
}

func nearestRoundIndex(value float64) int {
	decade := int(math.Floor(math.Log10(value)))
	return decade*roundNumbersPerDecade + int(math.Round(value/math.Pow10(decade-2))) - 100
}

// The directions in which an amount gets cheaper.
const largerIsCheaper, smallerIsCheaper = 1, -1

// nearestAffordable returns the round amount nearest to the one asked for that is not tooDear. The amount asked for
// costs timesTooDear times too much. Far enough from it, tooDear must be false. A good guess takes two or three calls.
func nearestAffordable(asked json.Number, direction int, timesTooDear float64, tooDear func(json.Number) bool) json.Number {
	amount, _ := asked.Float64() // it has been planned
	start := nearestRoundIndex(amount)
	guess := max(1, direction*(nearestRoundIndex(amount*math.Pow(timesTooDear, float64(direction)/2))-start))
	after := func(steps int) json.Number { return roundNumber(start + direction*steps) }

	// The answer is more than dear steps from the start, and at most cheap.
	dear, cheap := guess-1, guess
	for stride := 1; tooDear(after(cheap)); stride *= 2 {
		dear, cheap = cheap, cheap+stride
	}
	for stride := 1; cheap <= guess && dear > 0 && !tooDear(after(dear)); stride *= 2 {
		dear, cheap = max(0, dear-stride), dear
	}
	return after(dear + 1 + sort.Search(cheap-dear-1, func(i int) bool { return !tooDear(after(dear + 1 + i)) }))
}
