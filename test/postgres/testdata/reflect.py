"""Prints what SQLAlchemy's inspector says of a database. The PG variables name the server and the user."""

import sqlalchemy

inspector = sqlalchemy.inspect(sqlalchemy.create_engine("postgresql+psycopg2://"))
print("public" in inspector.get_schema_names(), inspector.default_schema_name, inspector.has_table("labs"))
print(inspector.get_materialized_view_names(), inspector.get_sequence_names(), inspector.get_enums())
for schema in (None, "public"):
    for table in sorted(inspector.get_table_names(schema)) + inspector.get_view_names(schema):
        print(table, inspector.get_columns(table, schema))
        print(inspector.get_pk_constraint(table, schema), inspector.get_foreign_keys(table, schema))
        print(inspector.get_indexes(table, schema), inspector.get_unique_constraints(table, schema))
        print(inspector.get_check_constraints(table, schema), inspector.get_table_comment(table, schema))
