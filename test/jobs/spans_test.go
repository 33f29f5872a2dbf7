package jobs

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

func TestACorrectionCanEndASpanBeforeTheLoadedYears(t *testing.T) {
	t.Parallel()
	p := &memberPlan{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1}), t: t, folder: t.TempDir()}
	p.Run("dataset", "create", p.file(strings.Replace(membersSchema, "rows_per_year: 2\n    columns:", "rows_per_year: 2\n    key: span\n    columns:\n      span: {type: id}", 1)))
	const header, count = "patient_id,span,first_day,last_day\n", "SELECT COUNT(*) FROM enrolment"
	p.load("enrolment", header+"1,a,2023-01-01,\n2,b,2026-12-01,\n3,c,2025-01-01,\n4,d,2025-01-01,\n", bothYears...)
	p.load("enrolment", header+"1,a,2023-01-01,2024-10-31\n2,b,2027-02-01,\n5,e,2021-01-01,2021-12-31\n", append(bothYears, "--correct")...)
	p.expect(count, `[[2]]`)
	p.load("enrolment", header+"3,c,2023-01-01,2023-01-01\n", append(bothYears, "--delete")...)
	p.expect(count, `[[1]]`)
}

func TestASpanThatOneYearDropsIsCountedAsLostInItsLaterYears(t *testing.T) {
	t.Parallel()
	p := startMemberPlan(t, 1)
	file := "patient_id,first_day,last_day\n"
	for patient := 1; patient <= 30; patient++ {
		file += fmt.Sprintf("%d,2025-01-01,2025-02-01\n%[1]d,2025-03-01,2025-04-01\n%[1]d,2025-05-01,\n", patient+10)
	}
	if report := p.load("enrolment", file, append(bothYears, "--allow-fewer", "--max-loss", "2%")...); !strings.Contains(report, "beyond rows_per_year") {
		t.Error("the report names no such limit:", report)
	}
	p.expect("SELECT COUNT(*) FROM enrolment WHERE last_day IS NULL", `[[30]]`)
}

func TestAnOpenSpanEndsOnTheLastDayOfTheCalendar(t *testing.T) {
	t.Parallel()
	p := startMemberPlan(t, 1)
	const count = "SELECT COUNT(*) FROM enrolment WHERE "
	for _, test := range []string{"last_day <> '2099-12-31'", "last_day IN ('2099-12-31', '2026-06-30')", "last_day > '2039-12-31'"} {
		p.refuses("write last_day >= '2039-12-31'", append([]string{"query", "--rho", "1", count + test}, bothYears...)...)
	}
	for test, want := range map[string]string{
		"last_day >= '2039-12-31'": `[[1]]`, "last_day = '9999-12-31'": `[[1]]`, "EXTRACT(year FROM last_day) = 9999": `[[1]]`, "NULLIF(last_day, '9999-12-31') IS NULL": `[[2]]`,
		"last_day - first_day < 36500": `[[3]]`, "patient_id IN (SELECT patient_id FROM enrolment GROUP BY 1 HAVING MAX(last_day) < '9999-12-31')": `[[4]]`,
	} {
		p.expect(count+test, want)
	}
	p.refuses("LEAST(last_day, '2026-12-31')", append([]string{"query", "--rho", "1", "SELECT AVG(last_day - first_day) FROM enrolment"}, bothYears...)...)
}

func TestQuestionsAboutSpansInAnalystsSpellings(t *testing.T) {
	t.Parallel()
	p := startMemberPlan(t, 1)
	const count = "SELECT COUNT(*) FROM enrolment WHERE "
	p.expect(count+"last_day - first_day < 200", `[[2]]`)
	p.expect("SELECT EXTRACT(year FROM AGE(DATE '2026-12-31', first_day)) >= 2, COUNT(*) FROM enrolment GROUP BY 1", `[[false,4],[true,1]]`)

	// With no range, WHERE gives one.
	for sql, want := range map[string]string{
		count + "DATE '2026-03-01' BETWEEN first_day AND COALESCE(last_day, '9999-12-31')":     `3 2026-01-01 2026-03-01`,
		count + "first_day <= '2025-07-01' AND (last_day IS NULL OR last_day >= '2026-06-30')": `2 2025-01-01 2025-07-01`,
		count + "first_day <= '2026-01-01'":                                                    `3 2025-01-01 2026-01-01`,
		count + "first_day BETWEEN '2026-02-01' AND '2026-12-01'":                              `2 2026-01-01 2026-12-01`,
		"SELECT COUNT(*) FROM visits v WHERE day BETWEEN '2026-02-01' AND '2026-03-31' AND EXISTS (SELECT 1 FROM enrolment e " +
			"WHERE e.patient_id = v.patient_id AND day >= first_day AND day <= COALESCE(last_day, '9999-12-31'))": `1 2026-01-01 2026-03-31`,
	} {
		parts := strings.Fields(want)
		answer := strings.Join(strings.Fields(p.ask(sql)), "")
		if !strings.Contains(answer, `"rows":[[`+parts[0]+"]]") || !strings.Contains(answer, `"from":"`+parts[1]+`","to":"`+parts[2]) {
			t.Errorf("%s got %s, want %s", sql, answer, want)
		}
	}
}

