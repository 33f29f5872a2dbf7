package limits

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"ration/client"
	"ration/internal/testing/clustertest"
)

const (
	mostSQL    = 63 * kiB
	inJanuary  = " BETWEEN '" + firstDay + "' AND '" + lastDay + "' "
	conditions = " FROM condition_occurrence c WHERE condition_start_date" + inJanuary
)

type statement struct{ name, sql string }

func repeated(size int, separator, pattern string) string {
	return fill(size, separator, numbered(pattern))
}

func times(count int, separator, pattern string) string {
	parts := make([]string, count)
	for i := range parts {
		parts[i] = numbered(pattern)(i)
	}
	return strings.Join(parts, separator)
}

// doubling returns WITH queries that each read the one before twice.
func doubling(first, next string, levels int) string {
	sql := "WITH w0 AS (" + first + ")"
	for i := range levels {
		sql += fmt.Sprintf(", w%d AS (%s)", i+1, strings.ReplaceAll(next, "#", fmt.Sprint("w", i)))
	}
	return sql + fmt.Sprint(" SELECT COUNT(*) FROM w", levels)
}

// queries returns the dearest of each kind. root is the concept with the most descendants.
func queries(root string) []statement {
	const (
		count   = "SELECT COUNT(*)" + conditions
		earlier = "EXISTS (SELECT 1 FROM measurement m WHERE m.person_id = c.person_id AND measurement_date BETWEEN condition_start_date - # AND condition_start_date)"
		cohort  = "(SELECT person_id, year_of_birth AS y, year_of_birth > 1960 AS b, month_of_birth AS t, EXISTS (SELECT 1 FROM death d WHERE d.person_id = p.person_id) AS e " +
			"FROM person p WHERE EXISTS (SELECT 1 FROM visit_occurrence v WHERE v.person_id = p.person_id AND visit_start_date" + inJanuary + "))"
	)
	family := "condition_concept_id IN (SELECT descendant_concept_id FROM concept_ancestor WHERE ancestor_concept_id = " + root
	return []statement{
		{"a long list", count + "AND condition_concept_id IN (" + repeated(mostSQL, ",", "#1") + ")"},
		{"many conditions", count + "AND (" + times(900, " OR ", "condition_concept_id = #1 AND condition_type_concept_id <> #") + ")"},
		{"every concept", count + "AND condition_concept_id IN (SELECT concept_id FROM concept WHERE concept_name LIKE '%')"},
		{"a large family", count + "AND " + family + ")"},
		{"many large families", "SELECT " + times(100, ",", "COUNT(*) FILTER (WHERE "+family+" AND descendant_concept_id > #)) AS n#") + conditions},
		{"a family in a cohort", "SELECT COUNT(DISTINCT person_id)" + conditions + "AND " + family + ") AND " + strings.Replace(earlier, "#", "9", 1)},
		{"groups of concepts", "SELECT condition_concept_id, COUNT(*)" + conditions + "AND " + family + ") GROUP BY 1"},
		{"the first of all concepts", "SELECT concept_name, COUNT(*) FROM condition_occurrence JOIN concept ON concept_id = condition_concept_id WHERE condition_start_date" + inJanuary + "GROUP BY 1 ORDER BY 2 DESC LIMIT 10"},
		{"groups of ancestors", "SELECT ancestor_concept_id, COUNT(*) FROM condition_occurrence JOIN concept_ancestor ON descendant_concept_id = condition_concept_id WHERE condition_start_date" + inJanuary + "GROUP BY 1 ORDER BY 2 DESC LIMIT 10"},
		{"the whole vocabulary", "SELECT * FROM concept ORDER BY concept_name"},
		{"the vocabulary squared", "SELECT COUNT(*) FROM concept a, concept b WHERE a.concept_name < b.concept_name"},
		{"many groups", "SELECT condition_start_date, condition_end_date, COUNT(*)" + conditions + "AND condition_end_date < '1914-01-01' GROUP BY 1, 2"},
		{"the first of millions", "SELECT condition_start_date, condition_end_date, COUNT(*)" + conditions + "GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10"},
		{"long cells", "SELECT condition_end_date, '" + strings.Repeat("\x01", 100) + "', COUNT(*)" + conditions + "GROUP BY 1"},
		{"many subqueries", count + "AND " + times(40, " AND ", earlier)},
		{"too many subqueries", count + "AND " + repeated(mostSQL, " AND ", earlier)},
		{"doubling queries", doubling("SELECT person_id"+conditions, "SELECT person_id FROM # UNION SELECT person_id FROM #", 60)},
		{"doubling expressions", doubling("SELECT year_of_birth AS y FROM person", "SELECT y * y + y AS y FROM #", 60) + " WHERE y > 0"},
		{"doubling texts", doubling("SELECT concept_name AS y FROM concept", "SELECT y || y AS y FROM #", 12) + " WHERE y > ''"},
		{"many divisions", count + "AND " + strings.Replace(earlier, "# AND condition_start_date)", "9 AND condition_start_date AND "+times(50, " + ", "value_as_number / (measurement_date - condition_start_date + #)")+" > 1)", 1)},
		{"a wide regression", "WITH u AS " + cohort + " SELECT * FROM logistic_regression(u, outcome => b, covariates => (" + times(12, ",", "y > 19#0 AS c#") + "))"},
		{"a long curve", "WITH u AS " + cohort + " SELECT * FROM kaplan_meier(u, time => y, event => e, by => b, every => 1, until => 100)"},
		{"a view", "CREATE OR REPLACE VIEW wide AS SELECT person_id" + conditions + "AND condition_concept_id IN (" + times(4000, ",", "#1") + ")"},
	}
}

