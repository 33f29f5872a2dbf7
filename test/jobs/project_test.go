package jobs

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ration/client"
	"ration/internal/day"
	"ration/internal/testing/clustertest"
)

func (c *clinic) addAnalyst(name string) *client.Client {
	credential, err := c.Admin.AddUser(c.t.Context(), client.NewUser{Name: name, Roles: []string{"analyst"}})
	clustertest.Must(c.t, err)
	return c.Admin.WithToken(credential.Token)
}

func newProject(name string, days day.Range, part float64) client.NewProject {
	return client.NewProject{
		Name: name, Dataset: "clinic", Members: []string{"admin"}, From: &days.First, To: &days.Last, Part: part, Approval: "IRB 7", Ends: time.Now().Add(time.Hour),
	}
}

func inProject(name string, request client.JobRequest) client.JobRequest {
	request.Project = name
	return request
}

func wantReason(t *testing.T, reply client.Reply, code string) {
	t.Helper()
	if !bytes.Contains(reply.Body, []byte(`"code":"`+code+`"`)) {
		t.Errorf("want %s, got %s", code, reply.Body)
	}
}

func TestOnlyAProjectsMembersSpendItsReserveAndTheRestReturns(t *testing.T) {
	t.Parallel()
	c := startStudy(t, "0.5")
	ada, bob := c.addAnalyst("ada"), c.addAnalyst("bob")
	c.Run("dataset", "policy", "clinic", "--limit", "admin=0")
	create := []string{
		"project", "create", "statins", "--dataset", "clinic", "--from", "2023-01-01", "--to", "2025-12-31", "--part", "0.25",
		"--members", "admin,ada", "--approval", "IRB 7", "--ends", "30d",
	}
	c.Run(create...)
	c.Run(create...)
	c.fails("there is or was a project named statins", append(create, "--ends", "31d")...)
	block := c.balance(studyYears).Blocks[0]
	if block.Reserved != block.Cap/4 || block.Unlocked != block.Cap-block.Reserved {
		t.Fatalf("a day has %+v", block)
	}

	daily := func(rho client.Rho) client.JobRequest {
		request := c.request("SELECT COUNT(*) FROM clinic WHERE code = 'A'", studyYears, json.Number(rho.String()))
		request.Reuse, request.Daily = new(false), true
		return request
	}
	submit(t, bob, "rest", daily(block.Unlocked), http.StatusOK)
	wantReason(t, submit(t, bob, "more", daily(block.Cap/100), http.StatusAccepted), "budget_reserved")
	wantReason(t, submit(t, bob, "theirs", inProject("statins", daily(block.Cap/100)), http.StatusForbidden), "not_in_project")
	if projects, err := bob.Projects(t.Context()); err != nil || len(projects) != 0 {
		t.Errorf("a stranger sees %v, %v", projects, err)
	}

	count := inProject("statins", patientsWithin("10", studyYears))
	first := submit(t, c.Admin, "wide", count, http.StatusOK)
	submit(t, c.Admin, "wide", patientsWithin("10", studyYears), http.StatusConflict)
	submit(t, ada, "own", count, http.StatusOK)
	submit(t, c.Admin, "daily", inProject("Statins", daily(block.Cap/8)), http.StatusOK)
	_, refusal := refusalWithOffer(t, ada, inProject("statins", daily(block.Cap/8)))
	project, err := ada.Project(t.Context(), "statins")
	clustertest.Must(t, err)
	if refusal.Code != "reserve_spent" || len(project.Left) != 3 || project.Left[1].From != studyYears.First || refusal.Offer.Rho != project.Left[1].Rho {
		t.Errorf("with %+v left, a job gets %+v, and an offer of %+v", project.Left, refusal, refusal.Offer)
	}

	c.Run("project", "members", "statins", "--remove", "ada")
	wantReason(t, submit(t, ada, "late", count, http.StatusForbidden), "not_in_project")
	submit(t, ada, "own", count, http.StatusOK)
	c.Run("project", "end", "statins")
	wantReason(t, submit(t, c.Admin, "late", count, http.StatusUnprocessableEntity), "not_in_project")
	if again := submit(t, c.Admin, "wide", count, http.StatusOK); !bytes.Equal(again.Body, first.Body) || !bytes.Contains(again.Body, []byte(`"project":"statins"`)) {
		t.Errorf("the answer was %s, and is now %s", first.Body, again.Body)
	}
	if reply, err := bob.SubmitRaw(t.Context(), "more", daily(block.Cap/100), time.Minute); err != nil || reply.Status != http.StatusOK {
		t.Errorf("the job that waited for the reserve gets %s, %v", reply.Body, err)
	}
	c.fails("there is or was a project named statins", create...)
	c.passesAudit(jobNamed("wide"), jobNamed("daily"))
}

