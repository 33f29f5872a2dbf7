package vault

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestARecordsHeadersDoNotLeaveBeforeItsBody(t *testing.T) {
	t.Parallel()
	var writes [][]byte
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	transport := must(newS3Transport(false))
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return watchedConn{connection, func(data []byte) { writes = append(writes, bytes.Clone(data)) }}, err
	}
	record := bytes.Repeat([]byte("record"), 5000)
	request := must(http.NewRequest(http.MethodPut, server.URL, struct{ *bytes.Reader }{bytes.NewReader(record)}))
	request.ContentLength = int64(len(record))
	reply, err := transport.send(request)
	if err != nil {
		t.Fatal(err)
	}
	reply.Body.Close()
	if len(writes) != 1 || !bytes.HasSuffix(writes[0], record) {
		t.Errorf("the request took %d writes", len(writes))
	}
}

type watchedConn struct {
	net.Conn
	note func([]byte)
}

func (c watchedConn) Write(data []byte) (int, error) {
	c.note(data)
	return c.Conn.Write(data)
}
