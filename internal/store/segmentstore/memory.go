package segmentstore

import (
	"math/rand/v2"

	"ration/internal/cohort"
	"ration/internal/day"
)

// blurBytes is the least spread of the random margin on memory that follows the segments' sizes.
const blurBytes = 1 << 20

// fitMemory doubles the scan's rounds until one core needs at most mostBytes, or more rounds would hardly help. It returns
// what one core then needs. That has a random margin, since an analyst can see whether a scan waits for memory.
func (l *localScan) fitMemory(mostBytes int64) int64 {
	margin := rand.Float64() + rand.Float64()
	bytesIn := func(rounds int) int64 {
		bytes := l.patientBytes(rounds)
		return bytes + 1 + int64(margin*float64(blurBytes+bytes/8))
	}
	bytes := bytesIn(l.rounds)
	for bytes > mostBytes && bytesIn(2*l.rounds) < bytes*7/8 {
		l.rounds *= 2
		bytes = bytesIn(l.rounds)
	}
	return bytes
}

// patientBytes returns the memory that one round of the largest piece needs. It uses no exact number of rows,
// because many jobs would average the margin away.
func (l *localScan) patientBytes(rounds int) (most int64) {
	for _, p := range l.pieces {
		rowsOn := func(table int, days day.Range) (rows int64) {
			for _, opened := range p.tables[table] {
				if opened.Days.Intersect(days).Len() > 0 {
					rows += int64(opened.Room())
				}
			}
			return rows
		}
		if l.program != nil {
			most = max(most, l.cohort.Bytes(p.tables.Patients(), rounds, func(r *cohort.Reading) int64 { return rowsOn(r.Table.Position, r.Days) }))
		} else {
			most = max(most, l.scanner.PassBytes(uint32(p.tables.Patients()), rounds, rowsOn(l.table, l.days)))
		}
	}
	return most
}
