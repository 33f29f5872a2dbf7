package pgwire

import (
	"context"
	"errors"
	"net"
	"testing"

	"ration/internal/admission"
	"ration/internal/admission/admissiontest"
	"ration/internal/catalog/catalogtest"
	"ration/internal/server/door"
	"ration/internal/server/door/signon"
	"ration/internal/server/pipeline"
)

type servingNode struct{}

func (servingNode) CheckVaultKnown() error { return nil }

func TestAClientThatHasGoneQueuesAgainOnlyIfItIsTurnedAway(t *testing.T) {
	cluster := catalogtest.New(t, 1, 1, 1)
	server := &Server{Checks: door.Checks{Admission: admissiontest.New(1), Catalog: cluster.Catalog(1), Node: servingNode{}}, SignOn: &signon.Service{}}
	server.SignOn.Catalog = server.Catalog
	socket, _ := net.Pipe()
	s := &session{Server: server, lifetime: t.Context(), socket: socket, token: cluster.AdminToken}
	if err := s.enter(); err != nil {
		t.Fatal(err)
	}
	defer s.leave()
	waited := s.request
	waited.hasRun, s.broken = true, true
	if err := s.carryOn(); !errors.Is(err, errGone) || s.request != waited {
		t.Fatalf("got %v, and a new request: %v", err, s.request != waited)
	}
	for _, first := range []error{nil, admission.ErrOverloaded} {
		_, err := s.insist(func(ctx context.Context) (pipeline.Outcome, error) {
			if ctx == waited.ctx {
				return pipeline.Outcome{}, first
			}
			return pipeline.Outcome{}, nil
		})
		if isNew := s.request != waited; err != nil || isNew != (first != nil) {
			t.Errorf("after %v: got %v, and a new request: %v", first, err, isNew)
		}
	}
}
