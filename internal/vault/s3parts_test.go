package vault

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"sync/atomic"
	"testing"

	"ration/internal/vault/vaulttest"
)

func TestALargeFileReachesS3InPartsAndLeavesNoneBehind(t *testing.T) {
	t.Parallel()
	const mostBytes = 5 << 20 // the least that S3 allows for a part
	server := vaulttest.MinIO(t)
	forward := httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", server }}
	var failsSoon, isDown atomic.Bool
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("partNumber") == "2" && failsSoon.Swap(false) {
			isDown.Store(true)
		}
		if r.ContentLength > mostBytes || isDown.Load() {
			panic(http.ErrAbortHandler)
		}
		forward.ServeHTTP(w, r)
	}))
	defer front.Close()
	ctx, store := t.Context(), must(openStore(Place{URL: vaulttest.URL(front.Listener.Addr().String(), "prefix"), Keys: testKeys}, 0)).(*s3Store)
	store.partBytes = mostBytes
	unfinished := func() int {
		return len(must(store.client.ListMultipartUploads(ctx, store.name, store.prefix+"a/large", "", "", "", 10)).Uploads)
	}
	data := make([]byte, 2*mostBytes+1)
	rand.Read(data)

	failsSoon.Store(true)
	err := store.Put(ctx, "a/large", data)
	isDown.Store(false)
	drafts := namesIn(t, store, Drafts)
	if err == nil || len(drafts) != 1 || unfinished() != 1 || namesIn(t, store, "") != nil {
		t.Fatalf("an upload that was cut short gave %v, and left the drafts %q", err, drafts)
	}
	expect(t, "deleting the draft", store.Delete(ctx, drafts[0]), nil)
	expect(t, "writing", store.Put(ctx, "a/large", data), nil)
	if read, _, err := store.Get(ctx, "a/large"); !bytes.Equal(read, data) {
		t.Errorf("read %d bytes, %v", len(read), err)
	}
	if drafts := namesIn(t, store, Drafts); drafts != nil || unfinished() != 0 {
		t.Errorf("%d uploads are left, with the drafts %q", unfinished(), drafts)
	}
}