func TestReservesThatDoNotFitTogetherAreRefusedWithWhatWould(t *testing.T) {
	t.Parallel()
	c := startStudy(t, "0.5")
	days := day.Range{First: day.Date(2025, 6, 1), Last: day.Date(2026, 6, 1)}
	refusals := make([]*client.Error, 3)
	var stewards sync.WaitGroup
	for i := range refusals {
		through := c.Through(i + 1)
		stewards.Go(func() {
			_, err := through.CreateProject(t.Context(), newProject(fmt.Sprint("p", i), days, 0.6))
			refusals[i], _ = errors.AsType[*client.Error](err)
		})
	}
	stewards.Wait()
	projects, err := c.Admin.Projects(t.Context())
	block := c.balance(days).Blocks[0]
	if err != nil || len(projects) != 1 || block.Reserved != projects[0].Rho {
		t.Fatalf("the projects are %+v, %v, and a day has %+v", projects, err, block)
	}
	rest := newProject("rest", days, 0)
	rest.Ends = time.Now().Add(3 * time.Second)
	for _, refusal := range refusals {
		if refusal == nil {
			continue
		}
		if refusal.Code != "reserve_too_large" || refusal.Offer == nil || refusal.Offer.Rho != block.Unlocked {
			t.Fatalf("got %+v, with the offer %+v", refusal, refusal.Offer)
		}
		rest.Rho, rest.WideRho = refusal.Offer.Rho, refusal.Offer.WideRho
	}
	if _, err := c.Admin.CreateProject(t.Context(), rest); err != nil && !strings.Contains(err.Error(), "yet to come") { // as on a very slow machine
		t.Fatal(err)
	}
	clustertest.Await(t, func() error {
		if now := c.balance(days).Blocks[0]; now != block {
			return fmt.Errorf("after the end, a day has %+v", now)
		}
		return nil
	})
}

func TestAQuoteOnDaysThatAreNotLoadedIsTheirLaterPrice(t *testing.T) {
	t.Parallel()
	c := startStudy(t, "0.5")
	next := day.Range{First: studyYears.Last + 1, Last: studyYears.Last + 365}
	request := patientsWithin("100", day.Range{First: studyYears.First, Last: next.Last})
	early, err := c.Admin.Quote(t.Context(), request)
	clustertest.Must(t, err)
	c.loadEnds(next)
	later, err := c.Admin.Quote(t.Context(), request)
	clustertest.Must(t, err)
	if early.RunsNow || early.Reason.Code != "day_not_loaded" || !later.RunsNow || early.Cost != later.Cost || *early.Price.Wide != *later.Price.Wide {
		t.Errorf("the quote was %+v, and is now %+v", early, later)
	}
	c.Run("dataset", "retire", "clinic", "--through", "2023-01-31", "--yes")
	if _, err := c.Admin.Quote(t.Context(), request); err == nil || !strings.Contains(err.Error(), "retired") {
		t.Errorf("a quote on retired days gets %v", err)
	}
}

