"""Reads visits with pandas and SQLAlchemy. The PG variables name the node and the analyst."""

import datetime
import importlib.util

import pandas
import sqlalchemy

FIRST, LAST = datetime.date(2024, 1, 1), datetime.date(2024, 1, 7)

for driver in filter(importlib.util.find_spec, ("psycopg", "psycopg2")):
    engine = sqlalchemy.create_engine(
        f"postgresql+{driver}://",
        connect_args={"options": "-c ration.rho=0.5 -c ration.intervals=on"},
        pool_pre_ping=True,
    )
    sql = sqlalchemy.text(
        "SELECT sex, COUNT(*) AS n, AVG(cost) AS cost FROM visits WHERE visit_date BETWEEN :first AND :last "
        "AND sex = ANY(:sexes) AND age >= :age AND cost > :cost GROUP BY sex"
    )
    frame = pandas.read_sql(
        sql, engine, params={"first": FIRST, "last": LAST, "sexes": ["F", "M"], "age": 18, "cost": 0.5}
    )
    assert list(frame.columns) == ["sex", "n", "n_low", "n_high", "cost", "cost_low", "cost_high"], frame
    assert list(frame.sex[frame.n > 100]) == ["F", "M"], frame
    assert (frame.n.dtype, frame.cost.dtype) == ("int64", "float64"), frame.dtypes
    assert ((frame.n_low <= frame.n) & (frame.n <= frame.n_high)).all(), frame

    inspector = sqlalchemy.inspect(engine)
    assert inspector.get_table_names() == ["visits"]
    assert inspector.get_schema_names() == ["public"]
    assert inspector.get_view_names() == []
    assert not inspector.has_table("labs")
    for schema in (None, "public"):
        visits = sqlalchemy.Table("visits", sqlalchemy.MetaData(), schema=schema, autoload_with=engine).c
        assert [str(column.type) for column in (visits.visit_date, visits.age, visits.sex)] == [
            "DATE",
            "INTEGER",
            "TEXT",
        ]
        built = sqlalchemy.select(visits.sex, sqlalchemy.func.count()).where(
            visits.visit_date.between(FIRST, LAST), visits.age.in_([30, 31])
        )
        assert len(pandas.read_sql(built.group_by(visits.sex).limit(2), engine)) == 2
