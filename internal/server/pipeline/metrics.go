package pipeline

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/ledger"
	"ration/internal/ledger/client"
)

// metrics count requests and their times.
type metrics struct {
	submits    *prometheus.HistogramVec
	mismatches prometheus.Counter
	putOff     prometheus.Counter
	heldBack   prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, shards *client.Client) metrics {
	factory := promauto.With(registry)
	gauge := func(name, help string, count func(ledger.Backlog) int) {
		opts := prometheus.GaugeOpts{Name: name, Help: help + ", on the shards that this node leads."}
		factory.NewGaugeFunc(opts, func() float64 { return float64(count(shards.Backlog())) })
	}
	gauge("ration_jobs_waiting", "Jobs that wait for budget", func(l ledger.Backlog) int { return l.Waiting })
	gauge("ration_jobs_deciding", "Jobs that wait for holds or for their log entry", func(l ledger.Backlog) int { return l.Deciding })
	gauge("ration_holds_open", "Holds for jobs of other homes", func(l ledger.Backlog) int { return l.Held })
	gauge("ration_jobs_unfinished", "Charged jobs whose answers are not stored yet", func(l ledger.Backlog) int { return l.Unfinished })
	gauge("ration_holds_in_doubt", "Holds whose home does not answer", func(l ledger.Backlog) int { return l.InDoubt })
	gauge("ration_oldest_hold_seconds", "The age of the oldest hold that is not in doubt", func(l ledger.Backlog) int { return int(l.OldestHold.Seconds()) })
	gauge("ration_jobs_granted", "Waiting jobs that fit, and have yet to start", func(l ledger.Backlog) int { return l.Granted })
	gauge("ration_unscheduled_seconds", "How long waiting jobs have gone without a pass", func(l ledger.Backlog) int { return int(l.Unscheduled.Seconds()) })
	return metrics{
		mismatches: factory.NewCounter(prometheus.CounterOpts{
			Name: "ration_answer_mismatches_total", Help: "Charges for which two nodes computed different answers. It should never rise.",
		}),
		submits: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "ration_job_seconds", Help: "Time from a job's submission to its first durable state or refusal, by HTTP status.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}, []string{"status"}),
		putOff: factory.NewCounter(prometheus.CounterOpts{
			Name: "ration_answers_put_off_total", Help: "Tries at computing and storing a charged job's answer that failed, and will be repeated.",
		}),
		heldBack: factory.NewCounter(prometheus.CounterOpts{
			Name: "ration_jobs_held_back_total", Help: "Cohort jobs that had to wait before their charge, because the cluster had as many as it can scan.",
		}),
	}
}

func (m metrics) submitted(stored job, err error, since time.Time) {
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
