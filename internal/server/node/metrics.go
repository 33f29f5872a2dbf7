package node

import (
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
)

// metrics are about machines, requests and the ledger. None may depend on rows,
// nor carry a label that a client chooses.
type metrics struct {
	registry *prometheus.Registry
	requests *prometheus.HistogramVec
	series   sync.Map // from a requestKind to its prometheus.Observer
}

type requestKind struct {
	route  string
	status int
}

func newMetrics(n *node) *metrics {
	m := &metrics{
		registry: prometheus.NewRegistry(),
		requests: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "ration_http_request_seconds",
			Help:    "Time to reply to a client, waiting for budget included.",
			Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 10, 60, 300},
		}, []string{"route", "status"}),
	}
	m.registry.MustRegister(m.requests, gauges{n}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return m
}

// ServeMetrics writes the metrics in Prometheus's format.
func (n *node) ServeMetrics(w http.ResponseWriter, r *http.Request) {
	promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
}

// measure times and logs the requests of a handler that routes with an http.ServeMux.
func (m *metrics) measure(handler http.Handler, log *accessLog) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		start, recorder := time.Now(), &statusRecorder{w, http.StatusOK}
		handler.ServeHTTP(recorder, r)
		log.note(r, recorder.status, time.Since(start))
		kind := requestKind{r.Pattern, recorder.status}
		series, found := m.series.Load(kind)
		if !found {
			series = m.requests.WithLabelValues(kind.route, strconv.Itoa(kind.status))
			m.series.Store(kind, series)
		}
		series.(prometheus.Observer).Observe(time.Since(start).Seconds())
	})
}

type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (r *statusRecorder) WriteHeader(status int) {
	r.status = status
	r.ResponseWriter.WriteHeader(status)
}

