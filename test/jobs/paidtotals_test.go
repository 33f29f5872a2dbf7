package jobs

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/testing/clustertest"
)

const erasureNote = "were erased or merged after"

// asks runs a job that may be free, and checks its rows, whether it paid, and whether it has the note about erasures.
func (c *clinic) asks(sql, want string) *client.Job {
	c.t.Helper()
	request := c.request(sql, last(1, quarter), "1000")
	if sql == countByCode { // no shared table counts as accurate enough for more
		request.Rho = "1"
	}
	job, err := c.Admin.Query(c.t.Context(), request)
	clustertest.Must(c.t, err)
	got := fmt.Sprint(job.Rows, " ", map[bool]string{false: "paid", true: "free"}[job.Reused])
	if bytes.Contains(job.Raw, []byte(erasureNote)) {
		got += ", with the note"
	}
	if got != want {
		c.t.Errorf("%s: got %s; want %s", sql, got, want)
	}
	return job
}

func TestPaidTotalsOutliveErasuresOfUpToAHundredthOfThePatients(t *testing.T) {
	const patients, top = "SELECT COUNT(DISTINCT id) FROM clinic", "SELECT code, COUNT(DISTINCT id) FROM clinic GROUP BY code"
	t.Parallel()
	c := &clinic{clustertest.Start(t, clustertest.Options{Nodes: 1, Shards: 2, Vault: "file://" + t.TempDir()}), t}
	c.Run("dataset", "create", c.file(schemaOf("immediate", firstColumns)))
	c.Run(c.load("id,date,code\n"+numbered(1, 1050, "$old,2024-03-30,A"), last(1, quarter))...)
	c.Run("dataset", "shared-tables", "clinic", "--declare", "count by code", "--rho", "5000")
	isShared := func() error {
		if quote, err := c.Admin.Quote(t.Context(), c.request(countByCode, last(1, quarter), "1")); err != nil || !quote.FromSharedTables {
			return fmt.Errorf("no shared table: %s %w", quote.NotFree, err)
		}
		return nil
	}
	clustertest.Await(t, isShared)
	erase := func(first, last int) []string {
		return []string{"erase", "clinic", "--patients", c.file("id\n" + numbered(first, last, "$old"))}
	}
	jobs := []*client.Job{c.asks(patients, "[[1050]] paid"), c.asks(patients, "[[1050]] free"), c.asks(top, "[[A 1050] [B 0] [<nil> 0]] paid")}
	unnoted := c.stored(jobs[1].ID)

	c.prints("This suspends earlier shared tables", erase(1, 4)...)
	c.prints("a steward must choose", "status")
	for _, sql := range []string{patients, top + " ORDER BY 2 DESC LIMIT 1", countByCode} {
		if quote, err := c.Admin.Quote(t.Context(), c.request(sql, last(1, quarter), "1")); err != nil || quote.Reused || quote.FromSharedTables {
			t.Errorf("%s is free while totals are suspended: %+v, %v", sql, quote, err)
		}
	}
	c.Run("dataset", "shared-tables", "clinic", "--after-erasure", "keep")
	c.prints("names nobody new", erase(1, 4)...)
	c.prints("stay in use, with a note. Patients and pairs that the oldest will have outlived: 6 of at most 10", erase(1, 6)...)
	jobs = append(jobs, c.asks(patients, "[[1050]] free, with the note"), c.asks(countByCode, "[[A 1050] [B 0] [<nil> 0]] free, with the note"),
		c.asks(top+" ORDER BY 2 DESC LIMIT 1", "[[A 1050]] free, with the note"), c.asks(visitsAndPatients+" WHERE code = 'A'", "[[1044 1044]] paid"))
	noted := c.stored(jobs[3].ID)
	if !bytes.Contains(noted, []byte("It is right as of 2")) {
		t.Errorf("%s doesn't say when it was right", noted)
	}

	c.prints("outlived: 10 of", c.merge(numbered(101, 104, "$old,$new"))...)
	c.Stop(1)
	c.Restart(1)
	c.asks(patients, "[[1050]] free, with the note")
	c.prints("This ends the shared tables and reusable answers that were paid for before", erase(7, 7)...)
	c.prints("outlived: 8 of", append(erase(7, 8), "--dry-run")...)
	jobs = append(jobs, c.asks(patients, "[[1043]] paid"), c.asks(patients, "[[1043]] free"),
		c.asks(visitsAndPatients+" WHERE code = 'A'", "[[1044 1044]] free, with the note"))
	if isShared() == nil {
		t.Error("the shared table has outlived 11 patients and pairs")
	}

	c.prints("than they may outlive: 11, against 10", erase(8, 18)...)
	c.asks(patients, "[[1032]] paid")
	if !bytes.Equal(c.stored(jobs[1].ID), unnoted) || !bytes.Equal(c.stored(jobs[3].ID), noted) {
		t.Errorf("retries got %s and %s", c.stored(jobs[1].ID), c.stored(jobs[3].ID))
	}
	c.passesAudit(jobs...)
}

