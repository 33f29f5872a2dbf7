package jobs

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/segment"
	"ration/internal/testing/clustertest"
)

const membersSchema = `
name: plan
cap: {rho: 1000000}
unlock: immediate
unit: {column: patient_id, days_per_year: 4, burst: 1}
tables:
  visits: {day: {column: day}, rows_per_day: 1, columns: {urgent: {type: boolean}}}
  patients: {one_row_per: patient, columns: {sex: {type: category, values: [F, M]}}}
  enrolment:
    span: {start: first_day, end: last_day}
    rows_per_year: 2
    columns:
      first_day: {type: date, min: 2020-01-01, max: 2039-12-31}
      last_day: {type: date, min: 2020-01-01, max: 2039-12-31, nullable: true}
`

// memberPlan is a cluster with that dataset. Patient 1 is at their limit on both New Year's Days, and patients 3 and 4 have no visit.
type memberPlan struct {
	*clustertest.Cluster
	t       *testing.T
	folder  string
	answers string
}

func startMemberPlan(t *testing.T, nodes int) *memberPlan {
	p := &memberPlan{Cluster: clustertest.Start(t, clustertest.Options{Nodes: nodes}), t: t, folder: t.TempDir()}
	p.Run("dataset", "create", p.file(membersSchema))
	p.Run("source", "declare", "plan", "--all", "--ids", "shared")
	p.load("patients", members) // before any day exists
	p.load("visits", membersVisits, bothYears...)
	p.load("enrolment", spans, bothYears...)
	return p
}

const (
	members       = "patient_id,sex\n1,F\n2,M\n3,F\n4,M\n5,F\n"
	membersVisits = "patient_id,day,urgent\n1,2025-01-02,t\n1,2025-12-31,t\n2,2026-03-01,f\n6,2026-03-01,f\n"
)

const spans = "patient_id,first_day,last_day\n1,2021-05-01,9999-12-31\n2,2025-03-01,2025-06-30\n2,2026-02-01,\n3,2025-07-01,2026-06-30\n4,2020-01-01,2024-12-31\n4,2026-12-01,2026-12-31\n"

var bothYears = []string{"--from", "2025-01-01", "--to", "2026-12-31"}

func (p *memberPlan) file(text string) string {
	file, err := os.CreateTemp(p.folder, "*.csv")
	clustertest.Must(p.t, err)
	clustertest.Must(p.t, os.WriteFile(file.Name(), []byte(text), 0o600))
	clustertest.Must(p.t, file.Close())
	return file.Name()
}

func (p *memberPlan) load(table, text string, flags ...string) string {
	return p.Run(append([]string{"load", "plan", p.file(text), "--table", table}, flags...)...)
}

func (p *memberPlan) refuses(want string, args ...string) {
	p.t.Helper()
	if output, err := p.Command(args...).CombinedOutput(); err == nil || !strings.Contains(string(output), want) {
		p.t.Errorf("%q printed %s, want a refusal with %q", args, output, want)
	}
}

// ask returns an answer as JSON, at a cost that leaves no noise.
func (p *memberPlan) ask(sql string, days ...string) string {
	p.t.Helper()
	answer := p.Run(append([]string{"query", "--json", "--rho", "20000", sql}, days...)...)
	clustertest.MustBeExact(p.t, []byte(answer))
	return answer
}

func (p *memberPlan) expect(sql, want string, days ...string) {
	p.t.Helper()
	if days == nil {
		days = bothYears
	}
	answer := p.ask(sql, days...)
	if p.answers += answer; !strings.Contains(strings.Join(strings.Fields(answer), ""), `"rows":`+want) {
		p.t.Errorf("%s got %s, want %s", sql, answer, want)
	}
}

func (p *memberPlan) audit() {
	export, answers := filepath.Join(p.folder, "export"), p.file(p.answers)
	p.Run("audit", "export", "plan", "--out", export)
	p.Run("audit", "verify", export, "--answers", answers)
	if output, err := exec.CommandContext(p.t.Context(), "python3", "../../verifier/verify.py", export, "--answers", answers).CombinedOutput(); err != nil {
		p.t.Errorf("the second verifier printed %s", output)
	}
}

const (
	visitsBySex  = "SELECT sex, COUNT(*) FROM visits JOIN patients USING (patient_id) GROUP BY sex"
	membersBySex = "SELECT sex, COUNT(*) FROM patients WHERE patient_id IN (SELECT patient_id FROM enrolment) GROUP BY sex"
)

