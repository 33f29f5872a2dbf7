package pgcatalog

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/syntax"
)

// fillers make the rows of each table that has any. Nothing here has triggers, sequences, policies or the like.
// No row depends on a load: a table's size is unknown, as in PostgreSQL before ANALYZE.
var fillers = map[string]struct {
	need Need
	fill func(*database, add)
}{
	"pg_namespace": {Names, func(d *database, add add) {
		for name, oid := range inOrder(d.namespaces) {
			add(cells{"oid": oid, "nspname": name, "nspowner": ownerOID})
		}
	}},
	"pg_class":      {Names, ofEach(isAny, classRows)},
	"pg_attribute":  {Columns, ofEach(isAny, attributeRows)},
	"pg_index":      {Names, ofEach(hasKey, indexRow)},
	"pg_constraint": {Names, ofEach(hasKey, constraintRow)},
	"pg_type":       {NoRelations, typeRows},
	"pg_tables": {Names, ofEach(isTable, func(_ *database, o *object, add add) {
		add(cells{"schemaname": o.Namespace, "tablename": o.Name, "tableowner": owner, "hasindexes": hasKey(o), "hasrules": false, "hastriggers": false, "rowsecurity": false})
	})},
	"pg_views": {Names, ofEach((*object).isView, func(d *database, o *object, add add) {
		add(cells{"schemaname": o.Namespace, "viewname": o.Name, "viewowner": d.User, "definition": o.Definition + ";"})
	})},
	"pg_indexes": {Names, ofEach(hasKey, func(_ *database, o *object, add add) {
		add(cells{"schemaname": o.Namespace, "tablename": o.Name, "indexname": o.keyName(), "indexdef": o.indexDefinition(o.fullName())})
	})},
	"pg_database": {NoRelations, fixed(cells{
		"oid": databaseOID, "datname": syntax.Database, "datdba": ownerOID, "encoding": utf8, "datlocprovider": "c", "datallowconn": true,
		"datconnlimit": -1, "dattablespace": tablespaceOID, "datcollate": "C", "datctype": "C",
	})},
	"pg_tablespace": {NoRelations, fixed(cells{"oid": tablespaceOID, "spcname": "pg_default", "spcowner": ownerOID})},
	"pg_am":         {NoRelations, fixed(cells{"oid": heapOID, "amname": "heap", "amtype": "t"}, cells{"oid": btreeOID, "amname": "btree", "amtype": "i"})},
	"pg_collation": {NoRelations, fixed(cells{
		"oid": collationOID, "collname": "default", "collnamespace": catalogOID, "collowner": ownerOID, "collprovider": "d", "collisdeterministic": true, "collencoding": -1,
	})},
	"pg_proc": {NoRelations, func(_ *database, add add) { // by which drivers tell arrays from other types
		for name, oid := range inOrder(procedures) {
			add(cells{"oid": oid, "proname": name, "pronamespace": catalogOID, "proowner": ownerOID, "prokind": "f"})
		}
	}},
	"pg_roles": {NoRelations, func(d *database, add add) {
		for name, oid := range inOrder(d.roles()) {
			add(cells{
				"oid": oid, "rolname": name, "rolcanlogin": name == d.User, "rolinherit": true, "rolconnlimit": -1,
				"rolsuper": false, "rolcreaterole": false, "rolcreatedb": false, "rolreplication": false, "rolbypassrls": false,
			})
		}
	}},
	"pg_user": {NoRelations, func(d *database, add add) {
		add(cells{"usename": d.User, "usesysid": d.roles()[d.User], "usecreatedb": false, "usesuper": false, "userepl": false, "usebypassrls": false})
	}},
	"pg_settings": {NoRelations, func(d *database, add add) {
		for name, value := range inOrder(d.Settings()) {
			add(cells{"name": name, "setting": value, "context": "user", "vartype": "string", "source": "session", "pending_restart": false})
		}
	}},
	"pg_get_keywords()": {NoRelations, func(_ *database, add add) {
		for _, word := range syntax.ReservedWords() {
			add(cells{"word": word, "catcode": "R", "barelabel": false, "catdesc": "reserved"})
		}
	}},

	"information_schema.schemata": {Names, func(d *database, add add) {
		for name := range inOrder(d.namespaces) {
			add(cells{"catalog_name": syntax.Database, "schema_name": name, "schema_owner": owner})
		}
	}},
	"information_schema.tables": {Names, ofEach(isAny, func(_ *database, o *object, add add) {
		add(o.asTable(), cells{"table_type": choose(o.isView(), "VIEW", "BASE TABLE"), "is_insertable_into": "NO", "is_typed": "NO"})
	})},
	"information_schema.views": {Names, ofEach((*object).isView, func(_ *database, o *object, add add) {
		add(o.asTable(), cells{"view_definition": o.Definition + ";", "check_option": "NONE", "is_updatable": "NO", "is_insertable_into": "NO"})
	})},
	"information_schema.columns": {Columns, ofEach(isAny, columnRows)},
	"information_schema.table_constraints": {Names, ofEach(hasKey, func(_ *database, o *object, add add) {
		add(o.asTable(), o.asConstraint(), cells{"constraint_type": "PRIMARY KEY", "is_deferrable": "NO", "initially_deferred": "NO", "enforced": "YES"})
	})},
	"information_schema.key_column_usage": {Names, ofEach(hasKey, func(_ *database, o *object, add add) {
		for i, name := range o.Key {
			add(o.asTable(), o.asConstraint(), cells{"column_name": name, "ordinal_position": i + 1})
		}
	})},
	"information_schema.constraint_column_usage": {Names, ofEach(hasKey, func(_ *database, o *object, add add) {
		for _, name := range o.Key {
			add(o.asTable(), o.asConstraint(), cells{"column_name": name})
		}
	})},
	"information_schema.table_privileges":  {Names, ofEach(isAny, grantRow)},
	"information_schema.role_table_grants": {Names, ofEach(isAny, grantRow)},
	"information_schema.character_sets":    {NoRelations, fixed(cells{"character_set_name": "UTF8", "character_repertoire": "UCS", "form_of_use": "UTF8"})},
}

