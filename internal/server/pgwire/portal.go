package pgwire

import (
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/catalog"
)

// statement is a prepared statement.
type statement struct {
	kept
	parameters
	text      string   // as it was sent
	described []column // as the client was told them, if it asked about the statement
	shown     []column // as it was last told them, if it asked about a portal
}

// portal is a statement with values for its parameters. It runs once, and may be read in parts.
type portal struct {
	kept
	command
	statement *statement // nil once the portal has been described or run
	text      string     // for the security log
	formats   []int16
	hasRun    bool
	rows      []row         // not yet sent
	reader    *catalog.User // as they were when it ran
}

func (s *session) simpleQuery(message *pgproto3.Query) error {
	drop(s.statements, "")
	statements, err := split(message.String)
	if err != nil {
		return err
	}
	var waiting kept // each statement has a request of its own, so the later ones outlast this one
	defer waiting.release()
	if len(statements) == 0 {
		s.send(&pgproto3.EmptyQueryResponse{})
	} else if len(statements) > 1 {
		err = waiting.add(s, tokenBytes*len(message.String))
	}
	for i := 0; i < len(statements) && err == nil; i++ {
		s.endsMessage = i+1 == len(statements)
		err = s.runWhole(statements[i])
	}
	if s.endsMessage = false; err == nil {
		err = s.endBatch()
	}
	return err
}

func (s *session) runWhole(sql tokens) error {
	if err := s.admitStatement(); err != nil {
		return err
	}
	planned, err := s.commandOf(sql)
	if err != nil {
		return err
	}
	p := &portal{command: planned}
	if err := s.fill(p); err != nil {
		return err
	}
	if p.columns != nil {
		s.sendColumns(p.columns, nil)
	}
	return s.sendRows(p, len(p.rows))
}

func (s *session) parse(message *pgproto3.Parse) error {
	if message.Name != "" && s.statements[message.Name] != nil {
		return refuse(stateNameTaken, "prepared statement %.80q already exists", message.Name)
	}
	drop(s.statements, message.Name)
	statements, err := split(message.Query)
	if err != nil {
		return err
	}
	if len(statements) > 1 {
		return refuse(stateSyntax, "cannot insert multiple commands into a prepared statement")
	}
	prepared := &statement{text: message.Query, parameters: parameters{tokens: slices.Concat(statements...)}}
	if prepared.types, err = parameterTypes(prepared.tokens, message.ParameterOIDs); err != nil {
		return err
	}
	if err := prepared.add(s, len(message.Name)+3*len(message.Query)+prepared.bytes()); err != nil {
		return err
	}
	s.statements[message.Name] = prepared
	s.send(&pgproto3.ParseComplete{})
	return nil
}

func errNoStatement(name string) error {
	return refuse(stateNoStatement, "prepared statement %.80q does not exist", name)
}

func errNoPortal(name string) error {
	return refuse(stateNoPortal, "portal %.80q does not exist", name)
}

func (s *session) bind(message *pgproto3.Bind) error {
	prepared, name := s.statements[message.PreparedStatement], message.DestinationPortal
	switch {
	case prepared == nil:
		return errNoStatement(message.PreparedStatement)
	case name != "" && s.portals[name] != nil:
		return refuse(statePortalExists, "portal %.80q already exists", name)
	case len(message.Parameters) != len(prepared.types) || !areFormats(message.ParameterFormatCodes, len(prepared.types)):
		return refuse(stateProtocol, "the statement takes %d parameters, each as text or binary", len(prepared.types))
	}
	drop(s.portals, name)
	typed, err := s.typed(prepared.parameters)
	if err != nil {
		return err
	}
	sql, err := typed.with(message.Parameters, message.ParameterFormatCodes)
	if err != nil {
		return err
	}
	if len(message.Parameters) > 0 {
		s.trail.sql = sql.String()
	}
	p := &portal{statement: prepared, text: s.trail.sql, formats: message.ResultFormatCodes}
	if p.command, err = s.commandOf(sql); err != nil {
		return err
	}
	if prepared.parameters = typed; !p.conformTo(prepared.described) {
		return errOtherColumns
	}
	if p.columns != nil && !areFormats(p.formats, len(p.columns)) {
		if !p.conformTo(prepared.shown) {
			return errOtherColumns
		}
		return refuse(stateProtocol, "the result has %d columns, each as text or binary", len(p.columns))
	}
	if err := p.add(s, len(name)+2*len(p.formats)+sql.bytes()+len(p.text)); err != nil {
		return err
	}
	s.portals[name] = p
	s.send(&pgproto3.BindComplete{})
	return nil
}