// commands returns the largest of each kind that only PostgreSQL's protocol has.
func commands() (found []statement) {
	const columns = "pg_catalog.pg_attribute"
	for _, verb := range strings.Split("BEGIN,COMMIT,ROLLBACK,SAVEPOINT,RELEASE,SET,SET search_path =,SET timezone =,RESET,SHOW,SHOW SHARED TABLES IN,DEALLOCATE,CLOSE,UNLISTEN,DISCARD,DROP VIEW,EXPLAIN,SELECT", ",") {
		found = append(found, statement{verb, verb + ` "` + strings.Repeat("\x7f", mostSQL) + `"`})
	}
	return append(found,
		statement{"many statements", repeated(mostSQL, ";", "SELECT 1")[:9*2000-1]},
		statement{"many savepoints", "BEGIN;" + times(1500, ";", "SET work_mem = #;SAVEPOINT s#")},
		statement{"many tokens", "SELECT " + repeated(mostSQL, ",", "1")},
		statement{"deep brackets", "SELECT " + strings.Repeat("(", mostSQL)},
		statement{"the catalog cubed", "SELECT * FROM " + times(3, ",", columns+" a#") + " ORDER BY 2"},
		statement{"a count of the catalog cubed", "SELECT COUNT(*) FROM " + times(6, ",", columns+" a#")},
		statement{"a long series", "SELECT * FROM generate_series(1, 2000000000)"},
		statement{"doubling texts of the catalog", doubling("SELECT attname::text AS y FROM "+columns, "SELECT y || y AS y FROM #", 40) + " WHERE y > ''"},
		statement{"a long format", "SELECT " + strings.Repeat("replace(", 12) + "'a'" + strings.Repeat(", 'a', 'aaaaaaaaaaaaaaaaaaaa')", 12)},
		statement{"a long aggregate", "SELECT string_agg('" + strings.Repeat("a", mostSQL) + "', '') FROM " + times(2, ",", columns+" a#")},
		statement{"a wide result", "SELECT '" + strings.Repeat("a", mostSQL) + "' FROM " + times(2, ",", columns+" a#")},
		statement{"past the limit", "SELECT " + strings.Repeat(" ", 256*kiB)},
	)
}

// converse has every user connect at once, and do something.
func (s *site) converse(name string, talk func(*pgconn.PgConn) error) {
	s.t.Helper()
	s.together(name, func(user int) string {
		config, err := pgconn.ParseConfig(s.Node(1).Postgres)
		if err != nil {
			return err.Error()
		}
		config.User, config.Password = fmt.Sprint("user", user), s.tokens[user]
		config.RuntimeParams["ration.rho"] = fmt.Sprintf("0.%03d", user+1)
		connection, err := pgconn.ConnectConfig(s.t.Context(), config)
		if err == nil {
			defer connection.Close(context.Background())
			err = talk(connection)
		}
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
			if len(refusal.Message) > mostRefusalBytes {
				s.t.Errorf("%s got a refusal of %d bytes: %.200s", name, len(refusal.Message), refusal.Message)
			}
			return fmt.Sprintf("%s %.60s %.30s", refusal.Code, refusal.Message, refusal.Detail)
		}
		return fmt.Sprintf("%.60v", err)
	})
}