func TestPaidTotalsThatCountErasedPatientsEndForGood(t *testing.T) {
	const patients = "SELECT COUNT(DISTINCT id) FROM clinic"
	choose := func(choice string) []string {
		return []string{"dataset", "shared-tables", "clinic", "--after-erasure", choice}
	}
	t.Parallel()
	c := &clinic{clustertest.Start(t, clustertest.Options{Nodes: 1}), t}
	erase := func(first, last int) []string {
		return []string{"erase", "clinic", "--patients", c.file("id\n" + numbered(first, last, "$old"))}
	}
	c.Run("dataset", "create", c.file(schemaOf("immediate", firstColumns)))
	c.Run(c.load("id,date,code\n"+numbered(1, 20, "$old,2024-03-30,A")+numbered(21, 1050, "$old,2024-03-29,A"), last(2, quarter))...)
	c.asks(patients, "[[20]] paid")
	c.Run(erase(1, 1)...)
	c.asks(patients, "[[19]] paid")
	c.Run(erase(1, 1)...)
	c.asks(patients, "[[19]] free")

	c.Run(choose("keep")...)
	c.Run(erase(2, 2)...)
	c.asks(patients, "[[19]] free, with the note")
	c.Run(choose("end")...)
	c.prints("This ends all shared tables and reusable answers. To keep", append(erase(7, 7), "--dry-run")...)
	c.Run(choose("keep")...)
	c.asks(patients, "[[18]] paid")

	c.Run(erase(3, 3)...)
	c.asks(patients, "[[18]] free, with the note")
	c.Run("dataset", "retire", "clinic", "--through", "2024-03-29", "--yes")
	c.asks(patients, "[[17]] paid")
	c.prints("than they may outlive: 1, against 0", erase(4, 4)...)
	c.asks(patients, "[[16]] paid")
}

func TestReuseEndsOnlyWithALoadOfATableThatIsRead(t *testing.T) {
	t.Parallel()
	const visits, enrolled = "SELECT COUNT(DISTINCT patient_id) FROM visits", "SELECT COUNT(*) FROM enrolment"
	p := startMemberPlan(t, 1)
	paysFor := func(want ...string) {
		t.Helper()
		var paid []string
		for _, sql := range []string{visits, visitsBySex, enrolled} {
			answer := p.ask(sql, bothYears...)
			if p.answers += answer; !strings.Contains(answer, `"reused":true`) {
				paid = append(paid, sql)
			}
		}
		if fmt.Sprint(paid) != fmt.Sprint(want) {
			t.Errorf("%q paid, and not %q", paid, want)
		}
	}
	paysFor(visits, visitsBySex, enrolled)
	p.load("patients", "patient_id,sex\n7,F\n", "--append")
	paysFor(visitsBySex)
	p.load("enrolment", spans, bothYears...)
	paysFor(enrolled)
	p.Stop(1)
	p.Restart(1)
	p.load("visits", "patient_id,day,urgent\n7,2026-05-01,f\n", "--append", "--from", "2026-05-01", "--to", "2026-05-01")
	paysFor(visits, visitsBySex)
	p.audit()
}
