#!/usr/bin/env python3
"""Check a Ration audit export, by itself and against released answers.

This is a second opinion on `ration audit verify`. It shares no code with Ration, needs only Python 3.11,
and follows the format in docs/auditor.md. It exits with 0 only if it finds no problem.

Whatever it must know of each job goes to a temporary SQLite database, and comes back sorted.
So its memory does not grow with the number of jobs or answers.
"""

from __future__ import annotations

import argparse
import base64
import hashlib
import json
import math
import multiprocessing
import os
import re
import sqlite3
import struct
import sys
from bisect import bisect_right
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Iterator
from contextlib import closing
from dataclasses import dataclass, field
from datetime import date, timedelta
from decimal import Decimal, getcontext
from fractions import Fraction
from functools import cache, lru_cache
from itertools import accumulate, groupby, pairwise
from multiprocessing.pool import AsyncResult
from operator import index, itemgetter
from typing import IO, Any, NamedTuple

Json = dict[str, Any]
UNITS = 10**12  # in one rho
RUN_DAYS = 28
MARK_BYTES = 16
BUYER, BUYER_NAME = 2**31 - 1, "(shared tables)"  # the user whose jobs buy shared tables
YEAR_DAYS = 365
CHANGES_OF_DAYS = (
    "load",
    "append",
    "erase",
    "merge",
    "retire",
    "reclaim",
    "prepare_restore",
    "pay_for_lanes",
)
LOOKUPS_UNIT = "none: lookups are public"
MOST_RANGES = 64  # of a slice
EPOCH = date(1970, 1, 1)
UNUSABLE = (ValueError, KeyError, TypeError, AttributeError, ArithmeticError, RecursionError, struct.error)
OR_LATER = "Either the ledger lost it, or the answer came after the export began: export again to tell"
getcontext().prec = 60

# Ed25519 verification (RFC 8032), on the curve -x² + y² = 1 + D·x²·y² over the integers mod P.

P = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
Point = tuple[int, int, int, int]  # (X, Y, Z, T) stands for x = X/Z and y = Y/Z, with x·y = T/Z
NEUTRAL = (0, 1, 1, 0)
BASE = (4 * pow(5, -1, P) % P).to_bytes(32, "little")
CACHED_TABLES = 16


def add_points(p: Point, q: Point) -> Point:
    a, b = (p[1] - p[0]) * (q[1] - q[0]) % P, (p[1] + p[0]) * (q[1] + q[0]) % P
    c, d = p[3] * q[3] % P * 2 * D % P, 2 * p[2] * q[2] % P
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % P, g * h % P, f * g % P, e * h % P