// conformTo reports whether a portal's rows can be sent as columns that the client was told of, if any, and then gives it those.
func (p *portal) conformTo(told []column) bool {
	fits := func(told, own column) bool {
		return told == own || told == column{own.name, pgtype.Int8OID} && own.oid == pgtype.Int4OID
	}
	if told == nil {
		return true
	} else if !slices.EqualFunc(told, p.columns, fits) {
		return false
	}
	p.columns = told
	return true
}

func (s *session) describe(message *pgproto3.Describe) error {
	if message.ObjectType == 'P' {
		p := s.portals[message.Name]
		if p == nil {
			return errNoPortal(message.Name)
		}
		if p.statement != nil {
			p.statement.shown, p.statement = p.columns, nil
		}
		s.sendColumns(p.columns, p.formats)
		return nil
	}
	prepared := s.statements[message.Name]
	if prepared == nil {
		return errNoStatement(message.Name)
	}
	typed, err := s.typed(prepared.parameters)
	if err != nil {
		return err
	}
	planned, err := s.sampleCommand(typed)
	if err != nil {
		return err
	}
	prepared.parameters, prepared.described, prepared.shown = typed, planned.columns, nil
	s.send(&pgproto3.ParameterDescription{ParameterOIDs: prepared.types})
	s.sendColumns(planned.columns, nil)
	return nil
}

func (s *session) execute(message *pgproto3.Execute) error {
	p := s.portals[message.Portal]
	if p == nil {
		return errNoPortal(message.Portal)
	}
	if p.run == nil {
		s.send(&pgproto3.EmptyQueryResponse{})
		return nil
	}
	if !p.hasRun {
		err := s.admitStatement()
		if err == nil && p.statement != nil && !p.conformTo(p.statement.shown) {
			err = errOtherColumns
		}
		if p.statement = nil; err == nil {
			err = s.fill(p)
		}
		if err == nil && message.MaxRows != 0 && len(p.rows) > 0 {
			err = p.add(s, sizeOf(p.rows))
		}
		if err != nil {
			drop(s.portals, message.Portal)
			return err
		}
	} else if err := s.checkReader(p); err != nil {
		drop(s.portals, message.Portal)
		return err
	}
	if message.MaxRows == 0 {
		return s.sendRows(p, len(p.rows))
	}
	return s.sendRows(p, min(len(p.rows), int(message.MaxRows)))
}

// checkReader withholds the rest of a result once its reader's access has changed.
// A client may fetch a row at a time, so a node asks others only if its catalog may be old.
func (s *session) checkReader(p *portal) error {
	if s.Catalog.IsRecent() {
		return s.Catalog.View().CheckStanding(p.reader)
	}
	return s.ConfirmStanding(s.request.ctx, p.reader)
}

// fill runs a portal's command. A token that was revoked meanwhile gets no rows.
func (s *session) fill(p *portal) error {
	if s.broken {
		return errGone
	} else if s.hasFailed && !mayFollowFailure(p.command) {
		return errFailedTransaction
	}
	rows, err := p.run()
	if s.request != nil {
		if revoked := s.request.Revoked(s.Catalog.View()); revoked != nil {
			s.output = nil // which has the answer's notes
			return revoked
		}
	}
	if err == nil {
		s.noteRun(p.command)
		p.rows, p.hasRun, p.reader = rows, true, s.user
		s.request.Replying(s.request.ctx, sizeOf(rows))
	}
	return err
}

func (s *session) sendRows(p *portal, count int) error {
	rows := p.rows
	p.rows = nil
	for _, cells := range rows[:count] {
		if err := encodeRow(cells, p.columns, p.formats); err != nil {
			return err
		}
		s.send(&pgproto3.DataRow{Values: cells})
	}
	switch {
	case count < len(rows):
		p.rows = rows[count:]
		s.send(&pgproto3.PortalSuspended{})
	case p.tag == selectTag:
		s.send(&pgproto3.CommandComplete{CommandTag: fmt.Appendf(nil, "%s %d", p.tag, count)})
	default:
		s.send(&pgproto3.CommandComplete{CommandTag: []byte(p.tag)})
	}
	return nil
}

func (s *session) closeObject(message *pgproto3.Close) error {
	if message.ObjectType == 'P' {
		drop(s.portals, message.Name)
	} else {
		drop(s.statements, message.Name)
	}
	s.send(&pgproto3.CloseComplete{})
	return nil
}
