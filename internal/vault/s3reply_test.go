package vault

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ration/internal/vault/vaulttest"
)

func TestAGatewaysPageIsAnOutageWhateverItsStatusAndHeaders(t *testing.T) {
	for name, page := range map[string]struct {
		status    int
		body, tag string
	}{
		"a page":              {http.StatusOK, "<html><body>Back soon</body></html>", ""},
		"a page from a file":  {http.StatusOK, "<html><body>Back soon</body></html>", `"5f3-1a"`},
		"JSON":                {http.StatusOK, `{"status": "maintenance"}`, `W/"1"`},
		"nothing":             {http.StatusOK, "", ""},
		"a promise to try it": {http.StatusAccepted, "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("ETag", page.tag)
				w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				w.WriteHeader(page.status)
				_, _ = w.Write([]byte(page.body))
			}))
			defer server.Close()
			store := must(openStore(Place{vaulttest.URL(server.Listener.Addr().String(), "v"), testKeys}, 0)).(*s3Store)
			expectOutage(t, store)
			_, _, read := encrypted{store, firstKey("secret")}.Get(t.Context(), "a/file")
			_, unstamped := store.Stamps(t.Context(), "a/")
			for i, err := range []error{read, unstamped, store.findOldVersion(t.Context(), "a/"), store.putInParts(t.Context(), "a/file", []byte("x"))} {
				if err == nil || IsLost(err) {
					t.Errorf("call %d gave %v", i, err)
				}
			}
		})
	}
}

func TestACallIsRepeatedInTheRegionThatItsRefusalNames(t *testing.T) {
	t.Setenv("AWS_REGION", "")
	t.Setenv("AWS_DEFAULT_REGION", "")
	for _, code := range []string{"InvalidRegion", "AccessDenied"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			status, reply := http.StatusNotFound, "<Error><Code>NoSuchKey</Code></Error>"
			if r.URL.Query().Has("location") {
				status, reply = http.StatusOK, "<LocationConstraint/>"
			} else if !strings.Contains(r.Header.Get("Authorization"), "/eu-west-1/") {
				w.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
				status, reply = http.StatusBadRequest, "<Error><Code>"+code+"</Code></Error>"
			}
			w.WriteHeader(status)
			_, _ = w.Write([]byte(reply))
		}))
		_, _, err := must(openStore(Place{"s3://bucket?endpoint=" + server.URL, testKeys}, 0)).Get(t.Context(), labelName)
		if server.Close(); !errors.Is(err, ErrNotFound) {
			t.Errorf("after %s: %v", code, err)
		}
	}
}

func TestAListingAsksAgainForEachLaterPageThatFails(t *testing.T) {
	const pages = 5
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if calls.Add(1)%2 == 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		page, _ := strconv.Atoi(r.URL.Query().Get("continuation-token"))
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%v</IsTruncated><NextContinuationToken>%d</NextContinuationToken>"+
			"<Contents><Key>%d</Key></Contents></ListBucketResult>", page+1 < pages, page+1, page)
	}))
	defer server.Close()
	store := must(openStore(Place{URL: "s3://bucket?region=eu-west-1&endpoint=" + server.URL, Keys: Keys{AccessKeyID: "a", SecretAccessKey: "b"}}, 0))
	if names, err := listAll(t.Context(), store, ""); len(names) != pages {
		t.Errorf("listed %v: %v", names, err)
	}
}
