package pipeline

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics count requests and their times. Nothing here depends on rows.
type metrics struct {
	submits   *prometheus.HistogramVec
	unindexed prometheus.Counter
}

func newMetrics(registry prometheus.Registerer) metrics {
	factory := promauto.With(registry)
	return metrics{
		submits: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "ration_job_seconds", Help: "Time from a job's submission to its first durable state or refusal, by HTTP status.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}, []string{"status"}),
		unindexed: factory.NewCounter(prometheus.CounterOpts{
			Name: "ration_jobs_unindexed_total", Help: "Jobs that went ahead while their analyst's index had no majority.",
		}),
	}
}

func (m metrics) submitted(status int, since time.Time) {
	m.submits.WithLabelValues(strconv.Itoa(status)).Observe(time.Since(since).Seconds())
}
