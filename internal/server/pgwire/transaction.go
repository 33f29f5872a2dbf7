package pgwire

import (
	"slices"
	"strings"
)

// A charge is final, so all that a transaction can undo is a change of settings.

// mostSavepoints are kept. Some drivers make one for each statement and release none, so the oldest are forgotten.
const mostSavepoints = 32

type savepoint struct {
	name     string
	settings settings
}

// transaction is a session's, from BEGIN on. Drivers need to be told whether they are in one.
type transaction struct {
	inTransaction bool
	atBegin       settings
	savepoints    []savepoint
}

func (s *session) begin() {
	if !s.inTransaction {
		s.transaction = transaction{inTransaction: true, atBegin: s.settings}
	}
}

func (s *session) endTransaction(tag string, rest tokens) command {
	rest, _ = rest.cut("work")
	rest, _ = rest.cut("transaction")
	if name, isPartial := rest.cut("to"); isPartial {
		return s.toSavepoint(tag, name, func(at int) { s.settings, s.savepoints = s.savepoints[at].settings, s.savepoints[:at+1] })
	}
	_, chained := rest.cut("and", "chain")
	return action(tag, func() {
		wasOpen := s.inTransaction
		if wasOpen && tag == "ROLLBACK" {
			s.settings = s.atBegin
		}
		if s.transaction, s.settings.local = (transaction{}), nil; wasOpen && chained {
			s.begin()
		}
	})
}

// savepointName returns a statement's last word, which PostgreSQL also cuts short.
func savepointName(sql tokens) string {
	name := sql.at(len(sql) - 1).Text
	return strings.Clone(name[:min(len(name), maxNameBytes)])
}

func (s *session) savepointCommand(rest tokens) command {
	name := savepointName(rest)
	return action("SAVEPOINT", func() {
		if s.inTransaction {
			s.savepoints = append(slices.Delete(s.savepoints, 0, max(0, len(s.savepoints)+1-mostSavepoints)), savepoint{name, s.settings})
		}
	})
}

// toSavepoint returns a command that acts on the position of the newest savepoint with a name.
func (s *session) toSavepoint(tag string, rest tokens, act func(at int)) command {
	name := savepointName(rest)
	return command{tag: tag, run: func() ([]row, error) {
		for at, point := range slices.Backward(s.savepoints) {
			if point.name == name {
				act(at)
				return nil, nil
			}
		}
		return nil, refuse(stateNoSavepoint, "savepoint %q does not exist", name)
	}}
}
