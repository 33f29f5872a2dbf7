-- What psql and other tools ask of the catalog. Ration must print what PostgreSQL prints, so nothing here shows an OID or a size.
\d
\dt
\dt public.*s
\dv
\di
\d visits
\d patients
\d claims
\d codes
\d adults
\d claims_pkey
\d "no such table"
\dm
\ds
\df
\dT
\dD
\dE
\dP
\dp
\dy
\dd

SELECT 1 AS one, 'a' || 1, NULL, 7 / 2, 1.5 * 3, true AND NULL, current_user, current_schema(), current_database(), DATE '2026-03-01' + 31;
SELECT * FROM (VALUES (1, 'a'), (2, NULL)) AS v (n, s) ORDER BY s DESC;
SELECT n, n % 2 = 0 AS even FROM generate_series(5, 1, -2) AS n;
SELECT * FROM unnest(ARRAY['a b', NULL, 'c"']) WITH ORDINALITY AS u (x, place);
SELECT ARRAY['a b', NULL, 'c"'], ARRAY[1] || 2 || '{3}', (ARRAY[4, 5])[2], (ARRAY[4, 5])[3], array_length('{}'::int[], 1), cardinality('{1,2}'::int[]);
SELECT 1 = ANY ('{1,NULL}'), 2 = ANY ('{1,NULL}'::int[]), 2 <> ALL (ARRAY(SELECT 1)), 'ab' NOT LIKE ALL (ARRAY['a%', 'c%']), 1 IN (SELECT NULL::int);
SELECT format('%I.%I %L %s%%', 'public', 'Two words', 'it''s', 3), quote_ident('select'), trim(BOTH '"' FROM '"a"'), concat_ws('-', 1, NULL, 'b'), 5 & 4;
SELECT current_setting('server_encoding'), current_setting('absent.name', true), set_config('lock_timeout', '5s', false), current_setting('lock_timeout');
SELECT 'visits'::regclass, 'public.patients'::regclass::text, to_regclass('absent'), 'int4'::regtype, 1082::regtype, 'pg_class'::regclass::oid;
(SELECT 1 UNION SELECT 2 UNION ALL SELECT 2) EXCEPT SELECT 1;
SELECT 'a' INTERSECT SELECT 'a' UNION SELECT 'b' ORDER BY 1 DESC LIMIT 1;
SELECT count(*), max(relname), string_agg(relname, ',') FROM pg_class WHERE false;

SELECT table_schema, table_name, table_type FROM information_schema.tables WHERE table_schema NOT IN ('pg_catalog', 'information_schema') ORDER BY 3, 2;
SELECT table_name, column_name, ordinal_position, is_nullable, data_type, udt_name, numeric_precision, numeric_scale, character_maximum_length, column_default
FROM information_schema.columns WHERE table_schema = 'public' ORDER BY table_name, ordinal_position;
SELECT tc.table_name, constraint_name, kcu.column_name, kcu.ordinal_position
FROM information_schema.table_constraints tc JOIN information_schema.key_column_usage kcu USING (constraint_schema, constraint_name)
WHERE tc.constraint_type = 'PRIMARY KEY' AND tc.table_schema = 'public' ORDER BY 1, 4;
SELECT table_name, count(*), count(*) FILTER (WHERE data_type = 'text') AS texts, array_agg(DISTINCT udt_name::text), string_agg(column_name, ' ' ORDER BY column_name DESC)
FROM information_schema.columns WHERE table_schema = 'public' GROUP BY table_name HAVING count(*) > 2 ORDER BY count(*) DESC, 1;
SELECT DISTINCT ON (table_name) table_name, column_name FROM information_schema.columns WHERE table_schema = 'public' ORDER BY table_name, ordinal_position DESC;
SELECT udt_name, table_name, rank() OVER w, dense_rank() OVER w FROM information_schema.columns WHERE table_schema = 'public'
WINDOW w AS (PARTITION BY udt_name ORDER BY table_name) ORDER BY 1, 2;
SELECT viewname, viewowner FROM pg_views WHERE schemaname = 'public';
SELECT tablename, indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1;
SELECT c.relname, k.conname FROM pg_constraint k RIGHT JOIN pg_class c ON k.conrelid = c.oid AND k.contype = 'p'
WHERE c.relnamespace = 'public'::regnamespace AND c.relkind = 'r' ORDER BY 1;
SELECT c.relname, a.attname FROM pg_class c LEFT JOIN (pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = ANY (i.indkey)) ON i.indrelid = c.oid
WHERE c.relnamespace = 2200 AND c.relkind = 'r' ORDER BY 1, 2;
SELECT c.relname, last.attname, (SELECT count(*) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)
FROM pg_class c, LATERAL (SELECT attname FROM pg_attribute WHERE attrelid = c.oid ORDER BY attnum DESC LIMIT 1) last WHERE c.relnamespace = 2200 ORDER BY 1;
SELECT oid, typname, typlen, typcategory, typtype, typarray, format_type(oid, NULL) FROM pg_type
WHERE oid IN (16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 30, 114, 194, 700, 701, 705, 1007, 1009, 1033, 1042, 1043, 1082, 1083, 1114, 1184, 1186, 1700,
  2202, 2205, 2206, 2249, 2277, 2278, 2950, 3220, 3802, 4089, 4096) ORDER BY 1;

