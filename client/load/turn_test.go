package load

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ration/client"
	"ration/internal/apitypes"
)

func TestAWaitForATurnLengthensNoPause(t *testing.T) {
	const waits = 100
	var asked atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "close") // an open one would keep the false clock still
		fmt.Fprintf(w, `{"id": "ticket", "wait": %t}`, asked.Add(1) <= waits)
	}))
	defer node.Close()
	synctest.Test(t, func(t *testing.T) {
		cluster, err := client.New(client.Config{URLs: []string{node.URL}, Token: "any"})
		if err != nil {
			t.Fatal(err)
		}
		l := &loader{cluster: cluster, dataset: "visits", options: Options{Progress: func(Stage, int64, int64) {}}}
		began, tries := time.Now(), 0
		err = l.retryConflicts(t.Context(), func() error {
			_, err := l.beginInTurn(t.Context())
			if tries++; err == nil && tries == 1 {
				return apitypes.Errorf(http.StatusConflict, apitypes.CodeLoadConflict, "another load came first")
			}
			return err
		})
		if took := time.Since(began); err != nil || tries != 2 || took != waits*turnInterval {
			t.Errorf("%d tries took %v, and ended with %v", tries, took, err)
		}
	})
}
