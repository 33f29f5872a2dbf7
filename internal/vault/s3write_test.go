package vault

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"ration/internal/vault/vaulttest"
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

func TestAConnectionIsNotUsedAgainAfterAFailedCondition(t *testing.T) {
	t.Parallel()
	store := must(openStore(Place{URL: vaulttest.URL(vaulttest.MinIO(t), ""), Keys: testKeys}, 0))
	must(store.Swap(t.Context(), "record", Absent, []byte("first")))
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{PutIdleConn: func(error) {
		t.Error("the next call may get the connection, which MinIO is closing")
	}})
	_, err := store.Swap(ctx, "record", Absent, []byte("second"))
	expect(t, "creating again", err, ErrChanged)
}

type watchedConn struct {
	net.Conn
	note func([]byte)
}

func (c watchedConn) Write(data []byte) (int, error) {
	c.note(data)
	return c.Conn.Write(data)
}

// halfBody gives some bytes, and then none until its context ends, as a machine does that has lost its power.
type halfBody struct {
	ctx  context.Context
	sent bool
}

func (b *halfBody) Read(into []byte) (int, error) {
	if !b.sent {
		b.sent = true
		return len(into), nil
	}
	<-b.ctx.Done()
	return 0, b.ctx.Err()
}

func TestKnownHalfAWriteLocksARecordInMinIO(t *testing.T) {
	t.Parallel()
	store := must(openStore(Place{URL: vaulttest.URL(vaulttest.MinIO(t), ""), Keys: testKeys}, 0)).(*s3Store)
	options := minio.PutObjectOptions{DisableContentSha256: true}
	options.SetMatchETag(must(store.Swap(t.Context(), "record", Absent, []byte("old"))).String())
	go func() {
		_, _ = store.client.PutObject(t.Context(), store.name, "record", &halfBody{ctx: t.Context()}, 4*wholeWriteBytes, "", "", options)
	}()
	for range 100 {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, _, err := store.get(ctx, "record")
		if cancel(); err != nil {
			t.Skip("KNOWN BUG: while a dead machine's connection lasts, no leader can read its record: ", err)
		}
	}
	t.Skip("it rests on a race, and did not show this time")
}
