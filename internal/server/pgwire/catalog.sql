-- The queries about the catalog that psql 18, SQLAlchemy 2.0, psycopg, psycopg2 and RPostgreSQL send, as a PostgreSQL server logged them.
-- Their values are only examples.
--
-- The line before each says what it gets a row for, and then each column's name, type and cell. A cell
-- that starts with $ is one of the facts in catalog.go. A query gets a row for
--   server   once
--   tables   each dataset that it matches
--   columns  each column of those datasets
--   none     nothing, since it asks for what no dataset has: keys, indexes, policies, domains and the like
--   hstore   nothing, if it asks whether that extension's type exists

-- rows: tables | Schema:text:$nspname | Name:text:$relname | Type:text:table | Owner:text:ration
SELECT n.nspname as "Schema", c.relname as "Name", CASE c.relkind WHEN 'r' THEN 'table' WHEN 'v' THEN 'view' WHEN 'm' THEN 'materialized view' WHEN 'i' THEN 'index' WHEN 'S' THEN 'sequence' WHEN 't' THEN 'TOAST table' WHEN 'f' THEN 'foreign table' WHEN 'p' THEN 'partitioned table' WHEN 'I' THEN 'partitioned index' END as "Type", pg_get_userbyid(c.relowner) as "Owner" FROM pg_class c LEFT JOIN pg_namespace n ON n.oid = c.relnamespace LEFT JOIN pg_am am ON am.oid = c.relam WHERE c.relkind IN ('r','p','v','m','S','f','') AND n.nspname <> 'pg_catalog' AND n.nspname !~ '^pg_toast' AND n.nspname <> 'information_schema' AND pg_table_is_visible(c.oid) ORDER BY 1,2;

-- rows: tables | Schema:text:$nspname | Name:text:$relname | Type:text:table | Owner:text:ration
SELECT n.nspname as "Schema", c.relname as "Name", CASE c.relkind WHEN 'r' THEN 'table' WHEN 'v' THEN 'view' WHEN 'm' THEN 'materialized view' WHEN 'i' THEN 'index' WHEN 'S' THEN 'sequence' WHEN 't' THEN 'TOAST table' WHEN 'f' THEN 'foreign table' WHEN 'p' THEN 'partitioned table' WHEN 'I' THEN 'partitioned index' END as "Type", pg_get_userbyid(c.relowner) as "Owner" FROM pg_class c LEFT JOIN pg_namespace n ON n.oid = c.relnamespace LEFT JOIN pg_am am ON am.oid = c.relam WHERE c.relkind IN ('r','p','t','s','') AND c.relname OPERATOR(~) '^(vis.*)$' COLLATE default AND pg_table_is_visible(c.oid) ORDER BY 1,2;

-- rows: tables | Schema:text:$nspname | Name:text:$relname | Type:text:table | Owner:text:ration
SELECT n.nspname as "Schema", c.relname as "Name", CASE c.relkind WHEN 'r' THEN 'table' WHEN 'v' THEN 'view' WHEN 'm' THEN 'materialized view' WHEN 'i' THEN 'index' WHEN 'S' THEN 'sequence' WHEN 't' THEN 'TOAST table' WHEN 'f' THEN 'foreign table' WHEN 'p' THEN 'partitioned table' WHEN 'I' THEN 'partitioned index' END as "Type", pg_get_userbyid(c.relowner) as "Owner" FROM pg_class c LEFT JOIN pg_namespace n ON n.oid = c.relnamespace LEFT JOIN pg_am am ON am.oid = c.relam WHERE c.relkind IN ('r','p','t','s','') AND n.nspname OPERATOR(~) '^(public)$' COLLATE default ORDER BY 1,2;

