package synth

import (
	"slices"

	"ration/internal/day"
	"ration/internal/schema"
)

// dropBeyondLimits removes those of one patient's rows that a load might drop. In each table, that patient's rows are the last, from firsts on.
func dropBeyondLimits(tables *[healthTables]Rows, firsts [healthTables]int) {
	declared := healthSchema()
	var days []day.Day
	for t := range tables {
		days = append(days, tables[t].Days[firsts[t]:]...)
	}
	slices.Sort(days)
	days = surelyKept(declared.Unit, slices.Compact(days))
	for t := range tables {
		rows, end, taken := &tables[t], firsts[t], make([]int, len(days))
		places := placesOf(declared.Tables[t], days, rows.Days[end:])
		for row := end; row < len(rows.Days); row++ {
			at, isKept := slices.BinarySearch(days, rows.Days[row])
			if !isKept || taken[at] == places[at] {
				continue
			}
			rows.Days[end] = rows.Days[row]
			for _, codes := range rows.Codes {
				codes[end] = codes[row]
			}
			taken[at], end = taken[at]+1, end+1
		}
		rows.Patients, rows.Days = rows.Patients[:end], rows.Days[:end]
		for c := range rows.Codes {
			rows.Codes[c] = rows.Codes[c][:end]
		}
	}
}

// placesOf returns how many of a patient's rows a table keeps on each of their kept days.
func placesOf(table *schema.Schema, kept, rows []day.Day) []int {
	places := make([]int, len(kept))
	for _, of := range rows {
		if at, isKept := slices.BinarySearch(kept, of); isKept {
			places[at] = min(places[at]+1, table.Unit.RowsPerDay)
		}
	}
	for at, oldest, inYear := 0, 0, 0; at < len(kept) && table.RowsPerYear > 0; at++ {
		for ; kept[oldest] <= kept[at]-schema.YearDays; oldest++ {
			inYear -= places[oldest]
		}
		places[at] = min(places[at], table.RowsPerYear-inYear)
		inYear += places[at]
	}
	return places
}

// surelyKept thins a patient's days, which are in order and distinct. A patient starts to earn days after a
// delay that follows from the dataset's secret key, and that costs less than one day. So the burst here is one less.
func surelyKept(unit schema.Unit, days []day.Day) (kept []day.Day) {
	const cost = schema.YearDays
	debt := 0
	for i, of := range days {
		if i > 0 {
			debt = max(0, debt-int(of-days[i-1])*(unit.DaysPerYear-unit.Burst))
		}
		if debt+cost <= (unit.Burst-1)*cost {
			kept, debt = append(kept, of), debt+cost
		}
	}
	return kept
}
