package pgwire

import (
	"cmp"
	"context"
	"time"

	"ration/internal/admission"
	"ration/internal/catalog"
)

const (
	// messagesPerRequest lets one extended query count as one request, as it would over HTTP.
	messagesPerRequest = 6
	// queueing is how long a request waits for its turn on a busy node.
	queueing = 15 * time.Second
)

// request is what admission counts: a few messages that came together, and run one statement at most.
type request struct {
	*admission.Request
	ctx      context.Context
	messages int
	hasRun   bool
}

// enter opens a new request, and so checks the token and its role again.
func (s *session) enter() error {
	s.leave()
	arrival := admission.Arrival{User: admission.Strangers, Connection: s.counted}
	user, refusal := s.SignOn.Authenticate(s.lifetime, s.token)
	if refusal == nil {
		s.user, refusal = user, s.Permit(user, catalog.Analyst)
		arrival.User, arrival.Token, arrival.CatalogVersion, arrival.Wait = user.ID, s.token, s.Catalog.View().Version, queueing
		arrival.Bearer = user
	}
	// A request that is to be refused enters too, so that refusals are paced.
	ctx, admitted, err := s.Admission.Enter(s.lifetime, arrival)
	if err != nil {
		return cmp.Or(refusal, err)
	}
	if refusal != nil {
		admitted.Leave()
		return refusal
	}
	s.request = &request{Request: admitted, ctx: catalog.WithActor(ctx, user)}
	if s.showProject(); s.drafts != nil {
		s.showDrafts()
	}
	return nil
}

// leave sends what the open request has to say, and closes it.
func (s *session) leave() {
	if s.flush(); s.request != nil {
		s.request.Leave()
		s.request = nil
	}
}

func (s *session) admitMessage(size int) error {
	if s.request == nil || s.request.messages == messagesPerRequest {
		if err := s.enter(); err != nil {
			return err
		}
	}
	s.request.messages++
	s.showProject()
	// Each byte may become a token.
	return cmp.Or(s.request.Receiving(s.request.ctx, int64(size)), s.Admission.Grow(s.request.ctx, int64(tokenBytes*size)))
}

func (s *session) admitStatement() error {
	if s.request.hasRun {
		if err := s.enter(); err != nil {
			return err
		}
	}
	s.request.hasRun = true
	s.showProject()
	return nil
}

// kept counts the memory of something that outlasts a request, such as a prepared statement, against its user.
type kept struct{ allotments []*admission.Allotment }

func (k *kept) add(s *session, bytes int) error {
	const overheadBytes = 512
	allotment := s.Admission.Keep(s.request.ctx, bytes+overheadBytes)
	if allotment == nil {
		return admission.ErrTooManyOpen
	}
	k.allotments = append(k.allotments, allotment)
	return nil
}

func (k *kept) release() {
	for _, allotment := range k.allotments {
		allotment.Release()
	}
	k.allotments = nil
}

func drop[Object interface{ release() }](objects map[string]Object, name string) {
	if object, ok := objects[name]; ok {
		object.release()
		delete(objects, name)
	}
}

func dropAll[Object interface{ release() }](objects map[string]Object) {
	for name := range objects {
		drop(objects, name)
	}
}
