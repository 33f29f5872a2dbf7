package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"ration/client"
	"ration/internal/admission/admissiontest"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/pipeline"
	"ration/internal/testing/oidctest"
)

// instantJobs answers at once, which leaves the cost of HTTP alone.
type instantJobs struct{ Jobs }

var typicalAnswer = pipeline.Outcome{Job: cannedOutcome.Job, Answer: []byte(`{"unit":"` + strings.Repeat("x", 1000) + `"}`)}

func (instantJobs) Submit(_ context.Context, _ *catalog.User, id string, _ apitypes.JobRequest, _ time.Duration) (pipeline.Outcome, error) {
	answer := typicalAnswer
	answer.ID = id
	return answer, nil
}

// BenchmarkSubmit sends jobs from the Go client to the API over loopback. Its
// cpu-µs/op covers both ends, and the kernel.
func BenchmarkSubmit(b *testing.B) { benchmarkSubmit(b, newFixture(b)) }

func BenchmarkSubmitWithAHiddenColumn(b *testing.B) {
	f := newFixture(b)
	succeed[apitypes.Access](f, "steward", "PATCH /v1/datasets/visits/access", `{"column": "diagnosis"}`)
	benchmarkSubmit(b, f)
}

func BenchmarkSubmitWithAProvidersToken(b *testing.B) {
	f, provider := newFixture(b), oidctest.Start(b)
	succeed[apitypes.SignOn](f, "operator", "PUT /v1/sign-on", `{"issuer": "`+provider.URL+`", "client_id": "ration", "roles": {"analyst": ["research"]}}`)
	f.tokens["analyst"] = provider.Token(provider.Claims("ada", "research"))
	benchmarkSubmit(b, f)
}

func benchmarkSubmit(b *testing.B, f *fixture) {
	f.Jobs, f.Admission = instantJobs{}, admissiontest.New(1000) // so that the one user is not paced
	f.rebuild()
	node := httptest.NewServer(f)
	defer node.Close()
	cluster, err := client.New(client.Config{URLs: []string{node.URL, node.URL}, Token: f.tokens["analyst"]})
	if err != nil {
		b.Fatal(err)
	}
	defer cluster.Close()
	job := client.JobRequest{
		SQL:  "SELECT region, COUNT(*) FROM visits WHERE age BETWEEN 40 AND 65 GROUP BY region",
		From: december.First, To: december.Last, Rho: "0.001", Reuse: new(false),
	}
	b.SetParallelism(64)
	b.ReportAllocs()
	b.ResetTimer()
	before := cpuTime(b)
	b.RunParallel(func(turns *testing.PB) {
		for turns.Next() {
			if reply, err := cluster.SubmitRaw(b.Context(), "a17-000123", job, time.Minute); err != nil || reply.Status != http.StatusOK {
				b.Errorf("got %d, %v", reply.Status, err)
				return
			}
		}
	})
	b.ReportMetric(float64((cpuTime(b)-before).Microseconds())/float64(b.N), "cpu-µs/op")
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
