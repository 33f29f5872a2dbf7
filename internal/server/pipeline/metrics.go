package pipeline

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"ration/internal/apitypes"
	"ration/internal/server/admission"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics count requests and their times. Nothing here depends on rows.
type metrics struct {
	submits   *prometheus.HistogramVec
	unindexed prometheus.Counter
	putOff    prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) metrics {
	factory := promauto.With(registry)
	return metrics{
		submits: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "ration_job_seconds", Help: "Time from a job's submission to its first durable state or refusal, by HTTP status.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}, []string{"status"}),
		unindexed: factory.NewCounter(prometheus.CounterOpts{
			Name: "ration_jobs_unindexed_total", Help: "Jobs that went ahead while their analyst's index could not be reached from this node.",
		}),
		putOff: factory.NewCounter(prometheus.CounterOpts{
			Name: "ration_answers_put_off_total", Help: "Tries at computing and storing a charged job's answer that failed, and will be repeated.",
		}),
	}
}

func (m metrics) submitted(stored *storedJob, err error, since time.Time) {
	status := http.StatusUnauthorized
	if err == nil {
		status = states[stored.State].Status()
	} else if failure, ok := errors.AsType[*apitypes.Error](known(err)); ok {
		status = failure.Status
	} else if _, ok := errors.AsType[*admission.Error](err); ok {
		status = http.StatusTooManyRequests
	}
	m.submits.WithLabelValues(strconv.Itoa(status)).Observe(time.Since(since).Seconds())
}
