package postgres

import (
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/schema"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

func TestOnlyAnAnalystWithALiveTokenIsServedUnderTLS(t *testing.T) {
	t.Parallel()
	address := fmt.Sprint("127.0.0.1:", clustertest.FreePort(t, 1))
	f := start(t, clustertest.Options{Nodes: 1, TLS: true, Configure: func(c *node.Config) { c.PostgresListen = address }}, schema.Immediate)
	url := "postgresql://" + address + "/ration?sslmode=verify-full&sslrootcert=" + f.Authority
	refused := func(user, token, state string) {
		if _, err := f.dial(url, user, token); stateOf(err) != state {
			t.Errorf("%s got %v, want state %s", user, err, state)
		}
	}
	refused("ada", "wrong", "28P01")
	refused("admin", f.token, "28P01")
	for _, role := range []string{"steward", "auditor", "operator"} {
		refused(role, f.addUser(role, role), "28000")
	}
	direct, err := f.dial(url+"&sslnegotiation=direct", "ada", f.token)
	clustertest.Must(t, err)
	f.expect(direct, "SELECT 1 AS one", "")
	c, err := f.dial(url+"&ration.rho=1", "ada", f.token)
	clustertest.Must(t, err)
	f.expect(c, count, "")
	f.Run("user", "revoke", "ada")
	f.expect(c, count, "28P01")
	refused("ada", f.token, "28P01")
}

func TestATakenPortDoesNotStopANode(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	f.Stop(1)
	squatter, err := net.Listen("tcp", f.address(1))
	clustertest.Must(t, err)
	f.Restart(1)
	f.AwaitServing(1)
	clustertest.Must(t, squatter.Close())
	clustertest.Await(t, func() error { _, err := f.dial(f.Node(1).Postgres, "ada", f.token); return err })
}

func encode(messages ...pgproto3.FrontendMessage) (wire []byte) {
	for _, message := range messages {
		wire, _ = message.Encode(wire)
	}
	return wire
}

// FuzzMessages sends any bytes, before or after signing in, while other connections idle.
func FuzzMessages(fuzz *testing.F) {
	f := start(fuzz, clustertest.Options{Nodes: 1}, schema.Immediate)
	address, log, bystander := f.address(1), f.Node(1).Log, f.connect(1, "SET ration.rho = 1")
	for range 200 {
		idle, err := net.Dial("tcp", address)
		clustertest.Must(fuzz, err)
		_, _ = idle.Write([]byte{0})
		fuzz.Cleanup(func() { _ = idle.Close() })
	}
	signIn := encode(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "eve"}},
		&pgproto3.PasswordMessage{Password: f.addUser("eve", "analyst")})
	for _, seed := range []string{"\x7f\xff\xff\xff", "Q\x7f\xff\xff\xff", "Q\x00\x00\x00\x00", "Q\x00\x00\x00\x04", "B\x00\x00\x00\x08\x00\x00\xff\xff", "GET / HTTP/1.1\r\n\r\n"} {
		fuzz.Add(false, []byte(seed))
		fuzz.Add(true, []byte(seed))
	}
	for _, sql := range []string{"SET", "SET LOCAL a TO", "SHOW;RESET;DEALLOCATE", "select e'", count + "AND age = ANY(ARRAY[", "SELECT $0, $99999"} {
		fuzz.Add(true, encode(&pgproto3.Query{String: sql}, &pgproto3.Parse{Query: sql}, &pgproto3.Describe{ObjectType: 'S'}))
	}
	hugeArray := []byte("\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x17\x7f\xff\xff\xff\x00\x00\x00\x01")
	for _, oid := range []uint32{0, pgtype.Int4ArrayOID, pgtype.NumericOID, pgtype.DateOID} {
		fuzz.Add(true, encode(&pgproto3.Parse{Query: count + "AND age = ANY($1)", ParameterOIDs: []uint32{oid}},
			&pgproto3.Bind{ParameterFormatCodes: []int16{1}, Parameters: [][]byte{hugeArray}}, &pgproto3.Execute{}, &pgproto3.Sync{}))
	}
	fuzz.Fuzz(func(t *testing.T, signedIn bool, wire []byte) {
		socket, err := net.Dial("tcp", address)
		clustertest.Must(t, err)
		defer socket.Close()
		_ = socket.SetDeadline(time.Now().Add(clustertest.Patience))
		if signedIn {
			_, _ = socket.Write(signIn)
		}
		_, _ = socket.Write(wire)
		_ = socket.(*net.TCPConn).CloseWrite()
		if _, err := io.Copy(io.Discard, socket); os.IsTimeout(err) {
			t.Error("the node kept a closed connection")
		}
		_, err = insist(func() (any, error) { return bystander.Exec(t.Context(), count) })
		clustertest.Must(t, err)
		if logged, _ := os.ReadFile(log); strings.Contains(string(logged), `"level":"ERROR"`) {
			t.Fatalf("%s", logged)
		}
	})
}
