package segmentstore

import (
	"time"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
)

// An analyst can see whether a scan waits for memory, and how many cores and rounds it gets. So all of those follow from
// counts of rows that have fresh noise, which the job's price for time pays for. See privacy.RowsNoise.

// rowCounter is what a noisy count of one table's rows must know.
type rowCounter struct {
	noise         privacy.Noise
	mostOfPatient int // on the days that are read
}

// addCounters gives each table its rowCounter. shift is at most the one that the job paid for.
func (q *question) addCounters(revision *schema.Dataset, shift time.Duration) {
	tablesRead := 0
	for _, days := range q.reads {
		tablesRead += min(1, days.Len())
	}
	for table, days := range q.reads {
		unit := revision.Tables[table].Unit
		noise := privacy.RowsNoise(unit.RowsPerDay, tablesRead, shift, q.scan.Jitter)
		q.counters = append(q.counters, rowCounter{noise, unit.RowsPerDay * unit.MostDays(days.Len())})
	}
}

// noisyRows returns, for each table, a bound on the rows that the question reads of a piece.
func (l *localScan) noisyRows(p piece, stream *privacy.Stream) []int64 {
	const deviations = 4 // of margin, as far as the size class allows for so many rows
	counts := make([]int64, len(l.reads))
	for table, counter := range l.counters {
		if l.reads[table] == day.UndatedRange { // no day pays for a count of its rows
			counts[table] = int64(p.tables.Patients())
			continue
		}
		var rows [1]privacy.Int128
		for _, opened := range p.tables[table] {
			rows[0].Low += uint64(opened.Len(l.reads[table]))
		}
		counter.noise.Add(rows[:], stream)
		noisy := int64(rows[0].Low)
		bound := min(noisy+int64(deviations*counter.noise.Scale), max(noisy, l.bucketRows))
		counts[table] = min(max(0, bound), int64(p.tables.Patients())*int64(counter.mostOfPatient))
	}
	return counts
}

// fitMemory doubles the scan's rounds until one core needs at most mostBytes, or more rounds would hardly help. It returns what one core then needs.
func (l *localScan) fitMemory(mostBytes int64) int64 {
	stream, rows := privacy.NewStream(privacy.NewSeed()), make([][]int64, len(l.pieces))
	for i, p := range l.pieces {
		rows[i] = l.noisyRows(p, stream)
	}
	bytes := l.patientBytes(rows, l.rounds)
	for bytes > mostBytes && l.patientBytes(rows, 2*l.rounds) < bytes*7/8 {
		l.rounds *= 2
		bytes = l.patientBytes(rows, l.rounds)
	}
	return bytes
}

// patientBytes returns the memory that one round of the largest piece needs, given each piece's noisyRows.
func (l *localScan) patientBytes(rows [][]int64, rounds int) int64 {
	most := int64(1)
	for i, p := range l.pieces {
		if l.program != nil {
			most = max(most, l.cohort.Bytes(p.tables.Patients(), rounds, func(r *cohort.Reading) int64 { return rows[i][r.Table.Position] }))
		} else {
			most = max(most, l.scanner.PassBytes(uint32(p.tables.Patients()), rounds, rows[i][l.table]))
		}
	}
	return most
}