func inOrder[V any](byName map[string]V) func(yield func(string, V) bool) {
	return func(yield func(string, V) bool) {
		for _, name := range slices.Sorted(maps.Keys(byName)) {
			if !yield(name, byName[name]) {
				return
			}
		}
	}
}

func choose[V any](first bool, a, b V) V {
	if first {
		return a
	}
	return b
}

func fixed(rows ...cells) func(*database, add) {
	return func(_ *database, add add) {
		for _, row := range rows {
			add(row)
		}
	}
}

func isAny(*object) bool     { return true }
func isTable(o *object) bool { return !o.isView() }
func hasKey(o *object) bool  { return o.Key != nil }

func ofEach(hasRows func(*object) bool, rows func(*database, *object, add)) func(*database, add) {
	return func(d *database, add add) {
		for _, o := range d.objects {
			if hasRows(o) {
				rows(d, o, add)
			}
		}
	}
}

func classRows(d *database, o *object, add add) {
	class := cells{
		"oid": o.oid, "relname": o.Name, "relnamespace": d.namespaces[o.Namespace], "relowner": d.roles()[d.ownerOf(o)], "relnatts": len(o.Columns),
		"relkind": "r", "relam": heapOID, "relpersistence": "p", "relreplident": "d", "reltuples": -1, "relispopulated": true, "relhasindex": hasKey(o),
	}
	if o.isView() {
		add(class, cells{"relkind": "v", "relam": 0, "relreplident": "n"})
	} else if add(class); hasKey(o) {
		add(class, cells{"oid": o.index(), "relname": o.keyName(), "relkind": "i", "relam": btreeOID, "relreplident": "n", "relnatts": len(o.Key), "relhasindex": false})
	}
}

func collationOf(kind uint32) int { return choose(types()[kind].category == "S", collationOID, 0) }

func attributeRows(_ *database, o *object, add add) {
	attribute := func(relation uint32, position int, c Column) cells {
		storage := choose(c.Type == pgtype.NumericOID, "m", choose(types()[c.Type].length < 0, "x", "p"))
		return cells{
			"attrelid": relation, "attnum": position, "attname": c.Name, "atttypid": c.Type, "attlen": types()[c.Type].length, "atttypmod": -1,
			"attbyval": storage == "p", "attalign": "i", "attstorage": storage, "attnotnull": c.NotNull, "attislocal": true, "attcollation": collationOf(c.Type),
		}
	}
	for i, c := range o.Columns {
		add(attribute(o.oid, i+1, c))
	}
	for i, name := range o.Key {
		add(attribute(o.index(), i+1, o.Columns[o.position(name)-1]), cells{"attnotnull": false})
	}
}

