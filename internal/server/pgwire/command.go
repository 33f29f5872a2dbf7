package pgwire

import (
	"regexp"
	"strings"

	"ration/internal/query"
)

// command is a statement whose columns are known. Making one is free.
type command struct {
	tag     string
	columns []column              // nil if it returns no rows
	run     func() ([]row, error) // nil for an empty statement
}

const selectTag = "SELECT"

func action(tag string, act func()) command {
	return command{tag: tag, run: func() ([]row, error) { act(); return nil, nil }}
}

func (s *session) commandOf(sql tokens) (command, error) {
	if len(sql) == 0 {
		return command{}, nil
	}
	verb, rest := sql[0].String(), sql[1:]
	switch verb {
	case "begin", "start":
		return action("BEGIN", s.begin), nil
	case "commit", "end":
		return s.endTransaction("COMMIT", rest), nil
	case "rollback", "abort":
		return s.endTransaction("ROLLBACK", rest), nil
	case "savepoint":
		return s.savepointCommand(rest), nil
	case "release":
		return s.releaseCommand(rest), nil
	case "set":
		return s.setCommand(rest)
	case "create", "drop":
		return s.definitionCommand(sql)
	case "explain":
		q, err := s.questionIn(rest)
		if err != nil {
			return command{}, err
		}
		return s.explainCommand(q)
	case "show":
		if dataset, ok := rest.cut("shared", "tables", "in"); ok {
			return s.sharedTablesCommand(dataset.at(0).Text), nil
		}
		return s.showCommand(rest)
	case "reset":
		return s.resetCommand("RESET", settingName(rest), false), nil
	case "deallocate":
		if rest, _ = rest.cut("prepare"); rest.at(0).Is("all") {
			return action("DEALLOCATE ALL", func() { dropAll(s.statements) }), nil
		}
		return action("DEALLOCATE", func() { drop(s.statements, rest.at(0).Text) }), nil
	case "close": // pools send this and the next when they take a connection back
		if rest.at(0).Is("all") {
			return action("CLOSE CURSOR ALL", func() { dropAll(s.portals) }), nil
		}
	case "unlisten":
		return action("UNLISTEN", func() {}), nil
	case "discard":
		if rest.at(0).Is("all") {
			return action("DISCARD ALL", func() { dropAll(s.statements); _ = s.settings.reset("all", false) }), nil
		}
	}
	if isAboutServer(sql) {
		return s.catalogCommand(sql)
	}
	if match := columnsProbe.FindStringSubmatch(forPlanner(sql).String()); match != nil {
		return s.probeCommand(match[1], match[2])
	}
	q, err := s.questionIn(sql)
	if err != nil {
		return command{}, err
	}
	return s.jobCommand(q)
}

// columnsProbe matches a query for no rows, by which tools such as dbplyr learn a table's columns.
var columnsProbe = regexp.MustCompile(`^select (?:"?\w+"?\.)?\* from (?:"?(\w+)"? ?\. ?)?"?(\w+)"?(?: (?:as )?"?\w+"?)? (?:where ?\(?(?:0 ?= ?1|1 ?= ?0|false)\)?|limit 0)$`)

func (s *session) probeCommand(namespace, name string) (command, error) {
	view, err := s.confirmedView()
	if err != nil {
		return command{}, err
	}
	if found := view.SavedViewsOf(s.user).Finder().Find(datasetIn(namespace), name); len(found) == 1 {
		columns, err := s.DescribeView(s.request.ctx, view, found[0])
		return probeOf(columns), err
	}
	if namespace == "" {
		namespace, err = s.namespaceOf(view, strings.ToLower(name))
	}
	if err != nil {
		return command{}, err
	}
	dataset, err := s.DatasetWith(s.request.ctx, strings.ToLower(qualified(namespace, name)))
	if err != nil {
		return command{}, err
	}
	if dataset.HiddenFrom(s.user).Covers(name, "") || dataset.VisibleTo(s.user) == nil {
		return command{}, refuse(stateDenied, "you may not query %.80q: ask a steward for access", name)
	}
	return probeOf(query.ColumnsOf(dataset.VisibleTo(s.user), name)), nil
}

func probeOf(columns []query.Column) command {
	probe := action(selectTag, func() {})
	for _, c := range columns {
		probe.columns = append(probe.columns, column{c.Name, oids[c.Type]})
	}
	return probe
}
