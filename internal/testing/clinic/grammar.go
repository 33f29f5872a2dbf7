package clinic

import (
	"math/rand/v2"
	"strconv"
	"strings"
)

// grammar expands each <name> to one of its alternatives. Those of a <name>
// that ends in 0 never recurse, and are used when the depth runs out.
var grammar = map[string][]string{
	"int0": {"age", "age", "stay", "change", "<n>", "<n>", "-<n>", "v.stay"},
	"int": {"<int0>", "<int0>", "<int> + <int>", "(<int> - <int>)", "<int> * <d>", "(<int>) / <d>", "(<int>) % <d>", "-(<int>)", "ABS(<int>)",
		"COALESCE(<int>, <int>)", "NULLIF(<int>, <n>)", "LEAST(<int>, <int>)", "GREATEST(<int>, <n>, <int>)", "(<bool>)::int", "LENGTH(<text>)",
		"CASE WHEN <bool> THEN <int> WHEN <bool> THEN <int> ELSE <int> END", "CASE <text> WHEN 'F' THEN <int> WHEN 'J10' THEN <n> END",
		"(<date> - DATE '2027-01-01')", "CAST(fever AS integer)", "WIDTH_BUCKET(<amount>, 10, 1000, 7)", "(<int>) / NULLIF(stay, 0)", "MOD(<int>, -<d>)"},
	"amount0": {"cost", "fever", "<n>.5", "<int0>"},
	"amount": {"<amount0>", "<amount0>", "<int>", "<amount> * 1.<d>", "(<amount> - <amount>)", "(<amount>) / 8.0", "COALESCE(<amount>, 0)", "LEAST(cost, <n>00)",
		"CASE WHEN <bool> THEN <amount> ELSE <amount> END", "ROUND(fever)", "ROUND((<int>) / 4.0, 1)", "TRUNC(change / 8.0, 1)", "ROUND(age::numeric, -1)", "<step>"},
	"step0": {"FLOOR(age / 10)", "FLOOR(cost / 5000) * 5000", "CEIL(change / 8.0)", "ROUND(change::float / 2)", "FLOOR(change / 7) / 2", "SIGN(change)",
		"FLOOR(SQRT(age))", "FLOOR(LOG(cost + 1))", "POWER(stay, 2)", "2 ^ stay", "fever::numeric(4, 0)", "ROUND(cost, -4)"},
	"step":  {"<step0>", "EXTRACT(<field> FROM <date>)", "date_part('<field>', <date>)"},
	"text0": {"sex", "diagnosis", "diagnosis"},
	"text": {"<text0>", "<text0>", "SUBSTR(<text>, <d> - 2, <d>)", "SUBSTRING(<text> FROM 2)", "SUBSTRING(<text> FOR 2)", "LEFT(<text>, <d> - 3)", "RIGHT(<text>, <d> - 3)",
		"LOWER(<text>)", "UPPER(<text>)", "COALESCE(<text>, 'none')", "NULLIF(<text>, 'F')", "(<text> || '-' || sex)", "CONCAT(<text>, stay, readmitted)",
		"CASE WHEN <bool> THEN 'a' WHEN <bool> THEN 'B' END", "CASE WHEN <bool> THEN <text> ELSE 'other' END", "(age / 20 * 20 || '+')", "fever::text",
		"(FLOOR(age / 25.0) * 25)::text", "(<bool>)::text", "to_char(<date>, '<format>')", "(<date>)::date::text"},
	"date0": {"visit_date"},
	"date":  {"<date0>", "<date0>", "date_trunc('<unit>', <date>)::date", "(<date> + <d>)", "(<date> - INTERVAL '<d> months 2 days')::date", "(<date> + stay)"},
	"bool0": {"readmitted", "age <compare> <n>", "cost <compare> <n>0.25", "sex = 'F'", "diagnosis LIKE '<like>'", "age IS NULL", "<n> <compare> change"},
	"bool": {"<bool0>", "<bool0>", "<bool> AND <bool>", "<bool> OR <bool>", "(<bool> OR <bool>)", "NOT <bool>", "NOT (<bool>)", "<int> <compare> <int>", "<amount> <compare> <amount>",
		"<step> <compare> <d>", "<text> <compare> <word>", "<text> <not> IN (<word>, <word>)", "<int> <not> IN (<n>, <d>, 3.5, <int>)", "<int> <not> IN (<d>, NULL)",
		"<amount> <not> BETWEEN <n> AND <amount>", "<text> <not> LIKE '<like>'", "<text> ILIKE '<like>'", "(<int>) IS <not> NULL", "(<bool>) IS <not> TRUE", "(<bool>) IS <not> FALSE",
		"(<bool>) IS UNKNOWN", "(<int> IS <not> DISTINCT FROM <int>)", "(<bool>) = (<bool>)", "<date> <compare> '2027-01-0<d>'", "readmitted = 't'", "COALESCE(<bool>, <bool>)",
		"visit_date BETWEEN '2026-12-2<d>' AND DATE '2027-01-1<d>'", "age = '4<d>'"},
	"key0": {"<text>", "<text>", "<step>", "<step>", "<bool>", "<date>", "<int>", "<text0>", "readmitted", "fever"},
	"aggregate0": {"COUNT(*)", "COUNT(<amount>)", "COUNT(<text>)", "COUNT(DISTINCT patient_id)", "COUNT(patient_id)", "SUM(<int>)", "SUM(<amount>)", "AVG(<amount>)", "AVG(<int>)",
		"AVG(cost / NULLIF(age, 0))", "SUM(LN(age + 1))", "VARIANCE(<amount>)", "STDDEV(<int>)", "VAR_POP(<amount0>)", "STDDEV_POP(<step>)", "COUNT(DISTINCT CASE WHEN <bool> THEN patient_id END)",
		"PERCENTILE_CONT(0.<n>) WITHIN GROUP (ORDER BY <int> <direction>)", "PERCENTILE_DISC(0.<d>) WITHIN GROUP (ORDER BY <int> <direction>)",
		"PERCENTILE_CONT(<end>) WITHIN GROUP (ORDER BY fever)", "PERCENTILE_DISC(<end>) WITHIN GROUP (ORDER BY <step>)"},
	"counted0": {"COUNT(*)", "COUNT(*) FILTER (WHERE <bool>)", "COUNT(age)", "SUM(stay)"},
	"result0": {"<aggregate>", "<aggregate>", "<aggregate>", "<aggregate> FILTER (WHERE <bool>)", "<counted> / NULLIF(<counted>, 0)",
		"ROUND(100.0 * <counted> / NULLIF(<counted>, 0), 1)", "COALESCE(ROUND(AVG(<amount0>), 2), -1)", "<counted>::float / GREATEST(<counted>, 1)",
		"CASE WHEN <counted> > <n> THEN 'many' ELSE 'few' END", "SUM(age::bigint) / NULLIF(COUNT(age), 0)", "<counted>::numeric", "<counted> AS \"A b\"", "<counted> total"},
	"compare0":   {"=", "<>", "!=", "<", "<=", ">", ">="},
	"not0":       {"", "NOT"},
	"end0":       {"0", "1", "0.5"},
	"direction0": {"", "ASC", "DESC", "NULLS FIRST", "DESC NULLS LAST"},
	"word0":      {"'F'", "'J10'", "'A'", "'a_b'", "'it''s'", "'é1'", "''"},
	"like0":      {"J1%", "%1", "_1%", `a\_%`, "%0%", "j__", "%", "_", "%_0"},
	"field0":     {"year", "quarter", "month", "week", "isoyear", "day", "doy", "dow", "isodow"},
	"unit0":      {"day", "week", "month", "quarter", "year"},
	"format0":    {"YYYY-MM", `IYYY-"W"IW`, `YYYY"Q"Q`, "Dy", "Month", "DD Mon", "Day DDD"},

	// The rest put constants where the arithmetic changes its ways, or a limit begins.
	"power0": {"2147483648", "4294967296", "1000000000000", "35184372088832", "1000000000000000", "9007199254740992", "288230376151711744",
		"576460752303423488", "576460752303423488", "576460752303423488", "1152921504606846976", "2305843009213693952", "4611686018427387904", "9223372036854775807"},
	"edge0":   {"(<power> - <n>)", "(<power> - <n>)", "(<power> + <n>)", "(<power> / <d> - <n>)", "(1.0 / <power>)", "<n>e-18", "<d>e17", "1e300", "0.<n>::float"},
	"narrow0": {"stay", "stay", "readmitted::int", "change", "fever"},
	// These are 1, unless they are worked out in floats.
	"one0": {"(stay * 4000000000000000000 + 1 - stay * 4000000000000000000)", "(stay * 4500000000000000000 + 1 - stay * 4500000000000000000)", "1"},
	"edgeAmount0": {"<narrow> * <d> + <n>", "<narrow> * 16 + <n>", "<narrow> + <one> * <edge>", "<narrow> + <one> * <edge>", "<narrow> * <edge>",
		"<narrow> / <edge>", "(<narrow> + <edge>) - <edge>", "cost + <edge>"},
	"edgeAmount": {"<edgeAmount0>", "<edgeAmount0>", "<edgeAmount0>", "LEAST(<edgeAmount>, <edgeAmount>)", "ABS(<edgeAmount> - <edgeAmount>)", "<narrow> * <narrow>"},
	// A sum of floats near 2^59 depends on its order if one term is half of a step, which is 64.
	"edgeTest0": {"readmitted::int * 16 + <n> <order> <narrow> * <d> + <one> * (576460752303423488 - <n>)",
		"<narrow> * <d> + <one> * (576460752303423488 - <n>) <order> readmitted::int * 16 + <n>"},
	"edgeBool0": {"<edgeTest>", "<edgeAmount> <compare> <edgeAmount>"},
	"edgeBool":  {"<edgeBool0>", "<edgeBool0>", "<edgeBool0>", "NOT <edgeBool>", "(<edgeBool> OR <bool0>)", "<edgeBool> AND <bool0>", "(<edgeBool>) IS NULL"},
	"edgeValue0": {"CASE WHEN <edgeBool> THEN 1 ELSE 1 END", "CASE WHEN <edgeTest> THEN <d> ELSE <d> END", "CASE WHEN <edgeTest> THEN stay ELSE 9 END",
		"CASE WHEN <edgeBool> THEN <d> WHEN <edgeBool> THEN stay ELSE 6 END", "(<edgeBool>)::int + 3",
		"COALESCE(<edgeAmount>, <edge>)", "GREATEST(<edgeAmount>, <edgeAmount>)", "LEAST(<edgeAmount>, <n>)", "<edgeAmount>", "LEAST(<int0> * <int0>, <n>)", "LEAST(<d> * age - <d> * <narrow>, <n>)", "GREATEST(change / <d>.0 - <narrow>, -<d>)", "<step0>",
		"<step0> * <edge>"},
	"edgeAggregate0": {"SUM(<edgeValue>)", "SUM(<edgeValue>)", "AVG(<edgeValue>)", "VARIANCE(<edgeValue>)", "SUM(<edgeValue>) FILTER (WHERE <edgeBool>)",
		"COUNT(<edgeValue>)", "MEDIAN((<edgeBool>)::int)", "COUNT(DISTINCT CASE WHEN <edgeBool> THEN patient_id END)"},
	"edgeClauses0": {"", "", "", "WHERE <edgeBool>", "WHERE <bool0> AND stay <order> <d>", "GROUP BY <edgeBool>",
		"WHERE <int0> * <int0> <order> <n>", "WHERE <d> * age - <d> * <narrow> <order> <n>"},
	"order0": {"<", "<=", ">", ">="},
}

