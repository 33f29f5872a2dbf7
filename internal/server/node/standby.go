package node

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/server/console"
	"ration/internal/server/health"
)

// diskInterval is the time between two looks at whether the disks are there.
const diskInterval = time.Second

// errStartAgain ends a run whose disk has changed, or may now work.
var errStartAgain = errors.New("the node must start again")

func mayPass(fault error) bool {
	_, isMissing := errors.AsType[missingError](fault)
	return isMissing || replica.MayPass(fault)
}

// standBy is all that a node does while a disk is missing, full or failing.
// It tells clients and peers why, until the disks can be claimed.
func (n *node) standBy(ctx context.Context, clients net.Listener, fault error, disks *disks) error {
	n.logger.Error("the node serves nothing, and waits for its disk", "error", fault,
		"config", disks.configDir, "data_dir", n.config.DataDir, "mark_file", disks.config.MarkFile)
	refusal := replicasStopped(fault)
	n.transport.Serve(transport.Status, func(context.Context, transport.NodeID, []byte) ([]byte, error) {
		return json.Marshal(health.Report{Node: apitypes.NodeStatus{
			Up: true, URL: n.config.URL, Version: Version(), Started: n.started.UTC().Truncate(time.Second),
			Release: uint32(catalog.ThisRelease), NotReady: refusal.Message,
		}, Answers: health.AnswersReport{Fault: diskFault(fault), Closed: true}})
	})
	pages := console.Handler()
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// Behind a proxy, a page's files come from every node.
			if r.Method == http.MethodGet && (r.URL.Path == "/" || strings.HasPrefix(r.URL.Path, "/console/")) {
				pages.ServeHTTP(w, r)
				return
			}
			reply := refusal.Reply()
			if r.URL.Path == "/healthz" {
				reply = apitypes.NewReply(http.StatusOK, struct{}{})
			}
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(reply.Status)
			w.Write(reply.Body)
		}),
		ReadTimeout: admission.ProgressTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(withoutHandshakes{n.logger.Handler()}, slog.LevelWarn),
	}
	defer server.Close()
	go func() { _ = server.Serve(clients) }() // until Close
	for now := fault; mayPass(now) && diskFault(now) == diskFault(fault); now = disks.claim() {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(diskInterval):
		}
		if _, isMissing := errors.AsType[missingError](now); isMissing && n.siteRestoreIsOrdered(ctx) {
			missing, err := disks.obey(Order{})
			n.logger.Warn("taking the disks for new ones, since a restore of the whole cluster is ordered", "missing", missing, "error", err)
		}
	}
	return errStartAgain
}
