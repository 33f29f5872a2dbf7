from __future__ import annotations

import math
from decimal import Decimal

from ration import Job


def test_nulls_unbounded_ends_and_part_periods() -> None:
    job = Job.of(
        b"""{"id": "a", "state": "answered", "charged": 999999.000000000001, "partial": [1],
        "columns": ["code", "ratio"], "rows": [["007", 1.5], [null, null]],
        "intervals": [[null, [1, null]], [null, [null, 2]]]}"""
    )
    frame = job.frame()
    assert job.charged == Decimal("999999.000000000001")
    assert frame["code"][0] == "007"
    assert math.isnan(frame["ratio"][1])
    assert list(frame["ratio_low"]) == [1, -math.inf]
    assert list(frame["ratio_high"]) == [math.inf, 2]
    assert list(frame["partial_period"]) == [False, True]


def test_columns_of_one_name_and_no_rows() -> None:
    twice = Job.of(
        b'{"state": "answered", "columns": ["n", "n"], "rows": [[1, 5]], "intervals": [[[0, 2], [4, 6]]]}'
    )
    assert twice.frame().to_numpy().tolist() == [[1, 0, 2, 5, 4, 6]]
    empty = Job.of(b'{"state": "answered", "columns": ["sex", "n"], "rows": [], "intervals": []}')
    assert empty.frame().shape == (0, 2)
