package clients

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/testing/clustertest"
)

func TestRSendsItsQueryUnchangedInAnyLocale(t *testing.T) {
	skipWithout(t, "Rscript", "-e", "library(httr2); library(jsonlite)")
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var job client.JobRequest
		_ = json.NewDecoder(r.Body).Decode(&job)
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"id":%q,"state":"answered","columns":["n"],"rows":[[1]],"intervals":[[[0,2]]],"notes":["got %x"]}`, path.Base(r.URL.Path), job.SQL)
	}))
	defer node.Close()
	intact := fmt.Sprintf("Note: got %x\n", "Zürich")
	for sql, want := range map[string]string{
		`"Zürich"`: intact, `"Z\u00fcrich"`: intact, `iconv("Z\xfcrich", "latin1", "latin1")`: intact, `"Z\xfcrich"`: "neither UTF-8 nor",
	} {
		script := filepath.Join(t.TempDir(), "script.R")
		clustertest.Must(t, os.WriteFile(script, []byte(`source("../../examples/r/ration.R"); ration_query(`+sql+`, rho = 1)`), 0o600))
		for _, locale := range []string{"C", "C.UTF-8"} {
			output, _ := ask(t, []string{"Rscript", script}, "RATION_URL="+node.URL, "RATION_TOKEN=any", "LC_ALL="+locale)
			if !strings.Contains(output, want) {
				t.Errorf("%s in %s: got %s", sql, locale, output)
			}
		}
	}
}
