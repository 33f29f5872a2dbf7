package pgwire

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"ration/internal/admission"
	"ration/internal/catalog"
	"ration/internal/server/door"
)

// session is one connection. Only interrupt is used by other goroutines.
type session struct {
	*Server
	running  context.Context // ends when the node begins to stop
	lifetime context.Context // ends once its queries have had their time to finish
	wire

	trail     trail
	token     string
	user      *catalog.User // nil until the token has been accepted
	request   *request      // nil while the session is idle
	key       cancelKey
	interrupt atomic.Pointer[context.CancelFunc]
	wanted    context.Context // ended by interrupt; nil from ReadyForQuery until the next message

	settings   settings
	zoneName   string         // as now last found the setting
	zone       *time.Location // nil if that is unknown
	statements map[string]*statement
	portals    map[string]*portal
	reported   [len(reportedSettings)]*string // as the client was last told
	transaction
	skipping bool // an extended query has failed, so messages are dropped until the next Sync
}

// serveMessage reads and answers one message. Its error ends the session.
func (s *session) serveMessage() error {
	kind, err := s.nextKind()
	if err != nil {
		return err
	}
	_ = s.socket.SetReadDeadline(time.Now().Add(2 * admission.ProgressTimeout))
	if s.wanted == nil {
		interrupt := new(context.CancelFunc)
		s.wanted, *interrupt = context.WithCancel(context.Background())
		s.interrupt.Store(interrupt)
	}
	message, answer := s.handlerOf(kind)
	if message == nil {
		return errMalformed
	}
	size, err := readSize(s.input, door.MaxRequestBytes)
	if err != nil {
		return err
	}
	s.trail = trail{}
	err = s.admitMessage(size)
	if err == nil {
		if err := s.readBody(message, size); err != nil {
			return err
		}
		s.trail = s.trailOf(message)
	} else if _, err := s.input.Discard(size); err != nil {
		return errGone
	}
	if s.skipping && kind != 'S' && !s.isFatal(err) {
		return nil
	}
	if err == nil {
		err = answer()
	}
	if s.isFatal(err) {
		return err
	}
	if s.skipping = err != nil; s.skipping {
		told := s.explain(err)
		s.report(told, "ERROR")
		s.fail(told)
	}
	if kind == 'Q' || kind == 'S' {
		s.ready()
	}
	return nil
}

// handlerOf returns an empty message of a kind, and what answers it once it is filled in.
func (s *session) handlerOf(kind byte) (pgproto3.FrontendMessage, func() error) {
	switch kind {
	case 'Q':
		return handler(s.simpleQuery)
	case 'P':
		return handler(s.parse)
	case 'B':
		return handler(s.bind)
	case 'D':
		return handler(s.describe)
	case 'E':
		return handler(s.execute)
	case 'C':
		return handler(s.closeObject)
	case 'H':
		return &pgproto3.Flush{}, func() error { s.flush(); return nil }
	case 'S':
		return &pgproto3.Sync{}, s.endBatch
	}
	return nil, nil
}

func handler[Message any](answer func(*Message) error) (*Message, func() error) {
	message := new(Message)
	return message, func() error { return answer(message) }
}

// nextKind waits for a message. Between queries, a node that stops does not wait.
func (s *session) nextKind() (byte, error) {
	isIdle := s.wanted == nil && s.input.Buffered() == 0
	if s.input.Buffered() == 0 {
		s.leave()
		_ = s.socket.SetReadDeadline(time.Time{}) // admission closes idle connections when it needs room
	}
	stop := func() bool { return true }
	if isIdle {
		stop = context.AfterFunc(s.running, func() { _ = s.socket.SetReadDeadline(time.Now()) })
	}
	kind, err := s.input.ReadByte()
	switch {
	case !stop() || s.lifetime.Err() != nil:
		return 0, errStopping
	case err != nil || s.broken || kind == 'X':
		return 0, errGone
	}
	return kind, nil
}

// ready tells the client that it may send its next query.
func (s *session) ready() {
	status := byte('T')
	if s.skipping, s.wanted = false, nil; !s.inTransaction {
		status = 'I'
		s.commit()
		dropAll(s.portals)
	} else if s.hasFailed {
		status = 'E'
	}
	s.reportSettings()
	s.send(&pgproto3.ReadyForQuery{TxStatus: status})
	s.flush()
}

func (s *session) close() {
	s.leave()
	s.sessions.CompareAndDelete(s.key, s)
	dropAll(s.portals)
	dropAll(s.statements)
	s.keepSavepoints(0)
	s.keepDrafts(0)
}
