package pgwire

import (
	"slices"

	"ration/internal/catalog"
	"ration/internal/query/syntax"
	"ration/internal/server/door"
)

// definitionCommand makes a CREATE VIEW or a DROP VIEW. A view outlasts the session, so its names are given their datasets.
// Its instants keep their zones, since the days that they select depend on the session that reads it.
func (s *session) definitionCommand(sql tokens) (command, error) {
	definition, err := syntax.ParseDefinition(sql.String())
	if err != nil {
		return command{}, err
	}
	tag, parsed := "DROP VIEW", parsedQuery{}
	if definition.Query != "" {
		start := 1 + slices.IndexFunc(sql, func(t syntax.Token) bool { return t.Is("as") })
		if parsed, err = s.parseOnPath(forPlanner(sql[start:])); err != nil {
			return command{}, err
		}
		query, err := s.inAnyZone(parsed)
		if err != nil {
			return command{}, err
		}
		query[0].Spaced = true
		tag, sql = "CREATE VIEW", slices.Concat(sql[:start], query)
	}
	return command{tag: tag, run: func() ([]row, error) {
		named := sql
		if !s.settings.hasDefaultPath() {
			view, err := s.confirmedView()
			if err == nil {
				named, err = s.pathIn(view).qualify(sql, definition, parsed.tables)
			}
			if err != nil {
				return nil, err
			}
		}
		statement := door.Statement{SQL: named.String(), Project: s.user.ProjectName()}
		if s.inTransaction || !s.endsMessage || s.drafts != nil {
			return nil, s.draft(statement)
		}
		return nil, s.define(statement)
	}}, nil
}

func (s *session) define(statements ...door.Statement) error {
	isWanted := func() bool { return s.wanted.Err() == nil && !s.counted.HasHungUp() }
	_, err := s.Define(s.request.ctx, door.Transaction{Statements: statements, IsWanted: isWanted})
	return err
}

// A draft is a change of views that waits for its transaction to commit. Until then only its own session sees it.
type draft struct {
	kept
	door.Statement
	views catalog.Draft // with this change and the earlier ones
}

func (s *session) draft(statement door.Statement) (err error) {
	if s.hadError {
		s.hasFailed = true
		return errFailedTransaction
	}
	d := &draft{Statement: statement}
	if d.views, err = s.Draft(s.request.ctx, d.SQL); err != nil {
		return err
	}
	const bytesPerView = 64
	if err := d.add(s, len(d.SQL)+bytesPerView*d.views.Len()); err != nil {
		return err
	}
	s.drafts = append(s.drafts, d)
	s.showDrafts()
	return nil
}

// showDrafts gives the session's user the views that its transaction has made.
func (s *session) showDrafts() {
	var views catalog.Draft
	if len(s.drafts) > 0 {
		views = s.drafts[len(s.drafts)-1].views
	}
	s.actAs(s.user.WithDraft(views))
}

// showProject gives the session's user the views of the project that is set.
func (s *session) showProject() {
	if name := s.settings.get("ration.project"); name != s.user.ProjectName() {
		s.actAs(s.user.InProject(name))
	}
}

func (s *session) actAs(user *catalog.User) {
	if s.user = user; s.request != nil {
		s.request.ctx = catalog.WithActor(s.request.ctx, user)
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

// saveDrafts makes the transaction's changes for good, all or none.
func (s *session) saveDrafts() error {
	var statements []door.Statement
	for _, d := range s.drafts {
		statements = append(statements, d.Statement)
	}
	if s.keepDrafts(0); statements == nil {
		return nil
	}
	return s.define(statements...)
}

// endBatch commits the implicit transaction, if the session is in that one.
func (s *session) endBatch() error {
	if s.inTransaction {
		return nil
	}
	return s.saveDrafts()
}

// meanings changes whenever one of the session's queries may come to mean something else.
type meanings struct {
	schemas uint64
	views   catalog.ScopeVersion
}

func (s *session) meanings(view *catalog.View) meanings {
	return meanings{view.Meanings(), view.ViewsFor(s.user).Version()}
}
