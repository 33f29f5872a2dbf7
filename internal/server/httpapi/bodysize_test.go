package httpapi

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"ration/internal/apitypes"
	"ration/internal/schema"
)

func TestListsThatWouldSwellAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	for _, shape := range []string{`{"columns":[…]}`, `{"TABLES":[{"Columns":[…]}]}`, `{"lookups":[{"columns":[…]}]}`} {
		for _, entry := range []string{"{},", "0,"} {
			var into schema.Packed
			err := decodeObject([]byte(strings.Replace(shape, "…", strings.Repeat(entry, 100_000)+"{}", 1)), &into)
			if !errors.Is(err, errLongLists) || into.Columns != nil || into.Tables != nil || into.Lookups != nil {
				t.Errorf("%s in %s: got %v", entry, shape, err)
			}
		}
	}
}

func TestTheDensestSoundBodiesAreDecoded(t *testing.T) {
	for body, into := range map[string]any{
		`{"lookups":[{"columns":[{"values":[` + strings.Repeat(`"",`, maxBodyBytes/3-20) + `""]}]}]}`: new(schema.Packed),
		`{"clamps":[` + strings.Repeat("{},", 36_500) + `{}]}`:                                        new(apitypes.CommitRequest),
	} {
		if err := decodeObject([]byte(body), into); err != nil {
			t.Errorf("%.20s: %v", body, err)
		}
	}
}

func TestAnUncleanPathGetsNoBareRedirect(t *testing.T) {
	f := newFixture(t)
	f.refuse("analyst", "GET /v1//me", "", http.StatusNotFound, "unknown_path")
	f.refuse("analyst", "GET /v1/jobs/../me", "", http.StatusNotFound, "unknown_path")
	reply := httptest.NewRecorder()
	if f.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "http://ration//v1/me", nil)); reply.Code != http.StatusUnauthorized {
		t.Errorf("after a base that ends in a slash, got %d", reply.Code)
	}
}
