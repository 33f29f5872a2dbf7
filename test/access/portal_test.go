package access

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"ration/internal/testing/clustertest"
)

func TestAWithdrawalEndsAResultThatIsFetchedInParts(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Nodes: 1})
	config, err := pgconn.ParseConfig(c.Node(1).Postgres)
	must(t, err)
	config.User, config.Password, config.RuntimeParams["ration.rho"] = "ada", c.addUser("ada", "analyst"), "0.001"
	connection, err := pgconn.ConnectConfig(t.Context(), config)
	must(t, err)
	defer connection.Close(context.Background())
	must(t, connection.Exec(t.Context(), "BEGIN").Close())
	frontend := connection.Frontend()
	fetchOne := func() (rows int) {
		frontend.Send(&pgproto3.Execute{Portal: "cursor", MaxRows: 1})
		frontend.Send(&pgproto3.Sync{})
		must(t, frontend.Flush())
		for {
			message, err := frontend.Receive()
			must(t, err)
			switch message.(type) {
			case *pgproto3.DataRow:
				rows++
			case *pgproto3.ReadyForQuery:
				return rows
			}
		}
	}
	frontend.Send(&pgproto3.Parse{Query: "SELECT sex, diagnosis_secret, COUNT(*) FROM visits" + onToday + " GROUP BY 1, 2"})
	frontend.Send(&pgproto3.Bind{DestinationPortal: "cursor"})
	if rows := fetchOne() + fetchOne(); rows != 2 {
		t.Fatalf("got %d rows before the withdrawal", rows)
	}
	c.Run("dataset", "access", "clinic", "--nobody")
	if rows := fetchOne() + fetchOne(); rows != 0 {
		t.Errorf("got %d rows after the withdrawal", rows)
	}
}
