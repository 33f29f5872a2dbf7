package pgwire

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// A charge is final, so all that a transaction can undo is a change of settings or of views.

// transaction is a session's. Outside BEGIN and COMMIT it is implicit, and lasts until the session is next ready for a query.
type transaction struct {
	inTransaction bool
	// hasFailed is set by an error once those have changed, and bars all but the transaction's end. PostgreSQL sets it after
	// any error, but a transaction that has nothing to undo may as well go on.
	hasFailed bool
	// hadError is set by any error. The statement may have been a change of views, so no other may follow, or half would be saved.
	hadError bool
	// endsMessage is set during the last statement of a simple query. Any other may be followed by one that fails.
	endsMessage bool
	began       time.Time // see now
	drafts      []*draft
	atBegin     settings
	savepoints  []*savepoint
}

type savepoint struct {
	kept
	name     string
	settings settings
	drafts   int // that came before it
	hadError bool
	// repeats counts the equal ones that followed it. Some drivers make one for each statement, and release none.
	repeats int
}

var errFailedTransaction = refuse(stateFailedTransaction, "current transaction is aborted, commands ignored until end of transaction block")

func (s *settings) equal(other settings) bool {
	return maps.Equal(s.lasting, other.lasting) && maps.Equal(s.local, other.local)
}

// mayFollowFailure reports whether a statement runs in a transaction that has failed.
func mayFollowFailure(c command) bool { return c.tag == "COMMIT" || c.tag == "ROLLBACK" }

func (s *session) begin() { s.inTransaction = true }

// fail is called for each error that the client is told of. One that tells it to send its statement again leaves it free to,
// unless views are at stake, since a script would go on without it.
func (s *session) fail(told *refusal) {
	if !s.inTransaction {
		s.settings = s.atBegin
		s.keepDrafts(0)
		return
	}
	mayRepeat := told.state == stateBusy || told.state == stateOutOfReach
	s.hadError, s.hasFailed = true, s.hasFailed || s.drafts != nil || !mayRepeat && !s.settings.equal(s.atBegin)
}

// commit drops any drafts that have not been saved, and starts the next implicit transaction.
func (s *session) commit() {
	s.keepSavepoints(0)
	s.keepDrafts(0)
	s.settings.local = nil
	s.transaction = transaction{atBegin: s.settings}
}

func (s *session) endTransaction(tag string, rest tokens) command {
	rest, _ = rest.cut("work")
	rest, _ = rest.cut("transaction")
	if name, isPartial := rest.cut("to"); isPartial {
		return s.toSavepoint(tag, name, func(point *savepoint) {
			s.settings, s.hasFailed, s.hadError = point.settings, false, point.hadError
			s.keepDrafts(point.drafts)
		})
	}
	_, chained := rest.cut("and", "chain")
	if s.hasFailed {
		tag = "ROLLBACK"
	}
	return command{tag: tag, run: func() (_ []row, err error) {
		goesOn := s.inTransaction && chained
		if s.hasFailed || tag == "ROLLBACK" {
			s.settings = s.atBegin
		} else if err = s.saveDrafts(); err != nil {
			s.settings, goesOn = s.atBegin, false
		}
		s.commit()
		s.inTransaction = goesOn
		return nil, err
	}}
}

// savepointName returns a statement's last word, which PostgreSQL also cuts short.
func savepointName(sql tokens) string {
	name := sql.at(len(sql) - 1).Text
	return strings.Clone(name[:min(len(name), maxNameBytes)])
}

func (s *session) savepointCommand(rest tokens) command {
	name := savepointName(rest)
	return command{tag: "SAVEPOINT", run: func() ([]row, error) {
		if !s.inTransaction {
			return nil, nil
		}
		point, bytes := &savepoint{name: name, settings: s.settings, drafts: len(s.drafts), hadError: s.hadError}, 0
		if last := len(s.savepoints) - 1; last < 0 || !s.settings.equal(s.savepoints[last].settings) {
			bytes = (len(s.settings.lasting) + len(s.settings.local)) * maxValueBytes
		} else if s.savepoints[last].name == name && s.savepoints[last].drafts == point.drafts && s.savepoints[last].hadError == point.hadError {
			s.savepoints[last].repeats++
			return nil, nil
		}
		err := point.add(s, bytes)
		if err == nil {
			s.savepoints = append(s.savepoints, point)
		}
		return nil, err
	}}
}

func (s *session) releaseCommand(rest tokens) command {
	return s.toSavepoint("RELEASE", rest, func(point *savepoint) {
		if point.repeats--; point.repeats < 0 {
			s.keepSavepoints(len(s.savepoints) - 1)
		}
	})
}

// toSavepoint returns a command that acts on the newest savepoint with a name, once it has dropped all later ones.
func (s *session) toSavepoint(tag string, rest tokens, act func(*savepoint)) command {
	name := savepointName(rest)
	return command{tag: tag, run: func() ([]row, error) {
		for at, point := range slices.Backward(s.savepoints) {
			if point.name == name {
				s.keepSavepoints(at + 1)
				act(point)
				return nil, nil
			}
		}
		return nil, refuse(stateNoSavepoint, "savepoint %q does not exist", name)
	}}
}

func (s *session) keepSavepoints(count int) {
	for _, point := range s.savepoints[count:] {
		point.release()
	}
	s.savepoints = slices.Delete(s.savepoints, count, len(s.savepoints))
}
