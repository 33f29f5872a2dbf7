// Package access tests rules, roles and single sign-on against clusters of real processes.
package access

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"ration/client"
	"ration/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

var (
	must  = clustertest.Must
	today = client.Date(2024, 1, 1)
)

// Whatever the tests hide has "secret" in its name or its values.
const clinicSchema = `name: clinic
cap: {rho: 1000}
unlock: paced
unit: {column: patient, protect: day}
tables:
  visits: {day: {column: day}, rows_per_day: 1, columns: {sex: {type: category, values: [F, M]}, diagnosis_secret: {type: category, values: [secret1, secret2]}}}
  labs_secret: {day: {column: day_secret}, rows_per_day: 1, columns: {result_secret: {type: boolean}}}
lookups:
  codes_secret: {file: codes.csv, columns: {code: text, meaning: text}}
`

const (
	onToday     = " WHERE day = '2024-01-01'"
	openQuery   = "SELECT sex, COUNT(*) FROM visits" + onToday + " GROUP BY 1"
	secretQuery = "SELECT diagnosis_secret, COUNT(*) FROM visits" + onToday + " GROUP BY 1"
)

// clinic is a cluster with one day of the dataset clinic.
type clinic struct {
	*clustertest.Cluster
	t      *testing.T
	folder string
}

func start(t *testing.T, options clustertest.Options) *clinic {
	c := &clinic{clustertest.Start(t, options), t, t.TempDir()}
	c.write("codes.csv", "code,meaning\nF,secret3\n")
	c.Run("dataset", "create", c.write("clinic.yaml", clinicSchema))
	visits := c.write("visits.csv", "patient,day,sex,diagnosis_secret\n1,2024-01-01,F,secret1\n2,2024-01-01,M,secret2\n")
	c.Run("load", "clinic", visits, "--table", "visits", "--from", today.String(), "--to", today.String())
	return c
}

func (c *clinic) write(name, text string) (path string) {
	path = filepath.Join(c.folder, name)
	must(c.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (c *clinic) addUser(name, role string) (token string) {
	user := client.NewUser{Name: name, Roles: []string{role}}
	if role == "source" {
		user.Dataset, user.Source = "clinic", "north"
	}
	credential, err := c.Admin.AddUser(c.t.Context(), user)
	must(c.t, err)
	return credential.Token
}

func job(sql string) client.JobRequest {
	return client.JobRequest{SQL: sql, From: today, To: today, Rho: "0.001"}
}

// outcomeOf returns a job's state, or else the code of its refusal.
func outcomeOf(job *client.Job, err error) string {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal.Code
	} else if err != nil {
		return err.Error()
	}
	return string(job.State)
}

// expect sends a query as a new job.
func (c *clinic) expect(token, sql, want string) {
	c.t.Helper()
	answer, err := c.Admin.WithToken(token).Submit(c.t.Context(), client.NewID(), job(sql), time.Minute)
	if got := outcomeOf(answer, err); got != want {
		c.t.Errorf("%s: got %s (%v), want %s", sql, got, err, want)
	}
}

// psql runs a statement through PostgreSQL's protocol. It returns the SQLSTATE, and all that the client was shown.
func (c *clinic) psql(user, token, sql string) (state, shown string) {
	return untilAvailable(c.t, "58000", func() (string, string) { return c.psqlOnce(user, token, sql) })
}

// untilAvailable repeats a request while the node says to, as it may when the machine stalls.
func untilAvailable[Status comparable](t testing.TB, unavailable Status, ask func() (Status, string)) (status Status, shown string) {
	clustertest.Await(t, func() error {
		if status, shown = ask(); status == unavailable {
			return errors.New(shown)
		}
		return nil
	})
	return status, shown
}

func (c *clinic) psqlOnce(user, token, sql string) (state, shown string) {
	config, err := pgconn.ParseConfig(c.Node(1).Postgres)
	must(c.t, err)
	config.User, config.Password, config.RuntimeParams["ration.rho"] = user, token, "0.001"
	connection, err := pgconn.ConnectConfig(c.t.Context(), config)
	if err == nil {
		defer connection.Close(context.Background())
		reader := connection.ExecParams(c.t.Context(), sql, nil, nil, nil, nil)
		columns := fmt.Sprint(reader.FieldDescriptions())
		result := reader.Read()
		shown, err = fmt.Sprintf("%s %s", columns, result.Rows), result.Err
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refusal.Code, refusal.Message + refusal.Detail
	}
	must(c.t, err)
	return "", shown
}
