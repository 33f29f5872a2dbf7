package jobs

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

func (c *clinic) prints(want string, args ...string) {
	c.t.Helper()
	output, err := c.Command(args...).CombinedOutput()
	if err != nil || !strings.Contains(strings.Join(strings.Fields(string(output)), " "), want) {
		c.t.Errorf("%s: got %v: %s; want %q", args, err, output, want)
	}
}

func (c *clinic) merge(pairs string, flags ...string) []string {
	return append([]string{"patient", "merge", "clinic", "--pairs", c.file("from,into\n" + pairs)}, flags...)
}

// numbered writes a line for each of some numbers, and for that number plus 1,000.
func numbered(first, last int, format string) (text string) {
	for n := first; n <= last; n++ {
		text += strings.NewReplacer("$old", fmt.Sprint(n), "$new", fmt.Sprint(n+1000)).Replace(format) + "\n"
	}
	return text
}

const visitsAndPatients = "SELECT COUNT(*), COUNT(DISTINCT id) FROM clinic"

func TestMergedIDsAreOnePatientInEveryBucketAndStayErased(t *testing.T) {
	t.Parallel()
	c := &clinic{clustertest.Start(t, clustertest.Options{Nodes: 3, Vault: "file://" + t.TempDir()}), t}
	c.Run("dataset", "create", c.file(strings.Replace(schemaOf("immediate", firstColumns), "protect: day", "days_per_year: 4, burst: 3", 1)))
	c.Run("source", "declare", "clinic", "--all", "--ids", "shared")
	north := func(rows string, flags ...string) []string {
		return c.load("id,date,code\n"+rows, quarter, append(flags, "--source", "north", "--max-loss", "100%")...)
	}
	history := numbered(1, 100, "$old,2024-01-05,A") + numbered(1, 50, "$new,2024-03-05,B")
	c.Run(north(history)...)
	c.Run("erase", "clinic", "--patients", c.file("id\n1\n1002\n"))
	before := c.expect(visitsAndPatients, quarter, "[[148 148]]")
	answer := c.stored(before.ID)

	c.fails("line 4: nobody was merged, since pair 3 closes a circle", c.merge("1,2\n2,3\n3,1\n")...)
	c.fails("line 3: nobody was merged, since pair 2 merges an ID that", c.merge("1,2\n1,3\n")...)
	c.fails("line 2 has no into", c.merge("1,\n")...)
	c.prints("nothing has changed", c.merge("")...)
	night := c.merge(numbered(1, 60, "$old,$new"), "--erase", c.file("id\n3\n"))
	c.prints("Pairs: 60 new, and 0 that were one patient already. Erased under every ID, since one of their IDs is erased: 3 patients. "+
		"Table Rows moved Dropped by the limits clinic 57 0", append(night, "--dry-run")...)
	c.expect(visitsAndPatients, quarter, "[[148 148]]")
	c.Stop(3)
	c.Run(night...)
	c.Restart(3)
	c.prints("0 new, and 60 that were", append(night, "--wait")...)
	after := c.expect(visitsAndPatients, quarter, "[[144 97]]")

	// The rows are still their source's, which may send them under either ID.
	for _, rows := range []string{history, strings.Replace(history, numbered(1, 60, "$old,2024-01-05,A"), numbered(1, 60, "$new,2024-01-05,A"), 1)} {
		c.Run(north(rows)...)
		c.expect(visitsAndPatients, quarter, "[[144 97]]")
	}
	c.prints("days_per_year: dropped 3", north("4,2024-03-10,A\n4,2024-03-11,A\n"+numbered(5, 30, "$old,2024-03-11,A"), "--append")...)
	c.prints("clinic 2 1", c.merge("1004,5\n80,81\n80,81\n81,81\n", "--erase", c.file("id\n80\n"))...)
	c.expect(visitsAndPatients, quarter, "[[168 94]]")
	c.Run("erase", "clinic", "--patients", c.file("id\n4\n"), "--wait")
	for id := 1; id <= 3; id++ {
		c.Stop(id)
		c.Restart(id)
	}
	c.Run(north("4,2024-01-05,A\n1005,2024-01-05,A\n70,2024-01-06,A\n81,2024-01-06,A\n", "--append")...)
	last := c.expect(visitsAndPatients, quarter, "[[164 93]]")
	if again := c.stored(before.ID); string(again) != string(answer) {
		t.Errorf("the answer was %s\nand is now %s", answer, again)
	}
	c.passesAudit(before, after, last)
}

func TestALoadThatAMergeOvertakesLosesNoRow(t *testing.T) {
	c, merges := startQuarter(t, "immediate", clustertest.Options{Nodes: 1}), 0
	next := day.Range{First: quarter.Last + 1, Last: quarter.Last + 1}
	_, err := load.File(t.Context(), c.Admin, "clinic", c.file(dailyVisits(next)), load.Options{From: next.First, To: next.Last, Progress: func(stage load.Stage, done, all int64) {
		if stage == load.Uploading && done == all && merges == 0 {
			merges++
			c.Run(c.merge("P01,P09\n")...)
		}
	}})
	clustertest.Must(t, err)
	c.expect(countByCode, next, "[[A 1] [B 1] [<nil> 1]]")
	c.expect(visitsAndPatients, day.Range{First: quarter.Last, Last: next.Last}, "[[6 3]]")
}

