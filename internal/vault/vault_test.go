package vault

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

	"ration/internal/format"
	"ration/internal/vault/vaulttest"
)

func privateKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func keyOf(cluster byte) *Keyring { return NewKeyring(privateKey(cluster), privateKey(0)) }

func expectOutage(t *testing.T, store Store) {
	t.Helper()
	_, _, read := store.Get(t.Context(), "a/file")
	_, swapped := store.Swap(t.Context(), "a/record", Absent, nil)
	var listed error
	for _, listed = range store.List(t.Context(), "a/") {
	}
	for i, err := range []error{read, swapped, listed, store.Put(t.Context(), "a/file", nil), store.Delete(t.Context(), "a/file")} {
		if err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrChanged) {
			t.Errorf("call %d gave %v, and not an outage", i, err)
		}
	}
}

func TestAnUnmountedFolderIsAnOutage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "the vault")
	vault := must(Open(must(NewConfig("file://"+path)), keyOf(1)))
	expectOutage(t, vault)
	must(vault.Claim(t.Context()))
	expect(t, "unmounting", errors.Join(os.Rename(path, path+".away"), os.Mkdir(path, 0o700)), nil)
	expectOutage(t, vault)
	expect(t, "mounting over a folder that is still empty", errors.Join(os.Remove(path), os.Rename(path+".away", path)), nil)
	expect(t, "writing", vault.Put(t.Context(), "a/file", nil), nil)
}

func TestAVaultBelongsToOneCluster(t *testing.T) {
	config := Config{URL: "file://" + t.TempDir()}
	own, other := must(Open(config, keyOf(1))), must(Open(config, keyOf(2)))
	if first, second := must(own.Claim(t.Context())), must(own.Claim(t.Context())); first != second || first == "" {
		t.Errorf("two claims gave the IDs %q and %q", first, second)
	}
	_, err := other.Claim(t.Context())
	expect(t, "another cluster's claim", err, ErrForeign)
	expectOutage(t, other)
}

func TestABucketUnderFaults(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	proxy := vaulttest.NewProxy(t, vaulttest.MinIO(t))
	url := vaulttest.URL(proxy.Address, "")
	expectOutage(t, must(openStore(Place{URL: strings.Replace(url, vaulttest.Bucket, "missing", 1), Keys: testKeys}, 0)))
	expectOutage(t, must(openStore(Place{URL: url, Keys: Keys{AccessKeyID: "wrong", SecretAccessKey: "wrong"}}, 0)))

	vault := must(Open(Config{URL: url, Keys: testKeys}, keyOf(1)))
	proxy.Set(vaulttest.Conditions{IgnoreConditions: true})
	_, err := vault.Claim(ctx)
	expect(t, "claiming a store that ignores conditions", err, ErrIgnoresConditions)
	proxy.Set(vaulttest.Conditions{LoseEvery: 2})
	must(vault.Claim(ctx))
	proxy.Set(vaulttest.Conditions{})

	tag := must(vault.Swap(ctx, "record", Absent, []byte("first")))
	before := proxy.Requests.Load()
	proxy.Set(vaulttest.Conditions{LoseEvery: 1})
	if _, err := vault.Swap(ctx, "record", tag, []byte("second")); err == nil || errors.Is(err, ErrChanged) {
		t.Errorf("a swap whose reply was lost gave %v", err)
	}
	if requests := proxy.Requests.Load() - before; requests != 1 {
		t.Errorf("the swap took %d requests", requests)
	}
	if data, _, err := vault.Get(ctx, "record"); string(data) != "second" {
		t.Errorf("read %q: %v", data, err)
	}
	proxy.Set(vaulttest.Conditions{Cut: true})
	expectOutage(t, vault)

	proxy.Set(vaulttest.Conditions{})
	expect(t, "emptying", vault.Delete(ctx, labelName), nil)
	_, err = vault.Check(ctx)
	expect(t, "checking an emptied bucket", err, ErrNoLabel)
	expectOutage(t, vault)
}

