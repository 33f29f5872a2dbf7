package query

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/answer"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/lower"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/scan"
	"ration/internal/schema"
)

// A cohort plan first runs a program on each patient's rows, and then aggregates the table that the program derives. Package lower makes
// the program. The aggregate is planned as if the derived table were stored, and had one row of each patient-day. Package bounding then says
// how many rows a patient can really have there, and cohortprice.go scales the sensitivities by that.

// Limits are the limits on one patient that a job sets for itself, for a lower price. Zero means no limit.
type Limits struct {
	RowsPerDay, Days, Groups int
}

// mixedInto returns another hash for each set of limits, since each makes another question.
func (l Limits) mixedInto(hash [sha256.Size]byte) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(hash[:], "%d %d %d", l.RowsPerDay, l.Days, l.Groups))
}

// Within returns the statement with a job's own limits.
func (s *Statement) Within(limits Limits) *Statement {
	limited := *s
	limited.limits = limits
	return &limited
}

// derivedRows is the source of a cohort plan.
type derivedRows struct {
	plan       *planner // of the derived table
	dataset    *schema.Dataset
	derived    *lower.Derived
	limits     Limits
	perPatient bounding.Reach
	checked    *cohort.Checked
	ofRow      []privacy.Sensitivity // of each statistic, to a single derived row
}

func (s *boundStatement) needsProgram(a *tree.Aggregate) bool {
	return s.statistic != nil || !a.IsPlain() || s.limits != Limits{}
}

func (s *boundStatement) requestToLower(a *tree.Aggregate, days day.Range) lower.Request {
	countsByDay := s.limits.RowsPerDay > 0 || s.limits.Days > 0 || s.limits.Groups > 0 && s.rules.Mends(expr.Sampler050)
	return lower.Request{Dataset: s.dataset, Aggregate: a, Days: days, CountsByDay: countsByDay, OmitsGroups: s.isPart, Rules: &s.rules, Spend: s.pauser.count}
}

// lowered returns an aggregate's program. The zero range of days is for Describe, which needs only types.
func (s *boundStatement) lowered(a *tree.Aggregate, days day.Range) *lower.Derived {
	const mostLimit, mostRounds = 1_000_000, 4
	if l := s.limits; min(l.RowsPerDay, l.Days, l.Groups) < 0 || max(l.RowsPerDay, l.Days, l.Groups) > mostLimit {
		syntax.Refuse(syntax.BadLimit, syntax.Nowhere, "max_rows_per_day, max_days and max_groups are from 1 to %d: leave one out for no limit", mostLimit)
	}
	checkRange(days)
	derived := lower.Lower(s.requestToLower(a, days))
	// A charged job is planned again from the days that it paid for, so its plan may not depend on a wider range that was asked for.
	for round := 1; derived.Days != days && days != (day.Range{}); round++ {
		if round > mostRounds {
			syntax.Refuse(syntax.TooComplex, syntax.Nowhere, "the conditions on dates rule out more days each time that they are applied: look for two events that must each follow the other")
		}
		days = someDays(derived.Days, derived.Notes)
		derived = lower.Lower(s.requestToLower(a, days))
	}
	return derived
}

// cohortPlanner lowers an aggregate, and returns the planner of its derived table.
func (s *boundStatement) cohortPlanner(a *tree.Aggregate, days day.Range) *planner {
	derived := s.lowered(a, days)
	p := s.newPlanner(derived.Aggregate, derived.TableDays)
	p.rounded, p.undeclared, p.keyTests, p.NeverNull = derived.Rounded, derived.Undeclared, derived.KeyTests, derived.NeverNull
	p.source = &derivedRows{plan: p, dataset: s.dataset, derived: derived, limits: s.limits}
	return p
}

func someDays(days day.Range, notes []string) day.Range {
	if days.Len() == 0 {
		refuseNoRows(notes)
	}
	return days
}

func refuseNoRows(notes []string) {
	const message = "no row can pass the conditions on these days, so the answer would be only noise: check the dates, and look for a value outside the schema"
	syntax.Refuse(syntax.NoRows, syntax.Nowhere, "%s", strings.Join(append([]string{message}, notes...), ". "))
}

