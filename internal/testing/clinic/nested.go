package clinic

import (
	"maps"
	"math/rand/v2"
)

// Each <public> has the columns k and j, a text and an integer. Each <rows> has the patient too, and each <noisy> has a number n.
func init() {
	maps.Copy(grammar, map[string][]string{
		"public0": {"SELECT code AS k, weight AS j FROM codes", "SELECT code k, LENGTH(name) j FROM sets WHERE name <compare> <word>",
			"SELECT c.code k, <d> j FROM codes c WHERE <not> chronic", "SELECT * FROM (VALUES ('J10', <d>), ('F', NULL), (<word>, 2)) x(k, j)",
			"SELECT 'J' || g k, g - 8 j FROM generate_series(9, 11) g", "SELECT code k, weight j FROM sets <join> codes USING (code) WHERE name IN ('A', <word>)"},
		"public": {"<public0>", "<public0>", "(<public>) <set> (<public>)", "SELECT DISTINCT * FROM (<public>) a WHERE <test>", "SELECT k, MAX(j) j FROM (<public>) a GROUP BY 1",
			"SELECT * FROM (<public>) a ORDER BY k <direction>, j LIMIT <d>", "SELECT k, b.j FROM (<public>) a <anyJoin> (<public>) b USING (k)"},
		"unique0": {"SELECT code AS k, weight AS j FROM codes", "SELECT code k, 1 j FROM codes WHERE chronic", "SELECT k, COUNT(*)::int j FROM (<public>) a GROUP BY k",
			"SELECT DISTINCT ON (k) * FROM (<public>) a ORDER BY k, j <direction>", "SELECT 'J10' k, <d> j"},
		"set0":     {"UNION", "UNION ALL", "INTERSECT", "EXCEPT"},
		"join0":    {"JOIN", "LEFT JOIN"},
		"anyJoin0": {"INNER JOIN", "LEFT OUTER JOIN", "RIGHT JOIN", "FULL JOIN"},
		"test0":    {"a.j <compare> <d>", "a.k <compare> <word>", "a.j IS <not> NULL", "a.k LIKE ANY (ARRAY['J%', '%0'])", "<function>"},
		"function0": {`a.k ~ '^(J1|A0)[0-<d>]$'`, `a.k !~* '^j\d{2}'`, "starts_with(a.k, <word>)", "strpos(a.k, '1') = <d> / 2", "split_part(a.k, '0', 1 + <d> / 3) = <word>", "trim(' ' || a.k) = <word>",
			"DATE '2027-01-31' - a.j * INTERVAL '1 month 2 days' <order> '2026-10-2<d>'", "EXTRACT(year FROM AGE(DATE '2027-02-26' + a.j, '2024-02-29')) = 3"},
		"test": {"<test0>", "<test0>", "NOT (<test>)", "(<test> OR <test>)", "<test> AND <test>", "(<test>) IS NULL", "a.k <not> IN (SELECT k FROM (<public>) b)",
			"a.j <> ALL (SELECT j FROM (<public>) b WHERE j > 0)", "<not> EXISTS (SELECT * FROM (<public>) b WHERE b.k = a.k AND j <compare> <d>)",
			"(SELECT j FROM (<unique>) b WHERE a.k = b.k) <compare> <d>", "a.j <compare> (SELECT AVG(j) FROM (<public>) b)",
			"EXISTS (SELECT FROM codes WHERE code = a.k AND weight <compare> a.j)"},
		"rows0": {"SELECT patient_id, diagnosis AS k, stay AS j FROM visits v WHERE <bool0>", "SELECT patient_id, <text0> k, change / 9 j FROM visits",
			"SELECT patient_id, chapter k, (price * 2)::int j FROM codes, visits WHERE code = diagnosis AND visit_date <order> since",
			"SELECT patient_id, diagnosis k, EXTRACT(day FROM m)::int j FROM visits <join> generate_series('2026-12-21'::date, '2027-01-20', '1 week') m ON date_trunc('week', visit_date) = m"},
		"rows": {"<rows0>", "SELECT a.* FROM (<rows>) a WHERE <test>", "WITH w(p, k) AS (<rows>) SELECT p patient_id, COALESCE(k, 'A00') k, j % <d> j FROM w",
			"SELECT patient_id, k, b.j FROM (<rows>) a <join> (<unique>) b USING (k)", "SELECT patient_id, b.* FROM (<rows>) a <join> (<unique>) b ON a.k = b.k AND <test>",
			"SELECT a.* FROM (<unique>) b RIGHT JOIN (<rows>) a ON a.k = b.k AND a.j <compare> b.j WHERE b.k IS <not> NULL", "SELECT patient_id, k, (<test>)::int j FROM (<rows>) a",
			"SELECT patient_id, k, c j FROM (<rows>) a, LATERAL (SELECT j / 2 c) b", "SELECT * FROM (<rows>) a WHERE (k, j) IN (<unique>)"},
		"bands0": {
			"SELECT patient_id, k, l j FROM visits <join> (VALUES (0, 1<d>, 'A'), (16, 6<d>, 'F'), (70, NULL, 'J10')) b(l, h, k) ON age >= l AND (age < h OR h IS NULL)",
			"SELECT patient_id, diagnosis k, j FROM (VALUES ('J1%', 1), ('A%', <d>)) b(p, j) JOIN visits ON diagnosis LIKE p",
		},
		"figure0": {"COUNT(*)", "COUNT(*)", "COUNT(DISTINCT patient_id)", "COALESCE(SUM(j), 0)", "MAX(j)", "MIN(j)", "COUNT(*) FILTER (WHERE <test>)", "LENGTH(MAX(k))"},
		"levels0": {"k, j", "k, j", "2, 1", "ROLLUP (k, j)", "CUBE (k, j)", "k, ROLLUP (j)", "GROUPING SETS ((k, j), (), j)"},
		"noisy0": {"SELECT k, j, <figure> AS n FROM (<rows>) a GROUP BY <levels> HAVING COUNT(*) > 0", "SELECT k, GROUPING(k) j, <figure> n FROM (<rows>) a GROUP BY ROLLUP (k) HAVING COUNT(*) > 0",
			"SELECT <word> k, <d> j, <figure> n FROM (<rows>) a", "SELECT k, 1 j, COUNT(*) n FROM (SELECT DISTINCT patient_id, k FROM (<rows>) a) a GROUP BY k HAVING COUNT(*) > 0",
			"WITH w AS (<rows>) SELECT 'A' k, j, COALESCE(SUM(j), 0) / 2 n FROM w WHERE k IN (SELECT k FROM w GROUP BY 1 ORDER BY COUNT(*) DESC, 1 LIMIT <d>) GROUP BY 2 HAVING COUNT(*) > 0",
			"WITH w AS (<rows>) SELECT k, j, <figure> n FROM w a WHERE k IN (SELECT k FROM w GROUP BY 1 HAVING COUNT(*) > <n>) GROUP BY 1, 2 HAVING COUNT(*) > 0",
			"SELECT LEFT(a.k, 2) k, a.j, COUNT(DISTINCT patient_id) + COALESCE(MAX(b.j), 0) n FROM (<unique>) a LEFT JOIN (<rows>) b USING (k) WHERE <test0> GROUP BY 1, 2",
			"SELECT k, j, <figure> n FROM (<bands>) a GROUP BY <levels> HAVING COUNT(*) > 0",
			"SELECT k, (<test>)::int j, <figure> n FROM (<rows>) a GROUP BY 1, 2 HAVING COUNT(*) > 0"},
		"again0": {"SUM(n)", "MAX(n)", "MIN(n)", "COUNT(n)", "COUNT(DISTINCT n)", "ROUND(AVG(n), 3)", "SUM(n) FILTER (WHERE <test0>)", "ROUND(STDDEV(n), 1)", "PERCENTILE_DISC(0.<d>) WITHIN GROUP (ORDER BY n <direction>)"},
		"frame0": {"", "ROWS <d> PRECEDING", "ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING", "ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING", "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"},
		"among0": {"", "PARTITION BY k", "PARTITION BY j % 2"},
		"window0": {"SUM(n) OVER (<among>)", "SUM(n) OVER (<among> ORDER BY j <direction>)", "MAX(n) OVER (w <frame>)", "SUM(n) OVER (w <frame>)", "RANK() OVER (<among> ORDER BY n <direction>)",
			"DENSE_RANK() OVER (ORDER BY n)", "ROW_NUMBER() OVER w", "NTILE(<d>) OVER w", "LAG(n) OVER w", "LEAD(n, 2, j) OVER w", "FIRST_VALUE(n) OVER (w <frame>)", "LAST_VALUE(n) OVER (w <frame>)",
			"(CUME_DIST() OVER w > PERCENT_RANK() OVER (ORDER BY n))::int"},
		"noisy": {"<noisy0>", "SELECT * FROM (<noisy>) a WHERE <test> OR n > <n>", "SELECT k, j, n * 2 + j n FROM (<noisy>) a ORDER BY 3 <direction>, 1, 2 LIMIT <n> OFFSET <d>",
			"SELECT k, j, <window> n FROM (<noisy>) a WINDOW w AS (<among> ORDER BY n <direction>, k, j)", "SELECT k, j, <window> n FROM (<noisy>) a WINDOW w AS (<among> ORDER BY j, k, n)",
			"SELECT LEFT(k, 1) k, MIN(j) j, <again> n FROM (<noisy>) a GROUP BY 1", "SELECT k, j, <again> n FROM (<noisy>) a GROUP BY <levels>", "(<noisy>) <set> (<noisy>)",
			"SELECT k, b.j, n FROM (<noisy>) a <anyJoin> (<public>) b USING (k)", "SELECT k, j, a.n - b.n n FROM (<noisy>) a <anyJoin> (<noisy>) b USING (k, j)",
			"WITH w AS (<noisy>) SELECT k, j, n - (SELECT <again> FROM w a) n FROM w", "SELECT DISTINCT ON (k) * FROM (<noisy>) a ORDER BY k, n DESC, j",
			"SELECT k, j, n FROM (SELECT *, ROW_NUMBER() OVER (<among> ORDER BY n DESC, k, j) r FROM (<noisy>) a) a WHERE r <compare> 1",
			"SELECT k, (j IN (SELECT j FROM (<noisy>) b WHERE n > <d>))::int j, n FROM (<noisy>) a",
			"SELECT a.* FROM (<noisy>) a LEFT JOIN (<noisy>) b ON a.k = b.k AND a.n <order> b.n WHERE b.k IS NULL"},
	})
}

// RandomNestedQuery has subqueries, lookups and outer queries, but nothing that relates two rows of a patient.
func RandomNestedQuery(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 5))
	return Expand(random, "SELECT * FROM (<noisy>) a ORDER BY 1, 2, 3", 1+random.IntN(3))
}
