package pgwire

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"ration/internal/admission"
	"ration/internal/catalog"
	"ration/internal/query/syntax"
	"ration/internal/server/pgwire/pgcatalog"
)

// namesCatalog reports whether a query has one of the catalog's tables, or its schema, where a table can stand.
func namesCatalog(sql tokens) bool {
	for i, token := range sql {
		before := sql.at(i - 1)
		if !isName(token) || !strings.HasPrefix(token.Text, "pg_") && token.Text != pgcatalog.InformationSchema {
			continue
		}
		if isSchema := token.Text == pgcatalog.CatalogSchema || token.Text == pgcatalog.InformationSchema; isSchema && sql.at(i+1).Is(".") {
			if pgcatalog.ColumnsOf(token.Text, sql.at(i+2).Text) != nil || before.Is("from") && !sql.at(i+3).Is("(") || before.Is("join") {
				return true
			}
		} else if pgcatalog.ColumnsOf("", token.Text) != nil && slices.ContainsFunc([]string{"from", "join", "(", ","}, before.Is) {
			return true
		}
	}
	return false
}

// catalogQuery parses a query that reads the catalog, or no table at all. It returns nil for any other statement.
func (s *session) catalogQuery(sql tokens) (tree *syntax.Select, err error) {
	isOfCatalog := namesCatalog(sql)
	if !isOfCatalog && (!isQuery(sql) || namesTable(sql)) {
		return nil, nil
	}
	ended := s.compute(sql, func() {
		tree, err = syntax.ParseCatalog(forPlanner(sql).String(), syntax.Views(nil).On(s.today().String()))
	})
	if !isOfCatalog && ended == nil && (err != nil || tree.Tables != nil || tree.Statistic != nil) {
		return nil, nil
	}
	if err = cmp.Or(ended, err); err != nil {
		return nil, err
	}
	return tree, s.checkClock(tree)
}

// namesTable spares most jobs a second parse. It is true only if the outermost query has FROM and then a name that no WITH can have defined.
func namesTable(sql tokens) bool {
	depth := 0
	for i, token := range sql {
		if token.Is("(") {
			depth++
		} else if token.Is(")") {
			depth--
		} else if depth == 0 && token.Is("from") && !sql.at(i-1).Is("distinct") {
			return sql[0].Is("select") && isName(sql.at(i+1)) && sql.at(i+1).Text != pgcatalog.CatalogSchema && !sql.at(i+2).Is("(")
		}
	}
	return false
}

// paced runs work on the catalog in its turn at the cores, and counts its memory against the request.
func (s *session) paced(work func(pgcatalog.Pace) error) error {
	const step = 1 << 20
	return s.Admission.Plan(s.request.ctx, func(planning *admission.Planning) error {
		uncounted := 0
		return work(func(bytes int) error {
			if uncounted += bytes; uncounted >= step {
				if err := s.Admission.Grow(s.request.ctx, int64(uncounted)); err != nil {
					return err
				}
				uncounted = 0
			}
			return planning.Pause()
		})
	})
}

func (s *session) catalogCommand(tree *syntax.Select) (command, error) {
	var described pgcatalog.Description
	err := s.paced(func(pace pgcatalog.Pace) (err error) {
		described, err = pgcatalog.Describe(tree, pace)
		return err
	})
	c := command{tag: selectTag, run: func() (rows []row, err error) {
		facts, err := s.facts(described.Need)
		if err != nil {
			return nil, err
		}
		err = s.paced(func(pace pgcatalog.Pace) (err error) {
			rows, err = pgcatalog.Run(tree, facts, pace)
			return err
		})
		return rows, err
	}}
	for _, own := range described.Columns {
		c.columns = append(c.columns, column{own.Name, own.Type})
	}
	return c, err
}

// facts returns what the session's user may learn of the server.
func (s *session) facts(need pgcatalog.Need) (facts *pgcatalog.Facts, err error) {
	view := s.Catalog.View()
	facts = &pgcatalog.Facts{
		User: s.user.Name, Version: "PostgreSQL " + serverVersion + " (Ration)", ProcessID: binary.BigEndian.Uint32(s.key[:]), Now: s.now(),
		Settings: s.settings.all, Set: s.settings.set, Reset: s.settings.reset,
	}
	if need != pgcatalog.NoRelations {
		if view, err = s.confirmedView(); err != nil {
			return nil, err
		}
		facts.Relations, err = s.relations(view, need == pgcatalog.Columns)
	}
	facts.Path = s.pathIn(view).existing()
	return facts, err
}

// confirmedView returns the catalog with every change that was confirmed before the call, as HTTP's list of datasets has it.
func (s *session) confirmedView() (*catalog.View, error) {
	doubt := s.Catalog.Confirm(s.request.ctx)
	view := s.Catalog.View()
	return view, cmp.Or(s.request.Revoked(view), doubt)
}