// complete turns the plan of the derived table into that of the cohort.
func (d *derivedRows) complete() {
	p, dataset, derived, program, limits := d.plan, d.dataset, d.derived, d.derived.Program, d.limits
	if p.mayUseLanes {
		p.Scan.Gates = privacy.NominalGates
	}
	p.weigh()
	if !derived.CountsByDay { // as when each row is a patient
		limits.RowsPerDay, limits.Days = 0, 0
	}
	program.Scan, program.Limits = p.Scan, cohort.Limits{RowsPerDay: limits.RowsPerDay, Days: limits.Days, Groups: limits.Groups}
	if limits != (Limits{}) { // which are spent only on rows that some measure takes
		p.Scan.Where = measuredRows(p.Scan)
	}
	p.Program, p.Days, p.result.UnitText = program, someDays(derived.Days, derived.Notes), describeUnit(dataset, program)
	p.Notes, p.TrustedKeys = append(derived.Notes, p.Notes...), derived.TrustedKeys
	for _, table := range tablesRead(dataset, program) {
		meaning := MeaningOf(table)
		p.digest = sha256.Sum256(append(p.digest[:], meaning[:]...))
	}
	d.check()
	// A program takes many times the memory of its encoding. No set of patients leaves a bucket.
	const bytesPerEncoded = 16
	encoded, err := program.MarshalBinary()
	syntax.Abandon(err)
	p.Work.PlanBytes, p.Work.Scan.Distinct = p.Work.PlanBytes+bytesPerEncoded*int64(len(encoded)), false

	daysInGroup := cmp.Or(mergedDays(dataset.Unit, p.Scan.Days, p.Scan.Keys), p.Scan.Days.Len())
	d.perPatient = bounding.New(dataset, countingBounds(&p.pauser)).Reach(program, daysInGroup)
	if d.perPatient.Rows.Total == 0 {
		refuseNoRows(derived.Notes)
	}
	d.note()
	for _, s := range p.result.Statistics {
		d.ofRow = append(d.ofRow, s.Sensitivity)
	}
	d.scaleSensitivities(1)
}

// countingBounds returns a function that counts the work of package bounding, and refuses a query that takes too much.
func countingBounds(pauser *pauser) func(steps int) {
	const mostSteps = 5_000_000
	steps := 0
	return func(more int) {
		if steps += more; steps > mostSteps {
			syntax.Refuse(syntax.TooComplex, syntax.Nowhere, "the joins are too intricate to price: use EXISTS where no column of a table is needed")
		}
		pauser.count(more)
	}
}

// measuredRows returns a filter that passes the rows which any of a scan's measures takes.
func measuredRows(spec *scan.Scan) *scan.Filter {
	measured := &scan.Filter{Op: scan.OpOr}
	for _, measure := range spec.Measures {
		measured.Children = append(measured.Children, cmp.Or(measure.Where, everyRow))
	}
	return measured
}

// check has the executor check the program, so that one which is too large is refused before it is paid for. For lanes, see compileFor.
func (d *derivedRows) check() {
	p := d.plan
	if p.Scan.InLanes() {
		return
	}
	var err error
	var programTime time.Duration
	p.pauser.compute(2*time.Duration(p.pauser.total)*stepTime, func() {
		if d.checked, err = cohort.Check(d.dataset.Tables, p.Program); err == nil && !p.accepted {
			programTime, err = cohort.LeastTime(d.dataset.Tables, p.Program, nominalRows)
		}
	})
	if errors.Is(err, cohort.ErrTooLarge) {
		syntax.Refuse(syntax.TooComplex, syntax.Nowhere, "%v", err)
	}
	syntax.Abandon(err)
	if p.Work.ScanTime += programTime; p.Work.ScanTime > MaxScanTime && !p.accepted {
		syntax.Refuse(syntax.TooSlow, syntax.Nowhere, "this is too much work on each row for %d days, and can cover about %d: "+
			"ask for fewer days, or join each row to fewer others%s", p.Days.Len(), p.Work.daysInTime(p.Days.Len()), p.whyNoLanes(d.reservesShapes()))
	}
}

func (d *derivedRows) reservesShapes() bool { return d.dataset.Tables[0].ReservesShapes }

func (d *derivedRows) exposure() privacy.Exposure {
	days := mergedDays(d.dataset.Unit, d.plan.Days, nil)
	shift := d.checked.Shift(days)
	if !d.dataset.Unit.ProtectsPatient() && !staysWithinDay(d.plan.Program) {
		shift = d.checked.Shift(d.plan.Days.Len()) * time.Duration(d.plan.Days.Len())
	}
	return privacy.Exposure{Shift: shift, Days: days}
}

