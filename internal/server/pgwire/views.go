package pgwire

import (
	"crypto/rand"
	"slices"

	"ration/internal/catalog"
	"ration/internal/query/syntax"
)

// definitionCommand makes a CREATE VIEW or a DROP VIEW. A view's query is respelled as a job's is, since it too outlasts the session.
func (s *session) definitionCommand(sql tokens) (command, error) {
	definition, err := syntax.ParseDefinition(sql.String())
	if err != nil {
		return command{}, err
	}
	tag, text := "DROP VIEW", sql.String()
	if definition.Query != "" {
		start := 1 + slices.IndexFunc(sql, func(t syntax.Token) bool { return t.Is("as") })
		q, err := s.questionIn(sql[start:])
		if err != nil {
			return command{}, err
		}
		if q.moves.from != nil {
			return command{}, refuse(stateUnsupported, "this view would depend on the session's time zone: cast its timestamps to date, or SET timezone = 'UTC'")
		}
		tag, text = "CREATE VIEW", sql[:start].String()+" "+q.sql
	}
	return command{tag: tag, run: func() ([]row, error) {
		_, err := s.Define(s.request.ctx, rand.Text(), text, func() bool { return s.wanted.Err() == nil && !s.counted.HasHungUp() })
		s.hasChangedViews = s.hasChangedViews || err == nil && s.inTransaction
		return nil, err
	}}, nil
}

// meanings changes whenever one of the session's queries may come to mean something else.
func (s *session) meanings(view *catalog.View) uint64 {
	return max(view.Meanings(), view.SavedViewsOf(s.user).Version())
}

// warnOfLastingViews is for a rollback, which undoes no change of a view.
func (s *session) warnOfLastingViews() {
	if s.hasChangedViews {
		s.notice("The views that this transaction has created or dropped stay so: a rollback undoes only settings.")
	}
}