func TestAFileOpensOnlyWholeAndUnderItsOwnName(t *testing.T) {
	ctx, memory := t.Context(), NewMemory()
	store := encrypted{memory, firstKey("secret")}
	expect(t, "writing", store.Put(ctx, "file", []byte("a patient")), nil)
	file, _, _ := memory.Get(ctx, "file")
	if bytes.Contains(file, []byte("patient")) {
		t.Fatal("the content is readable")
	}
	read := func(name string, file []byte) error {
		expect(t, "planting", memory.Put(ctx, name, file), nil)
		_, _, err := store.Get(ctx, name)
		return err
	}
	expect(t, "a renamed file", read("other", file), ErrDamaged)
	header := slices.Clone(file[:headerBytes])
	header[len(magic)] = encryptionFormat + 1
	expect(t, "a later release's label", read(labelName, cipherOf([]byte("secret"), labelName, header).Seal(header, onlyNonce, nil, nil)), format.ErrNewer)
	expect(t, "a damaged format and salt", read("file", slices.Replace(slices.Clone(file), len(magic), len(magic)+2, 0xff, ^file[len(magic)+1])), ErrDamaged)
	expect(t, "labelling", store.Put(ctx, labelName, []byte("id")), nil)
	label, _, _ := memory.Get(ctx, labelName)
	label[len(magic)] = encryptionFormat + 1
	expect(t, "a label with a damaged format", read(labelName, label), ErrDamaged)
	for i := range file {
		changed := slices.Clone(file)
		changed[i] ^= 2
		expect(t, "a changed file", read("file", changed), ErrDamaged)
		expect(t, "a short file", read("file", file[:i]), ErrDamaged)
	}
}

func TestURLs(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL_S3", "")
	t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:9/")
	t.Setenv("AWS_REGION", "north")
	for address, want := range map[string]string{
		"file:///mnt//vault/": "file:///mnt/vault",
		"s3://bucket/":        "s3://bucket?endpoint=http://127.0.0.1:9&region=north",
		"s3://bucket/a/b?region=south&endpoint=https://127.0.0.1": "s3://bucket/a/b?endpoint=https://127.0.0.1&region=south",

		"": "", "/mnt/vault": "", "file://mnt/vault": "", "file:vault": "", "file:///": "", "s3:///prefix": "",
		"s3://key:hush@bucket": "", "s3://bucket?secret=hush": "", "s3://bucket?endpoint=http://key:hush@127.0.0.1": "",
	} {
		config, err := NewConfig(address)
		if config.URL != want || (err == nil) != (want != "") || err != nil && strings.Contains(err.Error(), "hush") {
			t.Errorf("%q gave %q and %v, want %q", address, config.URL, err, want)
		}
	}
}

// careless writes whatever the file's Tag is, if the Swap is of one kind.
type careless struct {
	*Memory
	whenCreating bool
}

func (c careless) Swap(ctx context.Context, name string, old Tag, data []byte) (Tag, error) {
	if (old == Absent) == c.whenCreating {
		_, old, _ = c.Get(ctx, name)
	}
	return c.Memory.Swap(ctx, name, old, data)
}

func TestTheProbeTriesBothConditions(t *testing.T) {
	for _, whenCreating := range []bool{true, false} {
		expect(t, "probing", Probe(t.Context(), careless{NewMemory(), whenCreating}), ErrIgnoresConditions)
	}
}

// hasty tests a Swap's condition as it arrives. The write takes effect a while later.
type hasty struct {
	*Memory
	whenCreating bool
}

func (h hasty) Swap(ctx context.Context, name string, old Tag, data []byte) (Tag, error) {
	if (old == Absent) != h.whenCreating {
		return h.Memory.Swap(ctx, name, old, data)
	}
	if _, tag, _ := h.Get(ctx, name); tag != old {
		return Absent, ErrChanged
	}
	time.Sleep(time.Millisecond)
	return tagOf(data), h.Put(ctx, name, data)
}

func TestTheProbeRacesBothConditions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, whenCreating := range []bool{true, false} {
			expect(t, "probing", Probe(t.Context(), hasty{NewMemory(), whenCreating}), ErrIgnoresConditions)
		}
	})
}

func TestOnlyS3sOwnReplySaysThatAFileIsMissingOrChanged(t *testing.T) {
	var status int
	var body string
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, status) }))
	defer server.Close()
	store := must(openStore(Place{URL: vaulttest.URL(server.Listener.Addr().String(), ""), Keys: testKeys}, 0))
	status, body = http.StatusNotFound, "404 page not found"
	expectOutage(t, store)
	status, body = http.StatusConflict, "<Error><Code>ConditionalRequestConflict</Code></Error>"
	_, err := store.Swap(t.Context(), "record", Absent, nil)
	expect(t, "a swap that keeps meeting another", err, errConflict)
}