// Unwrap lets an http.ResponseController reach the real writer.
func (r *statusRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// gauges reads a node's state when it is scraped. It asks no other node.
type gauges struct{ *node }

func (gauges) Describe(chan<- *prometheus.Desc) {}

func (g gauges) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("ration_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	view := g.catalog.View()
	_, notReady := g.Readiness()
	gauge("build_info", "The binary's version.", 1, prometheus.Labels{"version": Version()})
	gauge("ready", "Whether this node serves clients.", oneIf(notReady == nil), nil)
	gauge("catalog_version", "The newest change to the catalog that this node has.", float64(view.Version), nil)
	gauge("catalog_age_seconds", "How long ago this node's catalog was known to be the newest.", g.catalog.Age().Seconds(), nil)
	gauge("receipt_key_exposed", "Whether a removed node has the key that signs receipts.",
		oneIf(view.RemovedNodeHasKey), nil)
	blocks := g.rowsStatus()
	gauge("blocks", "Segments of which this node should have a copy, whatever their rows.", float64(blocks.Segments), nil)
	gauge("blocks_missing", "Segments that this node has yet to fetch or make, damaged ones too.", float64(blocks.Missing), nil)
	gauge("blocks_lost", "Whether every copy of some day is lost.", oneIf(len(blocks.Lost) > 0), nil)
	gauge("losses", "Reports of losses that no steward has acknowledged.", float64(len(view.Losses))+oneIf(g.answerCheck.Missing() > 0), nil)
	for _, dataset := range view.Datasets() {
		gauge("held_loads", "Loads by sources' tokens that were stopped, and wait for a steward.", float64(len(dataset.Held.Open())), prometheus.Labels{"dataset": dataset.Schema.Name})
		gauge("unfinished_tables", "Runs of a table's days that a folder's load has not reached for a minute.", float64(len(dataset.StoppedFolders(time.Now()))), prometheus.Labels{"dataset": dataset.Schema.Name})
		for _, expected := range dataset.Expectations() {
			gauge("source_late_days", "Recent days that an expected source has not loaded in time.", float64(dataset.Late(expected, time.Now()).Days),
				prometheus.Labels{"dataset": dataset.Schema.Name, "table": dataset.Schema.Tables[expected.Table].Name, "source": expected.Source})
		}
		if dataset.HasDays() {
			gauge("newest_day_timestamp_seconds", "The start, in UTC, of the newest day that is loaded.",
				float64(dataset.Newest.Time().Unix()), prometheus.Labels{"dataset": dataset.Schema.Name})
		}
	}
	gauge("scans_waiting", "Scans queued for a core.", float64(g.admission.Cores.Usage().Waiting), nil)
	g.measureVault(gauge)
	answers := g.answers.Status()
	gauge("answers", "Answers of which this node holds a copy.", float64(answers.Answers), nil)
	gauge("answers_missing", "Answers that this node should have a copy of, and lacks.", float64(answers.Missing), nil)
	gauge("answers_failing", "Whether this node's disk keeps it from storing answers.", oneIf(answers.Fault != nil), nil)
	for setting, path := range map[string]string{"data_dir": g.config.DataDir, "mark_file": g.config.MarkFile} {
		gauge("disk_low", "Whether less than a tenth of a disk is free.", oneIf(diskIsLow(path)),
			prometheus.Labels{"setting": setting})
	}
	if certificate := g.certificate(); certificate != nil {
		gauge("certificate_end_timestamp_seconds", "When the certificate that clients see ends.",
			float64(certificate.Leaf.NotAfter.Unix()), nil)
	}
	for name, usage := range g.admission.Usage() {
		resource := prometheus.Labels{"resource": name}
		gauge("admission_used", "How much of a resource callers hold.", float64(usage.Used), resource)
		gauge("admission_capacity", "How much of a resource there is.", float64(usage.Capacity), resource)
		gauge("admission_waiting", "Work that is queued for a resource.", float64(usage.Waiting), resource)
	}
	counter := func(name, help string, value uint64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("ration_"+name, help, nil, nil), prometheus.CounterValue, float64(value))
	}
	counter("share_wait_milliseconds_total", "Time that work has waited because its user was beyond their share.", uint64(g.admission.Rested().Milliseconds()))
	counter("security_events_flooded_total", "Events that the security log has only counted, because they came too fast.", uint64(g.securityLog.Flooded()))
	frames, batches := g.transport.Sent()
	counter("peer_batches_total", "Writes to other nodes, each of one or more frames.", batches)
	for kind, count := range frames {
		description := prometheus.NewDesc("ration_peer_frames_total", "Messages, calls and replies to other nodes.", nil, prometheus.Labels{"kind": kind})
		out <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(count))
	}
	counter("blocks_fetched_total", "Copies of segments fetched.", blocks.Fetched)
	counter("answer_reads_failed_total", "Reads of a stored answer that found no copy on any reachable node.",
		g.answers.FailedReads())
	gauge("totals_bytes", "Memory of the running totals that spare wide scans their rows.", float64(blocks.TotalsBytes), nil)
	gauge("slab_memory_bytes", "Memory of the slabs that cohort queries run on.", float64(blocks.Slabs.MemoryBytes), nil)
	gauge("slab_file_bytes", "Disk space of the slabs that did not fit memory.", float64(blocks.Slabs.FileBytes), nil)
	gauge("slab_builds_running", "Builds of a bucket's slabs that are under way or waiting.", float64(blocks.Slabs.Building), nil)
	counter("slab_builds_total", "Builds of a bucket's slabs that have ended.", blocks.Slabs.Builds)
	counter("slab_builds_failed_total", "Those that failed.", blocks.Slabs.Failures)
	counter("slab_builds_overrun_total", "Those that outlasted the time which hides their work.", blocks.Slabs.Overruns)
	counter("scan_calls_total", "Calls to other nodes to scan their buckets.", blocks.Calls)
	counter("scan_hedges_total", "Scan calls that failed, and were repeated elsewhere.", blocks.Failures)
	inState := map[string]float64{"active": 0, "draining": 0, "lost": 0, "spare": 0}
	for _, node := range view.NodesIn(catalog.Active, catalog.Draining, catalog.Lost) {
		inState[node.StateName()]++
	}
	for state, count := range inState {
		gauge("nodes", "The cluster's nodes.", count, prometheus.Labels{"state": state})
	}
	rollbacks := g.host.Rollbacks()
	for group := range view.Placement {
		shard := shardLabel(group)
		if group != catalog.Group {
			gauge("shard_info", "A shard of the ledger, wherever its replicas are.", 1, shard)
		}
		gauge("shard_frozen", "Whether this node finds that the shard has lost too many disks.",
			oneIf(g.frozen.IsFrozen(group)), shard)
		gauge("shard_rolled_back", "Whether the shard has lost committed entries, and no steward has acknowledged that.",
			oneIf(slices.Contains(rollbacks, group) || slices.Contains(catalog.RolledBack(view.Losses), catalog.ShardOf(group))), shard)
	}
	for _, replica := range g.host.Status() {
		if view.Placement[replica.Group] == nil {
			continue // it has been replaced, or is newer than the view
		}
		shard := shardLabel(replica.Group)
		var lag uint64
		for _, member := range replica.Members {
			lag = max(lag, member.Lag)
		}
		gauge("replica_leading", "Whether this node leads the shard.", oneIf(replica.Leading), shard)
		gauge("replica_has_leader", "Whether this replica leads, or hears from a leader.", oneIf(replica.Leader != 0), shard)
		gauge("replica_term", "Elections since this replica started.", float64(replica.Elections), shard)
		gauge("replica_applied_index", "The newest log entry that this replica has applied.", float64(replica.Applied), shard)
		gauge("replica_lag_entries", "On a leader, the entries that its slowest member has not confirmed.", float64(lag), shard)
	}
}

func shardLabel(group replica.GroupID) prometheus.Labels {
	if group == catalog.Group {
		return prometheus.Labels{"shard": "catalog"}
	}
	return prometheus.Labels{"shard": strconv.Itoa(catalog.ShardOf(group))}
}

func oneIf(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