-- rows: tables | Schema:text:$nspname | Name:text:$relname | Type:text:table | Owner:text:ration
SELECT n.nspname as "Schema", c.relname as "Name", CASE c.relkind WHEN 'r' THEN 'table' WHEN 'v' THEN 'view' WHEN 'm' THEN 'materialized view' WHEN 'i' THEN 'index' WHEN 'S' THEN 'sequence' WHEN 't' THEN 'TOAST table' WHEN 'f' THEN 'foreign table' WHEN 'p' THEN 'partitioned table' WHEN 'I' THEN 'partitioned index' END as "Type", pg_get_userbyid(c.relowner) as "Owner" FROM pg_class c LEFT JOIN pg_namespace n ON n.oid = c.relnamespace LEFT JOIN pg_am am ON am.oid = c.relam WHERE c.relkind IN ('r','p','t','s','') AND c.relname OPERATOR(~) '^(vis.*)$' COLLATE default AND n.nspname OPERATOR(~) '^(public)$' COLLATE default ORDER BY 1,2;

-- rows: tables | oid:oid:$oid | nspname:text:$nspname | relname:text:$relname
SELECT c.oid, n.nspname, c.relname FROM pg_class c LEFT JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.relname OPERATOR(~) '^(visits)$' COLLATE default AND pg_table_is_visible(c.oid) ORDER BY 2, 3;

-- rows: tables | relchecks:int2:0 | relkind:text:r | relhasindex:bool:f | relhasrules:bool:f | relhastriggers:bool:f | relrowsecurity:bool:f | relforcerowsecurity:bool:f | relhasoids:bool:f | relispartition:bool:f | ?column?:text: | reltablespace:oid:0 | reloftype:text: | relpersistence:text:p | relreplident:text:d | amname:text:NULL
SELECT c.relchecks, c.relkind, c.relhasindex, c.relhasrules, c.relhastriggers, c.relrowsecurity, c.relforcerowsecurity, false AS relhasoids, c.relispartition, '', c.reltablespace, CASE WHEN c.reloftype = 0 THEN '' ELSE c.reloftype::regtype::text END, c.relpersistence, c.relreplident, am.amname FROM pg_class c LEFT JOIN pg_class tc ON (c.reltoastrelid = tc.oid) LEFT JOIN pg_am am ON (c.relam = am.oid) WHERE c.oid = '16384';

-- rows: columns | attname:text:$attname | format_type:text:$type | pg_get_expr:text:NULL | attnotnull:bool:f | attcollation:text:NULL | attidentity:text: | attgenerated:text:
SELECT a.attname, format_type(a.atttypid, a.atttypmod), (SELECT pg_get_expr(d.adbin, d.adrelid, true) FROM pg_attrdef d WHERE d.adrelid = a.attrelid AND d.adnum = a.attnum AND a.atthasdef), a.attnotnull, (SELECT c.collname FROM pg_collation c, pg_type t WHERE c.oid = a.attcollation AND t.oid = a.atttypid AND a.attcollation <> t.typcollation) AS attcollation, a.attidentity, a.attgenerated FROM pg_attribute a WHERE a.attrelid = '16384' AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum;

-- rows: none | sametable:bool:NULL | conname:text:NULL | condef:text:NULL | ontable:text:NULL
SELECT true as sametable, conname, pg_get_constraintdef(r.oid, true) as condef, conrelid::regclass AS ontable FROM pg_constraint r WHERE r.conrelid = '16384' AND r.contype = 'f' AND conparentid = 0 ORDER BY conname;

-- rows: none | conname:text:NULL | ontable:text:NULL | condef:text:NULL
SELECT conname, conrelid::regclass AS ontable, pg_get_constraintdef(oid, true) AS condef FROM pg_constraint c WHERE confrelid IN (SELECT pg_partition_ancestors('16384') UNION ALL VALUES ('16384'::pg_catalog.regclass)) AND contype = 'f' AND conparentid = 0 ORDER BY conname;

-- rows: none | polname:text:NULL | polpermissive:bool:NULL | array_to_string:text:NULL | pg_get_expr:text:NULL | pg_get_expr:text:NULL | cmd:text:NULL
SELECT pol.polname, pol.polpermissive, CASE WHEN pol.polroles = '{0}' THEN NULL ELSE array_to_string(array(select rolname from pg_roles where oid = any (pol.polroles) order by 1),',') END, pg_get_expr(pol.polqual, pol.polrelid), pg_get_expr(pol.polwithcheck, pol.polrelid), CASE pol.polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE' END AS cmd FROM pg_policy pol WHERE pol.polrelid = '16384' ORDER BY 1;

