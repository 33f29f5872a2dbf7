package postgres

import (
	"bytes"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"ration/internal/schema"
	"ration/internal/testing/clustertest"
)

// The first four queries are RPostgres's, which cannot connect without the first. Then come RPostgreSQL's and psqlODBC's.
func TestDriversQueriesOfTheCatalog(t *testing.T) {
	t.Parallel()
	f := start(t, clustertest.Options{Nodes: 1}, schema.Immediate)
	c := f.connect(1, "SET datestyle to 'iso, mdy'; SET TIMEZONE = 'UTC'")
	const tables = "SELECT table_schema, table_name FROM information_schema.tables WHERE TRUE " +
		"AND (table_schema = ANY(current_schemas(true))) AND (table_schema <> 'pg_catalog') "
	like := func(pattern string) string {
		return "select relname, nspname, relkind from pg_class c, pg_namespace n where relkind in ('r') and nspname like 'public' " +
			"and relname like '" + pattern + "' and nspname not in ('pg_toast') and n.oid = relnamespace order by nspname, relname"
	}
	for _, test := range []struct{ sql, want string }{
		{"SELECT oid, typname FROM pg_type", "16 bool, 20 int8, 23 int4, 25 text, 701 float8, 1082 date, 1700 numeric"},
		{tables + "ORDER BY table_type, table_name", "public visits"},
		{"SELECT EXISTS (" + tables + "AND table_name = 'visits')", "t"},
		{"SELECT EXISTS (" + tables + "AND table_name = 'labs')", "f"},
		{"select tablename from pg_tables where schemaname !='information_schema' and schemaname !='pg_catalog'", "visits"},
		{"select oid, typbasetype from pg_type where typname = 'lo'", ""},
		{like("v_s%"), "visits public r"},
		{like(`v\_s%`), ""},
		{like("v.sits"), ""},
		{like("visit"), ""},
	} {
		result, _ := insist(func() (*pgconn.Result, error) {
			result := c.PgConn().ExecParams(t.Context(), test.sql, nil, nil, nil, nil).Read()
			return result, result.Err
		})
		var rows []string
		for _, cells := range result.Rows {
			rows = append(rows, string(bytes.Join(cells, []byte(" "))))
		}
		if got := strings.Join(rows, ", "); got != test.want || result.Err != nil {
			t.Errorf("%s: got %q and %v, want %q", test.sql, got, result.Err, test.want)
		}
	}
}
