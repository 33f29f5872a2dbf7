package postgres

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"ration/internal/testing/clustertest"
)

// stepper sends the messages of an extended query one by one.
type stepper struct {
	*pgproto3.Frontend
	t testing.TB
}

func (f *fixture) take(connection *pgx.Conn) stepper {
	return stepper{connection.PgConn().Frontend(), f.t}
}

// until returns the first cell that comes before a message of the same type as last.
func until[Last pgproto3.BackendMessage](s stepper, messages ...pgproto3.FrontendMessage) (cell string) {
	for _, message := range messages {
		s.Send(message)
	}
	clustertest.Must(s.t, s.Flush())
	for {
		reply, err := s.Receive()
		clustertest.Must(s.t, err)
		switch reply := reply.(type) {
		case Last:
			return cell
		case *pgproto3.DataRow:
			cell = string(reply.Values[0])
		case *pgproto3.ErrorResponse:
			s.t.Fatal(reply.Message)
		}
	}
}

func (s stepper) bind(sql string) {
	until[*pgproto3.BindComplete](s, &pgproto3.Parse{Query: sql}, &pgproto3.Bind{}, &pgproto3.Flush{})
}

func (s stepper) execute() string {
	return until[*pgproto3.ReadyForQuery](s, &pgproto3.Execute{}, &pgproto3.Sync{})
}
