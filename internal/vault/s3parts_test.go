package vault

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"ration/internal/vault/vaulttest"
)

func TestALargeFileReachesS3InPartsAndLeavesNoneBehind(t *testing.T) {
	t.Parallel()
	const mostBytes = 5 << 20 // the least that S3 allows for a part
	server := vaulttest.MinIO(t)
	forward := httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", server }}
	var failsSoon, failsOnce, isDown atomic.Bool
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("partNumber") == "2" && failsSoon.Swap(false) {
			isDown.Store(true)
		}
		if r.ContentLength > mostBytes || isDown.Load() || r.URL.Query().Get("partNumber") == "3" && failsOnce.Swap(false) {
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
	failsOnce.Store(true)
	expect(t, "writing, though one part fails once", store.Put(ctx, "a/large", data), nil)
	if read, _, err := store.Get(ctx, "a/large"); !bytes.Equal(read, data) {
		t.Errorf("read %d bytes, %v", len(read), err)
	}
	if drafts := namesIn(t, store, Drafts); drafts != nil || unfinished() != 0 {
		t.Errorf("%d uploads are left, with the drafts %q", unfinished(), drafts)
	}
}

func TestEachWriteAsksForTheEncryptionThatItsURLNames(t *testing.T) {
	for settings, want := range map[string]string{"": " ", "&encryption=AES256": "AES256 ", "&encryption=aws:kms&kms_key=arn:aws:kms:eu:1:key/a": "aws:kms arn:aws:kms:eu:1:key/a"} {
		var asked []string
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			asked = append(asked, r.Header.Get("X-Amz-Server-Side-Encryption")+" "+r.Header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id"))
			w.WriteHeader(http.StatusForbidden)
		}))
		config := must(NewConfig(vaulttest.URL(server.Listener.Addr().String(), "") + settings))
		store := must(openStore(Place{config.URL, testKeys}, 0)).(*s3Store)
		store.partBytes = 1
		_, swapped := store.Swap(t.Context(), "record", Absent, nil)
		failures := []error{swapped, store.Put(t.Context(), "small", nil), store.Put(t.Context(), "large", []byte("in parts"))}
		if server.Close(); !slices.Equal(asked, []string{want, want, want}) {
			t.Errorf("with %q, the writes ask for %q: %v", settings, asked, failures)
		}
	}
	for _, settings := range []string{"encryption=rot13", "kms_key=a", "encryption=AES256&kms_key=a"} {
		_, err := NewConfig("s3://bucket?" + settings)
		expect(t, settings, err, errEncryption)
	}
}

func TestAGuardedWriteThatIsPausedOnItsWayToS3LeavesNothing(t *testing.T) {
	t.Parallel()
	errFenced, hasBegun := errors.New("fenced"), make(chan struct{})
	vault := behind(t, "&region=us-east-1", func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/erased") {
			close(hasBegun)
		}
		return false
	})
	must(vault.Claim(t.Context()))
	guarded := Guarded(t.Context(), func() error {
		<-hasBegun // so the store would time a later pause out
		return errFenced
	})
	expect(t, "writing", vault.Put(guarded, "segments/1/erased", []byte("rows")), errFenced)
	expect(t, "writing", vault.Put(Guarded(t.Context(), func() error { return nil }), "segments/1/kept", []byte("rows")), nil)
	if names := namesIn(t, vault, "segments/"); !slices.Equal(names, []string{"segments/1/kept"}) {
		t.Errorf("the bucket has %v", names)
	}
}

func TestKnownAGuardedWriteThatAProxyHoldsBackLands(t *testing.T) {
	t.Parallel()
	var isFenced atomic.Bool
	vault := behind(t, "&region=us-east-1", func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/erased") {
			r.Body = io.NopCloser(bytes.NewReader(must(io.ReadAll(r.Body))))
			isFenced.Store(true)
		}
		return false
	})
	must(vault.Claim(t.Context()))
	guarded := Guarded(t.Context(), func() error {
		if isFenced.Load() {
			return errors.New("fenced")
		}
		return nil
	})
	if vault.Put(guarded, "segments/1/erased", []byte("rows")) != nil {
		t.Fatal("the bug has gone, so take it out of the README's known issues")
	}
	t.Skip("KNOWN BUG: an old machine's file of rows lands after a restore, if it had left that machine before")
}