func TestASourcesOwnIDMergesIntoASharedOne(t *testing.T) {
	c := startQuarter(t, "immediate", clustertest.Options{Nodes: 1})
	c.Run("source", "declare", "clinic", "north", "--ids", "own")
	own := c.load("id,date,code\n1,2024-03-30,A\n2,2024-03-30,A\n3,2024-03-30,B\n", last(1, quarter), "--source", "north")
	c.Run(own...)
	c.fails("--source or --shared-ids", c.merge("P01,P02\n")...)
	c.fails("have the form", c.merge("1,P02\n", "--source", "north")...)
	c.fails("has no source south", c.merge("1,P02\n", "--source", "north", "--into-source", "south")...)
	c.Run(c.merge("1,P02\n", "--source", "north", "--into-source", load.SharedIDs)...)
	c.Run(c.merge("2,3\n", "--source", "north")...)
	c.expect(visitsAndPatients, last(1, quarter), "[[6 4]]")
	c.Run("erase", "clinic", "--source", "north", "--patients", c.file("id\n1\n"))
	c.Run(own...)
	c.expect(countByCode, last(1, quarter), "[[A 2] [B 1] [<nil> 1]]")
}

func TestARowThatComesAgainUnderTheKeptIDsKeyStopsItsLoad(t *testing.T) {
	t.Parallel()
	c := &clinic{clustertest.Start(t, clustertest.Options{Nodes: 1}), t}
	c.Run("dataset", "create", c.file(schemaOf("immediate", firstColumns+"\n  visit: {type: integer, min: 0, max: 9}")+"key: [id, visit]\n"))
	send := func(row string, flags ...string) []string {
		return c.load("id,date,code,visit\n"+row+"\n", last(2, quarter), flags...)
	}
	c.Run(send("1,2024-03-29,A,1\n1,2024-03-30,A,2\n2,2024-03-30,A,2")...)
	c.Run(c.merge("1,2\n")...)
	for _, flag := range []string{"--append", "--correct", "--delete"} {
		c.fails("apart from an ID that was merged", send("2,2024-03-29,B,1", flag)...)
	}
	c.Run(send("1,2024-03-29,B,1\n2,2024-03-30,B,2", "--correct")...)
	c.Run(send("2,2024-03-29,B,3", "--append")...)
	c.expect(countByCode, last(2, quarter), "[[A 1] [B 3] [<nil> 0]]")
}

func TestAMergeKeepsTheKeptIDsRowOfPatientsAndMovesSpans(t *testing.T) {
	t.Parallel()
	p := startMemberPlan(t, 1)
	var status client.Erasure
	merged, err := p.Command("patient", "merge", "plan", "--json", "--pairs", p.file("from,into\n2,3\n5,6\n4,1\n")).Output()
	clustertest.Must(t, err)
	clustertest.Must(t, json.Unmarshal(merged, &status))
	if got := fmt.Sprint(status.Outcome.Rows); got != "[{visits 1 0} {patients 1 0} {enrolment 3 0}]" {
		t.Errorf("it moved %s", got)
	}
	for _, file := range []string{members, "patient_id,sex\n1,F\n3,F\n6,F\n"} {
		p.expect(visitsBySex, `[["F",4],["M",0]]`)
		p.expect("SELECT COUNT(*), COUNT(DISTINCT patient_id) FROM enrolment", `[[5,2]]`)
		p.load("patients", file)
	}
	p.load("patients", "patient_id,sex\n2,M\n", "--delete")
	p.load("patients", "patient_id,sex\n5,M\n", "--correct")
	p.expect(visitsBySex, `[["F",4],["M",0]]`)
	p.load("patients", "patient_id,sex\n6,M\n", "--correct")
	p.expect(visitsBySex, `[["F",3],["M",1]]`)
	p.audit()
}

func TestTheRowsThatMergesDropCountTowardsTheBoundOnLosses(t *testing.T) {
	t.Parallel()
	c := &clinic{clustertest.Start(t, clustertest.Options{Nodes: 1}), t}
	c.Run("dataset", "create", c.file(schemaOf("immediate", firstColumns)))
	c.Run(c.load("id,date,code\n"+numbered(1, 1000, "$old,2024-03-30,A\n$new,2024-03-30,A\n$new,2024-03-30,B"), last(1, quarter))...)
	c.prints("clinic 0 150", c.merge(numbered(1, 150, "$old,$new"))...)
	more := c.merge(numbered(151, 300, "$old,$new"))
	c.fails("would then have lost 10.0%, and answers say at most 2%. Check the pairs, or give --max-loss 10%", more...)
	c.expect(visitsAndPatients, last(1, quarter), "[[2850 1850]]")
	c.Run(append(more, "--max-loss", "10%")...)
	if job := c.expect(visitsAndPatients, last(1, quarter), "[[2700 1700]]"); !strings.Contains(string(job.Raw), "up to 10%") {
		t.Errorf("the answer is %s", job.Raw)
	}
}
