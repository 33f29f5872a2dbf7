package integer

import "ration/internal/cohort"

// Years start on 1 March here, so that a leap day ends its year. Then centuries, years and months each follow
// from one division: the nth starts at a multiple of n, rounded.
const (
	daysIn400Years, daysIn4Years, daysIn5Months = 146097, 1461, 153
	// marchOfYear0 is the day.Day on which the first such year starts, and monthOfYear0 is its month.
	marchOfYear0, monthOfYear0 = -719468, 2 - 12*1970
	// From March 1900 to February 2100, every fourth year has a leap day.
	marchOf1900, marchOf2100 = -25508, 47541
	// mostListedMonths is the most months that are cheaper to look up than to compute.
	mostListedMonths = 16
)

func firstDayOf(month int64) int64 {
	return cohort.RangeOf(cohort.FirstDayOf, cohort.Range{Least: month, Most: month}, cohort.Range{}).Least
}

// monthOf computes MonthOf, whose range is known.
func (c *Calculator) monthOf(days sum, r cohort.Range) sum {
	if r.Most-r.Least < mostListedMonths {
		return sumOf(c.look(cohort.MonthOf, days, func() (months []cohort.Span) {
			for month := r.Least; month <= r.Most; month++ {
				months = append(months, cohort.Span{First: firstDayOf(month), Last: firstDayOf(month+1) - 1, Value: month})
			}
			return months
		}))
	}
	centuries, ofCentury := sumOf(Constant(19)), days.plus(-marchOf1900)
	if days.least < marchOf1900 || days.most >= marchOf2100 {
		centuries, ofCentury = c.quarterDivide(days.plus(-marchOfYear0), daysIn400Years)
	}
	years, ofYear := c.quarterDivide(ofCentury, daysIn4Years)
	months, _ := c.floorDivide(ofYear.times(5).plus(2), daysIn5Months)
	month := c.add(c.add(centuries.times(1200), years.times(12)), months).plus(monthOfYear0)
	month.null = days.null
	return month.between(r.Least, r.Most)
}

// quarterDivide splits days into whole periods and the days left, if four periods take so many days and the last is the longest.
func (c *Calculator) quarterDivide(days sum, ofFour int64) (periods, left sum) {
	periods, quarters := c.floorDivide(days.times(4).plus(3), ofFour)
	left, _ = c.floorDivide(quarters, 4)
	return periods, left
}

// firstDay computes FirstDayOf, whose range is known.
func (c *Calculator) firstDay(months sum, r cohort.Range) sum {
	if months.most-months.least < mostListedMonths {
		return sumOf(c.look(cohort.FirstDayOf, months, func() (days []cohort.Span) {
			for month := months.least; month <= months.most; month++ {
				days = append(days, cohort.Span{First: month, Last: month, Value: firstDayOf(month)})
			}
			return days
		}))
	}
	years, ofYear := c.floorDivide(months.plus(-monthOfYear0), 12)
	days := sumOf(c.look(monthStarts{}, ofYear, func() (starts []cohort.Span) {
		for month := range int64(12) {
			starts = append(starts, cohort.Span{First: month, Last: month, Value: (daysIn5Months*month + 2) / 5})
		}
		return starts
	}))
	days = c.add(days, years.times(365)).plus(marchOfYear0)
	for _, rule := range []struct{ years, leapDays int64 }{{4, 1}, {100, -1}, {400, 1}} {
		periods, _ := c.floorDivide(years, rule.years)
		days = c.add(days, periods.times(rule.leapDays))
	}
	days.null = months.null
	return days.between(r.Least, r.Most)
}

// monthStarts names the table of the days on which a year's months start.
type monthStarts struct{}