// keyPositions lists those of the key's columns in their table.
func (o *object) keyPositions(separator string) string {
	var positions []string
	for _, name := range o.Key {
		positions = append(positions, strconv.Itoa(o.position(name)))
	}
	return strings.Join(positions, separator)
}

func indexRow(_ *database, o *object, add add) {
	zeros := strings.Repeat(" 0", len(o.Key))[1:]
	add(cells{
		"indexrelid": o.index(), "indrelid": o.oid, "indnatts": len(o.Key), "indnkeyatts": len(o.Key), "indkey": o.keyPositions(" "), "indoption": zeros,
		"indcollation": zeros, "indclass": zeros, "indisunique": true, "indisprimary": true, "indimmediate": true, "indisvalid": true, "indisready": true, "indislive": true,
	})
}

func constraintRow(d *database, o *object, add add) {
	add(cells{
		"oid": o.constraint(), "conname": o.keyName(), "connamespace": d.namespaces[o.Namespace], "contype": "p", "conrelid": o.oid, "conindid": o.index(),
		"conkey": "{" + o.keyPositions(",") + "}", "conenforced": true, "convalidated": true, "conislocal": true, "connoinherit": true,
		"confupdtype": " ", "confdeltype": " ", "confmatchtype": " ",
	})
}

func typeRows(_ *database, add add) {
	for _, oid := range slices.Sorted(maps.Keys(types())) {
		t := types()[oid]
		isArray := t.element != 0 && !isVector(oid)
		add(cells{
			"oid": oid, "typname": t.name, "typnamespace": catalogOID, "typowner": ownerOID, "typlen": t.length, "typcategory": t.category,
			"typtype": choose(t.category == "P" || t.category == "X" || t.element == pgtype.RecordOID, "p", "b"), "typisdefined": true, "typdelim": ",",
			"typelem": t.element, "typarray": t.array, "typtypmod": -1, "typcollation": collationOf(oid),
			"typinput": choose(isArray, arrayInOID, 0), "typreceive": choose(isArray, arrayReceiveOID, 0),
		})
	}
}

func (o *object) asTable() cells {
	return cells{"table_catalog": syntax.Database, "table_schema": o.Namespace, "table_name": o.Name}
}

func (o *object) asConstraint() cells {
	return cells{"constraint_catalog": syntax.Database, "constraint_schema": o.Namespace, "constraint_name": o.keyName()}
}

var sizesOfTypes = map[uint32]cells{
	pgtype.TextOID:    {"character_octet_length": 1 << 30},
	pgtype.DateOID:    {"datetime_precision": 0},
	pgtype.Int4OID:    {"numeric_precision": 32, "numeric_precision_radix": 2, "numeric_scale": 0},
	pgtype.Int8OID:    {"numeric_precision": 64, "numeric_precision_radix": 2, "numeric_scale": 0},
	pgtype.Float8OID:  {"numeric_precision": 53, "numeric_precision_radix": 2},
	pgtype.NumericOID: {"numeric_precision_radix": 10},
}

func columnRows(_ *database, o *object, add add) {
	for i, c := range o.Columns {
		add(o.asTable(), sizesOfTypes[c.Type], cells{
			"column_name": c.Name, "ordinal_position": i + 1, "dtd_identifier": strconv.Itoa(i + 1), "is_nullable": choose(c.NotNull, "NO", "YES"),
			"data_type": types()[c.Type].written, "udt_catalog": syntax.Database, "udt_schema": CatalogSchema, "udt_name": types()[c.Type].name,
			"is_self_referencing": "NO", "is_identity": "NO", "identity_cycle": "NO", "is_generated": "NEVER", "is_updatable": "NO",
		})
	}
}

func grantRow(d *database, o *object, add add) {
	add(o.asTable(), cells{"grantor": d.ownerOf(o), "grantee": d.User, "privilege_type": "SELECT", "is_grantable": "NO", "with_hierarchy": "YES"})
}