func TestARangeCannotStartInAYearThatLacksASourcesSpans(t *testing.T) {
	t.Parallel()
	p := &memberPlan{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1}), t: t, folder: t.TempDir()}
	p.Run("dataset", "create", p.file(membersSchema))
	p.Run("source", "declare", "plan", "--all", "--ids", "shared")
	p.Run("source", "expect", "plan", "west", "--table", "enrolment") // which has no spans to lack
	load := func(patient, last string, flags ...string) {
		p.load("enrolment", "patient_id,first_day,last_day\n"+patient+",2025-03-01,\n", append(flags, "--from", "2025-01-01", "--to", last)...)
	}
	const count = "SELECT COUNT(*) FROM enrolment"
	newYear := []string{"--from", "2026-01-01", "--to", "2026-01-01"}
	load("1", "2025-12-31", "--source", "north")
	load("2", "2026-12-31", "--source", "south")
	p.expect(count, `[[2]]`)
	p.refuses("ration load plan FILE --table enrolment --from 2025-01-01 --to 2026-12-31 --source north", append([]string{"query", "--rho", "1", count}, newYear...)...)
	load("1", "2026-12-31", "--source", "north") // its old file, as if it had left
	p.expect(count, `[[2]]`, newYear...)

	p.load("enrolment", "patient_id,first_day,last_day\n4,2026-01-01,\n", append(bothYears, "--source", "joiner")...)
	p.expect(count, `[[2]]`, "--from", "2025-01-01", "--to", "2025-12-31")
	p.expect(count, `[[3]]`, newYear...)

	load("3", "2027-01-01", "--allow-fewer")
	p.expect(count, `[[1]]`, "--from", "2027-01-01", "--to", "2027-01-01")
}

func TestAWaitingJobDoesNotRunWhileItsYearLacksASourcesSpans(t *testing.T) {
	t.Parallel()
	p := &memberPlan{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1}), t: t, folder: t.TempDir()}
	p.Run("dataset", "create", p.file(strings.Replace(membersSchema, "unlock: immediate\n", "", 1)))
	p.Run("source", "declare", "plan", "--all", "--ids", "shared")
	load := func(source, patient, last string) {
		p.load("enrolment", "patient_id,first_day,last_day\n"+patient+",2025-03-01,\n", "--source", source, "--from", "2025-01-01", "--to", last)
	}
	load("south", "1", "2026-12-31")
	days := day.Range{First: day.Date(2026, 1, 1), Last: day.Date(2026, 12, 31)}
	request := count(days, "160000")
	request.SQL = "SELECT COUNT(*) FROM enrolment"
	submit(t, p.Admin, "job", request, http.StatusAccepted)

	load("north", "2", "2025-12-31")
	clustertest.Must(t, p.Admin.UnlockEarly(t.Context(), "plan", days, 1))
	clustertest.Await(t, func() error {
		job, err := p.Admin.Job(t.Context(), "job", 0)
		if err == nil && job.State != client.Waiting {
			t.Fatalf("without the spans of one source, the job is %s with %v", job.State, job.Rows)
		}
		if err == nil && !strings.Contains(job.Reason.Message, "has not loaded its spans") {
			return fmt.Errorf("the reason is %+v", job.Reason)
		}
		return err
	})

	load("north", "2", "2026-12-31")
	job, err := p.Admin.Job(t.Context(), "job", time.Minute)
	if err != nil || fmt.Sprint(job.Rows) != "[[2]]" {
		t.Fatalf("the job is %+v, %v", job, err)
	}
}

func TestASourceThatHasLeftLoadsNoLaterYear(t *testing.T) {
	t.Parallel()
	p := &memberPlan{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1}), t: t, folder: t.TempDir()}
	p.Run("dataset", "create", p.file(membersSchema))
	p.Run("source", "declare", "plan", "--all", "--ids", "shared")
	const header, count = "patient_id,first_day,last_day\n", "SELECT COUNT(*) FROM enrolment"
	last := func(end string, flags ...string) []string {
		return append([]string{"load", "plan", p.file(header + "1,2024-03-01," + end + "\n"), "--table", "enrolment", "--source", "gone", "--from", "2024-01-01", "--to", "2024-12-31"}, flags...)
	}
	p.refuses("some are open", last("", "--final")...)
	p.refuses("some are open", last("2025-01-01", "--final")...)
	p.refuses("starts after", last("2024-12-31\n1,2025-01-01,2025-03-31", "--final")...)
	p.refuses("replaces all", last("2024-12-31", "--final", "--append")...)
	p.Run(last("2024-12-31", "--final")...)
	p.load("enrolment", header+"2,2024-03-01,\n", "--source", "staying", "--from", "2024-01-01", "--to", "2025-12-31")
	p.expect(count, "[[1]]", "--from", "2025-01-01", "--to", "2025-01-01")
	p.expect(count, "[[2]]", "--from", "2024-01-01", "--to", "2025-01-01")

	p.Run(last("", "--to", "2025-12-31")...) // it is back
	p.load("enrolment", header+"2,2024-03-01,\n", "--source", "staying", "--from", "2024-01-01", "--to", "2026-12-31")
	p.refuses("--source gone", "query", count, "--rho", "1", "--from", "2026-01-01", "--to", "2026-01-01")
}