-- rows: none | oid:oid:NULL | stxrelid:text:NULL | nsp:text:NULL | stxname:text:NULL | columns:text:NULL | ndist_enabled:bool:NULL | deps_enabled:bool:NULL | mcv_enabled:bool:NULL | stxstattarget:int2:NULL
SELECT oid, stxrelid::regclass, stxnamespace::regnamespace::text AS nsp, stxname, pg_get_statisticsobjdef_columns(oid) AS columns, 'd' = any(stxkind) AS ndist_enabled, 'f' = any(stxkind) AS deps_enabled, 'm' = any(stxkind) AS mcv_enabled, stxstattarget FROM pg_statistic_ext WHERE stxrelid = '16384' ORDER BY nsp, stxname;

-- rows: none | pubname:text:NULL | ?column?:text:NULL | ?column?:text:NULL
SELECT pubname , NULL , NULL FROM pg_publication p JOIN pg_publication_namespace pn ON p.oid = pn.pnpubid JOIN pg_class pc ON pc.relnamespace = pn.pnnspid WHERE pc.oid ='16384' and pg_relation_is_publishable('16384') UNION SELECT pubname , pg_get_expr(pr.prqual, c.oid) , (CASE WHEN pr.prattrs IS NOT NULL THEN (SELECT string_agg(attname, ', ') FROM generate_series(0, array_upper(pr.prattrs::int2[], 1)) s, pg_attribute WHERE attrelid = pr.prrelid AND attnum = prattrs[s]) ELSE NULL END) FROM pg_publication p JOIN pg_publication_rel pr ON p.oid = pr.prpubid JOIN pg_class c ON c.oid = pr.prrelid WHERE pr.prrelid = '16384' UNION SELECT pubname , NULL , NULL FROM pg_publication p WHERE p.puballtables AND pg_relation_is_publishable('16384') ORDER BY 1;

-- rows: none | oid:text:NULL
SELECT c.oid::regclass FROM pg_class c, pg_inherits i WHERE c.oid = i.inhparent AND i.inhrelid = '16384' AND c.relkind != 'p' AND c.relkind != 'I' ORDER BY inhseqno;

-- rows: none | oid:text:NULL | relkind:text:NULL | inhdetachpending:bool:NULL | pg_get_expr:text:NULL
SELECT c.oid::regclass, c.relkind, inhdetachpending, pg_get_expr(c.relpartbound, c.oid) FROM pg_class c, pg_inherits i WHERE c.oid = i.inhrelid AND i.inhparent = '16384' ORDER BY pg_get_expr(c.relpartbound, c.oid) = 'DEFAULT', c.oid::regclass::text;

-- rows: server | Name:text:$nspname | Owner:text:ration
SELECT n.nspname AS "Name", pg_get_userbyid(n.nspowner) AS "Owner" FROM pg_namespace n WHERE n.nspname !~ '^pg_' AND n.nspname <> 'information_schema' ORDER BY 1;

-- rows: tables | oid:oid:$oid | nspname:text:$nspname | relname:text:$relname
SELECT c.oid, n.nspname, c.relname FROM pg_class c LEFT JOIN pg_namespace n ON n.oid = c.relnamespace WHERE c.relname OPERATOR(~) '^(visits)$' COLLATE default AND n.nspname OPERATOR(~) '^(public)$' COLLATE default ORDER BY 2, 3;

-- rows: server | current_database:text:ration
select current_database();

-- rows: server | current_user:text:$user
select current_user;

-- rows: server | current_schema:text:$nspname
select current_schema;

-- rows: server | version:text:$version
select version();

-- rows: server | current_schema:text:$nspname
select current_schema();

-- rows: hstore | name:text:NULL | oid:oid:NULL | array_oid:oid:NULL | regtype:text:NULL | delimiter:text:NULL
SELECT typname AS name, oid, typarray AS array_oid, oid::regtype::text AS regtype, typdelim AS delimiter FROM pg_type t WHERE t.oid = to_regtype('hstore') ORDER BY t.oid;

