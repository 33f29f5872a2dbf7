package postgres

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/ledger"
	"ration/internal/schema"
	"ration/internal/server/door"
	"ration/internal/testing/clustertest"
)

func TestAClosedConnectionKeepsNoJobFromBeingCancelled(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Paced)
	first := f.connect(1, "SET ration.rho = 8000").PgConn()
	first.Frontend().Send(&pgproto3.Query{String: count})
	clustertest.Must(t, first.Frontend().Flush())
	_, err := first.Frontend().Receive() // the notice that it waits
	clustertest.Must(t, err)
	time.Sleep(100 * time.Millisecond) // so that it is in mid-wait
	clustertest.Must(t, first.Conn().Close())
	_, err = f.exec(f.connect(1, "SET ration.rho = 8000; SET statement_timeout = '2s'"), count)
	if stateOf(err) != "57014" || !strings.Contains(err.Error(), "Nothing was charged") {
		t.Fatal(err)
	}
}

func TestATimeoutLeavesAPaidQueryItsAnswer(t *testing.T) {
	t.Parallel()
	vault := filepath.Join(t.TempDir(), "vault")
	clustertest.Must(t, os.Mkdir(vault, 0o700))
	f := start(t, clustertest.Options{Nodes: 1, Vault: "file://" + vault}, schema.Immediate)
	f.AwaitHealthy()
	c, back := f.connect(1, "SET ration.rho = 1; SET statement_timeout = '7s'"), make(chan error)
	clustertest.Must(t, os.Rename(vault, vault+".away"))
	time.AfterFunc(12*time.Second, func() { back <- os.Rename(vault+".away", vault) })
	_, err := c.Exec(t.Context(), count)
	clustertest.Must(t, <-back)
	f.AwaitHealthy()
	if err != nil && f.spent() > 0 { // on a machine that stalls, it may be cancelled before it pays
		t.Fatal("the query has paid, and got", err)
	}
}

func TestAStoppingNodeFinishesItsQueriesOrSaysWhyNot(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Paced)
	idle, waiting, ended := f.connect(1, ""), f.connect(1, "SET ration.rho = 8000"), make(chan error)
	go func() { _, err := waiting.Exec(t.Context(), count); ended <- err }()
	f.awaitNotice("waits")
	stopped := time.Now()
	f.Signal(1, syscall.SIGTERM)
	if _, err := idle.PgConn().ReceiveMessage(t.Context()); stateOf(err) != "57P01" {
		t.Error("an idle connection got", err)
	}
	if err := <-ended; stateOf(err) != "57P01" || time.Since(stopped) < door.FinishTimeout {
		t.Errorf("after %v, a query got %v", time.Since(stopped), err)
	}
	f.Wait(1)
}

func TestAQueryNeedsOnlyItsOwnShards(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 7, Shards: 2, Replicas: 3}, schema.Immediate)
	const oneDay = " FROM visits WHERE visit_date = '2024-01-01' "
	status, home := f.AwaitHealthy(), ledger.Home(day.Range{First: f.days.First, Last: f.days.First}, 2)
	own := status.Shards[home].Wanted
	others := slices.DeleteFunc(slices.Clone(status.Shards[1-home].Wanted), func(node uint32) bool { return slices.Contains(own, node) })
	slices.SortStableFunc(others, func(a, b uint32) int {
		return slices.Index(status.Catalog.Wanted, a) - slices.Index(status.Catalog.Wanted, b)
	})
	if len(others) < 2 || slices.Contains(status.Catalog.Wanted, others[0]) {
		t.Fatalf("no two nodes can go without the job's shard or the catalog: %+v", status)
	}
	c := f.connect(int(own[0]), "SET ration.error = 50; SELECT COUNT(*)"+oneDay)
	f.LoadMore("visits", synth.Spec{From: f.days.First, Days: 1, Rows: 1000, Seed: 2})
	f.AwaitHealthy()
	f.Kill(int(others[0]))
	f.Kill(int(others[1]))
	f.expect(c, "SELECT COUNT(*)"+oneDay+"; SELECT age, COUNT(*)"+oneDay+"GROUP BY 1 ORDER BY 2", "")
}