func TestAProjectsMembersShareItsViews(t *testing.T) {
	s := startSeasonal(t)
	analyst := func(name string) *client.Client {
		credential, err := s.Admin.AddUser(t.Context(), client.NewUser{Name: name, Roles: []string{"analyst"}})
		clustertest.Must(t, err)
		return s.Through(2).WithToken(credential.Token)
	}
	ada, bob := analyst("ada"), analyst("bob")
	s.Run("project", "create", "flu", "--dataset", "health", "--from", earlyDay.String(), "--to", lateDay.String(), "--part", "0.5",
		"--members", "admin,ada", "--approval", "IRB 8", "--ends", "1d")
	expect := func(as *client.Client, id, project, sql string, status int, part string) []byte {
		t.Helper()
		reply := submit(t, as, id, inProject(project, overBothDays(sql)), status)
		if !bytes.Contains(reply.Body, []byte(part)) {
			t.Errorf("%s got %s, and not %q", sql, reply.Body, part)
		}
		return reply.Body
	}
	const count, early = "SELECT COUNT(*) FROM chosen", "SELECT patient_id, code FROM visits WHERE day = '2025-12-17'"
	s.Run("query", "--project", "flu", "CREATE VIEW chosen AS "+early)
	first := expect(ada, "first", "flu", count, http.StatusOK, `"rows":[[1]]`)
	expect(ada, "outside", "", count, http.StatusNotFound, "no table")
	expect(bob, "stranger", "flu", count, http.StatusForbidden, "not_in_project")
	expect(bob, "drop", "flu", "DROP VIEW chosen", http.StatusNotFound, "unknown_project")
	if views, err := bob.Views(t.Context()); err != nil || len(views) != 0 {
		t.Errorf("a stranger has %v, %v", views, err)
	}
	if view, err := bob.ForViewsOf("flu").View(t.Context(), "", "chosen"); err == nil {
		t.Errorf("a stranger reads %v", view)
	}
	if listed, shown := s.Run("view", "list", "--project", "flu"), s.Run("view", "show", "chosen", "--project", "flu"); !strings.Contains(listed, "flu") || !strings.Contains(shown, early) {
		t.Errorf("a member sees %s and %s", listed, shown)
	}

	// A member's own views are in reach too, but neither hide the project's nor become part of them.
	expect(ada, "own", "", "CREATE VIEW mine AS SELECT patient_id FROM visits", http.StatusOK, "Saved the view mine.")
	expect(ada, "both", "flu", "SELECT COUNT(*) FROM mine WHERE patient_id NOT IN (SELECT patient_id FROM chosen)", http.StatusOK, `"rows":[[1]]`)
	expect(ada, "leans", "flu", "CREATE VIEW leans AS SELECT * FROM mine", http.StatusNotFound, "other members")
	saved := expect(ada, "same", "", "CREATE VIEW chosen AS "+early, http.StatusOK, "Saved")
	expect(ada, "agree", "flu", count, http.StatusOK, `"rows":[[1]]`)
	expect(s.Admin, "wider", "flu", "CREATE OR REPLACE VIEW chosen AS SELECT patient_id, code FROM visits", http.StatusOK, "for the project flu")
	expect(ada, "differ", "flu", count, http.StatusBadRequest, "each have a view")
	expect(ada, "gone", "", "DROP VIEW chosen", http.StatusOK, "")
	expect(ada, "second", "flu", count, http.StatusOK, `"rows":[[2]]`)

	// The rules are the reader's.
	s.Run("dataset", "access", "health", "--table", "visits", "--column", "code", "--user", "admin")
	expect(s.Admin, "coded", "flu", count+" WHERE code = 'B'", http.StatusOK, `"rows":[[1]]`)
	expect(ada, "coded", "flu", count+" WHERE code = 'B'", http.StatusForbidden, "access_denied")
	if view, err := ada.ForViewsOf("flu").View(t.Context(), "", "chosen"); err != nil || strings.Contains(view.SQL, "code") {
		t.Errorf("with a column hidden, a member reads %v, %v", view, err)
	}
	expect(s.Admin, "secret", "flu", "CREATE VIEW secret AS SELECT patient_id FROM visits WHERE code = 'B'", http.StatusOK, "Saved")
	if body := expect(ada, "over", "flu", "CREATE VIEW above AS SELECT * FROM secret", http.StatusBadRequest, "in the view secret"); bytes.Contains(body, []byte("'B'")) {
		t.Errorf("a refusal quotes a hidden definition: %s", body)
	}
	s.Run("dataset", "access", "health", "--table", "visits", "--column", "code", "--everyone")

	s.Run("project", "members", "flu", "--remove", "ada")
	expect(ada, "first", "flu", count, http.StatusOK, string(first))
	expect(ada, "late", "flu", count, http.StatusForbidden, "not_in_project")
	s.Run("project", "end", "flu")
	expect(s.Admin, "late", "flu", "DROP VIEW chosen", http.StatusBadRequest, "not open")
	s.Run("view", "show", "chosen", "--project", "flu")
	if failures := verifiers(t, s.Cluster, "health", nil, slices.Concat(first, saved)); strings.Join(failures, "") != "" {
		t.Errorf("the verifiers say %q", failures)
	}
}

func TestAWideJobIsToldThatItsProjectHasNothingForIt(t *testing.T) {
	t.Parallel()
	c := startStudy(t, "0.5")
	c.Run("project", "create", "daily", "--dataset", "clinic", "--from", "2023-01-01", "--to", "2025-12-31", "--part", "0.25", "--wide-rho", "0",
		"--members", "admin", "--approval", "IRB 7", "--ends", "30d")
	request := inProject("daily", c.request("SELECT COUNT(DISTINCT id) FROM clinic", studyYears, "0.0001"))
	reply, err := c.Admin.SubmitRaw(t.Context(), "wide", request, time.Minute)
	clustertest.Must(t, err)
	wantReason(t, reply, "reserve_spent")
	request.Daily = true
	_, err = c.Admin.Query(t.Context(), request)
	clustertest.Must(t, err)
}

func TestAWideJobsPriceSaysWhatItTakesOfItsProjectsWidePart(t *testing.T) {
	t.Parallel()
	c := startStudy(t, "0.5")
	c.Run("project", "create", "study", "--dataset", "clinic", "--from", "2023-01-01", "--to", "2025-12-31", "--part", "0.25",
		"--members", "admin", "--approval", "IRB 7", "--ends", "30d")
	price := quoteOf(t, c.Admin, inProject("study", c.request("SELECT COUNT(DISTINCT id) FROM clinic", studyYears, "0.01"))).Price
	if half := price.Share / 2; price.Wide.Limit < half-1 || price.Wide.Limit > half+1 {
		t.Errorf("wide charges may spend %s of a reserve of %s, with a patient share of a half", price.Wide.Limit, price.Share)
	}
	wantPrinted(t, price.Sentence(), "of the reserve's wide part")
}
