package pgwire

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
		return action("DISCARD", func() {}), nil // of plans, sequences or temporary tables
	}
	if tree, err := s.catalogQuery(sql); err != nil {
		return command{}, err
	} else if tree != nil {
		return s.catalogCommand(tree)
	}
	q, err := s.questionIn(sql)
	if err != nil {
		return command{}, err
	}
	return s.jobCommand(q)
}