-- rows: tables | relname:text:$relname
SELECT pg_class.relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relname = 'visits' AND pg_class.relkind = ANY (ARRAY['r', 'p', 'f', 'v', 'm']) AND pg_table_is_visible(pg_class.oid) AND pg_namespace.nspname != 'pg_catalog';

-- rows: tables | relname:text:$relname
SELECT pg_class.relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relkind = ANY (ARRAY['r', 'p']) AND pg_class.relpersistence != 't' AND pg_table_is_visible(pg_class.oid) AND pg_namespace.nspname != 'pg_catalog';

-- rows: server | nspname:text:$nspname
SELECT pg_namespace.nspname FROM pg_namespace WHERE (pg_namespace.nspname NOT LIKE 'pg/_' || '%' ESCAPE '/') ORDER BY pg_namespace.nspname;

-- rows: columns | name:text:$attname | format_type:text:$type | default:text:NULL | not_null:bool:f | table_name:text:$relname | comment:text:NULL | generated:text: | identity_options:text:NULL | collation:text:NULL
SELECT pg_attribute.attname AS name, format_type(pg_attribute.atttypid, pg_attribute.atttypmod) AS format_type, (SELECT pg_get_expr(pg_attrdef.adbin, pg_attrdef.adrelid) AS pg_get_expr_1 FROM pg_attrdef WHERE pg_attrdef.adrelid = pg_attribute.attrelid AND pg_attrdef.adnum = pg_attribute.attnum AND pg_attribute.atthasdef) AS "default", pg_attribute.attnotnull AS not_null, pg_class.relname AS table_name, pg_description.description AS comment, pg_attribute.attgenerated AS generated, (SELECT json_build_object('always', pg_attribute.attidentity = 'a', 'start', pg_sequence.seqstart, 'increment', pg_sequence.seqincrement, 'minvalue', pg_sequence.seqmin, 'maxvalue', pg_sequence.seqmax, 'cache', pg_sequence.seqcache, 'cycle', pg_sequence.seqcycle) AS json_build_object_1 FROM pg_sequence WHERE pg_attribute.attidentity != '' AND pg_sequence.seqrelid = CAST(CAST(pg_get_serial_sequence(CAST(CAST(pg_attribute.attrelid AS REGCLASS) AS TEXT), pg_attribute.attname) AS REGCLASS) AS OID)) AS identity_options, CASE WHEN (pg_attribute.attcollation != '0' AND (SELECT pg_type.typcollation FROM pg_type WHERE pg_type.oid = pg_attribute.atttypid) != pg_attribute.attcollation) THEN (SELECT pg_collation.collname FROM pg_collation WHERE pg_collation.oid = pg_attribute.attcollation) ELSE NULL END AS collation FROM pg_class LEFT OUTER JOIN pg_attribute ON pg_class.oid = pg_attribute.attrelid AND pg_attribute.attnum > '0' AND NOT pg_attribute.attisdropped LEFT OUTER JOIN pg_description ON pg_description.objoid = pg_attribute.attrelid AND pg_description.objsubid = pg_attribute.attnum JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relkind = ANY (ARRAY['r', 'p', 'f', 'v', 'm']) AND pg_table_is_visible(pg_class.oid) AND pg_namespace.nspname != 'pg_catalog' AND pg_class.relname IN ('visits') ORDER BY pg_class.relname, pg_attribute.attnum;

