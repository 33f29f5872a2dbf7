package cohort

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ration/internal/scan"
	"ration/internal/schema"
)

const (
	// mostBatchWords bounds the memory that one patient can make a batch need, in words of 8 bytes.
	mostBatchWords = 1 << 26
	// mostStateBytes bounds the arrays of state for the largest bucket.
	mostStateBytes = 1 << 30
	// A batch has up to mostBatchRows shelved rows before its last patient, and fewer if they could need over usualBatchWords.
	mostBatchRows, usualBatchWords = 2048, 1 << 21
	// A row usually takes one part in usualShare of its price, which is for the worst case.
	usualShare = 4
)

// ErrNoDays refuses a program for which no day would pay.
var ErrNoDays = errors.New("check program: it reads no table with days")

// Checked is a program that has a meaning, is within the limits, and is ready to run. It is safe for concurrent use.
type Checked struct {
	price
	readings     []*Reading
	shelved      []*Reading // some of those
	needs        [][]*Reading
	excluded     []*Reading // in which a patient must have no row
	passes       []*Pass
	steps, folds int
	preparations []func()
	tableBytes   int64
	batchRows    int64
	output       *output
}

// Check checks and compiles a program for a dataset's tables. It reads no row, and the program may change afterwards.
// The bounds on time and memory hold for patients whose rows are within the tables' limits.
func Check(tables []*schema.Schema, given *Program) (*Checked, error) {
	return check(tables, given, false)
}

// LeastTime estimates one core's time for a program, if each table of events has so many rows a day and no patient has two in one.
// So it counts the rows that a program makes of each stored one, and no pairs of a patient's rows.
func LeastTime(tables []*schema.Schema, given *Program, rowsPerDay int64) (time.Duration, error) {
	c, err := check(tables, given, true)
	if err != nil {
		return 0, err
	}
	var passing int64
	for _, r := range c.readings {
		if r.Table.HasSpans() {
			const eventsPerSpan = 12
			passing += r.passing(rowsPerDay * int64(r.Days.Len()) / eventsPerSpan)
		} else if hasDays(r.Table) {
			passing += r.passing(rowsPerDay * int64(r.Days.Len()))
		}
	}
	const leastShare = 2 * usualShare // the estimate is rough, and errs low
	return time.Duration(times(passing/int64(len(c.readings)), c.nanoseconds.total/leastShare)), nil
}

// check prices the program for the worst patient, or for one with a single row in each reading.
func check(tables []*schema.Schema, given *Program, single bool) (*Checked, error) {
	p, err := Normalized(tables, given)
	if err != nil {
		return nil, err
	}
	c := &compiler{tables: tables, steps: map[*Node]*step{}, single: single}
	var required, exclusions []*Node
	if p.Root, required, exclusions = TakeCriteria(tables, p.Root); p.CountsOnlyPatients() {
		p.Root = withoutRepeats(p.Root, map[*Node]*Node{})
	}
	out, err := c.output(p)
	if err != nil {
		return nil, err
	}
	excluded, rootNeeds := each(exclusions, c.readingOfRows), out.rows.needs
	for _, read := range required {
		rootNeeds = bothNeeds(rootNeeds, [][]*Reading{{c.readingOfRows(read)}})
	}
	needs := c.needs(p.Anchors, rootNeeds)
	if len(needs[0]) == 0 {
		return nil, ErrNoDays
	}
	passes, err := c.passesFor(append(slices.Concat(needs...), c.readings...))
	if err != nil {
		return nil, err
	}
	if c.err == nil && (c.words.total > mostBatchWords || c.nanoseconds.total == countless) {
		c.err = fmt.Errorf("%w: its joins could give one patient too many rows; use EXISTS, or limit the days between the joined rows", ErrTooLarge)
	}
	if placeBytes(c.readings)*int64(MostNumbers(tables)) > mostStateBytes {
		return nil, fmt.Errorf("%w: it keeps too many totals for each patient", ErrTooLarge)
	}
	if c.err != nil {
		return nil, c.err
	}
	return &Checked{
		price: c.price, readings: c.readings, needs: needs, excluded: excluded, passes: passes, steps: len(c.steps), folds: c.folds, preparations: c.preparations,
		tableBytes: c.tableBytes, batchRows: min(1+usualBatchWords/(1+c.words.perDay), mostBatchRows), output: out,
		shelved: slices.DeleteFunc(slices.Clone(c.readings), func(r *Reading) bool { return !r.shelved }),
	}, nil
}

// Normalized returns a copy of a valid program, in which equal nodes are the same.
func Normalized(tables []*schema.Schema, given *Program) (*Program, error) {
	if err := validate(tables, given); err != nil {
		return nil, err
	}
	data, err := given.MarshalBinary()
	if err != nil {
		return nil, err
	}
	p := &Program{}
	return p, p.UnmarshalBinary(data)
}