// staysWithinDay reports whether each derived row follows from the stored rows of one day.
func staysWithinDay(program *cohort.Program) bool {
	return program.Limits.Days == 0 && program.Limits.Groups == 0 && !combinesRows(program)
}

func combinesRows(program *cohort.Program) bool {
	ofOneRow := []cohort.Operator{cohort.Read, cohort.Filter, cohort.Project, cohort.Union, cohort.Expand, cohort.LeftExpand}
	return slices.ContainsFunc(bounding.Nodes(program.Root), func(node *cohort.Node) bool { return !slices.Contains(ofOneRow, node.Op) })
}

func (d *derivedRows) note() {
	p := d.plan
	if combinesRows(p.Program) {
		p.note("Only rows from %v to %v are read. To this query, a patient has no earlier or later history.", p.Days.First, p.Days.Last)
	}
	makesPairs := func(node *cohort.Node) bool {
		return node.Op == cohort.Join || node.Op == cohort.LeftJoin || node.Op == cohort.FullJoin
	}
	countsRows := func(s answer.Statistic) bool { return !p.countsPatients(s) }
	if d.perPatient.Rows.PerDay > float64(d.dataset.Unit.RowsPerDay) && slices.ContainsFunc(bounding.Nodes(p.Program.Root), makesPairs) && slices.ContainsFunc(p.result.Statistics, countsRows) {
		p.note("A join repeats a row for each match, so one patient can have %.0f rows here, and the noise is in proportion. "+
			"To count each row once, with far less noise, write WHERE EXISTS (...) in place of the join, or join to one row of each patient, as SELECT DISTINCT ON gives.", d.perPatient.Rows.Total)
	}
	var limits []string
	add := func(limit int, name string) {
		if limit > 0 {
			limits = append(limits, fmt.Sprintf("%s = %d", name, limit))
		}
	}
	add(p.Program.Limits.RowsPerDay, "max_rows_per_day")
	add(p.Program.Limits.Days, "max_days")
	add(p.Program.Limits.Groups, "max_groups")
	if limits != nil {
		p.note("This job counts only a patient's earliest matching rows, up to its own limits: %s. The intervals leave out what that drops.", strings.Join(limits, ", "))
	}
}

func tablesRead(dataset *schema.Dataset, program *cohort.Program) []*schema.Schema {
	reads := bounding.Reads(program.Root)
	return slices.DeleteFunc(slices.Clone(dataset.Tables), func(table *schema.Schema) bool {
		return !slices.ContainsFunc(reads, func(read *cohort.Node) bool { return read.Table == table.Position })
	})
}

// describeUnit says what the cap protects, and what loading keeps of each table that a program reads.
func describeUnit(dataset *schema.Dataset, program *cohort.Program) string {
	tables := tablesRead(dataset, program)
	if len(tables) == 1 {
		return tables[0].Unit.String() + schema.DescribeRowLimits(tables...)
	}
	var limits []string
	for _, table := range tables {
		limits = append(limits, fmt.Sprintf("%d in %s", table.Unit.RowsPerDay, table.Name))
	}
	return dataset.Unit.String() + ". Of a day's rows, at most " + strings.Join(limits, ", ") + schema.DescribeRowLimits(tables...)
}

// describeLimitedUnit is describeUnit for a plain scan. It is empty if the unit's own words say all.
func describeLimitedUnit(table *schema.Schema) string {
	if !table.SpanDays() {
		return ""
	}
	return table.Unit.String() + schema.DescribeRowLimits(table)
}

// TableDays are some days of the table at a position.
type TableDays struct {
	Table int
	Days  day.Range
}

// Reads lists what the plan reads. All of it must be loaded.
func (p *Plan) Reads() (reads []TableDays) {
	for _, part := range p.parts {
		reads = append(reads, part.Reads()...)
	}
	if p.parts != nil {
		return reads
	} else if p.Program == nil {
		return []TableDays{{p.table.Position, p.Days}}
	}
	for _, read := range bounding.Reads(p.Program.Root) {
		if read.Stored == nil || read.Stored.Op != scan.OpFalse {
			reads = append(reads, TableDays{read.Table, read.Days})
		}
	}
	return reads
}