-- rows: none | name:text:NULL | attype:text:NULL | nullable:bool:NULL | default:text:NULL | visible:bool:NULL | schema:text:NULL | condefs:text:NULL | connames:text:NULL | collname:text:NULL
SELECT pg_type.typname AS name, format_type(pg_type.typbasetype, pg_type.typtypmod) AS attype, NOT pg_type.typnotnull AS nullable, pg_type.typdefault AS "default", pg_type_is_visible(pg_type.oid) AS visible, pg_namespace.nspname AS schema, domain_constraints.condefs, domain_constraints.connames, pg_collation.collname FROM pg_type JOIN pg_namespace ON pg_namespace.oid = pg_type.typnamespace LEFT OUTER JOIN pg_collation ON pg_type.typcollation = pg_collation.oid LEFT OUTER JOIN (SELECT pg_constraint.contypid AS contypid, array_agg(pg_get_constraintdef(pg_constraint.oid, 't')) AS condefs, array_agg(CAST(pg_constraint.conname AS TEXT)) AS connames FROM pg_constraint WHERE pg_constraint.contypid != '0' GROUP BY pg_constraint.contypid) AS domain_constraints ON pg_type.oid = domain_constraints.contypid WHERE pg_type.typtype = 'd' ORDER BY pg_namespace.nspname, pg_type.typname;

-- rows: none | name:text:NULL | visible:bool:NULL | schema:text:NULL | labels:text:NULL
SELECT pg_type.typname AS name, pg_type_is_visible(pg_type.oid) AS visible, pg_namespace.nspname AS schema, lbl_agg.labels AS labels FROM pg_type JOIN pg_namespace ON pg_namespace.oid = pg_type.typnamespace LEFT OUTER JOIN (SELECT pg_enum.enumtypid AS enumtypid, array_agg(CAST(pg_enum.enumlabel AS TEXT) ORDER BY pg_enum.enumsortorder) AS labels FROM pg_enum GROUP BY pg_enum.enumtypid) AS lbl_agg ON pg_type.oid = lbl_agg.enumtypid WHERE pg_type.typtype = 'e' ORDER BY pg_namespace.nspname, pg_type.typname;

-- rows: tables | oid:oid:$oid | relname:text:$relname
SELECT pg_class.oid, pg_class.relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relkind = ANY (ARRAY['r', 'p', 'f', 'v', 'm']) AND pg_table_is_visible(pg_class.oid) AND pg_namespace.nspname != 'pg_catalog' AND pg_class.relname IN ('visits');

-- rows: none | conrelid:oid:NULL | cols:text:NULL | conname:text:NULL | description:text:NULL | indnkeyatts:int2:NULL | indnullsnotdistinct:bool:NULL
SELECT attr.conrelid, array_agg(CAST(attr.attname AS TEXT) ORDER BY attr.ord) AS cols, attr.conname, min(attr.description) AS description, min(attr.indnkeyatts) AS indnkeyatts, bool_and(attr.indnullsnotdistinct) AS indnullsnotdistinct FROM (SELECT con.conrelid AS conrelid, con.conname AS conname, con.description AS description, con.ord AS ord, con.indnkeyatts AS indnkeyatts, con.indnullsnotdistinct AS indnullsnotdistinct, pg_attribute.attname AS attname FROM pg_attribute JOIN (SELECT pg_constraint.conrelid AS conrelid, pg_constraint.conname AS conname, unnest(pg_index.indkey) AS attnum, generate_subscripts(pg_index.indkey, '1') AS ord, pg_index.indnkeyatts AS indnkeyatts, pg_index.indnullsnotdistinct AS indnullsnotdistinct, pg_description.description AS description FROM pg_constraint JOIN pg_index ON pg_constraint.conindid = pg_index.indexrelid LEFT OUTER JOIN pg_description ON pg_description.objoid = pg_constraint.oid WHERE pg_constraint.contype = 'p' AND pg_constraint.conrelid IN ('16384')) AS con ON pg_attribute.attnum = con.attnum AND pg_attribute.attrelid = con.conrelid WHERE con.conrelid IN ('16384')) AS attr GROUP BY attr.conrelid, attr.conname ORDER BY attr.conrelid, attr.conname;

