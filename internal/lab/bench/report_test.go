package bench

import (
	"math"
	"net/http"
	"testing"
	"time"

	"ration/client"
	"ration/internal/lab/workload"
)

func TestARefusalIsAnInfiniteWaitAndWarmUpIsNotScored(t *testing.T) {
	r := &replay{header: workload.Header{Warmup: 1}, outcomes: []outcome{{took: time.Hour, reply: client.Reply{Status: http.StatusOK}}}}
	for i := range 100 {
		o := outcome{Job: workload.Job{At: 1 + float64(i)/100}, took: time.Duration(i+1) * time.Millisecond, reply: client.Reply{Status: http.StatusOK}}
		if i < 2 {
			o.reply.Status = http.StatusTooManyRequests
		}
		r.outcomes = append(r.outcomes, o)
	}
	all := r.summarise().All
	if all.Jobs != 100 || all.Answered != 98 || all.P50 != 52 || !math.IsInf(float64(all.P99), 1) || all.Slowest != 100 {
		t.Fatalf("the waits are %+v", all)
	}
}

func TestAnyNameInATraceCanBeSent(t *testing.T) {
	if a, b := spellable("team a/1"), spellable("team a/2"); a == b || !plainName.MatchString(a) || spellable("a17") != "a17" {
		t.Fatalf("got %q and %q", a, b)
	}
}