func TestATableOfPatientsTakesEveryKindOfChange(t *testing.T) {
	t.Parallel()
	p := startMemberPlan(t, 3)
	p.expect(visitsBySex, `[["F",2],["M",1]]`)
	p.expect("SELECT COUNT(*) FROM visits v WHERE (SELECT sex FROM patients p WHERE p.patient_id = v.patient_id) = 'F'", `[[2]]`)
	p.refuses("patient_id IN (SELECT", "query", "--from", "2025-01-01", "--to", "2025-01-01", "--rho", "1", "SELECT COUNT(*) FROM patients")
	p.refuses("leave out --from", append([]string{"load", "plan", p.file("patient_id,sex\n"), "--table", "patients"}, bothYears...)...)
	p.refuses("give --from and --to", "load", "plan", p.file("patient_id,day,urgent\n"), "--table", "visits")
	p.refuses("same patient_id", "load", "plan", p.file("patient_id,sex\n1,F\n1,M\n"), "--table", "patients")
	p.refuses("--allow-fewer", "load", "plan", p.file("patient_id,sex\n1,F\n"), "--table", "patients")
	p.refuses("--correct", "load", "plan", p.file("patient_id,sex\n1,M\n"), "--table", "patients", "--append")

	p.load("patients", "patient_id,sex\n1,M\n", "--correct")
	p.expect(visitsBySex, `[["F",0],["M",3]]`) // and not the earlier answer again
	p.load("patients", "patient_id,sex\n6,F\n", "--source", "north")
	p.load("patients", "patient_id\n2\n", "--delete")
	p.expect(visitsBySex, `[["F",1],["M",2]]`)

	p.Run("dataset", "update", p.file(strings.Replace(membersSchema, "[F, M]}", "[F, M, X]}, died: {type: boolean, nullable: true}", 1)))
	p.load("patients", "patient_id,sex,died\n2,X,t\n", "--append")
	p.expect(membersBySex, `[["F",1],["M",2],["X",1]]`)
	p.Run("erase", "plan", "--patients", p.file("patient_id\n3\n"))
	for id := 1; id <= 3; id++ {
		p.AwaitMerged(id)
		p.Kill(id)
		p.Restart(id)
	}
	p.AwaitHealthy()
	p.load("patients", "patient_id,sex,died\n3,F,f\n", "--correct")
	p.expect(membersBySex, `[["F",0],["M",2],["X",1]]`)
	p.Run("dataset", "access", "plan", "--table", "patients", "--column", "sex", "--nobody")
	p.refuses("sex", append([]string{"query", "--rho", "1", visitsBySex}, bothYears...)...)
	p.expect("SELECT COUNT(*) FROM visits JOIN patients USING (patient_id) WHERE died", `[[1]]`)
	p.audit()
}

func TestEnrolmentCountsEachSpanOnceAndMembersWithNoEvent(t *testing.T) {
	t.Parallel()
	p := startMemberPlan(t, 1)
	const count = "SELECT COUNT(*), COUNT(DISTINCT patient_id) FROM enrolment"
	p.expect(count, `[[5,4]]`)
	p.expect(count, `[[3,3]]`, "--from", "2025-01-01", "--to", "2025-12-31")
	p.expect(count, `[[3,3]]`, "--from", "2026-01-01", "--to", "2026-11-30")
	p.expect(count+" WHERE first_day <= '2025-07-01' AND last_day >= '2026-06-30'", `[[2,2]]`)
	p.expect("SELECT COUNT(*) FROM visits", `[[4]]`)
	p.refuses("start it on 2026-01-01", "query", "--from", "2026-02-01", "--to", "2026-03-01", "--rho", "1", count)
	p.refuses("give --from 2025-01-01", "load", "plan", p.file(spans), "--table", "enrolment", "--from", "2025-02-01", "--to", "2026-12-31")
	p.refuses("all of its loaded years", "load", "plan", p.file(spans), "--table", "enrolment", "--from", "2026-01-01", "--to", "2026-12-31")
	header, _, _ := strings.Cut(spans, "\n")
	p.refuses("needs every span", "load", "plan", p.file(header+"\n"), "--table", "enrolment", "--from", "2024-01-01", "--to", "2026-12-31", "--append")
	p.load("enrolment", strings.Replace(spans, "2026-06-30", "2025-12-15", 1), append(bothYears, "--allow-fewer")...)
	p.expect(count, `[[3,3]]`, "--from", "2026-01-01", "--to", "2026-12-31")

	p.Run("dataset", "update", p.file(membersSchema+
		"  months: {span: {start: month, end: month}, rows_per_year: 12, columns: {month: {type: date, min: 2020-01-01, max: 2029-12-31, format: YYYYMM}}}"))
	for _, year := range []string{"2025", "2026"} {
		p.load("months", fmt.Sprintf("patient_id,month\n1,%s01\n1,%[1]s02\n7,%[1]s02\n", year), "--from", year+"-01-01", "--to", year+"-12-31")
	}
	p.expect("SELECT COUNT(*), COUNT(*) FILTER (WHERE month = '2026-02-01') FROM months", `[[6,2]]`)

	p.Run("dataset", "retire", "plan", "--through", "2025-12-31", "--yes")
	p.load("patients", "patient_id,sex\n4,F\n", "--correct")
	p.load("enrolment", spans, "--from", "2026-01-01", "--to", "2026-12-31")
	p.expect(membersBySex, `[["F",3],["M",1]]`, "--from", "2026-01-01", "--to", "2026-12-31")
	p.audit()
}