-- In the forms of SQLAlchemy 2.1, RPostgres, RPostgreSQL and psycopg
SELECT nspname FROM pg_namespace WHERE nspname NOT LIKE 'pg/_' || '%' ESCAPE '/' AND nspname OPERATOR(~) '^p' COLLATE "default";
SELECT table_schema, table_name FROM information_schema.tables WHERE TRUE AND (table_schema = ANY(current_schemas(true))) AND (table_schema <> 'pg_catalog')
ORDER BY table_type, table_name;
SELECT column_name FROM (SELECT *, rank() OVER (ORDER BY nr) AS rnr FROM (SELECT nr, schemas[nr] AS table_schema
  FROM (SELECT *, generate_subscripts(schemas, 1) AS nr FROM (SELECT current_schemas(true) AS schemas) t) tt WHERE schemas[nr] <> 'pg_catalog') ttt
  INNER JOIN INFORMATION_SCHEMA.columns USING (table_schema) WHERE table_name = 'visits') tttt WHERE rnr = 1 ORDER BY ordinal_position;
SELECT tablename FROM pg_tables WHERE schemaname != 'information_schema' AND schemaname != 'pg_catalog' ORDER BY 1;
SELECT typname AS name, oid, typarray AS array_oid, oid::regtype::text AS regtype, typdelim AS delimiter FROM pg_type t WHERE t.oid = to_regtype('hstore');

-- In the style of Metabase and DBeaver
WITH rights AS (
  SELECT t.schemaname AS schema, t.name AS table, pg_catalog.has_any_column_privilege(current_user, '"' || replace(t.schemaname, '"', '""') || '"."' || t.name || '"', 'select') AS select
  FROM (SELECT schemaname, tablename AS name FROM pg_catalog.pg_tables UNION SELECT schemaname, viewname FROM pg_catalog.pg_views UNION SELECT schemaname, matviewname FROM pg_catalog.pg_matviews) t
  WHERE t.schemaname !~ '^pg_' AND t.schemaname <> 'information_schema' AND pg_catalog.has_schema_privilege(current_user, t.schemaname, 'usage')
) SELECT t.* FROM rights t ORDER BY 2;
SELECT "n"."nspname" AS "schema", "c"."relname" AS "name", "d"."description", NULLIF("stat"."n_live_tup", 0) AS "rows"
FROM "pg_catalog"."pg_class" AS "c" INNER JOIN "pg_catalog"."pg_namespace" AS "n" ON "c"."relnamespace" = "n"."oid"
LEFT JOIN "pg_catalog"."pg_description" AS "d" ON ("c"."oid" = "d"."objoid") AND ("d"."objsubid" = '0') AND ("d"."classoid" = 'pg_class'::regclass)
LEFT JOIN "pg_stat_user_tables" AS "stat" ON ("n"."nspname" = "stat"."schemaname") AND ("c"."relname" = "stat"."relname")
WHERE "n"."nspname" IN ('public') AND c.relkind IN ('r', 'p', 'v', 'f', 'm') ORDER BY "schema" ASC, "name" ASC;
SELECT c.column_name, COL_DESCRIPTION(CAST(CAST(FORMAT('%I.%I', CAST(c.table_schema AS TEXT), CAST(c.table_name AS TEXT)) AS REGCLASS) AS OID), c.ordinal_position),
  ((column_default IS NULL) OR (LOWER(column_default) = 'null')) AND (is_nullable = 'NO') AND NOT (column_default LIKE '%nextval(%') AS required
FROM information_schema.columns c WHERE c.table_name = 'claims' ORDER BY c.ordinal_position;
SELECT relname, attname, partition_key FROM (
  SELECT c.oid, c.relname, a.*, pg_catalog.pg_get_expr(c.relpartbound, c.oid), pg_catalog.pg_get_partkeydef(c.oid) AS partition_key, dep.objid
  FROM pg_catalog.pg_attribute a INNER JOIN pg_catalog.pg_class c ON (a.attrelid = c.oid)
  LEFT OUTER JOIN pg_depend dep ON dep.refobjid = a.attrelid AND dep.deptype = 'i' AND dep.refobjsubid = a.attnum AND dep.classid = dep.refclassid
  WHERE NOT a.attisdropped AND c.relkind NOT IN ('i', 'I', 'c') AND c.oid = 'patients'::regclass AND attnum > 0) t ORDER BY attnum;