func (s *site) exec(st statement) {
	s.t.Helper()
	s.converse(st.name+" over PostgreSQL's protocol", func(connection *pgconn.PgConn) error {
		ctx, cancel := context.WithTimeout(s.t.Context(), 5*clustertest.Patience)
		defer cancel()
		err := connection.Exec(ctx, st.sql).Close()
		if ctx.Err() != nil {
			s.t.Errorf("%s hangs", st.name)
		}
		return err
	})
}

// job gives each user another cost, so that jobs which come together don't share one answer.
func job(sql string, user int) []byte {
	return []byte(fmt.Sprintf(`{"sql":%s,"rho":0.%03d,%s}`, encode(sql), user+1, days))
}

func largestFamily(t *testing.T, folder string) (root string) {
	text, err := os.ReadFile(filepath.Join(folder, "concept_ancestor.csv"))
	clustertest.Must(t, err)
	sizes := map[string]int{}
	for line := range strings.Lines(string(text)) {
		ancestor, _, _ := strings.Cut(line, ",")
		if sizes[ancestor]++; sizes[ancestor] > sizes[root] {
			root = ancestor
		}
	}
	return root
}

func TestEachKindOfStatementTakesItsLargestInput(t *testing.T) {
	t.Parallel()
	s := start(t)
	for _, st := range queries(largestFamily(t, s.loadOMOP(short(20_000, 2_000_000)))) {
		t.Run(st.name, func(t *testing.T) {
			s := s.in(t)
			s.flood(st.name, func(user int) request {
				return request{http.MethodPut, "/v1/jobs/" + client.NewID() + "?wait=" + short("2", "20"), job(st.sql, user)}
			})
			if *all {
				s.flood("its dry run", func(user int) request { return request{http.MethodPost, "/v1/dry-run?wait=20", job(st.sql, user)} })
				s.exec(st)
			}
		})
	}
	for _, st := range commands() {
		t.Run(st.name, func(t *testing.T) { s.in(t).exec(st) })
	}
	t.Run("parameters", func(t *testing.T) { s.in(t).stretchExtendedQueries() })
	s.Run("dataset", "policy", "omop", "--day-seconds", "2")
	s.together("choosing shared tables from those jobs", func(int) string {
		time.Sleep(6 * time.Second) // of which a starved node may make no use
		return "waited"
	})
	for _, path := range []string{"/v1/jobs?limit=1000", "/v1/datasets/omop/shared-tables", "/v1/datasets/omop/audit", "/v1/datasets/omop/answered-jobs", "/v1/security-log"} {
		s.flood(path, func(int) request { return get(path) })
	}
	s.restart()
}

func (s *site) stretchExtendedQueries() {
	ctx, long := s.t.Context(), []byte(strings.Repeat("'", mostSQL/2))
	run := func(name, sql string, values ...[]byte) {
		s.converse(name, func(connection *pgconn.PgConn) error {
			_, err := connection.ExecParams(ctx, sql, values, nil, nil, nil).Close()
			return err
		})
	}
	run("one long parameter in many places", "SELECT "+repeated(mostSQL/2, "||", "$1"), long)
	run("one long array in many places", "SELECT COUNT(*)"+conditions+"AND "+repeated(mostSQL/2, " AND ", "condition_concept_id = ANY($1)"), []byte("{"+repeated(mostSQL/2, ",", "1")+"}"))
	run("many parameters", "SELECT "+times(9000, ",", "$1#"), make([][]byte, 18_999)...)
	s.converse("many prepared statements", func(connection *pgconn.PgConn) error {
		for i := 0; ; i++ {
			if _, err := connection.Prepare(ctx, fmt.Sprint(i), "SET work_mem = 1"+strings.Repeat(" ", mostSQL), nil); err != nil || i == short(50, 10_000) {
				return err
			}
		}
	})
}
