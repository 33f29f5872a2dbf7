package pgwire

import (
	"log/slog"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

// distantPipe is a connection in memory that claims to come from another machine.
type distantPipe struct{ net.Conn }

func (distantPipe) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestAnotherMachineIsNotAskedForItsTokenWithoutTLS(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	server := &Server{Logger: slog.Default(), Refused: func(string, net.Addr) {}}
	go server.serve(t.Context(), distantPipe{near})
	client := pgproto3.NewFrontend(far, far)
	client.Send(&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "ada"}})
	if err := client.Flush(); err != nil {
		t.Fatal(err)
	}
	reply, err := client.Receive()
	if refusal, ok := reply.(*pgproto3.ErrorResponse); !ok || refusal.Code != stateNotAuthorized {
		t.Fatalf("got %#v, %v", reply, err)
	}
}