// behind returns a store for MinIO behind a gateway, which may reply by itself.
func behind(t *testing.T, query string, replies func(http.ResponseWriter, *http.Request) bool) *Vault {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: vaulttest.MinIO(t)})
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !replies(w, r) {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(gateway.Close)
	return must(Open(Config{URL: "s3://" + vaulttest.Bucket + "?endpoint=" + gateway.URL + query, Keys: testKeys}, keyOf(1)))
}

func failWith(w http.ResponseWriter, status int, code string) bool {
	http.Error(w, "<Error><Code>"+code+"</Code></Error>", status)
	return true
}

func TestAConflictIsNoAnswerToACondition(t *testing.T) {
	t.Parallel()
	var swaps atomic.Int64
	vault := behind(t, "&region=us-east-1", func(w http.ResponseWriter, r *http.Request) bool {
		return r.Header.Get("If-None-Match") != "" && swaps.Add(1) == 1 && failWith(w, http.StatusConflict, "ConditionalRequestConflict")
	})
	_, err := vault.Claim(t.Context())
	expect(t, "claiming", err, nil)
}

func TestABucketsRegionIsLearntWithoutTheRightToAskForIt(t *testing.T) {
	t.Parallel()
	vault := behind(t, "", func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("location") {
			return failWith(w, http.StatusForbidden, "AccessDenied")
		}
		w.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
		return !strings.Contains(r.Header.Get("Authorization"), "/eu-west-1/") && failWith(w, http.StatusBadRequest, "AuthorizationHeaderMalformed")
	})
	_, err := vault.Check(t.Context())
	expect(t, "the first call", err, ErrNoLabel)
}

func TestAFileIsNotDeletedWhileABucketHasAVersionOfIt(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	var mayNotList atomic.Bool
	vault := behind(t, "&region=us-east-1", func(w http.ResponseWriter, r *http.Request) bool {
		return r.URL.Query().Has("versions") && mayNotList.Load() && failWith(w, http.StatusForbidden, "AccessDenied")
	})
	bucket := vault.stores[0].Store.(*s3Store).client
	check := func(when string, listing, notListing error) {
		for _, want := range []error{notListing, listing} {
			mayNotList.Store(!mayNotList.Load())
			expect(t, when, vault.ConfirmDeleted(ctx, "segments/1/"), want)
		}
	}
	must(vault.Claim(ctx))
	expect(t, "writing", errors.Join(vault.Put(ctx, "segments/1/a", nil), vault.Delete(ctx, "segments/1/a")), nil)
	check("with no versioning", nil, nil)

	expect(t, "enabling", errors.Join(bucket.EnableVersioning(ctx, vaulttest.Bucket), vault.Put(ctx, "segments/1/b", nil)), nil)
	if !vault.KeepsVersions() {
		t.Error("a write has not shown the versioning")
	}
	expect(t, "suspending", errors.Join(bucket.SuspendVersioning(ctx, vaulttest.Bucket), vault.Delete(ctx, "segments/1/b")), nil)
	check("once versioning is suspended", ErrOldVersions, ErrOldVersions)
	if vault.KeepsVersions() {
		t.Error("a write has not shown the suspension")
	}

	for object := range bucket.ListObjectsIter(ctx, vaulttest.Bucket, minio.ListObjectsOptions{Prefix: "segments/", Recursive: true, WithVersions: true}) {
		expect(t, "expiring", bucket.RemoveObject(ctx, vaulttest.Bucket, object.Key, minio.RemoveObjectOptions{VersionID: object.VersionID}), nil)
	}
	check("once the versions have expired", nil, ErrOldVersions)
}

func TestVersionsThatNoWriteHasShownAndNoNodeMayListHoldUpAnErasure(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	vault := behind(t, "&region=us-east-1", func(w http.ResponseWriter, r *http.Request) bool {
		mayNot := r.URL.Query().Has("versions") || r.URL.Query().Has("versioning") && r.Method == http.MethodGet
		return mayNot && failWith(w, http.StatusForbidden, "AccessDenied")
	})
	bucket := vault.stores[0].Store.(*s3Store).client
	must(vault.Claim(ctx))
	expect(t, "deleting under versioning", errors.Join(vault.Put(ctx, "segments/1/a", nil), bucket.EnableVersioning(ctx, vaulttest.Bucket),
		vault.Delete(ctx, "segments/1/a"), bucket.SuspendVersioning(ctx, vaulttest.Bucket)), nil)
	expect(t, "confirming", vault.ConfirmDeleted(ctx, "segments/1/"), ErrOldVersions)
}

