from __future__ import annotations

import math
from datetime import date
from decimal import Decimal

from ration import Job, Quote, WideCharge
from ration.client import _encode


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


def test_an_answer_without_rows_keeps_its_intervals_columns() -> None:
    job = Job.of(b'{"state": "answered", "columns": ["sex", "n"], "rows": [], "intervals": [], "noisy": [1]}')
    assert list(job.frame().columns) == ["sex", "n", "n_low", "n_high"]


def test_a_quote_keeps_the_errors_of_columns_with_one_name() -> None:
    errors = [{"column": name, "error": error} for error, name in enumerate(["sum", "sum", "sum.1", "sum"])]
    days = {"from": "2026-12-01", "to": "2026-12-01"}
    quote = Quote.of({"cost": 1, "errors": errors, "runs_now": True, "wait_seconds": 0} | days)
    assert quote.errors == {"sum": 0, "sum.2": 1, "sum.1": 2, "sum.3": 3}


def test_rows_that_may_be_empty_are_marked() -> None:
    job = Job.of(
        b"""{"state": "answered", "columns": ["code"], "rows": [["a"], ["b"], ["c"], ["d"]],
        "intervals": [[null], [null], [null], [null]],
        "notes": ["Rows that may be empty, counted from 1: 1, 3-4."]}"""
    )
    assert list(job.frame()["may_be_empty"]) == [True, False, True, True]


def test_a_quote_has_its_wide_charge_and_a_request_can_decline_it() -> None:
    wide = {"from": "2025-12-02", "to": "2027-11-30", "cost": 2}
    price = {"cost": 3, "cap": 9, "share": 9, "part_of_cap": 0.3, "part_of_share": 0.3, "wide": wide}
    days = {"from": "2026-12-01", "to": "2026-12-01", "errors": [], "runs_now": False, "wait_seconds": None}
    quote = Quote.of({"cost": 3, "daily_cost": 8, "price": price, "offer": {"daily": 7}} | days)
    assert quote.price is not None
    assert quote.price.wide == WideCharge(date(2025, 12, 2), date(2027, 11, 30), Decimal(2))
    assert quote.offer is not None
    assert (quote.daily_cost, quote.offer.daily) == (8, 7)
    assert _encode("q", {"daily": True}) == b'{"sql":"q","daily":true}'
    assert _encode("q", {"daily": False}) == b'{"sql":"q"}'  # which an earlier release takes too
