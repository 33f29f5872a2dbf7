package access

import (
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
)

// update makes replacements in the clinic's schema.
func (c *clinic) update(replacements ...string) {
	c.Run("dataset", "update", c.write("clinic.yaml", strings.NewReplacer(replacements...).Replace(clinicSchema)))
}

func TestACopyOfAHiddenColumnIsHiddenUntilAStewardOpensIt(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Nodes: 1})
	ada := c.addUser("ada", "analyst")
	rule := func(column string, flags ...string) string {
		return c.Run(append([]string{"dataset", "access", "clinic", "--table", "visits", "--column", column}, flags...)...)
	}
	const (
		copied    = "columns: {twin: {type: category, values: [secret1, secret2], source: Diagnosis Secret, nullable: true}, sex:"
		twinQuery = "SELECT twin, COUNT(*) FROM visits" + onToday + " GROUP BY 1"
	)
	rule("diagnosis_secret", "--nobody")
	c.update("columns: {sex:", copied)
	c.expect(ada, twinQuery, "access_denied")
	c.expect(ada, openQuery, "answered")

	// The stored rows are still copies once the files' header has changed.
	c.update("columns: {sex:", copied, "diagnosis_secret: {", "diagnosis_secret: {source: dx, ")
	c.expect(ada, twinQuery, "access_denied")
	if listed := rule("diagnosis_secret", "--user", "ada"); !strings.Contains(listed, "clinic.visits.twin, since it shows visits.diagnosis_secret") {
		t.Errorf("the rules are %s", listed)
	}
	c.expect(ada, twinQuery, "answered")
	rule("diagnosis_secret", "--nobody")
	c.expect(ada, twinQuery, "access_denied")
	rule("twin", "--everyone")
	c.expect(ada, twinQuery, "answered")
	c.expect(ada, secretQuery, "access_denied")

	// An open column that begins to read a hidden one's header is withdrawn like any other.
	waits := job(openQuery)
	waits.Rho, waits.Patience = "900", new(apitypes.MaxPatience.Seconds())
	if got := outcomeOf(c.Admin.WithToken(ada).Submit(t.Context(), "waits", waits, 0)); got != "waiting" {
		t.Fatalf("the job is %s", got)
	}
	c.update("columns: {sex: {", copied+" {source: dx, ", "diagnosis_secret: {", "diagnosis_secret: {source: dx, ")
	c.expect(ada, openQuery, "access_denied")
	if got := outcomeOf(c.Admin.WithToken(ada).Job(t.Context(), "waits", time.Minute)); got != "cancelled" {
		t.Errorf("the waiting job is %s", got)
	}
}

func TestARuleFollowsACopyThroughANewHeader(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Nodes: 1})
	c.Run("dataset", "access", "clinic", "--table", "visits", "--column", "diagnosis_secret", "--nobody")
	const values = "type: category, values: [secret1, secret2], nullable: true"
	c.update("columns: {sex:", "columns: {twin: {source: diagnosis_secret, "+values+"}, sex:")
	c.update("columns: {sex:", "columns: {twin: {source: dx, "+values+"}, third: {source: dx, "+values+"}, sex:")
	ada := c.addUser("ada", "analyst")
	c.expect(ada, "SELECT third, COUNT(*) FROM visits"+onToday+" GROUP BY 1", "access_denied")
	c.expect(ada, openQuery, "answered")
}

func TestARuleOfThePatientsTableBindsWhatIsReadFromThePatientFile(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Nodes: 1})
	c.Run("dataset", "create", c.write("people.yaml", `name: people
cap: {rho: 1000}
unit: {column: patient, days_per_year: 10}
tables:
  patients: {one_row_per: patient, columns: {born: {type: date, min: 1900-01-02, max: 2039-12-31}}}
  stays:
    day: {column: day}
    rows_per_day: 1
    patients: {key: patient}
    columns:
      age: {type: integer, min: 0, max: 110, years_between: [patients.born, day]}
      born: {type: date, min: 1900-01-02, max: 2039-12-31}
`))
	listed := c.Run("dataset", "access", "people", "--table", "patients", "--column", "born", "--nobody")
	if strings.Contains(listed, "stays.born") {
		t.Errorf("a header of another file is hidden: %s", listed)
	}
	c.expect(c.addUser("ada", "analyst"), "SELECT COUNT(*) FROM stays"+onToday+" AND age > 90", "access_denied")
}

func TestTheEndsOfSpansAreRestrictedOnlyWithTheirTable(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Nodes: 1})
	const plans = `name: plans
cap: {rho: 1000}
unit: {column: patient, days_per_year: 10}
tables:
  enrolment:
    span: {start: began, end: ended}
    rows_per_year: 1
    columns:
      began: {type: date, min: 2000-01-01, max: 2039-12-31}
      ended: {type: date, min: 2000-01-01, max: 2039-12-31}
      joined: {type: date, min: 2000-01-01, max: 2039-12-31}
`
	c.Run("dataset", "create", c.write("plans.yaml", plans))
	for _, column := range []string{"began", "ended"} {
		if _, err := c.Admin.SetAccess(t.Context(), "plans", client.Rule{Column: column}); !apitypes.HasCode(err, "invalid_change") {
			t.Errorf("a rule on %s gave %v", column, err)
		}
	}
	c.Run("dataset", "access", "plans", "--column", "joined", "--nobody")
	c.Run("dataset", "update", c.write("plans.yaml", strings.Replace(plans, "began: {", "began: {source: joined, ", 1)))
	c.expect(c.addUser("ada", "analyst"), "SELECT COUNT(*) FROM enrolment", "access_denied")
}

func TestTheRuleOfARemovedLookupCanBeRemoved(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Nodes: 1})
	c.Run("dataset", "access", "clinic", "--table", "codes_secret", "--nobody")
	c.update("codes_secret:", "other_codes:")
	if access, err := c.Admin.SetAccess(t.Context(), "clinic", client.Rule{Table: "codes_secret", Everyone: true}); err != nil || len(access.Rules) > 0 {
		t.Errorf("got %+v, %v", access, err)
	}
}