// needs adds the anchors to the root's needs, and puts first the sets that shelve nothing. A table of
// patients is in no set, so it is read only once it is known who is wanted.
func (c *compiler) needs(anchors []*Node, root [][]*Reading) [][]*Reading {
	undated := func(r *Reading) bool { return !hasDays(r.Table) }
	anchored := each(anchors, c.readingOfRows)
	if len(anchors) == 0 {
		anchored = slices.DeleteFunc(slices.Clone(c.readings), undated)
	}
	needs := slices.DeleteFunc(slices.Clone(root), func(set []*Reading) bool { return slices.ContainsFunc(set, undated) })
	implies := func(set []*Reading) bool {
		return !slices.ContainsFunc(set, func(r *Reading) bool { return !slices.Contains(anchored, r) })
	}
	if !slices.ContainsFunc(needs, implies) {
		needs = append(needs, anchored)
	}
	shelves := func(set []*Reading) int {
		return int(truth(slices.ContainsFunc(set, func(r *Reading) bool { return r.shelved })))
	}
	slices.SortStableFunc(needs, func(a, b []*Reading) int { return shelves(a) - shelves(b) })
	return needs
}

// onlyShelves reports whether the program has one reading, whose shelves alone say who has rows. It then needs no patient's flags.
func (c *Checked) onlyShelves() bool {
	return len(c.readings) == 1 && c.folds == 0 && len(c.excluded) == 0
}

// Result returns the scan whose partials hold the program's results. It counts rows where the program's scan counts
// patients, because no patient is in two buckets. So its partials are plain integers that add up.
func (c *Checked) Result() *scan.Checked { return c.output.result }

// Readings lists the program's passes over stored tables.
func (c *Checked) Readings() []*Reading { return c.readings }

// Shift bounds what a patient can add to the time of Add, for a privacy.Exposure with so many days. It follows
// from the program and the schema, and is the same on every processor.
func (c *Checked) Shift(days int) time.Duration { return time.Duration(c.shift(days)) }

// batchWords returns the memory of a batch or chunk that ends with the worst patient, if each row and patient before them takes rowWords.
func (c *Checked) batchWords(rowWords int64) int64 {
	others := c.batchRows*truth(len(c.shelved) > 0) + shelfPatients
	return c.words.total + others*rowWords + 2*c.vectors + mostChunkRows
}

// roomBits returns the size of a worker's room for batches, as a power of two. It takes the rows of a day to share that day's words.
func (c *Checked) roomBits() int64 {
	rowWords := c.vectors
	for _, r := range c.shelved {
		rowWords = max(rowWords, c.words.perDay/r.rows().perDay)
	}
	return min(max(halvings(c.batchWords(rowWords)), leastRoomBits), mostRoomBits)
}

// placeBytes returns the memory that each number of a patient takes in the arrays of state.
func placeBytes(readings []*Reading) int64 {
	bytes := 1 + 2*len(readings) // a set of several readings needs flags of its own
	for _, r := range readings {
		for _, f := range r.folds {
			bytes += int(truth(f.filtered)) + 4*f.stride
		}
	}
	return int64(bytes)
}

// Bytes bounds the memory of one of so many rounds, with its partial. The bucket has so many patients, and rows bounds its rows in
// a reading's table and days, whether or not they pass the filter. Patients' numbers are random, so rounds get about equal parts.
func (c *Checked) Bytes(patients, rounds int, rows func(*Reading) int64) int64 {
	const wordBytes, slabBytes = 8 + 4, (8 + 4 + 1) * slabItems
	places := int64(wholeShelves(patients))
	bytes := wordBytes*max(1<<c.roomBits(), c.batchWords(c.words.perDay)) + (places+min(places, slabItems))*placeBytes(c.readings)
	for _, r := range c.shelved {
		width := int64(1 + len(r.Columns))
		bytes += (4*width+1)*(rows(r)/int64(rounds)+places) + (5+10*width)*min(rows(r), shelfPatients*r.rows().total)/int64(rounds)
	}
	var reading int64
	for _, p := range c.passes {
		reading = max(reading, p.reader.Bytes(rows(p.readings[0])))
	}
	return bytes + reading + 3*slabBytes + c.tableBytes + c.output.bytes
}

// passing supposes that a filter passes a tenth of the rows.
func (r *Reading) passing(rows int64) int64 { return rows / choose(r.Where == nil, 1, 10) }

// Time estimates how long one Add takes, for Bytes' arguments.
func (c *Checked) Time(patients int, rows func(*Reading) int64) time.Duration {
	var all, passing, perDay int64
	for _, r := range c.readings {
		all, passing, perDay = all+rows(r), passing+r.passing(rows(r)), perDay+r.rows().perDay
	}
	const mostPerRow = 200
	return time.Duration(all/4 + passing*min(c.nanoseconds.perDay/perDay/usualShare, mostPerRow) + int64(patients*(c.steps+len(c.readings))))
}
