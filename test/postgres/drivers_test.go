package postgres

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

func TestOneConnectionsTimeoutLeavesAnothersQuery(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 3}, schema.Paced)
	f.AwaitHealthy()
	patient, ended := f.connect(1, "SET ration.rho = 8000"), make(chan error)
	go func() { _, err := f.exec(patient, count); ended <- err }()
	f.awaitNotice("waits")
	for node := 1; node <= 2; node++ {
		f.expect(f.connect(node, "SET ration.rho = 8000; SET statement_timeout = 50"), count, "57014")
	}
	clustertest.Must(t, f.Admin.UnlockEarly(t.Context(), "visits", f.days, 1))
	clustertest.Must(t, <-ended)
}

func TestParametersTakeTheTypesOfTheirPlaces(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Nodes: 1}, schema.Immediate).connect(1, "SET ration.rho = 1").PgConn()
	const sql = "SELECT COUNT(*) FROM visits WHERE visit_date = $1 AND sex = $2 AND age / $3 > 1 AND age * 0.5 > $4 AND $5 AND visit_date < $6::date AND sex = ANY($7) LIMIT $8"
	described, err := c.Prepare(t.Context(), "", sql, nil)
	clustertest.Must(t, err)
	want := []uint32{pgtype.DateOID, pgtype.TextOID, pgtype.Int4OID, pgtype.NumericOID, pgtype.BoolOID, pgtype.DateOID, pgtype.TextArrayOID, pgtype.Int8OID}
	if !slices.Equal(described.ParamOIDs, want) {
		t.Errorf("got the types %v, want %v", described.ParamOIDs, want)
	}
	const ofJDBC = "2026-12-01 -05"
	clustertest.Must(t, c.ExecParams(t.Context(), "SELECT COUNT(*) FROM visits WHERE visit_date = $1 LIMIT 0", [][]byte{[]byte(ofJDBC)}, nil, nil, nil).Read().Err)
}
