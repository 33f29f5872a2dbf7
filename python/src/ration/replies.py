"""The server's replies, as typed values and frames."""

from __future__ import annotations

import itertools
import json
import math
from dataclasses import dataclass, field
from datetime import date
from decimal import Decimal
from typing import Any, Literal

import numpy as np
import pandas as pd

from ration.errors import NotAnsweredError


def parse(body: bytes) -> dict[str, Any]:
    """Reads a reply without losing a digit of any amount of budget."""
    reply: dict[str, Any] = json.loads(body, parse_float=Decimal)
    return reply


def _date(text: str | None) -> date | None:
    return None if text is None else date.fromisoformat(text)


def _float(number: Decimal | int | None) -> float | None:
    return None if number is None else float(number)


@dataclass(frozen=True)
class Reason:
    """Why a job waits or was not answered."""

    code: str
    message: str
    position: int | None = None
    """The place of a fault in the SQL, counted in characters from 1."""
    wait_seconds: float | None = None

    @staticmethod
    def of(reply: dict[str, Any]) -> Reason | None:
        if (reason := reply.get("reason")) is None:
            return None
        return Reason(
            reason["code"], reason["message"], reason.get("position"), _float(reason.get("wait_seconds"))
        )


@dataclass(frozen=True)
class Offer:
    """What would run now: at most rho over the same days, or the same cost from start to end.

    A request in error or epsilon is also offered one of those, which costs no more than rho.
    """

    rho: Decimal | None
    start: date | None
    end: date | None
    error: Decimal | None = None
    epsilon: Decimal | None = None
    free: dict[str, Decimal] | None = None
    """The accuracy at which shared tables answer the job free, such as {"error": 130}."""
    daily: Decimal | None = None
    """For a job with a wide charge: its cost with daily=True, if it would then run now."""

    @staticmethod
    def of(reply: dict[str, Any]) -> Offer | None:
        if (offer := reply.get("offer")) is None:
            return None
        rho, error, epsilon, daily = (
            Decimal(offer[unit]) if unit in offer else None for unit in ["rho", "error", "epsilon", "daily"]
        )
        free = {unit: Decimal(amount) for unit, amount in offer.get("free", {}).items() if unit != "errors"}
        start, end = _date(offer.get("from")), _date(offer.get("to"))
        return Offer(rho, start, end, error, epsilon, free or None, daily)


@dataclass(frozen=True)
class Slice:
    """The values of one column on which a job is charged, and the part of its cost that is on them only."""

    column: str
    values: str
    cost: Decimal


@dataclass(frozen=True)
class WideCharge:
    """The part of a job's cost that every day from start to end pays, whether or not the job reads it."""

    start: date
    end: date
    cost: Decimal

    @staticmethod
    def of(wide: dict[str, Any]) -> WideCharge:
        return WideCharge(
            date.fromisoformat(wide["from"]), date.fromisoformat(wide["to"]), Decimal(wide["cost"])
        )


@dataclass(frozen=True)
class Price:
    """A job's cost on each day, as a fraction of a day's cap and of your equal share of that."""

    cost: Decimal
    cap: Decimal
    share: Decimal
    part_of_cap: float
    part_of_share: float
    slice: Slice | None
    """None if the whole cost is charged on all rows."""
    wide: WideCharge | None = None
    """None if only the days that are read pay."""
    project: str | None = None
    """The project that pays. The share is then its whole reserve."""

    @staticmethod
    def of(price: dict[str, Any]) -> Price:
        sliced = price.get("slice")
        return Price(
            cost=Decimal(price["cost"]),
            cap=Decimal(price["cap"]),
            share=Decimal(price["share"]),
            part_of_cap=float(price["part_of_cap"]),
            part_of_share=float(price["part_of_share"]),
            slice=Slice(sliced["column"], sliced["values"], Decimal(sliced["cost"])) if sliced else None,
            wide=WideCharge.of(price["wide"]) if "wide" in price else None,
            project=price.get("project"),
        )


def _errors(columns: list[dict[str, Any]]) -> dict[str, float | None]:
    names = {column["column"] for column in columns}
    errors: dict[str, float | None] = {}
    for column in columns:
        name = column["column"]
        if name in errors:
            numbered = (f"{column['column']}.{number}" for number in itertools.count(1))
            name = next(other for other in numbered if other not in names and other not in errors)
        errors[name] = _float(column["error"])
    return errors


