package pgwire

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query"
)

// A quoted literal takes the type of its place, as an undeclared parameter does in PostgreSQL.
// So the first of these samples that the planner accepts in a parameter's place shows its type.
var samples = []struct {
	text string
	oid  uint32
}{
	{"x", pgtype.TextOID}, {"2026-01-01", pgtype.DateOID}, {"true", pgtype.BoolOID}, {"0.5", pgtype.NumericOID}, {"1", pgtype.Int4OID},
	{"{x}", pgtype.TextArrayOID}, {"{2026-01-01}", pgtype.DateArrayOID}, {"{0.5}", pgtype.NumericArrayOID}, {"{1}", pgtype.Int4ArrayOID},
}

// mostInferred bounds the free work, since each sample is planned.
const mostInferred = 64

// inferTypes gives types to a statement's first undeclared parameters. One that takes no sample stays undeclared.
func (s *session) inferTypes(prepared *statement) error {
	inferred := slices.Clone(prepared.types)
	for i := range min(len(inferred), mostInferred) {
		values := make([][]byte, len(inferred))
		for _, sample := range samples {
			if inferred[i] != 0 {
				break
			}
			values[i] = []byte(sample.text)
			_, err := s.commandWith(prepared, values)
			_, isFault := errors.AsType[*query.Error](err)
			if _, isRefusal := errors.AsType[*refusal](err); err == nil {
				inferred[i] = sample.oid
			} else if !isFault && !isRefusal {
				return err
			}
		}
	}
	prepared.types = inferred
	return nil
}

// commandWith returns a statement's command, given values in the text format.
func (s *session) commandWith(prepared *statement, values [][]byte) (command, error) {
	sql, err := prepared.with(values, nil)
	if err != nil {
		return command{}, err
	}
	return s.commandOf(sql)
}
