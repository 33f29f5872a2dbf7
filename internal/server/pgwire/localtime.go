package pgwire

import (
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/apitypes"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/server/pgwire/typing"
)

// The session's zone applies once a query's views are expanded, and to their definitions just as to its own text.

// A passage is a query's own text, or the definition of a view that it reads.
type passage struct {
	tokens
	offsets []int // of each token, in the query's tree
}

// localQuery means by itself what a query means in its session.
type localQuery struct {
	sql   tokens
	views []apitypes.PinnedView // never nil
	moves moves
}

func hasTime(token syntax.Token) bool {
	if token.Kind != syntax.TextToken || len(token.Text) <= len(time.DateOnly) {
		return false
	}
	_, _, isTime := syntax.ParseTime(token.Text)
	_, isMidnight := expr.ParseDay(token.Text) // and has no zone
	return isTime && !isMidnight
}

func takesPart(token syntax.Token) bool { return token.Text == "extract" || token.Text == "date_part" }

func makesInstant(token syntax.Token) bool {
	return slices.Contains([]string{"date_trunc", "timestamptz", "zone", "generate_series"}, token.Text)
}

// inLocalTime applies the session's zone to a query and to its views.
func (s *session) inLocalTime(q parsedQuery) (local localQuery, err error) {
	name := s.settings.get("timezone")
	local = localQuery{sql: withNamespaces(q.tokens, q.namespaces), views: []apitypes.PinnedView{}}
	passages := []passage{{q.tokens, q.offsets()}}
	for _, read := range q.tree.Definitions {
		local.views = append(local.views, apitypes.PinnedView{Saved: read.View, Local: read.View})
		if fixedZone(name) != time.UTC { // in which the planner reads a saved view
			var own passage
			if own.tokens, own.offsets, err = read.Tokens(); err != nil {
				return local, err
			}
			passages = append(passages, own)
		}
	}
	has := func(test func(syntax.Token) bool) bool {
		return slices.ContainsFunc(passages, func(p passage) bool { return slices.ContainsFunc(p.tokens, test) })
	}
	hasShifts := fixedZone(name) == nil
	if !has(hasTime) && (!hasShifts || !has(takesPart) && !has(makesInstant)) {
		return local, nil
	}
	found, err := s.typesOf(q, nil)
	if err != nil {
		return local, err
	}
	if found.SubtractsInstants && hasShifts && has(takesPart) {
		return local, refuse(stateUnsupported, "in the time zone %.80q, days may differ in length: "+
			"cast both timestamps to date and subtract those, or SET timezone = 'UTC'", name)
	}
	if local.moves, err = movesIn(name, found); err != nil {
		return local, err
	}
	for i, p := range passages {
		sql, err := p.withTimes(found, name)
		if err != nil {
			return local, err
		}
		if i == 0 {
			sql = withNamespaces(sql, q.namespaces)
		}
		if sql, err = lateStartsOf(p, found.Ages, local.moves.zone).respell(sql); err != nil {
			return local, err
		}
		if i == 0 {
			local.sql = sql
		} else if !slices.Equal(sql, p.tokens) {
			local.views[i-1].Local.SQL = sql.String()
		}
	}
	return local, nil
}

// inAnyZone returns a query as a view is to keep it.
func (s *session) inAnyZone(q parsedQuery) (tokens, error) {
	if !slices.ContainsFunc(q.tokens, hasTime) {
		return withNamespaces(q.tokens, q.namespaces), nil
	}
	found, err := s.typesOf(q, nil)
	if err != nil {
		return nil, err
	}
	sql, err := passage{q.tokens, q.offsets()}.withTimes(found, anyZone)
	return withNamespaces(sql, q.namespaces), err
}

// anyZone leaves each instant its own. No setting can have a zero byte.
const anyZone = "\x00"

// withTimes writes each time with a zone as the local one that PostgreSQL takes it for. It drops the time of day where PostgreSQL
// takes a date. Elsewhere such a text gets the cast that PostgreSQL implies, since the planner does not tell dates from timestamps.
func (p passage) withTimes(found typing.Types, zoneName string) (tokens, error) {
	sql := slices.Clone(p.tokens)
	for i, offset := range p.offsets {
		use := found.Literals[offset]
		if !hasTime(sql[i]) || use.Type != pgtype.DateOID && use.Type != pgtype.TimestampOID && use.Type != pgtype.TimestamptzOID {
			continue
		}
		moment, hasZone, _ := syntax.ParseTime(sql[i].Text)
		errTwoTypes := refuse(stateUnsupported, "'%s' would be a date in one comparison and an instant in another: "+
			"cast it to date or to timestamptz", sql[i].Text)
		switch isInstant := hasZone && (use.Type == pgtype.TimestamptzOID || use.HasTwoTypes); { // the other types ignore a zone
		case isInstant && zoneName == anyZone && use.HasTwoTypes:
			return nil, errTwoTypes
		case isInstant && zoneName == anyZone:
			if !use.IsCast {
				sql[i] = castAs("timestamptz", sql[i])
			}
			continue
		case isInstant:
			zone, err := zoneOf(zoneName)
			if err != nil {
				return nil, err
			}
			if use.HasTwoTypes && moment.In(zone).Format(time.DateTime) != moment.Format(time.DateTime) {
				return nil, errTwoTypes
			}
			moment = moment.In(zone)
		}
		switch sql[i].Text = strings.TrimSuffix(moment.Format(time.DateTime+".999999999"), " 00:00:00"); {
		case len(sql[i].Text) == len(time.DateOnly):
		case use.HasTwoTypes:
			return nil, errTwoTypes
		case use.Type == pgtype.DateOID:
			sql[i].Text = moment.Format(time.DateOnly)
		case !use.IsCast:
			sql[i] = castAs("timestamp", sql[i])
		}
	}
	return sql, nil
}

// castAs returns one token, so that the others keep their places.
func castAs(kind string, text syntax.Token) syntax.Token {
	return syntax.Token{Spaced: true, Text: kind + " " + text.String()}
}