@dataclass(frozen=True)
class Quote:
    """What a job would cost on each day from start to end, and when it would run."""

    cost: Decimal
    start: date
    end: date
    errors: dict[str, float | None]
    """Each noisy column's 95% half-width, or None where that depends on the answer.

    A second column named sum is sum.1, as pandas names it in a CSV file.
    """
    reused: bool
    """An earlier answer would do, free. cost is then the price of a new one."""
    runs_now: bool
    wait_seconds: float | None
    more_like_this: int
    """How many more jobs of this cost on these days are open to you now, after this one."""
    notes: list[str]
    reason: Reason | None
    offer: Offer | None
    price: Price | None
    """None only from a node that has yet to be upgraded to 0.4.0, like available."""
    available: Decimal | None
    """The largest cost that is open to you now on these days, on the job's slice if it has one."""
    hint: str | None
    """How to get more for the same cost."""
    not_free: str | None = None
    """Why the dataset's shared tables do not answer it."""
    saving: float | None = None
    """How many times as much the same accuracy would cost without the job's own limits."""
    daily_cost: Decimal | None = None
    """For a job with a wide charge: what the same noise costs each day at the daily price."""

    @staticmethod
    def of(reply: dict[str, Any]) -> Quote:
        return Quote(
            cost=Decimal(reply["cost"]),
            daily_cost=Decimal(reply["daily_cost"]) if "daily_cost" in reply else None,
            start=date.fromisoformat(reply["from"]),
            end=date.fromisoformat(reply["to"]),
            errors=_errors(reply["errors"]),
            reused=reply.get("reused", False),
            runs_now=reply["runs_now"],
            wait_seconds=_float(reply["wait_seconds"]),
            more_like_this=reply.get("more_like_this", 0),
            notes=reply.get("notes", []),
            reason=Reason.of(reply),
            offer=Offer.of(reply),
            price=Price.of(reply["price"]) if "price" in reply else None,
            available=Decimal(reply["available"]) if "available" in reply else None,
            hint=reply.get("hint"),
            not_free=reply.get("not_free"),
            saving=float(reply["saving"]) if "saving" in reply else None,
        )


@dataclass(frozen=True)
class Job:
    """A job as one reply described it."""

    id: str
    state: Literal["answered", "waiting", "cancelled", "expired", "abandoned"]
    charged: Decimal
    """The rho charged to each day; 0 if the answer was reused."""
    reused: bool
    unit: str
    notes: list[str]
    reason: Reason | None
    offer: Offer | None
    raw: bytes = field(repr=False)
    """The reply as it was sent, receipt included. Keep it for `ration audit verify --answers`."""

    @staticmethod
    def of(body: bytes) -> Job:
        reply = parse(body)
        return Job(
            id=reply.get("id", ""),
            state=reply["state"],
            charged=Decimal(reply.get("charged", 0)),
            reused=reply.get("reused", False),
            unit=reply.get("unit", ""),
            notes=reply.get("notes", []),
            reason=Reason.of(reply),
            offer=Offer.of(reply),
            raw=body,
        )

    def frame(self) -> pd.DataFrame:
        """Returns the answer, with NAME_low and NAME_high after each noisy column.

        They bound a 95% interval, and are infinite where it has no bound. If some rows cover only part
        of their week or month, a last column, partial_period, marks them. Likewise may_be_empty marks
        the rows that HAVING or LIMIT may have picked for their noise alone. The frame's attrs hold the
        job's id, charged, reused, unit and notes, and as raw the reply with its receipt.
        """
        if self.state != "answered":
            raise NotAnsweredError(self.reason or Reason(self.state, f"the job is {self.state}"), self.offer)
        reply = json.loads(self.raw)
        rows, intervals = reply.get("rows", []), reply.get("intervals", [])
        names: list[str] = []
        columns: list[Any] = []
        for index, name in enumerate(reply["columns"]):
            cells, bounds = [row[index] for row in rows], [row[index] for row in intervals]
            if not any(bounds) and index not in reply.get("noisy", []):
                names.append(name)
                columns.append(cells)
                continue
            names += [name, f"{name}_low", f"{name}_high"]
            ends = [[pair and pair[end] for pair in bounds] for end in range(2)]
            if any(isinstance(cell, str) for cell in cells + ends[0] + ends[1]):  # a date or a text
                columns += [cells, *ends]
                continue
            columns.append(np.array(cells, dtype=float if None in cells else None))
            for end, unbounded in enumerate([-math.inf, math.inf]):
                columns.append(np.array([_bound(pair, end, unbounded) for pair in bounds]))
        marks = {"partial_period": set(reply.get("partial", [])), "may_be_empty": _may_be_empty(self.notes)}
        for name, marked in marks.items():
            if marked:
                names.append(name)
                columns.append([row in marked for row in range(len(rows))])
        # One call for the whole frame is several times faster than a series for each column.
        named = dict(zip(names, columns, strict=True))
        if len(named) == len(names):
            frame = pd.DataFrame(named, copy=False)
        else:
            frame = pd.DataFrame(dict(enumerate(columns))).set_axis(names, axis="columns")
        # Plain values only, because DataFrame.to_parquet writes attrs as JSON.
        frame.attrs = {
            "id": self.id,
            "charged": float(self.charged),
            "reused": self.reused,
            "unit": self.unit,
            "notes": self.notes,
            "raw": self.raw.decode(),
        }
        return frame


def _may_be_empty(notes: list[str]) -> set[int]:
    """Returns the indexes of the rows that a note lists in runs, such as "3, 7-25"."""
    start = "Rows that may be empty, counted from 1: "
    lists = [note[len(start) : -1] for note in notes if note.startswith(start)]
    runs = [run.split("-") for listed in lists for run in listed.split(", ")]
    return {row for run in runs for row in range(int(run[0]) - 1, int(run[-1]))}


def _bound(interval: list[float | None] | None, end: int, unbounded: float) -> float:
    if interval is None:
        return math.nan
    bound = interval[end]
    return unbounded if bound is None else bound
