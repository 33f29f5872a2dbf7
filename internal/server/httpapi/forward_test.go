package httpapi

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/server/pipeline"
	"ration/internal/server/securitylog"
)

// busyNode passes every job to a function.
type busyNode func(ctx context.Context, request []byte) ([]byte, error)

func (busyNode) Busy() bool { return true }

func (f busyNode) Forward(ctx context.Context, request []byte) ([]byte, error) {
	return f(ctx, request)
}

// withDeputy makes a fixture's node busy, with another that runs these jobs in its place.
// That one is busy too, and must not pass a job on again.
func (f *fixture) withDeputy(jobs Jobs) {
	config := f.Config
	config.Jobs = jobs
	config.Forwarder = busyNode(func(context.Context, []byte) ([]byte, error) {
		f.t.Error("a job was passed on twice")
		return nil, errNotForwarded
	})
	deputy := New(config)
	f.Forwarder = busyNode(func(_ context.Context, request []byte) ([]byte, error) {
		return deputy.ServeForwarded(f.t.Context(), request)
	})
}

type cutOffJobs struct{ Jobs }

func (cutOffJobs) Submit(context.Context, *catalog.User, string, apitypes.JobRequest, time.Duration) (pipeline.Outcome, error) {
	return pipeline.Outcome{}, apitypes.Errorf(http.StatusServiceUnavailable, "no_majority", "cut off")
}

func TestABusyNodeRelaysTheReplyOfAnother(t *testing.T) {
	f := newFixture(t)
	deputy := &recordingJobs{}
	f.withDeputy(deputy)
	reply := f.ask("analyst", "PUT /v1/jobs/study:1?wait=1.5", countJob+"\n")
	if !bytes.Equal(reply.Body, cannedAnswer.Body) || f.jobs.id != "" {
		t.Fatalf("got %s, and the busy node ran %q", reply.Body, f.jobs.id)
	}
	if deputy.user.Name != "analyst" || deputy.id != "study:1" || deputy.wait != 1500*time.Millisecond {
		t.Errorf("the other node got user %s, ID %s, wait %s", deputy.user.Name, deputy.id, deputy.wait)
	}
	f.refuse("analyst", "PUT /v1/jobs/a", "[]", http.StatusBadRequest, "bad_json")
}

func TestOnlyABusyNodeSaysThatItIs(t *testing.T) {
	f := newFixture(t)
	hint := func() string {
		request, reply := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/v1/jobs/a", strings.NewReader(countJob)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+f.tokens["analyst"])
		f.ServeHTTP(reply, request)
		return reply.Header().Get(apitypes.BusyHeader)
	}
	idle := hint()
	f.withDeputy(&recordingJobs{})
	if busy := hint(); idle != "" || busy != "1" {
		t.Errorf("an idle node says %q, and a busy one %q", idle, busy)
	}
}

func TestABusyNodeRunsAJobThatAnotherCannot(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"unreachable": func(f *fixture) {
			f.Forwarder = busyNode(func(context.Context, []byte) ([]byte, error) { return nil, errors.New("cut off") })
		},
		"unavailable": func(f *fixture) {
			f.withDeputy(cutOffJobs{})
		},
	} {
		f := newFixture(t)
		prepare(f)
		if reply := f.ask("analyst", "PUT /v1/jobs/a", countJob); !bytes.Equal(reply.Body, cannedAnswer.Body) || f.jobs.id != "a" {
			t.Errorf("%s: got %s", name, reply.Body)
		}
	}
}

func TestAJobThatIsPassedOnIsLoggedOnceWithItsAddress(t *testing.T) {
	f := newFixture(t)
	f.SecurityLog = securitylog.Open(securitylog.Config{Disk: vfs.NewMem(), Dir: "security", Logger: f.Logger})
	defer f.SecurityLog.Close()
	f.withDeputy(&recordingJobs{})
	f.ask("analyst", "PUT /v1/jobs/passed-on", countJob)
	f.Nodes.(*transport.Transport).Serve(transport.SecurityLog, f.SecurityLog.Serve)
	export := string(f.ask("auditor", "GET /v1/security-log?kind=read&partial=true", "").Body)
	if strings.Count(export, "passed-on") != 1 || !strings.Contains(export, `"address":"192.0.2.1:`) || !strings.Contains(export, `"sql":"SELECT`) {
		t.Errorf("got %s", export)
	}
}