// Expand replaces each <name> in a template, down to a depth.
func Expand(random *rand.Rand, template string, depth int) string {
	var text strings.Builder
	for {
		before, rest, found := strings.Cut(template, "<")
		text.WriteString(before)
		if !found {
			return text.String()
		}
		name, after, _ := strings.Cut(rest, ">")
		choices, deeper := grammar[name], depth-1
		if choices == nil || depth <= 0 && grammar[name+"0"] != nil {
			choices, deeper = grammar[name+"0"], depth
		}
		switch template = after; {
		case name == "n":
			text.WriteString(strconv.Itoa(random.IntN(100)))
		case name == "d":
			text.WriteString(strconv.Itoa(1 + random.IntN(6)))
		case choices == nil:
			text.WriteString("<")
			template = rest
		default:
			text.WriteString(Expand(random, choices[random.IntN(len(choices))], deeper))
		}
	}
}

// RandomQuery is valid in PostgreSQL too, mostly. Its rows come in a fixed
// order, and HAVING hides the empty groups that only Ration lists.
func RandomQuery(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 3))
	var items, positions, order []string
	if random.IntN(4) == 0 {
		order = append(order, "COUNT(*) <direction>")
	}
	for i := range random.IntN(3) {
		position := strconv.Itoa(i + 1)
		items, order = append(items, "<key>"), append(order, position+" <direction>")
		if random.IntN(2) == 0 {
			items[i], position = "<key> AS k"+position, "k"+position
		}
		positions = append(positions, position)
	}
	for range 1 + random.IntN(3) {
		items = append(items, "<result>")
	}
	template := "SELECT " + strings.Join(items, ", ") + " FROM visits v"
	if random.IntN(4) > 0 {
		template += " WHERE <bool>"
	}
	if positions != nil {
		template += " GROUP BY " + strings.Join(positions, ", ")
	}
	if template += " HAVING COUNT(*) >= <d>"; positions != nil {
		template += " ORDER BY " + strings.Join(order, ", ")
	}
	if positions != nil && random.IntN(4) == 0 {
		template += " LIMIT <n> OFFSET <d>"
	}
	return Expand(random, template, 1+random.IntN(3))
}