func TestClosingAConnectionCancelsItsWaitingJob(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Paced)
	clustertest.Must(t, f.sendWaiting(t, 1, "SET ration.rho = 8000").Conn().Close())
	f.awaitListed(t, "cancelled")
}

func TestTheJobOfADeadNodesConnectionIsNotCharged(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 3}, schema.Paced)
	dead := 2
	if f.AwaitHealthy().Shards[0].Leader == 2 {
		dead = 3
	}
	f.sendWaiting(t, dead, "SET ration.rho = 8000")
	time.Sleep(100 * time.Millisecond) // so that its home has had its watch
	f.Kill(dead)
	f.Restart(dead)
	f.Run(unlockAll...)
	f.awaitListed(t, "no_connection")
	f.expectSpent("0")
	f.expect(f.connect(1, "SET ration.rho = 8000"), count, "")
	f.expectSpent("8000")
}

// hungQuery is a query that waits on node 3, which is paused. Its job's home has forgotten who watched it.
type hungQuery struct {
	*fixture
	ended chan error
	// ask runs a command on a node that runs.
	ask func(args ...string) []byte
}

var unlockAll = []string{"dataset", "unlock", "visits", "--from", "2024-01-01", "--to", "2024-01-07", "--fraction", "1"}

func startHungQuery(t *testing.T) hungQuery {
	f := start(t, clustertest.Options{Nodes: 3}, schema.Paced)
	ask := func(args ...string) (output []byte) {
		clustertest.Await(t, func() (err error) {
			command := f.Command(args...)
			command.Env = append(command.Env, "RATION_URL="+f.Node(1).URL)
			if args[0] == "jobs" {
				command.Env = append(command.Env, "RATION_TOKEN="+f.token)
			}
			output, err = command.Output()
			return err
		})
		return output
	}
	c := f.connect(3, "SET ration.rho = 8000")
	ended := make(chan error, 1)
	go func() {
		_, err := c.Exec(t.Context(), count)
		ended <- err
	}()
	f.awaitNotice("waits")
	f.Signal(3, syscall.SIGSTOP)
	for _, node := range []int{1, 2} {
		f.Kill(node)
		f.Restart(node)
	}
	ask("jobs") // until the node serves
	return hungQuery{f, ended, ask}
}

func TestAQueryOnAHungNodeStaysCancelled(t *testing.T) {
	t.Parallel()
	q := startHungQuery(t)
	q.ask(unlockAll...)
	var listed string
	clustertest.Await(t, func() error {
		if listed = string(q.ask("jobs", "--json")); !strings.Contains(listed, "PostgreSQL connection") {
			return errors.New("the job's turn has not come: " + listed)
		}
		return nil
	})
	q.ask("jobs", "cancel", regexp.MustCompile(`pg-[\w-]+`).FindString(listed))
	q.Signal(3, syscall.SIGCONT)
	if err := <-q.ended; err == nil {
		t.Error("the cancelled query was answered")
	}
	q.expectSpent("0")
}

func TestAnotherConnectionCancelsNoQueryOnAHungNode(t *testing.T) {
	t.Parallel()
	q := startHungQuery(t)
	_, err := q.exec(q.connect(1, "SET ration.rho = 8000; SET statement_timeout = 3000"), count)
	if stateOf(err) != "57014" || !strings.Contains(err.Error(), "another of your connections") {
		t.Error("the query that timed out got", err)
	}
	q.ask(unlockAll...)
	q.Signal(3, syscall.SIGCONT)
	clustertest.Must(t, <-q.ended)
	q.expectSpent("8000")
}

// sendWaiting returns a connection to a node whose query has been told that it waits.
func (f *fixture) sendWaiting(t *testing.T, node int, settings string) *pgconn.PgConn {
	c := f.connect(node, settings).PgConn()
	c.Frontend().Send(&pgproto3.Query{String: count})
	clustertest.Must(t, c.Frontend().Flush())
	_, err := c.Frontend().Receive()
	clustertest.Must(t, err)
	return c
}

