package pgwire

import (
	"crypto/rand"
	"fmt"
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
		if s.inTransaction || s.hasMoreStatements || s.drafts != nil {
			return nil, s.draft(text)
		}
		return nil, s.define(text)
	}}, nil
}

func (s *session) define(sql string) error {
	_, err := s.Define(s.request.ctx, rand.Text(), sql, func() bool { return s.wanted.Err() == nil && !s.counted.HasHungUp() })
	return err
}

// A draft is a change of views that waits for its transaction to commit. Until then only its own session sees it.
type draft struct {
	kept
	sql   string
	views *catalog.SavedViews // with this change and the earlier ones
}

func (s *session) draft(sql string) (err error) {
	d := &draft{sql: sql}
	if d.views, err = s.Draft(s.request.ctx, sql); err != nil {
		return err
	}
	const bytesPerView = 64
	if err := d.add(s, len(sql)+bytesPerView*d.views.Len()); err != nil {
		return err
	}
	s.drafts = append(s.drafts, d)
	s.showDrafts()
	return nil
}

// showDrafts gives the session's user the views that its transaction has made.
func (s *session) showDrafts() {
	var views *catalog.SavedViews
	if len(s.drafts) > 0 {
		views = s.drafts[len(s.drafts)-1].views
	}
	if s.user = s.user.WithDraft(views); s.request != nil {
		s.request.ctx = catalog.WithActor(s.request.ctx, s.user)
	}
}

// keepDrafts forgets all but the first few.
func (s *session) keepDrafts(count int) {
	if count == len(s.drafts) {
		return
	}
	for _, d := range s.drafts[count:] {
		d.release()
	}
	s.drafts = append([]*draft(nil), s.drafts[:count]...)
	s.showDrafts()
}

// saveDrafts makes the transaction's changes for good, one by one.
func (s *session) saveDrafts() error {
	drafts := s.drafts
	s.keepDrafts(0)
	for i, d := range drafts {
		if err := s.define(d.sql); err != nil {
			told := *s.explain(err)
			if i > 0 {
				told.message += fmt.Sprintf(" (the transaction's first %d changes of views are saved, and the rest may not be)", i)
			}
			return &told
		}
	}
	return nil
}

// meanings changes whenever one of the session's queries may come to mean something else.
func (s *session) meanings(view *catalog.View) uint64 {
	return view.Meanings() + view.SavedViewsOf(s.user).Version()
}