func TestASuspendedBucketWhoseVersionsNoNodeMayListHoldsUpAnErasure(t *testing.T) {
	t.Parallel()
	vault := behind(t, "&region=us-east-1", func(w http.ResponseWriter, r *http.Request) bool {
		return r.URL.Query().Has("versions") && failWith(w, http.StatusForbidden, "AccessDenied")
	})
	must(vault.Claim(t.Context()))
	expect(t, "suspending", vault.stores[0].Store.(*s3Store).client.SuspendVersioning(t.Context(), vaulttest.Bucket), nil)
	expect(t, "confirming", vault.ConfirmDeleted(t.Context(), "segments/1/"), ErrOldVersions)
}

func TestABucketThatKeepsVersionsIsRefused(t *testing.T) {
	t.Parallel()
	config := Config{URL: vaulttest.URL(vaulttest.MinIO(t), ""), Keys: testKeys}
	bucket := must(openStore(config.Places()[0], 0)).(*s3Store).client
	expect(t, "enabling", bucket.EnableVersioning(t.Context(), vaulttest.Bucket), nil)
	vault := must(Open(config, keyOf(1)))
	_, err := vault.Claim(t.Context())
	expect(t, "claiming", err, ErrKeepsVersions)
	expect(t, "suspending", bucket.SuspendVersioning(t.Context(), vaulttest.Bucket), nil)
	must(vault.Claim(t.Context()))
}

func TestAFolderIsSharedWithAllWhoMayWriteToIt(t *testing.T) {
	for mode, want := range map[fs.FileMode]fs.FileMode{0o755: 0o700, 0o775: 0o770, 0o777: 0o777} {
		path := t.TempDir()
		expect(t, "opening the folder", os.Chmod(path, mode), nil)
		vault := must(Open(Config{URL: "file://" + path}, keyOf(1)))
		must(vault.Claim(t.Context()))
		must(vault.Swap(t.Context(), "groups/1/record", Absent, nil))
		expect(t, "walking", filepath.Walk(path, func(name string, info fs.FileInfo, err error) error {
			if got := info.Mode().Perm(); name != path && (info.IsDir() && got != want || !info.IsDir() && got != want&0o666) {
				t.Errorf("in a folder of mode %v, %s has %v", mode, name, got)
			}
			return err
		}), nil)
	}
}

func TestAFolderGoesWithItsLastFileAndTakesNoWriteWithIt(t *testing.T) {
	store := newFolder(t.TempDir())
	expect(t, "preparing", store.prepare(), nil)
	var writers sync.WaitGroup
	for _, name := range []string{"segments/1/load/a", "segments/1/load/b", "segments/1/load/c"} {
		writers.Go(func() {
			for range 100 {
				written := store.Put(t.Context(), name, nil)
				_, _, read := store.Get(t.Context(), name)
				if err := errors.Join(written, read, store.Delete(t.Context(), name)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	if left := must(os.ReadDir(filepath.Join(store.path, "segments/1"))); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func TestAVaultThatIsMadeAnewSaysSoUntilSomebodyFillsIt(t *testing.T) {
	config := Config{URL: "file://" + t.TempDir()}
	config.ID = must(must(Open(config, keyOf(1))).Claim(t.Context()))
	isUnfilled := func() bool {
		other := must(Open(config, keyOf(1)))
		must(other.Check(t.Context()))
		return other.Unfilled()
	}
	vault := must(Open(config, keyOf(1)))
	if must(vault.Claim(t.Context())); isUnfilled() {
		t.Error("a vault that has lost nothing is unfilled")
	}
	expect(t, "emptying", os.RemoveAll(config.Places()[0].Folder()), nil)
	if must(vault.Claim(t.Context())); !isUnfilled() {
		t.Error("a new vault is not unfilled")
	}
	if expect(t, "filling", vault.NoteFilling(t.Context()), nil); isUnfilled() {
		t.Error("it is still unfilled")
	}
}