-- rows: tables | relname:text:$relname | conname:text:NULL | anon_1:text:NULL | nspname:text:NULL | description:text:NULL
SELECT pg_class.relname, pg_constraint.conname, CASE WHEN (pg_constraint.oid IS NOT NULL) THEN pg_get_constraintdef(pg_constraint.oid, 't') END AS anon_1, nsp_ref.nspname, pg_description.description FROM pg_class LEFT OUTER JOIN pg_constraint ON pg_class.oid = pg_constraint.conrelid AND pg_constraint.contype = 'f' LEFT OUTER JOIN pg_class AS cls_ref ON cls_ref.oid = pg_constraint.confrelid LEFT OUTER JOIN pg_namespace AS nsp_ref ON cls_ref.relnamespace = nsp_ref.oid LEFT OUTER JOIN pg_description ON pg_description.objoid = pg_constraint.oid JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relkind = ANY (ARRAY['r', 'p', 'f', 'v', 'm']) AND pg_table_is_visible(pg_class.oid) AND pg_namespace.nspname != 'pg_catalog' AND pg_class.relname IN ('visits') ORDER BY pg_class.relname, pg_constraint.conname;

-- rows: none | indrelid:oid:NULL | relname:text:NULL | indisunique:bool:NULL | has_constraint:bool:NULL | indoption:text:NULL | reloptions:text:NULL | amname:text:NULL | filter_definition:text:NULL | indnkeyatts:int2:NULL | indnullsnotdistinct:bool:NULL | elements:text:NULL | elements_is_expr:text:NULL | elements_opclass:text:NULL | elements_opdefault:text:NULL
SELECT pg_index.indrelid, pg_class.relname, pg_index.indisunique, pg_constraint.conrelid IS NOT NULL AS has_constraint, pg_index.indoption, pg_class.reloptions, pg_am.amname, CASE WHEN (pg_index.indpred IS NOT NULL) THEN pg_get_expr(pg_index.indpred, pg_index.indrelid) END AS filter_definition, pg_index.indnkeyatts, pg_index.indnullsnotdistinct, idx_cols.elements, idx_cols.elements_is_expr, idx_cols.elements_opclass, idx_cols.elements_opdefault FROM pg_index JOIN pg_class ON pg_index.indexrelid = pg_class.oid JOIN pg_am ON pg_class.relam = pg_am.oid LEFT OUTER JOIN (SELECT idx_attr.indexrelid AS indexrelid, min(idx_attr.indrelid) AS min_1, array_agg(idx_attr.element ORDER BY idx_attr.ord) AS elements, array_agg(idx_attr.is_expr ORDER BY idx_attr.ord) AS elements_is_expr, array_agg(idx_attr.opcname ORDER BY idx_attr.ord) AS elements_opclass, array_agg(idx_attr.opcdefault ORDER BY idx_attr.ord) AS elements_opdefault FROM (SELECT idx.indexrelid AS indexrelid, idx.indrelid AS indrelid, idx.ord AS ord, CASE WHEN (idx.attnum = '0') THEN pg_get_indexdef(idx.indexrelid, idx.ord + '1', 't') ELSE CAST(pg_attribute.attname AS TEXT) END AS element, idx.attnum = '0' AS is_expr, pg_opclass.opcname AS opcname, pg_opclass.opcdefault AS opcdefault FROM (SELECT pg_index.indexrelid AS indexrelid, pg_index.indrelid AS indrelid, unnest(pg_index.indkey) AS attnum, unnest(pg_index.indclass) AS att_opclass, generate_subscripts(pg_index.indkey, '1') AS ord FROM pg_index WHERE NOT pg_index.indisprimary AND pg_index.indrelid IN ('16384')) AS idx LEFT OUTER JOIN pg_attribute ON pg_attribute.attnum = idx.attnum AND pg_attribute.attrelid = idx.indrelid LEFT OUTER JOIN pg_opclass ON pg_opclass.oid = idx.att_opclass WHERE idx.indrelid IN ('16384')) AS idx_attr GROUP BY idx_attr.indexrelid) AS idx_cols ON pg_index.indexrelid = idx_cols.indexrelid LEFT OUTER JOIN pg_constraint ON pg_index.indrelid = pg_constraint.conrelid AND pg_index.indexrelid = pg_constraint.conindid AND pg_constraint.contype = ANY (ARRAY['p', 'u', 'x']) WHERE pg_index.indrelid IN ('16384') AND NOT pg_index.indisprimary ORDER BY pg_index.indrelid, pg_class.relname;