func TestConnectionsThatCloseWhileTheirNodeHangsPayNothing(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 3}, schema.Paced)
	hung := 2
	if f.AwaitHealthy().Shards[0].Leader == 2 {
		hung = 3
	}
	waiting := f.sendWaiting(t, hung, "SET ration.rho = 8000")
	unread := f.connect(hung, "SET ration.rho = 1").PgConn()
	f.Signal(hung, syscall.SIGSTOP)
	unread.Frontend().Send(&pgproto3.Query{String: count + " AND age > 5"})
	clustertest.Must(t, errors.Join(unread.Frontend().Flush(), unread.Conn().Close(), waiting.Conn().Close()))
	clustertest.Await(t, func() error {
		unlock := f.Command(unlockAll...)
		unlock.Env = append(unlock.Env, "RATION_URL="+f.Node(1).URL)
		return unlock.Run()
	})
	f.Signal(hung, syscall.SIGCONT)
	f.awaitListed(t, "cancelled")
	f.expectSpent("0")
}

func TestASessionCanTurnReuseOff(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET ration.rho = 2")
	f.expect(c, count+"; SET ration.rho = 1;"+count, "")
	f.expectSpent("2")
	f.expect(c, "SET ration.reuse = off; SET ration.rho = 0.5;"+count+";"+count, "")
	f.expectSpent("2.5")
}

func TestAQueryWhoseParameterHasChangedItsTypePaysOnce(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	f.Run("dataset", "policy", "visits", "--reuse", "off")
	c := f.connect(1, "SET ration.rho = 1")
	const sql = "SELECT sex, COUNT(*)" + week + "AND date_trunc('month', visit_date) < $1 AND date_part('year', visit_date) < $2 GROUP BY 1 HAVING COUNT(*) > $3"
	_, before := f.withValues(c, sql, "2100-01-01|2100|10", pgtype.DateOID, pgtype.NumericOID, pgtype.Int4OID) // as release 0.4.0 described them
	_, after := f.withValues(c, sql, "2100-01-01|2100|10")
	clustertest.Must(t, errors.Join(before, after))
	f.expectSpent("1")
}

func (f *fixture) awaitListed(t *testing.T, text string) {
	clustertest.Await(t, func() error {
		jobs := f.Command("jobs", "--json")
		jobs.Env = append(jobs.Env, "RATION_TOKEN="+f.token)
		if listed, err := jobs.Output(); !strings.Contains(string(listed), text) {
			return errors.Join(errors.New(string(listed)), err)
		}
		return nil
	})
}

func TestAQueryThatIsSentAgainOutlivesItsClosedConnection(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{}, schema.Paced)
	var resent sync.WaitGroup
	for try := range 10 {
		cost := "SET ration.rho = " + strconv.Itoa(8000+try)
		old, next := f.connect(1, cost).PgConn(), f.connect(1+try%2, cost+"; SET statement_timeout = '2s'")
		old.Frontend().Send(&pgproto3.Query{String: count})
		clustertest.Must(t, old.Frontend().Flush())
		_, err := old.Frontend().Receive() // the notice that it waits
		clustertest.Must(t, errors.Join(err, old.Conn().Close()))
		resent.Go(func() {
			sent := time.Now()
			if _, err := f.exec(next, count); time.Since(sent) < 2*time.Second {
				t.Error("before its timeout, the query got", err)
			}
		})
	}
	resent.Wait()
}

func TestAWaitingQueryOutlastsABriefLossOfItsShardsMajority(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 3}, schema.Paced)
	c, ended := f.connect(3, "SET ration.rho = 8000"), make(chan error, 1)
	go func() {
		_, err := c.Exec(t.Context(), count)
		ended <- err
	}()
	f.awaitNotice("waits")
	f.Kill(1)
	f.Kill(2)
	f.awaitNotice("majority")
	f.Restart(1)
	f.Restart(2)
	clustertest.Await(t, func() error { return f.Command(unlockAll...).Run() })
	clustertest.Must(t, <-ended)
	f.expectSpent("8000")
}
