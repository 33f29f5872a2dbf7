// Package postgres tests PostgreSQL's clients against a cluster of real processes.
package postgres

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"ration/client"
	"ration/internal/lab/synth"
	"ration/internal/privacy"
	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	week  = " FROM visits WHERE visit_date BETWEEN '2024-01-01' AND '2024-01-07' "
	count = "SELECT COUNT(*)" + week
)

var visits = synth.Spec{From: client.Date(2024, 1, 1), Days: 7, Rows: 7000, Seed: 1}

// fixture is a cluster with a week of visits, and the analyst ada.
type fixture struct {
	*clustertest.Cluster
	t       testing.TB
	days    client.Range
	token   string
	notices chan string
}

func start(t testing.TB, options clustertest.Options, unlock schema.Unlock) *fixture {
	f := &fixture{Cluster: clustertest.Start(t, options), t: t, notices: make(chan string, 100)}
	table := synth.Schema()
	table.Cap, table.Unlock = privacy.Cap{Rho: 10_000 * privacy.One}, unlock
	f.days = f.LoadVisits(table, visits)
	f.token = f.addUser("ada", "analyst")
	return f
}

func (f *fixture) addUser(name, role string) string {
	credential, err := f.Admin.AddUser(f.t.Context(), client.NewUser{Name: name, Roles: []string{role}})
	clustertest.Must(f.t, err)
	return credential.Token
}

func (f *fixture) address(node int) string {
	return strings.TrimSuffix(strings.TrimPrefix(f.Node(node).Postgres, "postgresql://"), "/ration")
}

func (f *fixture) dial(url, user, token string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(url)
	clustertest.Must(f.t, err)
	config.User, config.Password = user, token
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		select {
		case f.notices <- notice.Message:
		default:
		}
	}
	connection, err := insist(func() (*pgx.Conn, error) { return pgx.ConnectConfig(f.t.Context(), config) })
	if err == nil {
		f.t.Cleanup(func() { _ = connection.Close(context.Background()) })
	}
	return connection, err
}

// connect signs ada in, and runs some statements.
func (f *fixture) connect(node int, sql string) *pgx.Conn {
	f.t.Helper()
	connection, err := f.dial(f.Node(node).Postgres, "ada", f.token)
	clustertest.Must(f.t, err)
	f.expect(connection, sql, "")
	return connection
}

func stateOf(err error) string {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return refusal.Code
	} else if err != nil {
		return err.Error()
	}
	return ""
}

// insist sends something again while the cluster is out of reach, as the manual tells users to. A stall of the machine can cause that.
func insist[Reply any](send func() (Reply, error)) (Reply, error) {
	for giveUp := time.Now().Add(clustertest.Patience); ; time.Sleep(50 * time.Millisecond) {
		if reply, err := send(); stateOf(err) != "58000" || time.Now().After(giveUp) {
			return reply, err
		}
	}
}

func (f *fixture) exec(connection *pgx.Conn, sql string) (pgconn.CommandTag, error) {
	return insist(func() (pgconn.CommandTag, error) { return connection.Exec(f.t.Context(), sql) })
}

// expect checks a statement's SQLSTATE, which is empty for a success.
func (f *fixture) expect(connection *pgx.Conn, sql, state string) {
	f.t.Helper()
	if _, err := f.exec(connection, sql); stateOf(err) != state {
		f.t.Fatalf("%s: got %v, want state %q", sql, err, state)
	}
}

func (f *fixture) number(connection *pgx.Conn, sql string, args ...any) int64 {
	f.t.Helper()
	number, err := insist(func() (number int64, err error) {
		err = connection.QueryRow(f.t.Context(), sql, args...).Scan(&number)
		return number, err
	})
	if err != nil {
		f.t.Errorf("%s %v: %v", sql, args, err)
	}
	return number
}

func (f *fixture) spent() privacy.Rho {
	budget, err := f.Admin.Budget(f.t.Context(), "visits", f.days)
	clustertest.Must(f.t, err)
	return budget.Blocks[0].Spent
}

func (f *fixture) expectSpent(want string) {
	f.t.Helper()
	if spent := f.spent(); spent.String() != want {
		f.t.Fatalf("spent %v, want %s", spent, want)
	}
}

func (f *fixture) forgetNotices() {
	for len(f.notices) > 0 {
		<-f.notices
	}
}

func (f *fixture) awaitNotice(part string) {
	f.t.Helper()
	for notice := ""; !strings.Contains(notice, part); {
		select {
		case notice = <-f.notices:
		case <-time.After(clustertest.Patience):
			f.t.Fatalf("no notice has %q", part)
		}
	}
}