def decode_point(encoded: bytes) -> Point:
    x_is_odd, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    square = (y * y - 1) * pow(D * y * y + 1, -1, P) % P
    x = pow(square, (P + 3) // 8, P)
    if x * x % P != square:
        x = x * pow(2, (P - 1) // 4, P) % P
    if len(encoded) != 32 or y >= P or x * x % P != square:
        raise ValueError("the public key is not a point on the curve")
    x = x if x % 2 == x_is_odd else P - x
    return x, y, 1, x * y % P


@lru_cache(CACHED_TABLES)
def multiples(encoded: bytes) -> list[list[Point]]:
    """Return n·256^i times a point at [i][n]. A few keys sign everything, so this pays off at once."""
    table, step = [], decode_point(encoded)
    for _ in range(32):
        row = [NEUTRAL]
        for _ in range(256):
            row.append(add_points(row[-1], step))
        step = row.pop()
        table.append(row)
    return table


def is_signed(key: bytes, message: bytes, signature: bytes) -> bool:
    """Tell whether the signature (R, s) has R = s·BASE - hash(R, key, message)·key."""
    r, s = signature[:32], signature[32:]
    if len(s) != 32 or int.from_bytes(s, "little") >= GROUP_ORDER:
        return False
    h = int.from_bytes(hashlib.sha512(r + key + message).digest(), "little") % GROUP_ORDER
    negated_key = key[:31] + bytes([key[31] ^ 0x80])
    total = NEUTRAL
    for point, scalar in (BASE, s), (negated_key, h.to_bytes(32, "little")):
        for row, digit in zip(multiples(point), scalar, strict=True):
            total = add_points(total, row[digit])
    inverse = pow(total[2], -1, P)
    x, y = total[0] * inverse % P, total[1] * inverse % P
    return (y + x % 2 * 2**255).to_bytes(32, "little") == r


# Reading and rebuilding JSON.

ESCAPES = {ord('"'): '\\"', ord("\\"): "\\\\"} | {code: f"\\u{code:04x}" for code in range(32)}


def refuse_repeated_keys(pairs: list[tuple[str, Any]]) -> Json:
    members = dict(pairs)
    if len(members) != len(pairs):
        raise ValueError("it has the same key twice")
    return members


# Fractions are read exactly, since a cap can have more digits than a float keeps.
DECODER = json.JSONDecoder(object_pairs_hook=refuse_repeated_keys, parse_float=Decimal)


def parse(line: bytes) -> Json:
    value = DECODER.decode(line.decode())
    if not isinstance(value, dict):
        raise ValueError("it is not a JSON object")
    return value


def canonical(value: Any) -> str:
    if isinstance(value, str):
        return '"' + value.translate(ESCAPES) + '"'
    if isinstance(value, list):
        return "[" + ",".join(map(canonical, value)) + "]"
    if isinstance(value, dict):
        return canonical_object(sorted(value.items()))
    if value is None or isinstance(value, bool):
        return json.dumps(value)
    return format(Decimal(repr(float(value))).normalize(), "f") if value else "0"


def canonical_object(members: Iterable[tuple[str, Any]]) -> str:
    return "{" + ",".join(f"{canonical(key)}:{canonical(value)}" for key, value in members) + "}"


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


@lru_cache(4096)
def to_units(rho: str | Decimal) -> int:
    amount = Decimal(rho) * UNITS
    if not 0 <= amount <= 9 * 10**18 or amount % 1:
        raise ValueError(f"{rho!r} is not an amount of rho")
    return int(amount)


def to_rho(units: int) -> str:
    return format((Decimal(units) / UNITS).normalize(), "f")


@cache
def to_day(text: str) -> int:
    return (date.fromisoformat(text) - EPOCH).days


def to_date(day: int) -> str:
    return str(EPOCH + timedelta(day))


def to_days(line: Json) -> range:
    days = range(to_day(line["from"]), to_day(line["to"]) + 1)
    if not days:
        raise ValueError("its from is after its to")
    return days


# Accounting.


class Cap(NamedTuple):
    """Spend is Renyi divergence at the order, divided by the order. Without one it is zCDP's rho."""

    units: int
    order: float
    epsilon: float
    delta: float
    days_per_year: int  # 0 if the cap is for one patient-day, and not for a year of a patient's history
    wide_divisor: int  # the days over which a wide charge spreads a patient's loss
    share_percent: int = 0  # the most of a day's cap that wide charges may spend

    @property
    def day_units(self) -> int:
        return self.units // max(1, self.days_per_year)

    @property
    def wide_units(self) -> int:
        return self.day_units * self.share_percent // 100

    def price(self, noises: list[Json]) -> Fraction:
        """Return, in units, what a release with these noises costs each of its blocks."""
        rho = pure = Fraction(0)
        for noise in noises:
            sensitivity, scale = Fraction(float(noise["sensitivity"])), Fraction(float(noise["scale"]))
            days = int(noise.get("days", 0))  # the most of a patient's days that can add to one cell
            if sensitivity < 1 or scale <= 0 or days < 0:
                raise ValueError("its noise is out of range")
            if self.days_per_year and not days:
                return Fraction(10**19)  # it was priced for a patient-day, which no charge makes up for
            if noise["mechanism"] == "discrete_gaussian":
                rho += max(1, days) * (sensitivity / scale) ** 2 / 2
            elif noise["mechanism"] != "discrete_laplace":
                raise ValueError("its noise is of an unknown kind")
            elif days:
                rho += self.pure_cost(days * sensitivity / scale) / days
            else:
                pure += sensitivity / scale
        return (rho + self.pure_cost(pure)) * UNITS

    def pure_cost(self, pure: Fraction) -> Fraction:
        """Return the most that a mechanism of this pure ε can cost, in rho."""
        if not (pure and self.order):
            return pure**2 / 2
        # Randomised response, the worst pure mechanism, has e^((order - 1)·divergence) equal to
        # (e^(order·ε) + e^((1 - order)·ε)) / (1 + e^ε). Taking e^((order - 1)·ε) out avoids overflow.
        epsilon, order = Decimal(pure.numerator) / pure.denominator, Decimal(self.order)
        rest = (1 + ((1 - 2 * order) * epsilon).exp()) / (1 + (-epsilon).exp())
        return Fraction((epsilon + rest.ln() / (order - 1)) / order)

    def patient(self, spent: int, wide: int, days: int, years: int) -> Json:
        """Bound the loss of a patient seen on so many days within so many years.

        No day has spent more than `spent`, nor more than `wide` on wide charges. Those also take
        from the patient for each other day that the years could have had.
        """
        times = days if self.days_per_year else days**2
        others = max(0, years * self.days_per_year - days)
        so_far = (spent + math.ceil(Fraction(wide * others, days))) * times
        at_cap = self.day_units * (times + math.ceil(Fraction(self.share_percent * others, 100)))
        return {
            "days": days,
            **({"years": years} if self.share_percent else {}),
            **self.guarantee(so_far),
            "epsilon_at_cap": self.guarantee(at_cap)["epsilon"],
            # A changed value moves a cell up to twice as far as a removal.
            "epsilon_changed": self.guarantee(4 * so_far)["epsilon"],
            "epsilon_changed_at_cap": self.guarantee(4 * at_cap)["epsilon"],
        }

    def guarantee(self, spent: int) -> Json:
        """Return a loss as (ε, δ) (Canonne, Kamath and Steinke 2020)."""
        rho, delta = spent / UNITS, self.delta or 1e-7

        def at(order: float) -> float:
            return order * rho + math.log1p(-1 / order) - math.log(delta * order) / (order - 1)

        low, high = -13.0, 21.0  # bounds on ln(order - 1), for a cap that leaves the order free
        while not self.order and high - low > 1e-6:
            left, right = (2 * low + high) / 3, (low + 2 * high) / 3
            low, high = (low, right) if at(1 + math.exp(left)) < at(1 + math.exp(right)) else (left, high)
        return {"epsilon": max(0, at(self.order or 1 + math.exp(low))) if spent else 0, "delta": delta}


class Sliced(NamedTuple):
    """The part of a job's cost that is charged on some values of one column, and not on every row."""

    cost: int
    version: int  # of the catalog
    column: int
    ends: tuple[int, ...]  # the first and the last value of each range

    def chained(self, on_base: bool) -> bytes:
        """Return what a log's hash chain covers of it."""
        numbers, following, encoded = [self.column], 0, bytearray()
        for first, last in zip(self.ends[::2], self.ends[1::2], strict=True):
            numbers += first - following, last - first
            following = last + 1
        for number in numbers:
            while number > 127:
                encoded.append(128 + number % 128)
                number //= 128
            encoded.append(number)
        return struct.pack(">qQ?H", self.cost, self.version, on_base, len(encoded)) + encoded


def read_slice(shown: Json, version: int, whole_cost: int) -> Sliced:
    ends = tuple(index(end) for first, last in shown["values"] for end in (first, last))
    sliced = Sliced(to_units(shown["cost"]), index(version), index(shown["column"]), ends)
    steps = list(pairwise((-2, *ends, 2**32 + 1)))
    if not (
        0 < len(ends) <= 2 * MOST_RANGES
        and all(first - last > 1 for last, first in steps[::2])
        and all(first <= last for first, last in steps[1::2])
        and 0 < sliced.column < 2**32
        and 0 < sliced.cost < min(whole_cost, 10**6 * UNITS)
    ):
        raise ValueError("its slice is malformed, or leaves none of the cost on the base")
    return sliced


class Wide(NamedTuple):
    """The part of a job's cost that is charged on the neighbours of its days too."""

    first: int
    last: int
    cost: int

    @property
    def days(self) -> range:
        return range(self.first, self.last + 1)

    def misses_a_day(self, read: range) -> bool:
        return self.days not in (days_around(read, False), days_around(read, True))


def days_around(read: range, reads_spans: bool) -> range:
    """Return the days of a wide charge. A job that reads spans counts as reading to the end of its year."""
    last = to_day(f"{to_date(read[-1])[:4]}-12-31") if reads_spans else read[-1]
    return range(read[0] - (YEAR_DAYS - 1), last + YEAR_DAYS)


def read_wide(shown: Json, whole_cost: int) -> Wide:
    days, cost = to_days(shown), to_units(shown["cost"])
    if not 0 < cost < whole_cost:
        raise ValueError("its wide part is nothing, or is all of its cost")
    return Wide(days[0], days[-1], cost)


class Folds:
    """The changes that may have given stored rows other values. No counter outlasts its day's next fold."""

    def __init__(self) -> None:
        self.by_day: defaultdict[int, list[int]] = defaultdict(list)  # their versions
        self.spared: dict[int, frozenset[int]] = {}  # by version: the columns whose counters outlast it
        self.around = lru_cache(4096)(self.find_around)

    def add(self, version: int, days: range, spared: Iterable[int] = ()) -> None:
        self.spared[version] = frozenset(map(index, spared))
        for day in days:
            self.by_day[day].append(version)

    def find_around(self, days: range, version: int, column: int) -> tuple[int, list[tuple[int, range]]]:
        """Return the newest fold of the days up to a version, and the days by a column's next fold."""
        newest, following = 0, {}
        for day in days:
            versions = self.by_day.get(day, [])
            at = bisect_right(versions, version)
            newest = max(newest, versions[at - 1] if at else 0)
            following[day] = next((fold for fold in versions[at:] if column not in self.spared[fold]), 0)
        groups = ((fold, list(group)) for fold, group in groupby(days, following.__getitem__))
        return newest, [(fold, range(group[0], group[-1] + 1)) for fold, group in groups]


class Totals:
    """Spend by day. The base is kept as the steps from each day to the next.

    A column's counters are kept as steps in both directions: from day to day, and from value to value.
    """

    def __init__(self, folds: Folds) -> None:
        self.folds = folds
        self.steps: Counter[int] = Counter()
        self.wide_steps: Counter[int] = Counter()  # the part of the base that is wide
        # By the fold that ends them and their column, then by day, then by value.
        self.counters: defaultdict[tuple[int, int], defaultdict[int, Counter[int]]]
        self.counters = defaultdict(lambda: defaultdict(Counter))

    def add(self, days: range, cost: int, sliced: Sliced | None = None, wide: Wide | None = None) -> None:
        if wide:
            cost -= wide.cost
            for steps in self.steps, self.wide_steps:
                steps[wide.first] += wide.cost
                steps[wide.last + 1] -= wide.cost
        base = cost - sliced.cost if sliced else cost
        self.steps[days.start] += base
        self.steps[days.stop] -= base
        if not sliced:
            return
        for fold, part in self.folds.around(days, sliced.version, sliced.column)[1]:
            for day, amount in (part.start, sliced.cost), (part.stop, -sliced.cost):
                steps = self.counters[fold, sliced.column][day]
                for first, last in zip(sliced.ends[::2], sliced.ends[1::2], strict=True):
                    steps[first] += amount
                    steps[last + 1] -= amount

    def fold(self) -> None:
        """Move what the counters come to into the base."""
        sums = self.by_day()
        self.steps.clear()
        self.counters.clear()
        for day, amount in sums.items():
            self.add(range(day, day + 1), amount)

    def wide_by_day(self) -> Counter[int]:
        return running_sums(self.wide_steps)

    def by_day(self) -> Counter[int]:
        steps = self.steps.copy()
        for column in self.counters.values():
            values: Counter[int] = Counter()
            largest = 0
            for day in sorted(column):
                values.update(column[day])
                steps[day] -= largest
                largest = max(accumulate(map(values.__getitem__, sorted(values))))
                steps[day] += largest
        return running_sums(steps)


def running_sums(steps: Counter[int]) -> Counter[int]:
    sums: Counter[int] = Counter()
    for day in range(min(steps, default=0), max(steps, default=0)):
        sums[day] = sums[day - 1] + steps[day]
    return +sums


LOST_USER = 2**31  # is added to the number of a user whom the catalog has lost, and whose place another has
LOST_PROJECT = "?"  # stands for one that a lost history of the catalog may have changed


@dataclass
class Project:
    """Budget that a steward set aside. No cap rests on its checks."""

    name: str
    approval: str
    days: range
    cost: int
    wide_cost: int
    opened: float = math.inf  # versions of the catalog
    ended: float = math.inf
    members: dict[str, list[int]] = field(default_factory=dict)  # when each joined and left, in turn
    spent: Counter[int] = field(default_factory=Counter)  # as steps from day to day
    wide_spent: Counter[int] = field(default_factory=Counter)
    jobs: Counter[str] = field(default_factory=Counter)

    def follow(self, kind: str, version: int, named: Json) -> None:
        if kind == "open_project":
            self.opened = version
        if kind in ("end_project", "withdraw_project"):
            self.ended = min(self.ended, version)
        added = named.get("added", [])
        for analyst in *added, *named.get("removed", []):
            if self.is_member(analyst, version) != (analyst in added):
                self.members.setdefault(analyst, []).append(version)

    def is_member(self, analyst: str, version: int) -> bool:
        return bisect_right(self.members.get(analyst, []), version) % 2 == 1

    def allows(self, analyst: str, version: int) -> bool:
        return self.opened <= version < self.ended and self.is_member(analyst, version)

    def may_pay(self, analyst: str, days: range) -> bool:
        is_within = days[0] in self.days and days[-1] in self.days
        return self.opened < math.inf and analyst in self.members and is_within

    def reserve(self) -> Counter[int]:
        around = dict.fromkeys(days_around(self.days, True), self.wide_cost)
        return +Counter(around | dict.fromkeys(self.days, self.cost))

    def count(self, job: Terms, own_days: range) -> None:
        """Add a charge on one run of days."""
        read = range(max(job.first, own_days.start), min(job.last + 1, own_days.stop))
        wide_cost = job.wide.cost if job.wide else 0
        for steps, days, cost in (
            (self.spent, read, job.cost - wide_cost),
            (self.spent, own_days, wide_cost),
            (self.wide_spent, own_days, wide_cost),
        ):
            if days:
                steps[days.start] += cost
                steps[days.stop] -= cost

    def is_over(self) -> bool:
        most_wide = max(running_sums(self.wide_spent).values(), default=0)
        return bool(running_sums(self.spent) - self.reserve()) or most_wide > self.wide_cost

    def summary(self) -> Json:
        most = max(running_sums(self.spent).values(), default=0)
        amounts = {"reserve": to_rho(self.cost), "most_spent": to_rho(most)}
        return {"name": self.name, "approval": self.approval, **amounts, "jobs": self.jobs}


# Sorting on disk.

Row = tuple[Any, ...]
SORT_KIBIBYTES = 16_000
ROWS_PER_INSERT = 1000


class Table:
    """Rows in a temporary file that has no name, so that it goes with the process however that ends."""

    def __init__(self, width: int) -> None:
        self.database = sqlite3.connect("")
        self.database.execute("PRAGMA temp_store = FILE")
        self.database.execute(f"PRAGMA cache_size = -{SORT_KIBIBYTES}")
        self.database.execute(f"CREATE TABLE rows ({','.join(f'c{i}' for i in range(width))})")
        self.insert = f"INSERT INTO rows VALUES ({','.join('?' * width)})"
        self.pending: list[Row] = []

    def add(self, *row: Any) -> None:
        self.pending.append(row)
        if len(self.pending) == ROWS_PER_INSERT:
            self.flush()

    def flush(self) -> None:
        self.database.executemany(self.insert, self.pending)
        self.pending.clear()

    def groups(self) -> Iterator[tuple[Any, Iterator[Row]]]:
        """Yield the rows for each value of the first column, in the order in which they were added."""
        self.flush()
        with closing(self.database):
            yield from groupby(self.database.execute("SELECT * FROM rows ORDER BY c0, rowid"), itemgetter(0))


# The export.


class Mark(NamedTuple):
    """A point in a hash-chained log."""

    length: int = 0
    chain: bytes = bytes(32)

    def after(self, entry: bytes) -> Mark:
        return Mark(self.length + 1, sha256(self.chain + entry))


class Terms(NamedTuple):
    """What every shard of a job, and its receipt, must agree on."""

    first: int
    last: int
    cost: int
    sliced: Sliced | None = None  # its version is that of the newest fold of any of the days
    wide: Wide | None = None

    def __str__(self) -> str:
        text = f"{to_rho(self.cost)} on {to_date(self.first)} to {to_date(self.last)}"
        if self.wide:
            return f"{text}, with {Terms(*self.wide)}"
        return f"{text}, {self.sliced}" if self.sliced else text

    @property
    def spend(self) -> tuple[range, int, Sliced | None, Wide | None]:
        """Return the arguments of Totals.add."""
        return range(self.first, self.last + 1), self.cost, self.sliced, self.wide

    @property
    def charged(self) -> range:
        """Return every day that pays."""
        return self.wide.days if self.wide else range(self.first, self.last + 1)

    def cost_on(self, day: int) -> int:
        return self.wide.cost if self.wide and not self.first <= day <= self.last else self.cost

    def pack(self) -> bytes:
        if self.wide:
            return TERMS.pack(*self[:3]) + TERMS.pack(*self.wide)
        numbers = (*self.sliced[:3], *self.sliced.ends) if self.sliced else ()
        return TERMS.pack(*self[:3]) + struct.pack(f">{len(numbers)}Q", *numbers)


# These travel through the tables as bytes, which is faster than a column for each field.
TERMS = struct.Struct(">iiq")
ATTEMPT = struct.Struct(">IQQ")  # home, term and sequence
SEQUENCE_BITS = 40  # the rest of a sequence number counts the restores of its home
NO_PAYMENT = b"", b"", 0, b"", b"", ""
# In the column where a receipt has the number of its line, counted through all the files:
PAYMENT, EARLIER_PAYMENT = 0, -1


def read_terms(packed: bytes) -> Terms:
    first, last, cost = TERMS.unpack_from(packed)
    if len(packed) == TERMS.size:
        return Terms(first, last, cost)
    if len(packed) == 2 * TERMS.size:  # a slice takes more
        return Terms(first, last, cost, None, Wide(*TERMS.unpack_from(packed, TERMS.size)))
    part, version, column, *ends = (number for (number,) in struct.iter_unpack(">Q", packed[TERMS.size :]))
    return Terms(first, last, cost, Sliced(part, version, column, tuple(ends)))


def job_key(analyst: int, job_id: str, home: int) -> bytes:
    """Name a job for certain. The keys of one analyst's ID differ only at the end, so they sort together."""
    text = job_id.encode()
    return struct.pack(f">II{len(text)}sI", analyst, len(text), text, home)


class Payment(NamedTuple):
    """The charge that a job's home logged."""

    terms: bytes
    seal: bytes
    place: int
    chain: bytes
    is_whole: bool  # each of its other shards has a charge or a hold
    project: str


@dataclass
class Shard:
    number: int
    head: Mark
    settled: int
    spent: Totals
    used: Totals  # held or spent
    base: Totals  # spent, and on no counter
    at: Mark = field(default_factory=Mark)
    blocks: dict[int, tuple[int, int]] = field(default_factory=dict)  # charged and held
    kept: list[int] = field(default_factory=list)  # the length of the log at each restore
    folds_at: list[int] = field(default_factory=list)  # the same, for those that were not exact
    folded_at: int = 0


class Ledger:
    """An export, checked as it is read."""

    cap: Cap

    def __init__(self, earlier: Ledger | None, by_seal: Table | None, payment_mark: int) -> None:
        self.earlier, self.by_seal, self.payment_mark = earlier, by_seal, payment_mark
        self.answer_files: list[tuple[int, str]] = []  # the lines before each, and its name
        self.answer_lines = 0
        self.problems: list[Json] = []
        self.problem_counts: Counter[str] = Counter()
        self.ended = False
        self.changes = Mark()
        self.chains: list[bytes] = []  # after each change
        self.unpriced_count = 0  # of answers that name a forgotten purchase
        self.unit = ""
        self.users: list[str] = []
        self.user_numbers: dict[str, int] = {BUYER_NAME: BUYER}
        # The marks and costs of shared tables, by job ID and day
        self.purchases: dict[tuple[str, int], tuple[bytes, int]] = {}
        self.forgotten_purchases: set[tuple[str, int, int]] = set()  # each one's ID, day and cost
        self.receipted_purchases: set[tuple[str, int, int]] = set()
        self.loads: dict[int, range] = {}
        self.loaded = range(0)
        self.lanes_fee = 0  # the millionths of its spend that each day may have written off to pay for lanes
        self.shards: list[Shard] = []
        # Each shard's charge or hold for a job that spans shards, by attempt.
        self.parts = Table(width=13)
        # This and by_seal get every payment, and then every receipt.
        self.by_job = Table(width=10)
        folds = self.folds = Folds()
        self.committed = Totals(folds)
        self.logged = Totals(folds)  # committed, without what only other evidence shows
        self.job_count = self.lost_count = self.unseen_home_count = self.lost_users_count = 0
        # Days whose charges the export admits that it lacks. They count as spent to the cap.
        self.unseen: set[int] = set()
        self.absent: list[int] = []
        self.may_lack_changes = False  # its node may have been cut off from the catalog
        # Of the jobs whose home is absent: what the answers cost, and what the other shards show.
        self.unseen_released, self.unseen_shown = Totals(folds), Totals(folds)
        # What those answers alone have spent, and their costs on the base that no other shard has charged.
        self.unseen_signed, self.unseen_uncharged = Totals(folds), Totals(folds)
        self.datasets: set[str] = set()
        self.projects: dict[int, Project] = {}  # by the version that created each
        self.forked_at = 0  # the catalog may have lost changes of any project from before this version
        # A restore may forget charges and holds, and writes off at least what they cost.
        self.restored_at: dict[tuple[int, int], int] = {}  # catalog versions, by shard and number
        self.written_off: Counter[int] = Counter()
        self.on_slices: Counter[int] = Counter()  # forgotten jobs may have lain under these counters
        self.stated: Counter[int] = Counter()  # each block's spend, by its own line
        self.stated_wide: Counter[int] = Counter()  # by each block's own line, so with any write-off
        self.fees: Counter[int] = Counter()  # written off for lanes, by shards that were never restored
        self.exhausted: set[int] = set()  # days whose write-off may have stopped at the cap
        self.reserved: set[int] = set()  # or at the projects' reserves
        self.reserved_count = self.unchecked_count = 0  # of days and of projects' charges that this excuses
        self.forgotten, self.forgotten_count = Totals(folds), 0
        self.homeless = Totals(folds)  # what other shards show of attempts that their home forgot

    def fail(self, code: str, message: str) -> None:
        self.problem_counts[code] += 1
        if self.problem_counts[code] <= 5:
            self.problems.append({"code": code, "message": message})

    def read(self, lines: Iterable[bytes]) -> None:
        digest = hashlib.sha256()
        for number, text in enumerate(lines, 1):
            try:
                line = parse(text)
                kind = line["type"]
                if self.ended or (kind == "header") != (number == 1):
                    raise ValueError("it is not between a header and an end line")
                if kind == "header":
                    self.begin(line)
                elif kind == "change" and not self.shards:
                    self.change(line, text)
                elif kind == "absent" and self.unit and line["shard"] == len(self.shards) < self.shard_count:
                    self.absent.append(len(self.shards))
                    self.may_lack_changes = True
                    self.hide_days(len(self.shards))
                    self.open_shard(Mark(), 0)
                elif kind == "shard" and self.unit and line["shard"] == len(self.shards) < self.shard_count:
                    head = Mark(int(line["charges"]), bytes.fromhex(line["chain"]))
                    self.open_shard(head, int(line["settled"]))
                elif (
                    kind in ("restore", "exact_restore")
                    and self.is_within_shard()
                    and not self.shards[-1].at.length
                ):
                    self.shards[-1].kept.append(index(line["charges"]))
                    if kind == "restore":
                        self.shards[-1].folds_at.append(index(line["charges"]))
                elif kind in ("charge", "hold") and self.is_within_shard():
                    self.part(self.shards[-1], line, kind == "charge")
                elif kind == "block" and self.is_within_shard():
                    self.block(self.shards[-1], line)
                elif kind == "end" and len(self.shards) == self.shard_count:
                    self.end(line, digest.digest())
                else:
                    raise ValueError("lines are missing or out of order")
            except UNUSABLE as error:
                self.fail("malformed", f"line {number} of the export is unusable: {error!r}")
                return
            digest.update(text)
        if not self.ended:
            self.fail("incomplete", "the export has no end line, so it was cut short: export again")

    def open_shard(self, head: Mark, settled: int) -> None:
        spent, used, base = (Totals(self.folds) for _ in range(3))
        self.shards.append(Shard(len(self.shards), head, settled, spent, used, base))

    def terms_of(self, days: range, cost: int, sliced: Sliced | None, wide: Wide | None) -> Terms:
        if sliced:
            sliced = sliced._replace(version=self.folds.around(days, sliced.version, sliced.column)[0])
        return Terms(days[0], days[-1], cost, sliced, wide)

    def is_within_shard(self) -> bool:
        return bool(self.shards) and self.shards[-1].number not in self.absent

    def hide_days(self, shard: int) -> None:
        for days in self.loads.values():
            reached = days_around(days, True) if days and self.cap.share_percent else days
            self.unseen.update(day for day in reached if self.shard_of(day) == shard)

    def unseen_shards(self, days: range) -> set[int]:
        return {self.shard_of(day) for day in self.unseen.intersection(days)} if self.unseen else set()

    def may_be_forgotten(self, receipt: Receipt) -> bool:
        """Tell whether a restore of its home may have come after a receipt's charge, and not kept it."""
        home = self.shards[self.shard_of(receipt.days[-1])]
        is_older = self.is_restored_since(home.number, receipt.catalog_version)
        place = receipt.charge[1].length if receipt.charge else math.inf
        return is_older and any(kept < place for kept in home.kept)

    def is_restored_since(self, shard: int, catalog_version: int) -> bool:
        restores = len(self.shards[shard].kept)
        return restores > 0 and catalog_version < self.restored_at.get((shard, restores), math.inf)

    def must_extend_earlier(self, shard: Shard) -> bool:
        """Tell whether there is an earlier export, whose log no restore since has cut short."""
        if not self.earlier:
            return False
        was = self.earlier.shards[shard.number]
        return all(kept >= was.head.length for kept in shard.kept[len(was.kept) :])

    def excuse_missing_parts(self, job: Terms, shown: set[int]) -> bool:
        """Count the parts that restored shards lack against their write-offs, unless others lack some too."""
        missing = [day for day in job.charged if self.shard_of(day) not in shown and day not in self.unseen]
        if not all(self.shards[self.shard_of(day)].kept for day in missing):
            return False
        for day in missing:
            self.forgotten.add(range(day, day + 1), job.cost_on(day), job.sliced)
        return True

    def count_forgotten(self, signed: Terms) -> None:
        self.forgotten.add(*signed.spend)
        self.count(*signed.spend)
        self.forgotten_count += 1

    def count_forgotten_purchases(self) -> None:
        """Count each against its day's write-off and cap, unless its seal counts it."""
        earlier = self.earlier.purchases if self.earlier else {}
        gone = earlier.items() - self.purchases.items()
        sealed = self.receipted_purchases | {(*name, cost) for name, (_, cost) in gone}
        for _, day, cost in self.forgotten_purchases - sealed:
            self.forgotten.add(range(day, day + 1), cost)
            self.count(range(day, day + 1), cost, None)

    def uncharged(self) -> Counter[int]:
        """Return the part of each day's spend that no job was charged."""
        return self.written_off + self.fees

    def check_write_offs(self) -> None:
        """Require each day's write-off to pay for what was forgotten there, and never to fall."""
        covered = self.homeless.by_day() + self.written_off + self.on_slices
        for day, unpaid in (self.forgotten.by_day() - covered).items():
            if day in self.unseen or day in self.exhausted:
                continue
            if day in self.reserved:
                self.reserved_count += 1
            else:
                lacking = f"{to_date(day)} lacks {to_rho(unpaid)} of what the jobs cost that a restore forgot"
                self.fail("missing_charge", lacking)
        for day in self.earlier.uncharged() - self.uncharged() if self.earlier else ():
            if day not in self.unseen:
                self.fail("rolled_back", f"{to_date(day)} has less written off than in the earlier export")

    def begin(self, header: Json) -> None:
        self.key, self.dataset = bytes.fromhex(header["public_key"]), str(header["dataset"])
        self.shard_count, self.taken = int(header["shards"]), str(header["taken"])
        self.may_lack_changes = "catalog" in header
        decode_point(self.key)
        self.keys = {0: self.key}  # by the catalog version from which each is in force
        self.newest_key = self.key
        if header["format"] not in (1, 2, 3, 4, 5, 6, 7) or self.shard_count < 1:
            raise ValueError("its format is unknown: use a newer verifier")
        was = self.earlier
        if was and (was.key, was.dataset, was.shard_count) != (self.key, self.dataset, self.shard_count):
            self.fail("bad_earlier_export", "the earlier export is of another cluster or dataset")
            self.earlier = None

    def check_extends(self, now: Mark, was: Mark, log: str, at_end: bool = False) -> None:
        if now.length < was.length if at_end else now.length == was.length and now != was:
            self.fail("rolled_back", f"{log} does not start with the earlier export's {was.length} entries")

    def change(self, change: Json, text: bytes) -> None:
        self.changes = self.changes.after(text)
        if change["version"] != self.changes.length:
            raise ValueError(f"change {self.changes.length} should be here")
        kind, ours = change["kind"], change.get("dataset") == self.dataset
        if not kind:
            raise ValueError("it has no kind")
        self.follow_earlier(deletes=ours and kind == "delete_dataset")
        if kind == "create_dataset":
            self.datasets.add(change["dataset"])
        if change.get("folds_all"):
            if kind != "report_loss":
                raise ValueError("it folds all days, and reports no loss")
            self.folds.add(change["version"], self.loaded)
            self.forked_at = change["version"]
        if change.get("project") is not None:
            self.change_project(change, change["project"], ours)
        if kind in ("found", "add_user"):
            if not change["user"] or change["user"] in self.user_numbers:
                raise ValueError("it adds nobody, or a user a second time")
            self.users.append(change["user"])
            self.user_numbers[change["user"]] = len(self.users)
        elif kind == "restore" and "shard" in change:
            self.restored_at[change["shard"], change["restores"]] = change["version"]
        elif kind == "rotate_key":
            self.rotate(bytes.fromhex(change["public_key"]), base64.b64decode(change["endorsement"]))
        elif ours and kind == "create_dataset":
            self.create(change["schema"]["cap"], change["schema"]["unit"])
        elif ours and kind == "update_dataset" and self.unit and "schema" in change:
            self.take_share(change["schema"].get("unit", {}))
        elif ours and kind == "delete_dataset":  # it released nothing, so no answer may name its loads
            self.unit, self.loads, self.loaded, self.projects = "", {}, range(0), {}
        elif ours and kind == "load_patients":  # which any job on the loaded days may read
            self.loads[change["version"]] = self.loaded
        elif ours and kind in CHANGES_OF_DAYS:
            days = self.loads[change["version"]] = to_days(change)
            if kind == "load":
                self.folds.add(change["version"], days, change.get("spares", ()))
            if kind == "pay_for_lanes":
                self.lanes_fee = change.get("parts_per_million", 0)
            if kind in ("load", "append", "retire"):  # the others create no day
                before = self.loaded or days
                self.loaded = range(min(before.start, days.start), max(before.stop, days.stop))

    def change_project(self, change: Json, named: Json, ours: bool) -> None:
        number = index(named["id"])
        if ours and change["kind"] == "create_project":
            if number != change["version"]:
                raise ValueError("its project has another number than its version")
            amounts = to_units(named["rho"]), to_units(named["wide_rho"])
            self.projects[number] = Project(named["name"], named["approval"], to_days(change), *amounts)
        if number in self.projects:
            self.projects[number].follow(change["kind"], change["version"], named)

    def may_charge_project(self, number: int, analyst: int, days: range, sliced: Sliced | None) -> bool:
        if not number or number < self.forked_at:
            return True
        project = self.projects.get(number)
        return project is not None and not sliced and project.may_pay(self.user_name(analyst), days)

    def project_name(self, number: int) -> str:
        return "" if not number else LOST_PROJECT if number < self.forked_at else self.projects[number].name

    def count_for_project(self, project: Project, job: Terms, shard: int) -> None:
        paying = job.charged
        for start in range(paying.start - paying.start % RUN_DAYS, paying.stop, RUN_DAYS):
            if self.shard_of(start) == shard:
                project.count(job, range(max(start, paying.start), min(start + RUN_DAYS, paying.stop)))

    def project_forbids(self, receipt: Receipt) -> bool:
        """Tell whether a receipt's project was not open to its analyst at its charge."""
        if not receipt.project or not receipt.charge or receipt.catalog_version < self.forked_at:
            return False
        return not any(
            number < self.forked_at or project.allows(receipt.analyst, receipt.catalog_version)
            for number, project in self.projects.items()
            if project.name == receipt.project
        )

    def check_projects(self) -> None:
        """Hold each project to its reserve, and note the days whose write-off may have stopped at one."""
        unspent: Counter[int] = Counter()
        restores = [
            self.restored_at.get((shard.number, n + 1), self.changes.length + 1)
            for shard in self.shards
            for n in range(len(shard.kept))
        ]
        for number, project in self.projects.items():
            if any(number < version < project.ended for version in restores):
                unspent += project.reserve() - running_sums(project.spent)
            if number >= self.forked_at and project.is_over():
                self.fail("over_reserve", f"the project {project.name} has spent more than its reserve")
        self.reserved.update(
            day for day, left in unspent.items() if self.stated[day] + left >= self.cap.day_units
        )

    def follow_earlier(self, deletes: bool) -> None:
        """Require the exports to agree on each change that both have, and a charged dataset to remain."""
        at = len(self.chains)
        self.chains.append(self.changes.chain)
        if not self.earlier:
            return
        was = self.earlier.chains
        if at < len(was) and self.chains[at] != was[at] and (at == 0 or self.chains[at - 1] == was[at - 1]):
            self.fail("rolled_back", f"change {at + 1} of the catalog is not that of the earlier export")
        if at >= len(was) and deletes and any(shard.head.length for shard in self.earlier.shards):
            self.fail("rolled_back", f"change {at + 1} deletes a dataset with charges in the earlier export")

    def rotate(self, key: bytes, endorsement: bytes) -> None:
        decode_point(key)
        if not is_signed(self.newest_key, b"ration next key " + key.hex().encode(), endorsement):
            self.fail("bad_signature", f"the key {key.hex()} is not endorsed by the key before it")
        self.keys[self.changes.length] = self.newest_key = key

    def create(self, stated: Json, unit: Json) -> None:
        if self.unit:
            raise ValueError("it creates the dataset a second time")
        per_year, self.burst = index(unit.get("days_per_year", 0)), index(unit.get("burst", 0))
        if not 0 <= self.burst <= per_year <= YEAR_DAYS:
            raise ValueError("its limit on a patient's days is out of range")
        order, epsilon, delta = (float(stated.get(name, 0)) for name in ("order", "epsilon", "delta"))
        divisor = max(1, per_year - (unit.get("keeps_new_years") is True))
        cap = self.cap = Cap(to_units(stated["rho"]), order, epsilon, delta, per_year, divisor)
        self.take_share(unit)
        column, rows = unit["column"], unit.get("rows_per_day", 0)
        if not column:
            raise ValueError("it has no unit")
        self.unit = f"patient-day: the rows of one {column} on one day. Kept of each: at most {rows}"
        if per_year:
            self.unit = f"patient: all rows of one {column}. Kept of each: at most {rows} a day, "
            self.unit += f"on at most {per_year} days in any 365 and {self.most_days(28)} in any 28"
        if order or epsilon or delta:
            if not (1 < order < 1e100 and 0 < delta < 1):
                raise ValueError("its cap's order or delta is out of range")
            if not cap.guarantee(cap.units)["epsilon"] <= epsilon:
                self.fail("wrong_cap", f"a cap of {to_rho(cap.units)} allows more than epsilon {epsilon}")

    def take_share(self, unit: Json) -> None:
        """Note a schema's share. The largest that the dataset has had bounds all its charges."""
        share = unit.get("patient_share", 0)
        if not 0 <= share <= 1 or (share and not self.cap.days_per_year):
            raise ValueError("its patient share is out of range")
        percent = math.floor(100 * share + Decimal("0.5"))
        self.cap = self.cap._replace(share_percent=max(self.cap.share_percent, percent))

    def years_for(self, days: int) -> int:
        """Return the fewest years in which a patient can have so many days, up to as many as are loaded."""
        years = 1
        while years * YEAR_DAYS < len(self.loaded) and self.most_days(years * YEAR_DAYS) < days:
            years += 1
        return years

    def most_days(self, days: int) -> int:
        """Return the most days that one patient can have kept among so many in a row."""
        if not self.cap.days_per_year:
            return days
        return min(days, self.burst + (days - 1) * (self.cap.days_per_year - self.burst) // (YEAR_DAYS - 1))

    def shard_of(self, day: int) -> int:
        return day // RUN_DAYS % self.shard_count

    def part(self, shard: Shard, line: Json, charged: bool) -> None:
        """Take one shard's charge or hold for a job."""
        days, cost = to_days(line), to_units(line["cost"])
        analyst, home = index(line["analyst"]), index(line["home"])
        attempt, seal = (home, line["term"], line["sequence"]), bytes.fromhex(line.get("seal", ""))
        job_id, answer = line["job"] if seal else "", bytes.fromhex(line.get("mark", ""))
        if "mark" in line and len(answer) != MARK_BYTES:
            raise ValueError("its mark has the wrong length")
        sliced = read_slice(line["slice"], line["version"], cost) if line.get("slice") is not None else None
        wide = read_wide(line["wide"], cost) if line.get("wide") is not None and not sliced else None
        is_lost = line.get("lost_user") is True and analyst != BUYER
        on_base, project = line.get("on_base") is True, index(line.get("project", 0))
        if (
            shard.at.length in shard.folds_at and shard.at.length != shard.folded_at
        ):  # a restore starts new counters
            shard.folded_at = shard.at.length
            shard.spent.fold()
            shard.used.fold()
        if charged:
            flagged = home + (2**31 if sliced else 2**30 if wide else 0) + 2**29 * bool(project), *attempt[1:]
            entry = struct.pack(">QIiiqIQQ", line["millis"], analyst, days[0], days[-1], cost, *flagged)
            for text in seal, job_id.encode():
                entry += bytes([len(text)]) + text
            entry += struct.pack(">Q", project) if project else b""
            entry += sliced.chained(on_base) if sliced else TERMS.pack(*wide) if wide else b""
            shard.at = shard.at.after(entry)
            if self.earlier and self.must_extend_earlier(shard):
                self.check_extends(shard.at, self.earlier.shards[shard.number].head, f"shard {shard.number}")

        paying = wide.days if wide else days
        width = self.width_of(paying)
        if not (
            cost > 0
            and (1 <= analyst <= len(self.users) or analyst == BUYER)
            and (self.forked_at or not is_lost)
            and days[0] in self.loaded
            and days[-1] in self.loaded
            and home == self.shard_of(days[-1])
            and not (wide and wide.misses_a_day(days))
            and (self.shard_of(paying[-1]) - shard.number) % self.shard_count < width
            and bool(seal) == (charged and home == shard.number)
            and (charged or width > 1)
            and self.may_charge_project(project, analyst, days, sliced)
        ):
            self.fail("bad_charge", f"shard {shard.number} cannot have {line}")
            return
        analyst += LOST_USER * is_lost
        self.lost_users_count += is_lost and charged
        if analyst == BUYER and len(days) == 1 and answer:
            self.purchases[job_id, days[0]] = answer, cost
        job = self.terms_of(days, cost, sliced, wide)
        for totals in (shard.used, shard.spent) if charged else (shard.used,):
            totals.add(days, cost, None if on_base else job.sliced, wide)
        if charged:
            shard.base.add(days, cost - (sliced.cost if sliced and not on_base else 0), None, wide)
        self.unchecked_count += 0 < project < self.forked_at
        if project in self.projects:
            self.count_for_project(self.projects[project], job, shard.number)
            if seal:
                self.projects[project].jobs[self.user_name(analyst)] += 1

        terms = job.pack()
        payment = NO_PAYMENT
        if seal:
            payment = job_key(analyst, job_id, home), seal, *shard.at, answer, self.project_name(project)
        if width > 1:
            settled = charged and shard.at.length <= shard.settled
            agreed = analyst, terms, str(project)  # as text, since it may not fit SQLite's integers
            self.parts.add(ATTEMPT.pack(*attempt), shard.number, *agreed, charged, settled, *payment)
        else:
            self.commit(job)
            self.pay(terms, True, *payment)

    def width_of(self, days: range) -> int:
        return min(self.shard_count, days[-1] // RUN_DAYS - days[0] // RUN_DAYS + 1)

    def commit(self, job: Terms) -> None:
        self.count(*job.spend)
        self.job_count += 1

    def count(self, days: range, cost: int, sliced: Sliced | None = None, wide: Wide | None = None) -> None:
        """Count spend that the ledger is not known to have lost."""
        for totals in self.committed, self.logged:
            totals.add(days, cost, sliced, wide)

    def spent_and_lost(self) -> tuple[Counter[int], Counter[int]]:
        spent = self.committed.by_day()
        return spent, spent - self.logged.by_day()

    def pay(
        self,
        terms: bytes,
        is_whole: bool,
        job: bytes,
        seal: bytes,
        place: int,
        chain: bytes,
        answer: bytes,
        project: str,
    ) -> None:
        self.by_job.add(job, PAYMENT, terms, seal, place, chain, is_whole, False, None, project)
        if self.by_seal:
            self.by_seal.add(seal, self.payment_mark, terms, answer, is_whole, False)

    def join_parts(self, attempt: bytes, parts: Iterator[Row]) -> None:
        """Check the parts of one attempt against each other."""
        job, payment, last_shard = None, None, -1
        count, any_charged, any_settled = 0, False, False
        shown: set[int] = set()
        projects: set[str] = set()
        for _, shard, analyst, terms, project, charged, settled, *at_home in parts:
            projects.add(project)
            job = job or (analyst, terms)
            if job != (analyst, terms):
                both = f"{self.name_of(*job)}, and shard {shard} {self.name_of(analyst, terms)}"
                self.fail("unequal_charges", f"shard {last_shard} has {both}")
            if shard == last_shard:
                self.fail("double_charge", f"shard {shard} charges twice for {self.name_of(*job)}")
            if at_home[0]:
                payment = terms, at_home
            last_shard, count = shard, count + 1
            shown.add(shard)
            any_charged, any_settled = any_charged or charged, any_settled or settled
        if job is None:
            return
        if len(projects) > 1:
            self.fail("unequal_charges", f"the shards charge {self.name_of(*job)} to different projects")
        agreed = read_terms(job[1])
        (days, cost, sliced, wide), last, paying = agreed.spend, agreed.last, agreed.charged
        if last in self.unseen:
            self.unseen_shown.add(days, cost, None, wide)
        home, _, sequence = ATTEMPT.unpack(attempt)
        if payment is None and sequence >> SEQUENCE_BITS < len(self.shards[home].kept):
            for day in paying:  # it may be spent on some shards and refunded on others
                if self.shard_of(day) in shown:
                    self.homeless.add(range(day, day + 1), agreed.cost_on(day))
            return
        if not any_charged:
            return
        self.commit(agreed)
        if last in self.unseen:
            undone = wide and wide._replace(cost=-wide.cost)
            self.unseen_uncharged.add(days, (sliced.cost if sliced else 0) - cost, None, undone)
        is_whole = payment is not None and count >= self.width_of(paying)
        if not is_whole:
            unseen = self.unseen_shards(paying)
            home_is_unseen = self.shard_of(last) in unseen
            is_whole = (payment is not None or home_is_unseen) and (
                count >= self.width_of(paying) - len(unseen)
                or (any_settled and self.excuse_missing_parts(agreed, shown))
            )
            self.unseen_home_count += home_is_unseen
        if payment:
            self.pay(payment[0], is_whole, *payment[1])
        if any_settled and not is_whole:
            self.fail("missing_charge", f"{self.name_of(*job)} is not charged by all of its shards")

    def user_name(self, number: int) -> str:
        if number > LOST_USER:
            return f"the lost user in the place of {self.users[number - LOST_USER - 1]}"
        return BUYER_NAME if number == BUYER else self.users[number - 1]

    def name_of(self, analyst: int, terms: bytes) -> str:
        return f"a job of {self.user_name(analyst)} at {read_terms(terms)}"

    def block(self, shard: Shard, line: Json) -> None:
        day = to_day(line["day"])
        cap, unlocked, held, spent = (to_units(line[name]) for name in ("cap", "unlocked", "held", "spent"))
        if day in shard.blocks or self.shard_of(day) != shard.number:
            self.fail("wrong_total", f"{line['day']} is listed twice, or under the wrong shard")
        elif cap != self.cap.day_units:
            self.fail("wrong_cap", f"{line['day']} does not have the dataset's cap")
        elif not held + spent <= unlocked <= cap:
            self.fail("over_cap", f"{line['day']} is over what it has unlocked, or over its cap")
        self.stated[day], self.stated_wide[day] = spent, to_units(line.get("wide", "0"))
        if self.stated_wide[day] > self.cap.wide_units:
            self.fail("over_share", f"{line['day']} has spent more than the patient share on wide charges")
        written_off = to_units(line.get("written_off", "0"))
        if shard.kept:
            self.written_off[day] = written_off
        elif self.lanes_fee and written_off <= max(0, spent - written_off) * self.lanes_fee // 10**6 + 1:
            self.fees[day] = written_off
        if spent >= self.cap.day_units:
            self.exhausted.add(day)
        shard.blocks[day] = spent - self.written_off[day] - self.fees[day], held

    def end(self, line: Json, digest: bytes) -> None:
        statement = b"ration audit export " + digest.hex().encode()
        signature = base64.b64decode(line["signature"], validate=True)
        if line["sha256"] != digest.hex() or not is_signed(self.newest_key, statement, signature):
            self.fail("bad_signature", "the export was changed, or is not signed with its newest key")
        if self.earlier and not self.may_lack_changes:
            self.check_extends(self.changes, self.earlier.changes, "the catalog", at_end=True)
        for shard in self.shards:
            if shard.number not in self.absent:
                self.check_shard(shard)
        for attempt, parts in self.parts.groups():
            self.join_parts(attempt, parts)
        for day, fee in self.fees.items():
            self.count(range(day, day + 1), fee)
        self.check_projects()
        self.ended = True

    def count_unseen(self, signed: Terms) -> None:
        """Count a release whose home is absent. If all its shards are, nothing else has counted it."""
        days, cost, sliced, wide = signed.spend
        self.unseen_signed.add(*signed.spend)
        if len(self.unseen_shards(signed.charged)) == self.width_of(signed.charged):
            self.count(*signed.spend)
        else:
            self.unseen_released.add(days, cost, None, wide)
            self.unseen_uncharged.add(days, cost - (sliced.cost if sliced else 0), None, wide)

    def check_unseen_homes(self) -> None:
        """Require the shards that are shown to have paid, day by day, for the answers of absent homes."""
        released = self.unseen_released.by_day()
        beyond = self.unseen_signed.by_day() - self.committed.by_day() if released else Counter()
        for day, uncounted in (self.unseen_uncharged.by_day() | beyond).items():
            if day in self.unseen:
                self.count(range(day, day + 1), uncounted)
        for day, missing in (released - self.unseen_shown.by_day() - self.written_off).items():
            if day not in self.unseen:
                lacking = f"{to_date(day)} lacks {to_rho(missing)} of what the answers of absent shards cost"
                self.fail("missing_charge", f"{lacking}. {OR_LATER}")
                self.committed.add(range(day, day + 1), missing)

    def check_spend(self) -> None:
        """Hold each day to its cap and share. What the ledger lost was still released, so it counts."""
        spend, lost = self.spent_and_lost()
        for day, spent in spend.items():
            if spent > self.cap.day_units:
                over = f"the jobs on {to_date(day)} cost {to_rho(spent)}, over its cap"
                lacking = f". The ledger lacks {to_rho(lost[day])} of that" if lost[day] else ""
                self.fail("over_cap", over + lacking)
        for day, spent in self.committed.wide_by_day().items():
            if spent > self.cap.wide_units:
                over = f"the wide charges on {to_date(day)} come to {to_rho(spent)}, over the patient share"
                self.fail("over_share", over)

    def check_shard(self, shard: Shard) -> None:
        name = f"shard {shard.number}"
        if shard.at != shard.head or shard.settled > shard.head.length:
            self.fail("broken_chain", f"the charges listed for {name} are not those of its hash chain")
        if self.earlier and self.must_extend_earlier(shard):
            self.check_extends(shard.at, self.earlier.shards[shard.number].head, name, at_end=True)
        spent = shard.spent.by_day()
        held = shard.used.by_day() - spent
        for day, amount in (spent - shard.base.by_day()).items():
            if self.shard_of(day) == shard.number:
                self.on_slices[day] = amount
        wide = shard.base.wide_by_day()
        for day in sorted({*spent, *held, *shard.blocks}):
            if self.shard_of(day) == shard.number and not (
                shard.blocks.get(day) == (spent[day], held[day])
                and 0 <= self.stated_wide[day] - wide[day] <= self.written_off[day]
            ):
                self.fail("wrong_total", f"the balance of {to_date(day)} is not what its charges come to")


# The answers.


class Problem(NamedTuple):
    code: str
    message: str


class OtherDataset(NamedTuple):
    name: str


class Purchases(NamedTuple):
    """The purchases of shared tables that an answer was worked out from."""

    runs: list[tuple[str, range, int]]  # a series, its days, and each day's cost, or 0 from release 0.4.0
    marks: bytes  # the hash of all their marks


class Receipt(NamedTuple):
    analyst: str
    job: str
    days: range
    cost: int
    data_version: int
    seal: bytes
    answer: bytes  # its mark, as an export would give it
    signature: bytes
    charge: tuple[int, Mark] | None  # the home, and its log just after the charge
    price: int  # of its noise, on each day that pays for that
    alone: bool  # it came with no answer
    sliced: Sliced | None
    catalog_version: int
    purchases: Purchases | None
    request: bytes  # its hash
    wide: Wide | None
    project: str


# The keys that signed last are tried first, as their tables are still cached.
last_signed: dict[bytes, int] = {}


def check_signer(keys: dict[int, bytes], signed: Json, signature: bytes) -> Problem | None:
    """Require a key that was not yet retired at the charge. A later one signs when an answer is reused."""
    charged_at = signed["release"]["catalog_version"] if signed["format"] > 1 else 0
    in_force, message = max(start for start in keys if start <= charged_at), canonical(signed).encode()
    later = [key for start, key in keys.items() if start > in_force]
    for key in keys[in_force], *sorted(later, key=lambda key: -last_signed.get(key, 0)):
        if is_signed(key, message, signature):
            last_signed[key] = max(last_signed.values(), default=0) + 1
            return None
    if any(is_signed(key, message, signature) for start, key in keys.items() if start < in_force):
        return Problem("retired_key", "its receipt is signed with a key that was retired before its charge")
    return Problem("bad_receipt", "its receipt was altered, or is signed with a key that the export lacks")


def read_purchases(signed: Json) -> Purchases | None:
    release = signed["release"]
    if signed["format"] != 4 or release.get("purchases") is None:
        return None
    if signed.get("charge") is not None or to_units(release["cost"]) or release["noise"]:
        raise ValueError("it is from shared tables, and yet has a charge or noise of its own")
    runs = [
        (str(run["series"]), to_days(run), 0 if run.get("cost") is None else to_units(run["cost"]))
        for run in release["purchases"]["runs"]
    ]
    return Purchases(runs, bytes.fromhex(release["purchases"]["marks_sha256"]))


def open_reply(keys: dict[int, bytes], dataset: str, cap: Cap, text: bytes) -> Opened:
    """Check a reply by itself. A string names the reason to skip it."""
    try:
        if not text.strip():
            return "not_answers"
        reply = parse(text)
        signed = reply.get("receipt")
        if signed is None and reply.get("state") is None:
            raise ValueError("it is not a job's reply, as it has neither a state nor a receipt")
        if signed is None and reply.get("rows") is None and reply["state"] != "answered":
            return "not_answers"
        is_of_lookups = [reply.get(name) for name in ("unit", "from", "to")] == [LOOKUPS_UNIT, None, None]
        is_about_views = reply.get("columns") == [] and reply.get("rows") == []
        has_no_patients = reply.get("id") == "dry-run" or is_of_lookups or is_about_views
        if signed is None and has_no_patients and reply["charged"] == 0 and reply["charged"] is not False:
            return "not_answers"
        if signed is None or signed["format"] not in (1, 2, 3, 4, 5):
            raise ValueError("it is an answer without a receipt of a known format")
        signature = base64.b64decode(signed.pop("signature"), validate=True)
        problem = check_signer(keys, signed, signature)
        if problem:
            return problem

        release, charge = signed["release"], signed.get("charge")
        days, cost = to_days(release), to_units(release["cost"])
        answer = [(name, reply.get(name) or []) for name in ("columns", "rows", "intervals")]
        answer += [(name, reply[name]) for name in ("partial", "noisy", "unit", "notes") if reply.get(name)]
        alone = len(reply) == 1
        if not alone and (
            sha256(canonical_object(answer).encode()).hex() != release["answer_sha256"]
            or reply["id"] != signed["job"]
            or not math.isclose(reply["charged"], cost / UNITS if charge else 0, rel_tol=1e-15)
            or ((reply.get("from"), reply.get("to")) != (None, None) and to_days(reply) != days)
            or (reply.get("reused") is True and charge)
        ):
            return Problem("altered_answer", "it is not the answer that its receipt was signed for")
        if release["dataset"] != dataset:
            return OtherDataset(str(release["dataset"]))
        wide = read_wide(release["wide"], cost) if signed["format"] == 5 else None
        price = math.ceil(cap.price(release["noise"]) / (cap.wide_divisor if wide else 1))
        if charge is not None:
            charge = int(charge["shard"]), Mark(int(charge["charges"]), bytes.fromhex(charge["chain"]))
            if charge[1].length < 0:
                raise ValueError("its place in the log is negative")
        sealed = release
        if signed["format"] == 2:
            sealed = {name: release[name] for name in ("catalog_version", "data_version", "noise", "nonce")}
        bought = read_purchases(signed)
        if signed["format"] >= 3 and not bought:
            terms = {name: release[name] for name in ("noise", "plan", "request_sha256")}
            if charge:  # it paid itself, so the seal must be for the request that it shows
                terms["request_sha256"] = sha256(canonical(signed["request"]).encode()).hex()
            sealed = {name: release[name] for name in ("catalog_version", "data_version", "nonce")}
            sealed["terms"] = sha256(canonical(terms).encode()).hex()
        seal, version = sha256(canonical(sealed).encode()), int(release["data_version"])
        analyst, job = str(signed["analyst"]), str(signed["job"])
        whole = release.get("whole_sha256") if signed["format"] >= 4 and not bought else None
        if whole and charge:
            raise ValueError("it is an excerpt of another answer, and yet has a charge of its own")
        paid_for = whole or release["answer_sha256"]
        shown = sha256(bytes.fromhex(release.get("nonce", "") + paid_for))[:MARK_BYTES]
        part = None
        if signed["format"] == 4 and not bought and (not whole or "slice" in release):
            part = read_slice(release["slice"], release["catalog_version"], cost)
        if alone and not (charge or whole or bought):  # see is_repeat
            signature = b""
        logged = int(release.get("catalog_version", 0))
        fields = analyst, job, days, cost, version, seal, shown, signature, charge, price, alone, part
        request, project = canonical(signed["request"]), str(signed["request"].get("project", ""))
        return Receipt(*fields, logged, bought, sha256(request.encode()), wide, project)
    except UNUSABLE as error:
        return Problem("malformed", f"it is unusable: {error!r}")


Opened = Receipt | Problem | OtherDataset | str
# Raw replies end in no newline. This is where one meets the next, and it cannot occur within JSON.
JOINT = re.compile(rb'(?<=\})(?=\{"[a-z])')
# A worker process takes about this much, and more for the table of each key.
WORKER_MEGABYTES, TABLE_MEGABYTES, ALL_WORKERS_MEGABYTES = 28, 3, 310
BATCH_BYTES = 64_000


def open_batch(keys: dict[int, bytes], dataset: str, cap: Cap, lines: list[bytes]) -> list[list[Opened]]:
    return [[open_reply(keys, dataset, cap, text) for text in JOINT.split(line)] for line in lines]


def open_replies(ledger: Ledger, file: IO[bytes]) -> Iterator[list[Opened]]:
    """Check each line's replies in several processes, reading only a little ahead."""
    tables = min(len(ledger.keys) + 1, CACHED_TABLES)
    workers = min(os.cpu_count() or 1, ALL_WORKERS_MEGABYTES // (WORKER_MEGABYTES + tables * TABLE_MEGABYTES))
    queue: deque[tuple[int, AsyncResult[list[list[Opened]]]]] = deque()
    # A forked worker would begin with a copy of this process's memory.
    with multiprocessing.get_context("spawn").Pool(workers) as pool:
        for lines in iter(lambda: file.readlines(BATCH_BYTES), []):
            result = pool.apply_async(open_batch, (ledger.keys, ledger.dataset, ledger.cap, lines))
            queue.append((sum(map(len, lines)), result))
            while sum(size for size, _ in queue) > 4 * workers * BATCH_BYTES:
                yield from queue.popleft()[1].get()
        for _, result in queue:
            yield from result.get()


def read_answers(ledger: Ledger, seals: Table, path: str, counts: Counter[str]) -> None:
    ledger.answer_files.append((ledger.answer_lines, path))
    checked = False
    with open(path, "rb") as file:
        for replies in open_replies(ledger, file):
            ledger.answer_lines += 1
            for reply in replies:
                checked |= take_reply(ledger, seals, reply, counts)
    if not checked:
        ledger.fail("no_answers", f"{path} has no answer about {ledger.dataset}, so it checks nothing")


def take_reply(ledger: Ledger, seals: Table, reply: Opened, counts: Counter[str]) -> bool:
    """Tell whether the reply says anything about this dataset."""
    if isinstance(reply, OtherDataset):
        uncreated = Problem(
            "rolled_back", f"it is about {reply.name!r}, which is not in the catalog. {OR_LATER}"
        )
        reply = "other_datasets" if reply.name in ledger.datasets else uncreated
    if isinstance(reply, str):
        counts[reply] += 1
        return False
    if isinstance(reply, Receipt):
        is_unseen = reply.days[-1] in ledger.unseen
        counts["unseen"] += is_unseen
        counts["receipts_alone"] += reply.alone and not is_unseen
    problem = reply if isinstance(reply, Problem) else file_receipt(ledger, seals, ledger.answer_lines, reply)
    if problem:
        fail_answer(ledger, ledger.answer_lines, problem)
    return True


def fail_answer(ledger: Ledger, number: int, problem: Problem) -> None:
    before, path = next(file for file in reversed(ledger.answer_files) if file[0] < number)
    ledger.fail(problem.code, f"line {number - before} of {path}: {problem.message}")


def file_receipt(ledger: Ledger, seals: Table, number: int, receipt: Receipt) -> Problem | None:
    """Put a receipt where it will sort next to its charge."""
    name, days = f"job {receipt.job!r} of {receipt.analyst}", receipt.days
    home, mark = receipt.charge or (ledger.shard_of(days[-1]), None)
    signed = ledger.terms_of(days, receipt.cost, receipt.sliced, receipt.wide)
    analyst, terms = ledger.user_numbers.get(receipt.analyst), signed.pack()
    forgettable = ledger.may_be_forgotten(receipt)
    if analyst == BUYER and forgettable:
        ledger.receipted_purchases.add((receipt.job, days[0], receipt.cost))
    if not receipt.purchases:
        seals.add(receipt.seal, number, terms, receipt.answer, mark is None, forgettable)
    elif problem := check_purchases(ledger, receipt, receipt.purchases):
        return problem._replace(message=f"{name} {problem.message}")
    if ledger.project_forbids(receipt):
        return Problem("not_in_project", f"{name} was charged to a project that was not open to that analyst")
    paid = receipt.wide.cost if receipt.wide else receipt.cost
    if receipt.price > paid:
        short = f"paid {to_rho(paid)} for noise that costs {to_rho(receipt.price)}"
        return Problem("underpriced", f"{name} {short}")
    if receipt.wide and receipt.wide.misses_a_day(days):
        return Problem("underpriced", f"{name} is not charged on exactly the days within a year of its own")
    fold = signed.sliced.version if signed.sliced else 0
    if fold in ledger.loads and fold > receipt.data_version:
        stale = f"read rows from before load {fold}, and was charged on the counters of those after it"
        return Problem("underpriced", f"{name} {stale}")
    if not 0 <= home < ledger.shard_count:
        return Problem("missing_charge", f"{name} was charged by shard {home}, which is not in the export")
    if (
        mark
        and not forgettable
        and days[-1] not in ledger.unseen
        and mark.length > ledger.shards[home].at.length
    ):
        past = f"charge {mark.length} of shard {home}, past its end"
        return Problem("rolled_back", f"{name} is {past}. {OR_LATER}")
    if analyst:
        place, chain = mark or (None, None)
        job = job_key(analyst, receipt.job, home)
        shown = receipt.signature, forgettable, receipt.request, receipt.project
        ledger.by_job.add(job, number, terms, receipt.seal, place, chain, *shown)
    load = ledger.loads.get(receipt.data_version)
    if not analyst or not load or load[0] > days[-1] or load[-1] < days[0]:
        lacking = "by a user or on a load that is not in the catalog"
        return Problem("rolled_back", f"{name} is {lacking}. {OR_LATER}")
    return None


def check_purchases(ledger: Ledger, receipt: Receipt, named: Purchases) -> Problem | None:
    """Require a charge for each purchase, with the answer that was read, unless the export may lack it."""
    shards = map(ledger.shard_of, (*receipt.days[::RUN_DAYS], receipt.days[-1]))
    restored = {shard for shard in shards if ledger.is_restored_since(shard, receipt.catalog_version)}
    marks, forgotten, forgettable = [], set(), []
    for series, days, cost in named.runs:
        if days[0] not in receipt.days or days[-1] not in receipt.days:
            return Problem("missing_charge", "names shared tables outside its own days")
        for day in days:
            job_id = f"{series}.{to_date(day)}"
            mark, paid = ledger.purchases.get((job_id, day), (b"", 0))
            marks.append(mark if cost in (0, paid) else b"")
            paid_off = ledger.written_off[day] or day in ledger.exhausted
            if may_be_forgotten := paid_off and ledger.shard_of(day) in restored:
                forgettable.append((job_id, day, cost))
            if marks[-1] or day in ledger.unseen:
                continue
            forgotten.add((job_id, day, cost))
            if not may_be_forgotten:
                lacking = f"is made from a shared table whose charge for {to_date(day)} is not in the export"
                return Problem("missing_charge", f"{lacking}. {OR_LATER}")
    if not marks:
        return Problem("missing_charge", "names no shared table")
    if all(marks) and sha256(b"".join(marks)) != named.marks:
        if not forgettable:
            return Problem("two_answers", "is made from other shared tables than their charges paid for")
        # One was forgotten, and bought again. The receipt does not show which of several, so none is priced.
        job_id, day, cost = forgettable[0]
        forgotten = {(job_id, day, cost if len(forgettable) == 1 else 0)}
    ledger.unpriced_count += any(not cost for _, _, cost in forgotten)
    ledger.forgotten_purchases |= forgotten
    return None


def compare_terms(name: str, signed: bytes, paid: bytes) -> Problem | None:
    if signed == paid:
        return None
    both = f"a receipt for {read_terms(signed)}, and a charge of {read_terms(paid)}"
    return Problem("unequal_charges", f"{name} has {both}")


def count_lost(ledger: Ledger, counted: Terms | None, signed: Terms) -> Terms | None:
    """Add to the days' spend whatever a signed release cost beyond what is counted for it."""
    days, missing, sliced, wide = signed.spend
    if counted and (counted[:2], counted.charged) == (signed[:2], signed.charged):
        wide = wide and counted.wide and wide._replace(cost=max(0, wide.cost - counted.wide.cost))
        missing = max(missing - counted.cost, wide.cost if wide else 0)
    if missing <= 0:
        return counted
    ledger.committed.add(days, missing, sliced and sliced._replace(cost=min(missing, sliced.cost)), wide)
    ledger.lost_count += 1
    return signed


def check_seal(ledger: Ledger, rows: Iterator[Row], counts: Counter[str]) -> None:
    """Require that a seal has one answer, and that it was paid for if it is reused."""
    paid = first_answer = counted = earlier = None
    is_logged = False
    is_marked = False  # or else counted as unmarked
    for _, number, terms, answer, last, forgettable in rows:
        if number == EARLIER_PAYMENT:
            earlier, first_answer = read_terms(terms), ledger.earlier and answer
            continue
        if number == PAYMENT:
            counted, paid, is_logged = read_terms(terms), terms if last else paid, True
            if answer and first_answer and answer != first_answer:
                ledger.fail("two_answers", f"a job at {counted} had another answer in the earlier export")
            first_answer, is_marked = first_answer or answer, bool(answer)
            continue
        signed = read_terms(terms)
        is_unseen = signed.last in ledger.unseen
        if is_unseen or (forgettable and not is_logged):
            if counted != signed:
                (ledger.count_unseen if is_unseen else ledger.count_forgotten)(signed)
            if first_answer and answer != first_answer:
                ledger.fail("two_answers", f"one charge at {signed} has paid for two different answers")
            counted, first_answer = signed, first_answer or answer
            continue
        counted, is_reuse = count_lost(ledger, counted, signed), last
        counts["unmarked"] += not is_marked
        first_answer, problem, is_marked = first_answer or answer, None, True
        if is_reuse and not paid:
            problem = Problem("missing_charge", f"it reuses an answer that is not paid for. {OR_LATER}")
        elif is_reuse and paid:
            problem = compare_terms("it", terms, paid)
        if not problem and answer != first_answer:
            problem = Problem("two_answers", "it is a second answer for one charge")
        if problem:
            fail_answer(ledger, number, problem)
    if not earlier or not ledger.earlier or counted == earlier:
        return
    if earlier.last in ledger.unseen:
        ledger.count_unseen(earlier)
    elif is_logged or ledger.must_extend_earlier(ledger.shards[ledger.shard_of(earlier.last)]):
        count_lost(ledger, counted, earlier)
    else:
        ledger.count_forgotten(earlier)


def check_charge(name: str, claimed: Payment, paid: Payment | None) -> Problem | None:
    """Require the one charge that a receipt stands for, on each of its days."""
    if paid is None or (paid.place, paid.seal) != (claimed.place, claimed.seal):
        return Problem("missing_charge", f"{name} is not charge {claimed.place} of its home, as it should be")
    if paid.chain != claimed.chain and read_terms(paid.terms).cost == read_terms(claimed.terms).cost:
        return Problem("rolled_back", f"{name} shows that the log of its home was once different")
    if not paid.is_whole:
        return Problem("missing_charge", f"{name} is not paid for on all its days. {OR_LATER}")
    if paid.project not in (claimed.project, LOST_PROJECT):
        return Problem("unequal_charges", f"{name} has a receipt for another project than its charge")
    return compare_terms(name, claimed.terms, paid.terms)


class Given(NamedTuple):
    signature: bytes
    reused: tuple[bytes, bytes] | None  # the seal and the request of a free job


def is_repeat(first: Given, second: Given) -> bool:
    """Tell whether two receipts of one job agree.

    A free job's receipt with no answer may name only the paid answer that it took, and then has no signature
    here. Release 0.6.0 gave auditors those for answers to which it added a note.
    """
    if first.signature and second.signature:
        return first.signature == second.signature
    return first.reused == second.reused


def check_job(
    ledger: Ledger, name: str, rows: Iterator[Row], counts: Counter[str], elsewhere: set[bytes]
) -> set[bytes]:
    """Require that a job has at most one charge and one receipt, and that they agree.

    Return its receipts' requests. Other homes have answered those of `elsewhere` under its ID.
    """
    requests = set()
    paid = first = None
    for _, number, terms, seal, place, chain, last, forgettable, request, project in rows:
        if number == PAYMENT:
            if paid:
                ledger.fail("double_charge", f"{name} is charged twice")
            paid = paid or Payment(terms, seal, place, chain, last, project)
            continue
        if not forgettable and request not in requests:
            requests.add(request)
            if request in elsewhere:
                twice = f"{name} was answered by two shards for one request"
                fail_answer(ledger, number, Problem("two_answers", twice))
        is_reuse = chain is None
        given = Given(last, (seal, request) if is_reuse else None)
        if ledger.unseen and read_terms(terms).last in ledger.unseen:
            if first and not is_repeat(first, given):
                fail_answer(ledger, number, Problem("two_answers", f"{name} was given two different answers"))
            first = first if first and first.signature else given
            continue
        if forgettable and (is_reuse or not paid or paid.seal != seal):  # it may have been answered again
            counts["reused" if is_reuse else "forgotten"] += 1
            continue
        claimed = Payment(terms, seal, place, chain, True, project)
        problem = None if is_reuse else check_charge(name, claimed, paid)
        if problem:
            fail_answer(ledger, number, problem)
        elif first and is_repeat(first, given):
            first = first if first.signature else given
            counts["repeated"] += 1
        elif first or (is_reuse and paid):
            fail_answer(ledger, number, Problem("two_answers", f"{name} was given two different answers"))
        else:
            first = given
            counts["reused" if is_reuse else "charged"] += 1
    return requests


def check_jobs(ledger: Ledger, counts: Counter[str]) -> list[tuple[str, str]]:
    """Check every job, and return the IDs that have more than one home."""
    shared, previous = set(), None
    requests: set[bytes] = set()
    for key, rows in ledger.by_job.groups():
        analyst, job_id = ledger.user_name(int.from_bytes(key[:4])), key[8:-4].decode()
        if (analyst, job_id) == previous:
            shared.add((analyst, job_id))
        else:
            requests.clear()
        previous = analyst, job_id
        requests |= check_job(ledger, f"job {job_id!r} of {analyst}", rows, counts, requests)
    return sorted(shared)


# The report.


def read_export(path: str, earlier: Ledger | None, seals: Table | None, payment_mark: int) -> Ledger:
    ledger = Ledger(earlier, seals, payment_mark)
    with open(path, "rb") as lines:
        ledger.read(lines)
    return ledger


def audit(options: argparse.Namespace) -> Json:
    seals = Table(width=6)
    earlier = read_export(options.earlier[0], None, seals, EARLIER_PAYMENT) if options.earlier else None
    if earlier and earlier.ended:
        check_jobs(earlier, Counter())
        earlier.check_spend()
    sound_earlier = None if earlier is None or earlier.problems else earlier
    ledger = read_export(
        options.export, sound_earlier, seals if options.answers or earlier else None, PAYMENT
    )
    if earlier and earlier.problems:
        ledger.fail("bad_earlier_export", f"the earlier export fails: {earlier.problems[0]['message']}")
    report: Json = {}
    if ledger.ended:
        if options.key and options.key[0] not in ledger.keys.values():
            ledger.fail("wrong_key", f"the export is signed with the key {ledger.newest_key.hex()}")
        counts = Counter(charged=0, reused=0, repeated=0, other_datasets=0, not_answers=0)
        counts.update(receipts_alone=0, unmarked=0, unseen=0, forgotten=0)
        for path in options.answers:
            read_answers(ledger, seals, path, counts)
        for _, rows in seals.groups():
            check_seal(ledger, rows, counts)
        ledger.count_forgotten_purchases()
        shared = check_jobs(ledger, counts)
        ledger.check_unseen_homes()
        ledger.check_write_offs()
        ledger.check_spend()
        report = summarise(ledger, options.patient_days)
        without = ledger.job_count - ledger.unseen_home_count - counts["charged"]
        if options.answers:
            report["answers"] = {**counts, "jobs_without": without}
        is_pinned = bool(options.key or options.earlier)
        if not is_pinned and not options.answers:
            untied = "nothing shows that this cluster signed the export: give --key, --earlier or --answers"
            ledger.fail("not_seen", untied)
        report["not_seen"] = list(list_not_seen(ledger, without, bool(options.answers) and not is_pinned))
        for gap in report["not_seen"] if options.strict else []:
            ledger.fail("not_seen", gap)
        report["shared_ids"] = [{"analyst": analyst, "id": job_id} for analyst, job_id in shared]
    verdict = {"problems": ledger.problems, "problem_counts": ledger.problem_counts}
    return {"valid": not ledger.problems} | verdict | report


def list_not_seen(ledger: Ledger, jobs_without: int, has_only_answers: bool) -> Iterator[str]:
    if ledger.absent:
        yield f"shards {ledger.absent} are absent from the export, so their days count as spent to the cap"
    if ledger.may_lack_changes and ledger.earlier and ledger.changes.length < ledger.earlier.changes.length:
        yield (
            "the catalog is shorter than the earlier export's. Its node may have been cut off: "
            "export again later to check for a rollback"
        )
    if ledger.earlier and ledger.earlier.absent:
        yield (
            f"shards {ledger.earlier.absent} are absent from the earlier export, so nothing shows that they "
            "were not rolled back: give an older one too, in another run"
        )
    if jobs_without > 0:
        yield f"{jobs_without} charged jobs have no answer or receipt in --answers"
    if ledger.unpriced_count:
        yield (
            f"{ledger.unpriced_count} answers are from shared tables whose purchases a restore forgot, "
            "so nothing shows that the write-off is enough"
        )
    if ledger.reserved_count:
        yield (
            f"on {ledger.reserved_count} days a write-off may have stopped at projects' reserves, "
            "so only the cap bounds the forgotten jobs"
        )
    if ledger.lost_users_count:
        yield (
            f"{ledger.lost_users_count} charges are of users whom the catalog has lost, "
            "so nothing shows who sent them"
        )
    if ledger.unchecked_count:
        yield (
            f"{ledger.unchecked_count} charges are of projects that a lost history of the catalog may have "
            "changed, so nothing shows that they kept to their terms"
        )
    if has_only_answers:
        yield "only the answers show that this cluster signed the export: give --key or --earlier too"


def summarise(ledger: Ledger, patient_days: list[int] | None) -> Json:
    cap, (spent, lost) = ledger.cap, ledger.spent_and_lost()
    restores, uncharged = sum(len(shard.kept) for shard in ledger.shards), ledger.uncharged()
    for shard in ledger.shards if restores else ():  # answers that nobody has shown may have spent it all
        spent |= Counter({day: charged + uncharged[day] for day, (charged, _) in shard.blocks.items()})
    for day in ledger.unseen:
        spent[day] = max(spent[day], cap.day_units)
    most, days = max(spent.values(), default=0), {day for shard in ledger.shards for day in shard.blocks}
    unseen_wide = cap.wide_units if ledger.unseen else 0
    wide = max([unseen_wide, *ledger.committed.wide_by_day().values(), *ledger.stated_wide.values()])
    most_days = max(1, ledger.most_days(len(ledger.loaded)))
    usual_days = sorted(k for k in {1, 2, 5, 10, 30, cap.days_per_year, most_days} if 0 < k <= most_days)
    return {
        "dataset": ledger.dataset,
        "taken": ledger.taken,
        "public_key": ledger.key.hex(),
        "later_keys": [key.hex() for start, key in ledger.keys.items() if start],
        "unit": ledger.unit,
        "cap": {"rho": to_rho(cap.units)},
        "days_per_year": cap.days_per_year,
        "day_cap": to_rho(cap.day_units),
        "patient_share": cap.share_percent / 100,
        "jobs": ledger.job_count,
        "jobs_of_unseen_homes": ledger.unseen_home_count,
        "lost_jobs": ledger.lost_count,
        "restores": restores,
        "forgotten_jobs": ledger.forgotten_count,
        "projects": [project.summary() for project in ledger.projects.values() if project.opened < math.inf],
        "patients": [cap.patient(most, wide, k, ledger.years_for(k)) for k in patient_days or usual_days],
        "blocks": [
            {"day": to_date(day), "spent": to_rho(spent[day]), **cap.guarantee(spent[day])}
            | ({"lost": to_rho(lost[day])} if lost[day] else {})
            | ({"written_off": to_rho(uncharged[day])} if uncharged[day] else {})
            for day in sorted({*days, *spent})
        ],
    }


def describe(report: Json) -> Iterator[str]:
    def rounded_up(epsilon: float) -> str:
        return f"{math.ceil(epsilon * 1e4) / 1e4:.4f}"

    if not report["valid"]:
        yield "REJECTED"
        yield from (f"{problem['code']}: {problem['message']}" for problem in report["problems"])
        if report.get("lost_jobs"):
            yield f"The ledger lacks the spend of {report['lost_jobs']} jobs. It is counted below."
        for b in report.get("blocks", []):
            is_over = Decimal(b["spent"]) > Decimal(report["day_cap"])
            if is_over or "lost" in b:
                yield f"{b['day']}: spent {b['spent']}" + (", over its cap" if is_over else "")
        return
    for b in report["blocks"]:
        yield f"{b['day']}: spent {b['spent']}, epsilon {rounded_up(b['epsilon'])} at delta {b['delta']}"
    for p in report["patients"]:
        bounds = f"{rounded_up(p['epsilon'])} so far, {rounded_up(p['epsilon_at_cap'])} at the cap"
        within = f" within {p['years']} years" if "years" in p else ""
        yield f"A patient seen on {p['days']} days{within}: epsilon {bounds}, at delta {p['delta']}"
        changed, at_cap = rounded_up(p["epsilon_changed"]), rounded_up(p["epsilon_changed_at_cap"])
        yield f"  For a changed value: {changed} so far, {at_cap} at the cap"
    if report["patient_share"]:
        yield f"Each further year with a visit can cost {report['patient_share']} of a year's cap more"
    yield from (
        f"Job {name['id']!r} of {name['analyst']} names two requests" for name in report["shared_ids"]
    )
    for p in report["projects"]:
        spent = f"has spent up to {p['most_spent']} a day of its {p['reserve']}"
        yield f"Project {p['name']} ({p['approval']}) {spent}. Jobs: {dict(p['jobs'])}"
    yield f"Protected unit: {report['unit']}"
    yield f"Signed by: {[report['public_key'], *report['later_keys']][-1]}"
    counts = ", ".join(f"{n} {kind.replace('_', ' ')}" for kind, n in report.get("answers", {}).items())
    yield f"Answers: {counts or 'none given, so lost jobs would not show: use --answers'}"
    if report["restores"]:
        yield f"{report['restores']} restores wrote off {report['forgotten_jobs']} forgotten jobs"
    if report["jobs_of_unseen_homes"]:
        yield f"{report['jobs_of_unseen_homes']} jobs are charged only by other shards than their home"
    yield from (f"Not seen: {gap}" for gap in report["not_seen"])
    yield f"VERIFIED: {report['jobs']} jobs on {report['dataset']}, as of {report['taken']}"


def main() -> int:
    def day_counts(text: str) -> list[int]:
        counts = [int(count) for count in text.split(",")]
        if min(counts) < 1:
            raise ValueError(text)
        return counts

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("export", help="the file from `ration audit export`")
    listed: Json = {"action": "append", "default": []}
    parser.add_argument(
        "--answers", **listed, help="JSON Lines of replies from before the export; repeatable"
    )
    parser.add_argument("--earlier", **listed, help="an older export, which this one must extend")
    parser.add_argument("--key", **listed, type=bytes.fromhex, help="the newest cluster key that you know")
    parser.add_argument("--patient-days", type=day_counts, metavar="K,...")
    parser.add_argument("--strict", action="store_true", help="reject if anything was not seen")
    parser.add_argument("--json", action="store_true", help="print JSON, for programs")
    options = parser.parse_args()
    if len(options.earlier) > 1 or len(options.key) > 1:
        parser.error("--earlier and --key can each be given once: give the newest")
    try:
        report = audit(options)
    except OSError as error:
        parser.error(str(error))
    except sqlite3.OperationalError as error:
        parser.error(f"cannot write temporary files ({error}): set TMPDIR to a folder with more room")
    # A forged file must not be able to steer the terminal.
    for line in [json.dumps(report)] if options.json else describe(report):
        print(line if line.isprintable() else ascii(line))
    return 0 if report["valid"] else 1


if __name__ == "__main__":
    sys.exit(main())