func TestALostTableOfPatientsIsNamedUntilItIsLoadedAgain(t *testing.T) {
	t.Parallel()
	p := startMemberPlan(t, 1)
	p.AwaitMerged(1)
	p.Kill(1)
	for _, path := range p.RowFiles(1, "*.segment") {
		data, _ := os.ReadFile(path) // a failure leaves no segment
		if opened, err := segment.Open(data); err == nil && opened.Days.Contains(day.Undated) {
			clustertest.Must(t, os.Remove(path))
		}
	}
	p.Restart(1)
	clustertest.Await(t, func() error {
		if status, err := p.Admin.Status(t.Context()); err != nil || !strings.Contains(fmt.Sprint(status.Problems), "a table of patients in plan is lost") {
			return fmt.Errorf("%q, %w", status.Problems, err)
		}
		return nil
	})
	request := client.JobRequest{SQL: visitsBySex, From: day.Date(2025, 1, 1), To: day.Date(2026, 12, 31), Rho: "1"}
	if quote, err := p.Admin.Quote(t.Context(), request); err != nil || quote.RunsNow {
		t.Errorf("a job on the lost table was quoted %+v, %v", quote, err)
	}
	p.load("patients", "patient_id,sex\n1,M\n2,M\n3,F\n4,M\n5,F\n")
	p.expect(visitsBySex, `[["F",0],["M",3]]`)
	p.AwaitHealthy()
}

func TestADatasetNeedsNoTableOfEvents(t *testing.T) {
	t.Parallel()
	const visits, patients = "  visits: {day: {column: day}, rows_per_day: 1, columns: {urgent: {type: boolean}}}\n", "  patients: {one_row_per: patient, columns: {sex: {type: category, values: [F, M]}}}\n"
	p := &memberPlan{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1}), t: t, folder: t.TempDir()}
	p.Run("dataset", "create", p.file(strings.Replace(membersSchema, visits+patients, "", 1)))
	p.Run("source", "declare", "plan", "--all", "--ids", "shared")
	p.load("enrolment", spans, bothYears...)
	p.Run("erase", "plan", "--patients", p.file("patient_id\n3\n"))
	p.Run("dataset", "update", p.file(strings.Replace(membersSchema, visits, "", 1)))
	for source, sex := range []string{"F", "M"} { // which know the same patients
		file := "patient_id,sex\n"
		for patient := range 400 {
			file += fmt.Sprintf("%d,%s\n", patient+1, sex)
		}
		p.load("patients", file, "--source", fmt.Sprint(source))
	}
	p.Run("erase", "plan", "--patients", p.file("patient_id\n4\n"))
	p.expect(membersBySex, `[["F",2],["M",0]]`)
	p.refuses("restrict the whole table", "dataset", "access", "plan", "--table", "enrolment", "--column", "first_day", "--nobody")
	p.expect("SELECT COUNT(*) FROM enrolment", `[[3]]`)
	p.refuses("no column", append([]string{"query", "--rho", "1", "SELECT COUNT(*) FROM enrolment WHERE plan = 1"}, bothYears...)...)
	p.audit()
}

func TestASharedTableGoesByTheDaysOfItsOwnTable(t *testing.T) {
	t.Parallel()
	p := &memberPlan{Cluster: clustertest.Start(t, clustertest.Options{Nodes: 1}), t: t, folder: t.TempDir()}
	p.Run("dataset", "create", p.file(membersSchema))
	p.Run("dataset", "shared-tables", "plan", "--declare", "count by urgent", "--rho", "0.1", "--days", "1")
	today := client.Date(time.Now().UTC().Date())
	p.load("enrolment", spans, "--from", bothYears[1], "--to", today.String())
	for week := range client.Day(3) {
		first := today - 60 + 7*week
		p.load("visits", "patient_id,day,urgent\n2,"+first.String()+",f\n", "--from", first.String(), "--to", (first + 6).String())
		if week == 0 {
			p.Run("dataset", "shared-tables", "plan", "--declare", "count", "--rho", "0.1", "--days", "1")
			awaitFree(t, p.Admin, client.JobRequest{SQL: "SELECT COUNT(*) FROM visits", From: first + 6, To: first + 6, Error: "10000"})
		} else {
			awaitFree(t, p.Admin, client.JobRequest{SQL: "SELECT COUNT(*) FROM visits WHERE urgent", From: first, To: first + 6, Error: "10000"})
		}
	}
}