-- rows: tables | relname:text:$relname | description:text:NULL
SELECT pg_class.relname, pg_description.description FROM pg_class LEFT OUTER JOIN pg_description ON pg_class.oid = pg_description.objoid AND pg_description.objsubid = '0' AND pg_description.classoid = CAST('pg_class' AS REGCLASS) JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relkind = ANY (ARRAY['r', 'p', 'f', 'v', 'm']) AND pg_table_is_visible(pg_class.oid) AND pg_namespace.nspname != 'pg_catalog' AND pg_class.relname IN ('visits');

-- rows: tables | relname:text:$relname | conname:text:NULL | anon_1:text:NULL | description:text:NULL
SELECT pg_class.relname, pg_constraint.conname, CASE WHEN (pg_constraint.oid IS NOT NULL) THEN pg_get_constraintdef(pg_constraint.oid, 't') END AS anon_1, pg_description.description FROM pg_class LEFT OUTER JOIN pg_constraint ON pg_class.oid = pg_constraint.conrelid AND pg_constraint.contype = 'c' LEFT OUTER JOIN pg_description ON pg_description.objoid = pg_constraint.oid JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relkind = ANY (ARRAY['r', 'p', 'f', 'v', 'm']) AND pg_table_is_visible(pg_class.oid) AND pg_namespace.nspname != 'pg_catalog' AND pg_class.relname IN ('visits') ORDER BY pg_class.relname, pg_constraint.conname;

-- rows: hstore | oid:oid:NULL | typarray:oid:NULL
SELECT t.oid, typarray FROM pg_type t JOIN pg_namespace ns ON typnamespace = ns.oid WHERE typname = 'hstore';

-- rows: tables | relname:text:$relname
SELECT pg_class.relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relkind = ANY (ARRAY['r', 'p']) AND pg_class.relpersistence != 't' AND pg_namespace.nspname = 'public';

-- rows: tables | relname:text:$relname
SELECT pg_class.relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relname = 'visits' AND pg_class.relkind = ANY (ARRAY['r', 'p', 'f', 'v', 'm']) AND pg_namespace.nspname = 'public';

-- rows: columns | name:text:$attname | format_type:text:$type | default:text:NULL | not_null:bool:f | table_name:text:$relname | comment:text:NULL | generated:text: | identity_options:text:NULL | collation:text:NULL
SELECT pg_attribute.attname AS name, format_type(pg_attribute.atttypid, pg_attribute.atttypmod) AS format_type, (SELECT pg_get_expr(pg_attrdef.adbin, pg_attrdef.adrelid) AS pg_get_expr_1 FROM pg_attrdef WHERE pg_attrdef.adrelid = pg_attribute.attrelid AND pg_attrdef.adnum = pg_attribute.attnum AND pg_attribute.atthasdef) AS "default", pg_attribute.attnotnull AS not_null, pg_class.relname AS table_name, pg_description.description AS comment, pg_attribute.attgenerated AS generated, (SELECT json_build_object('always', pg_attribute.attidentity = 'a', 'start', pg_sequence.seqstart, 'increment', pg_sequence.seqincrement, 'minvalue', pg_sequence.seqmin, 'maxvalue', pg_sequence.seqmax, 'cache', pg_sequence.seqcache, 'cycle', pg_sequence.seqcycle) AS json_build_object_1 FROM pg_sequence WHERE pg_attribute.attidentity != '' AND pg_sequence.seqrelid = CAST(CAST(pg_get_serial_sequence(CAST(CAST(pg_attribute.attrelid AS REGCLASS) AS TEXT), pg_attribute.attname) AS REGCLASS) AS OID)) AS identity_options, CASE WHEN (pg_attribute.attcollation != '0' AND (SELECT pg_type.typcollation FROM pg_type WHERE pg_type.oid = pg_attribute.atttypid) != pg_attribute.attcollation) THEN (SELECT pg_collation.collname FROM pg_collation WHERE pg_collation.oid = pg_attribute.attcollation) ELSE NULL END AS collation FROM pg_class LEFT OUTER JOIN pg_attribute ON pg_class.oid = pg_attribute.attrelid AND pg_attribute.attnum > '0' AND NOT pg_attribute.attisdropped LEFT OUTER JOIN pg_description ON pg_description.objoid = pg_attribute.attrelid AND pg_description.objsubid = pg_attribute.attnum JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relkind = ANY (ARRAY['r', 'p', 'f', 'v', 'm']) AND pg_namespace.nspname = 'public' AND pg_class.relname IN ('visits') ORDER BY pg_class.relname, pg_attribute.attnum;

