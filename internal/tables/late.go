package tables

// An append does not end a day's tables. The rows that it adds are measured by themselves, with
// as much noise again, so a purchase that has had k such increments has k + 1 times its variance.
// Where appends are the rule, a day therefore buys most of its tables once they have stopped.

// MaxIncrements ends a purchase whose intervals have grown 2.8 times as wide.
const MaxIncrements = 7

// earlyPart of each order is bought before a day has settled. See journal/late-rows.md.
const earlyPart = 0.4

// Settling is how many of the newest days a later load usually adds rows to.
type Settling int

// part returns how much of an order a day is to have by now, if it is age days older than the newest.
// A day that takes longer to settle than a purchase lasts makes several in turn.
func (s Settling) part(age int) float64 {
	if age >= int(s) {
		return 1
	}
	return earlyPart / float64(1+int(s)/(MaxIncrements+1))
}

// variance returns about how many times the variance of a whole order such a day's tables have.
func (s Settling) variance(age int) float64 {
	switch {
	case s == 0:
		return 1
	case age >= int(s):
		return 1 / (1 - earlyPart)
	}
	return float64(1+age%(MaxIncrements+1)) / s.part(age)
}