-- rows: tables | oid:oid:$oid | relname:text:$relname
SELECT pg_class.oid, pg_class.relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relkind = ANY (ARRAY['r', 'p', 'f', 'v', 'm']) AND pg_namespace.nspname = 'public' AND pg_class.relname IN ('visits');

-- rows: tables | relname:text:$relname | conname:text:NULL | anon_1:text:NULL | nspname:text:NULL | description:text:NULL
SELECT pg_class.relname, pg_constraint.conname, CASE WHEN (pg_constraint.oid IS NOT NULL) THEN pg_get_constraintdef(pg_constraint.oid, 't') END AS anon_1, nsp_ref.nspname, pg_description.description FROM pg_class LEFT OUTER JOIN pg_constraint ON pg_class.oid = pg_constraint.conrelid AND pg_constraint.contype = 'f' LEFT OUTER JOIN pg_class AS cls_ref ON cls_ref.oid = pg_constraint.confrelid LEFT OUTER JOIN pg_namespace AS nsp_ref ON cls_ref.relnamespace = nsp_ref.oid LEFT OUTER JOIN pg_description ON pg_description.objoid = pg_constraint.oid JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relkind = ANY (ARRAY['r', 'p', 'f', 'v', 'm']) AND pg_namespace.nspname = 'public' AND pg_class.relname IN ('visits') ORDER BY pg_class.relname, pg_constraint.conname;

-- rows: tables | relname:text:$relname | description:text:NULL
SELECT pg_class.relname, pg_description.description FROM pg_class LEFT OUTER JOIN pg_description ON pg_class.oid = pg_description.objoid AND pg_description.objsubid = '0' AND pg_description.classoid = CAST('pg_class' AS REGCLASS) JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relkind = ANY (ARRAY['r', 'p', 'f', 'v', 'm']) AND pg_namespace.nspname = 'public' AND pg_class.relname IN ('visits');

-- rows: tables | relname:text:$relname | conname:text:NULL | anon_1:text:NULL | description:text:NULL
SELECT pg_class.relname, pg_constraint.conname, CASE WHEN (pg_constraint.oid IS NOT NULL) THEN pg_get_constraintdef(pg_constraint.oid, 't') END AS anon_1, pg_description.description FROM pg_class LEFT OUTER JOIN pg_constraint ON pg_class.oid = pg_constraint.conrelid AND pg_constraint.contype = 'c' LEFT OUTER JOIN pg_description ON pg_description.objoid = pg_constraint.oid JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relkind = ANY (ARRAY['r', 'p', 'f', 'v', 'm']) AND pg_namespace.nspname = 'public' AND pg_class.relname IN ('visits') ORDER BY pg_class.relname, pg_constraint.conname;

-- rows: tables | relname:text:$relname
SELECT pg_class.relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = pg_class.relnamespace WHERE pg_class.relkind = ANY (ARRAY['r', 'p']) AND pg_class.relpersistence = 't' AND pg_table_is_visible(pg_class.oid) AND pg_namespace.nspname != 'pg_catalog';

-- rows: tables | tablename:text:$relname
select tablename from pg_tables where schemaname !='information_schema' and schemaname !='pg_catalog';

-- rows: tables | tablename:text:$relname
select tablename from pg_tables where schemaname !='information_schema' and schemaname !='pg_catalog' and schemaname='public' and tablename='visits';

-- rows: columns | attname:text:$attname
select a.attname from pg_attribute a, pg_class c, pg_tables t, pg_namespace nsp where a.attrelid = c.oid and c.relname = tablename and c.relnamespace = nsp.oid and a.attnum > 0 and nspname = current_schema() and schemaname = nspname and tablename = 'visits';
