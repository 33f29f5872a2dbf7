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
import sqlite3
import struct
import sys
from collections import Counter, deque
from collections.abc import Iterable, Iterator
from contextlib import closing
from dataclasses import dataclass, field
from datetime import date, timedelta
from decimal import Decimal, getcontext
from fractions import Fraction
from functools import cache, lru_cache
from itertools import groupby
from multiprocessing.pool import AsyncResult
from operator import index, itemgetter
from typing import IO, Any, NamedTuple

Json = dict[str, Any]
UNITS = 10**12  # in one rho
RUN_DAYS = 28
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

    def price(self, noises: list[Json]) -> Fraction:
        """Return, in units, what a release with these noises costs each of its blocks."""
        rho = pure = Fraction(0)
        for noise in noises:
            sensitivity, scale = Fraction(float(noise["sensitivity"])), Fraction(float(noise["scale"]))
            if sensitivity < 1 or scale <= 0:
                raise ValueError("its noise is out of range")
            if noise["mechanism"] == "discrete_gaussian":
                rho += (sensitivity / scale) ** 2 / 2
            elif noise["mechanism"] == "discrete_laplace":
                pure += sensitivity / scale
            else:
                raise ValueError("its noise is of an unknown kind")
        if pure and self.order:
            # Randomised response, the worst pure mechanism, has e^((order - 1)·divergence) equal to
            # (e^(order·ε) + e^((1 - order)·ε)) / (1 + e^ε). Taking e^((order - 1)·ε) out avoids overflow.
            epsilon, order = Decimal(pure.numerator) / pure.denominator, Decimal(self.order)
            rest = (1 + ((1 - 2 * order) * epsilon).exp()) / (1 + (-epsilon).exp())
            return (rho + Fraction((epsilon + rest.ln() / (order - 1)) / order)) * UNITS
        return (rho + pure**2 / 2) * UNITS

    def guarantee(self, spent: int, days: int = 1) -> Json:
        """Return (ε, δ) for a patient seen on so many days (Canonne, Kamath and Steinke 2020)."""
        rho, delta = spent / UNITS * days**2, self.delta or 1e-7

        def at(order: float) -> float:
            return order * rho + math.log1p(-1 / order) - math.log(delta * order) / (order - 1)

        low, high = -13.0, 21.0  # bounds on ln(order - 1), for a cap that leaves the order free
        while not self.order and high - low > 1e-6:
            left, right = (2 * low + high) / 3, (low + 2 * high) / 3
            low, high = (low, right) if at(1 + math.exp(left)) < at(1 + math.exp(right)) else (left, high)
        return {"epsilon": max(0, at(self.order or 1 + math.exp(low))) if spent else 0, "delta": delta}


class Totals:
    """Sums of costs by day, kept as the steps from each day to the next."""

    def __init__(self) -> None:
        self.steps: Counter[int] = Counter()

    def add(self, days: range, cost: int) -> None:
        self.steps[days.start] += cost
        self.steps[days.stop] -= cost

    def by_day(self) -> Counter[int]:
        sums: Counter[int] = Counter()
        for day in range(min(self.steps, default=0), max(self.steps, default=0)):
            sums[day] = sums[day - 1] + self.steps[day]
        return +sums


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

    def __str__(self) -> str:
        return f"{to_rho(self.cost)} on {to_date(self.first)} to {to_date(self.last)}"


# These travel through the tables as bytes, which is faster than a column for each field.
TERMS = struct.Struct(">iiq")
ATTEMPT = struct.Struct(">IQQ")  # home, term and sequence
NO_PAYMENT = b"", b"", 0, b""
PAYMENT = 0  # in the column where a receipt has the number of its line


def read_terms(packed: bytes) -> Terms:
    return Terms(*TERMS.unpack(packed))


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


@dataclass
class Shard:
    number: int
    head: Mark
    settled: int
    at: Mark = field(default_factory=Mark)
    spent: Totals = field(default_factory=Totals)
    held: Totals = field(default_factory=Totals)
    blocks: dict[int, tuple[int, int]] = field(default_factory=dict)  # spent and held


class Ledger:
    """An export, checked as it is read."""

    cap: Cap

    def __init__(self, earlier: Ledger | None, has_answers: bool) -> None:
        self.earlier, self.has_answers = earlier, has_answers
        self.problems: list[Json] = []
        self.problem_counts: Counter[str] = Counter()
        self.ended = False
        self.changes = Mark()
        self.unit = ""
        self.users: list[str] = []
        self.user_numbers: dict[str, int] = {}
        self.loads: dict[int, range] = {}
        self.loaded = range(0)
        self.shards: list[Shard] = []
        # Each shard's charge or hold for a job that spans shards, by attempt.
        self.parts = Table(width=10)
        # These two get every payment, and then every receipt.
        self.by_job, self.by_seal = Table(width=7), Table(width=5)
        self.committed = Totals()
        self.job_count = 0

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
                elif kind == "shard" and self.unit and line["shard"] == len(self.shards) < self.shard_count:
                    head = Mark(int(line["charges"]), bytes.fromhex(line["chain"]))
                    self.shards.append(Shard(len(self.shards), head, int(line["settled"])))
                elif kind in ("charge", "hold") and self.shards:
                    self.part(self.shards[-1], line, kind == "charge")
                elif kind == "block" and self.shards:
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

    def begin(self, header: Json) -> None:
        self.key, self.dataset = bytes.fromhex(header["public_key"]), str(header["dataset"])
        self.shard_count, self.taken = int(header["shards"]), str(header["taken"])
        decode_point(self.key)
        self.keys = {0: self.key}  # by the catalog version from which each is in force
        self.newest_key = self.key
        if header["format"] not in (1, 2) or self.shard_count < 1:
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
        if self.earlier:
            self.check_extends(self.changes, self.earlier.changes, "the catalog")
        kind, ours = change["kind"], change.get("dataset") == self.dataset
        if kind in ("found", "add_user"):
            if change["user"] in self.user_numbers:
                raise ValueError("it adds a user a second time")
            self.users.append(change["user"])
            self.user_numbers[change["user"]] = len(self.users)
        elif kind == "rotate_key":
            self.rotate(bytes.fromhex(change["public_key"]), base64.b64decode(change["endorsement"]))
        elif ours and kind == "create_dataset":
            self.create(change["schema"]["cap"], change["schema"]["unit"])
        elif ours and kind in ("load", "append"):
            days = self.loads[change["version"]] = to_days(change)
            before = self.loaded or days
            self.loaded = range(min(before.start, days.start), max(before.stop, days.stop))

    def rotate(self, key: bytes, endorsement: bytes) -> None:
        decode_point(key)
        if not is_signed(self.newest_key, b"ration next key " + key.hex().encode(), endorsement):
            self.fail("bad_signature", f"the key {key.hex()} is not endorsed by the key before it")
        self.keys[self.changes.length] = self.newest_key = key

    def create(self, stated: Json, unit: Json) -> None:
        if self.unit:
            raise ValueError("it creates the dataset a second time")
        self.unit = f"patient-day: the rows of one {unit['column']} on one day"
        self.unit += f", of which at most {unit['rows_per_day']} are kept"
        order, epsilon, delta = (float(stated.get(name, 0)) for name in ("order", "epsilon", "delta"))
        cap = self.cap = Cap(to_units(stated["rho"]), order, epsilon, delta)
        if order or epsilon or delta:
            if not (1 < order < 1e100 and 0 < delta < 1):
                raise ValueError("its cap's order or delta is out of range")
            if not cap.guarantee(cap.units)["epsilon"] <= epsilon:
                self.fail("wrong_cap", f"a cap of {to_rho(cap.units)} allows more than epsilon {epsilon}")

    def shard_of(self, day: int) -> int:
        return day // RUN_DAYS % self.shard_count

    def part(self, shard: Shard, line: Json, charged: bool) -> None:
        """Take one shard's charge or hold for a job."""
        days, cost = to_days(line), to_units(line["cost"])
        analyst, home = index(line["analyst"]), index(line["home"])
        attempt, seal = (home, line["term"], line["sequence"]), bytes.fromhex(line.get("seal", ""))
        job_id = line["job"] if seal else ""
        if charged:
            entry = struct.pack(">QIiiqIQQ", line["millis"], analyst, days[0], days[-1], cost, *attempt)
            for text in seal, job_id.encode():
                entry += bytes([len(text)]) + text
            shard.at = shard.at.after(entry)
            if self.earlier:
                self.check_extends(shard.at, self.earlier.shards[shard.number].head, f"shard {shard.number}")

        width = self.width_of(days)
        if not (
            cost > 0
            and 1 <= analyst <= len(self.users)
            and days[0] in self.loaded
            and days[-1] in self.loaded
            and home == self.shard_of(days[-1])
            and (home - shard.number) % self.shard_count < width
            and bool(seal) == (charged and home == shard.number)
            and (charged or width > 1)
        ):
            self.fail("bad_charge", f"shard {shard.number} cannot have {line}")
            return
        (shard.spent if charged else shard.held).add(days, cost)

        terms = TERMS.pack(days[0], days[-1], cost)
        payment = NO_PAYMENT
        if seal:
            payment = job_key(analyst, job_id, home), seal, shard.at.length, shard.at.chain
        if width > 1:
            settled = charged and shard.at.length <= shard.settled
            self.parts.add(ATTEMPT.pack(*attempt), shard.number, analyst, terms, charged, settled, *payment)
        else:
            self.commit(days, cost)
            self.pay(terms, True, *payment)

    def width_of(self, days: range) -> int:
        return min(self.shard_count, days[-1] // RUN_DAYS - days[0] // RUN_DAYS + 1)

    def commit(self, days: range, cost: int) -> None:
        self.committed.add(days, cost)
        self.job_count += 1

    def pay(self, terms: bytes, is_whole: bool, job: bytes, seal: bytes, place: int, chain: bytes) -> None:
        self.by_job.add(job, PAYMENT, terms, seal, place, chain, is_whole)
        if is_whole and self.has_answers:
            self.by_seal.add(seal, PAYMENT, terms, None, None)

    def join_parts(self, parts: Iterator[Row]) -> None:
        """Check the parts of one attempt against each other."""
        job, payment, last_shard = None, None, -1
        count, any_charged, any_settled = 0, False, False
        for _, shard, analyst, terms, charged, settled, *at_home in parts:
            job = job or (analyst, terms)
            if job != (analyst, terms):
                both = f"{self.name_of(*job)}, and shard {shard} {self.name_of(analyst, terms)}"
                self.fail("unequal_charges", f"shard {last_shard} has {both}")
            if shard == last_shard:
                self.fail("double_charge", f"shard {shard} charges twice for {self.name_of(*job)}")
            if at_home[0]:
                payment = at_home
            last_shard, count = shard, count + 1
            any_charged, any_settled = any_charged or charged, any_settled or settled
        if job is None or not any_charged:
            return
        first, last, cost = TERMS.unpack(job[1])
        days = range(first, last + 1)
        self.commit(days, cost)
        is_whole = payment is not None and count >= self.width_of(days)
        if payment:
            self.pay(job[1], is_whole, *payment)
        if any_settled and not is_whole:
            self.fail("missing_charge", f"{self.name_of(*job)} is not charged by all of its shards")

    def name_of(self, analyst: int, terms: bytes) -> str:
        return f"a job of {self.users[analyst - 1]} at {read_terms(terms)}"

    def block(self, shard: Shard, line: Json) -> None:
        day = to_day(line["day"])
        cap, unlocked, held, spent = (to_units(line[name]) for name in ("cap", "unlocked", "held", "spent"))
        if day in shard.blocks or self.shard_of(day) != shard.number:
            self.fail("wrong_total", f"{line['day']} is listed twice, or under the wrong shard")
        elif cap != self.cap.units:
            self.fail("wrong_cap", f"{line['day']} does not have the dataset's cap")
        elif not held + spent <= unlocked <= cap:
            self.fail("over_cap", f"{line['day']} is over what it has unlocked, or over its cap")
        shard.blocks[day] = spent, held

    def end(self, line: Json, digest: bytes) -> None:
        statement = b"ration audit export " + digest.hex().encode()
        signature = base64.b64decode(line["signature"], validate=True)
        if line["sha256"] != digest.hex() or not is_signed(self.newest_key, statement, signature):
            self.fail("bad_signature", "the export was changed, or is not signed with its newest key")
        if self.earlier:
            self.check_extends(self.changes, self.earlier.changes, "the catalog", at_end=True)
        for shard in self.shards:
            self.check_shard(shard)
        for _, parts in self.parts.groups():
            self.join_parts(parts)
        for day, spent in self.committed.by_day().items():
            if spent > self.cap.units:
                self.fail("over_cap", f"the jobs on {to_date(day)} cost {to_rho(spent)}, over its cap")
        self.ended = True

    def check_shard(self, shard: Shard) -> None:
        name = f"shard {shard.number}"
        if shard.at != shard.head or shard.settled > shard.head.length:
            self.fail("broken_chain", f"the charges listed for {name} are not those of its hash chain")
        if self.earlier:
            self.check_extends(shard.at, self.earlier.shards[shard.number].head, name, at_end=True)
        spent, held = shard.spent.by_day(), shard.held.by_day()
        for day in sorted({*spent, *held, *shard.blocks}):
            if self.shard_of(day) == shard.number and shard.blocks.get(day) != (spent[day], held[day]):
                self.fail("wrong_total", f"the balance of {to_date(day)} is not the sum of its charges")


# The answers.


class Problem(NamedTuple):
    code: str
    message: str


class Receipt(NamedTuple):
    analyst: str
    job: str
    days: range
    cost: int
    data_version: int
    seal: bytes
    answer: bytes  # its hash
    signature: bytes
    charge: tuple[int, Mark] | None  # the home, and its log just after the charge


def check_signer(keys: dict[int, bytes], signed: Json, signature: bytes) -> Problem | None:
    """Require a key that was not yet retired at the charge. A later one signs when an answer is reused."""
    charged_at = signed["release"]["catalog_version"] if signed["format"] == 2 else 0
    in_force, message = max(start for start in keys if start <= charged_at), canonical(signed).encode()
    if any(is_signed(key, message, signature) for start, key in keys.items() if start >= in_force):
        return None
    if any(is_signed(key, message, signature) for start, key in keys.items() if start < in_force):
        return Problem("retired_key", "its receipt is signed with a key that was retired before its charge")
    return Problem("bad_receipt", "its receipt was altered, or is signed with a key that the export lacks")


def open_reply(keys: dict[int, bytes], dataset: str, cap: Cap, text: bytes) -> Receipt | Problem | str:
    """Check a reply by itself. A string names the reason to skip it."""
    try:
        reply = parse(text) if text.strip() else {}
        signed = reply.get("receipt")
        if signed is None and reply.get("rows") is None and reply.get("state") != "answered":
            return "not_answers"
        if signed is None or signed["format"] not in (1, 2):
            raise ValueError("it is an answer without a receipt of a known format")
        signature = base64.b64decode(signed.pop("signature"), validate=True)
        problem = check_signer(keys, signed, signature)
        if problem:
            return problem

        release, charge = signed["release"], signed.get("charge")
        days, cost = to_days(release), to_units(release["cost"])
        answer = [(name, reply.get(name) or []) for name in ("columns", "rows", "intervals")]
        answer += [(name, reply[name]) for name in ("partial", "unit", "notes") if reply.get(name)]
        if (
            sha256(canonical_object(answer).encode()).hex() != release["answer_sha256"]
            or reply["id"] != signed["job"]
            or not math.isclose(reply["charged"], cost / UNITS if charge else 0, rel_tol=1e-15)
            or (reply.get("from") is not None and to_days(reply) != days)
            or (reply.get("reused") is True and charge)
        ):
            return Problem("altered_answer", "it is not the answer that its receipt was signed for")
        if release["dataset"] != dataset:
            return "other_datasets"
        if (price := cap.price(release["noise"])) > cost:
            return Problem("underpriced", f"it paid {to_rho(cost)} for noise of {to_rho(math.ceil(price))}")
        if charge is not None:
            charge = int(charge["shard"]), Mark(int(charge["charges"]), bytes.fromhex(charge["chain"]))
            if charge[1].length < 0:
                raise ValueError("its place in the log is negative")
        sealed = release
        if signed["format"] == 2:
            sealed = {name: release[name] for name in ("catalog_version", "data_version", "noise", "nonce")}
        seal, version = sha256(canonical(sealed).encode()), int(release["data_version"])
        analyst, job, shown = str(signed["analyst"]), str(signed["job"]), release["answer_sha256"]
        return Receipt(analyst, job, days, cost, version, seal, bytes.fromhex(shown), signature, charge)
    except UNUSABLE as error:
        return Problem("malformed", f"it is unusable: {error!r}")


Opened = Receipt | Problem | str
# A worker process takes about this much, and more for the table of each key.
WORKER_MEGABYTES, TABLE_MEGABYTES, ALL_WORKERS_MEGABYTES = 28, 3, 310
BATCH_BYTES = 64_000


def open_batch(keys: dict[int, bytes], dataset: str, cap: Cap, lines: list[bytes]) -> list[Opened]:
    return [open_reply(keys, dataset, cap, text) for text in lines]


def open_replies(ledger: Ledger, file: IO[bytes]) -> Iterator[Opened]:
    """Check the replies in several processes, reading only a little ahead."""
    tables = min(len(ledger.keys) + 1, CACHED_TABLES)
    workers = min(os.cpu_count() or 1, ALL_WORKERS_MEGABYTES // (WORKER_MEGABYTES + tables * TABLE_MEGABYTES))
    queue: deque[tuple[int, AsyncResult[list[Opened]]]] = deque()
    # A forked worker would begin with a copy of this process's memory.
    with multiprocessing.get_context("spawn").Pool(workers) as pool:
        for lines in iter(lambda: file.readlines(BATCH_BYTES), []):
            result = pool.apply_async(open_batch, (ledger.keys, ledger.dataset, ledger.cap, lines))
            queue.append((sum(map(len, lines)), result))
            while sum(size for size, _ in queue) > 4 * workers * BATCH_BYTES:
                yield from queue.popleft()[1].get()
        for _, result in queue:
            yield from result.get()


def read_answers(ledger: Ledger, file: IO[bytes], counts: Counter[str]) -> None:
    for number, reply in enumerate(open_replies(ledger, file), 1):
        if isinstance(reply, str):
            counts[reply] += 1
            continue
        problem = reply if isinstance(reply, Problem) else file_receipt(ledger, number, reply)
        if problem:
            fail_answer(ledger, number, problem)


def fail_answer(ledger: Ledger, number: int, problem: Problem) -> None:
    ledger.fail(problem.code, f"line {number} of the answers: {problem.message}")


def file_receipt(ledger: Ledger, number: int, receipt: Receipt) -> Problem | None:
    """Put a receipt where it will sort next to its charge."""
    name, days = f"job {receipt.job!r} of {receipt.analyst}", receipt.days
    home, mark = receipt.charge or (ledger.shard_of(days[-1]), None)
    if not 0 <= home < ledger.shard_count:
        return Problem("missing_charge", f"{name} was charged by shard {home}, which is not in the export")
    if mark and mark.length > ledger.shards[home].at.length:
        past = f"charge {mark.length} of shard {home}, past its end"
        return Problem("rolled_back", f"{name} is {past}. {OR_LATER}")
    analyst, terms = ledger.user_numbers.get(receipt.analyst), TERMS.pack(days[0], days[-1], receipt.cost)
    ledger.by_seal.add(receipt.seal, number, terms, receipt.answer, mark is None)
    if analyst:
        place, chain = mark or (None, None)
        job = job_key(analyst, receipt.job, home)
        ledger.by_job.add(job, number, terms, receipt.seal, place, chain, receipt.signature)
    load = ledger.loads.get(receipt.data_version)
    if not analyst or not load or load[0] > days[-1] or load[-1] < days[0]:
        lacking = "by a user or on a load that is not in the catalog"
        return Problem("rolled_back", f"{name} is {lacking}. {OR_LATER}")
    return None


def compare_terms(name: str, signed: bytes, paid: bytes) -> Problem | None:
    if signed == paid:
        return None
    both = f"a receipt for {read_terms(signed)}, and a charge of {read_terms(paid)}"
    return Problem("unequal_charges", f"{name} has {both}")


def check_seal(ledger: Ledger, rows: Iterator[Row]) -> None:
    """Require that a seal has one answer, and that it was paid for if it is reused."""
    paid = first_answer = None
    for _, number, terms, answer, is_reuse in rows:
        if number == PAYMENT:
            paid = terms
            continue
        first_answer, problem = first_answer or answer, None
        if is_reuse and not paid:
            problem = Problem("missing_charge", f"it reuses an answer that is not paid for. {OR_LATER}")
        elif is_reuse and paid:
            problem = compare_terms("it", terms, paid)
        if not problem and answer != first_answer:
            problem = Problem("two_answers", "it is a second answer for one charge")
        if problem:
            fail_answer(ledger, number, problem)


def check_charge(name: str, claimed: Payment, paid: Payment | None) -> Problem | None:
    """Require the one charge that a receipt stands for, on each of its days."""
    if paid is None or (paid.place, paid.seal) != (claimed.place, claimed.seal):
        return Problem("missing_charge", f"{name} is not charge {claimed.place} of its home, as it should be")
    if paid.chain != claimed.chain and read_terms(paid.terms).cost == read_terms(claimed.terms).cost:
        return Problem("rolled_back", f"{name} shows that the log of its home was once different")
    if not paid.is_whole:
        return Problem("missing_charge", f"{name} is not paid for on all its days. {OR_LATER}")
    return compare_terms(name, claimed.terms, paid.terms)


def check_job(ledger: Ledger, name: str, rows: Iterator[Row], counts: Counter[str]) -> None:
    """Require that a job has at most one charge and one receipt, and that they agree."""
    paid = first_signature = None
    for _, number, terms, seal, place, chain, last in rows:
        if number == PAYMENT:
            if paid:
                ledger.fail("double_charge", f"{name} is charged twice")
            paid = paid or Payment(terms, seal, place, chain, is_whole=last)
            continue
        signature, is_reuse = last, chain is None
        problem = None if is_reuse else check_charge(name, Payment(terms, seal, place, chain, True), paid)
        if problem:
            fail_answer(ledger, number, problem)
        elif signature == first_signature:
            counts["repeated"] += 1
        elif first_signature or (is_reuse and paid):
            fail_answer(ledger, number, Problem("two_answers", f"{name} was given two different answers"))
        else:
            first_signature = signature
            counts["reused" if is_reuse else "charged"] += 1


def check_jobs(ledger: Ledger, counts: Counter[str]) -> list[tuple[str, str]]:
    """Check every job, and return the IDs that have more than one home."""
    shared, previous = set(), None
    for key, rows in ledger.by_job.groups():
        analyst, job_id = ledger.users[int.from_bytes(key[:4]) - 1], key[8:-4].decode()
        if (analyst, job_id) == previous:
            shared.add((analyst, job_id))
        previous = analyst, job_id
        check_job(ledger, f"job {job_id!r} of {analyst}", rows, counts)
    return sorted(shared)


# The report.


def read_export(path: str, earlier: Ledger | None = None, has_answers: bool = False) -> Ledger:
    ledger = Ledger(earlier, has_answers)
    with open(path, "rb") as lines:
        ledger.read(lines)
    return ledger


def audit(options: argparse.Namespace) -> Json:
    earlier = None if options.earlier is None else read_export(options.earlier)
    if earlier and earlier.ended:
        check_jobs(earlier, Counter())
    sound_earlier = None if earlier is None or earlier.problems else earlier
    ledger = read_export(options.export, sound_earlier, has_answers=options.answers is not None)
    if earlier and earlier.problems:
        ledger.fail("bad_earlier_export", f"the earlier export fails: {earlier.problems[0]['message']}")
    report: Json = {}
    if ledger.ended:
        if options.key is not None and options.key not in ledger.keys.values():
            ledger.fail("wrong_key", f"the export is signed with the key {ledger.newest_key.hex()}")
        report = summarise(ledger, options.patient_days)
        counts = Counter(charged=0, reused=0, repeated=0, other_datasets=0, not_answers=0)
        if ledger.has_answers:
            with open(options.answers, "rb") as file:
                read_answers(ledger, file, counts)
            for _, rows in ledger.by_seal.groups():
                check_seal(ledger, rows)
        shared = check_jobs(ledger, counts)
        if ledger.has_answers:
            report["answers"] = {**counts, "jobs_without": ledger.job_count - counts["charged"]}
        report["shared_ids"] = [{"analyst": analyst, "id": job_id} for analyst, job_id in shared]
    verdict = {"problems": ledger.problems, "problem_counts": ledger.problem_counts}
    return {"valid": not ledger.problems} | verdict | report


def summarise(ledger: Ledger, patient_days: list[int]) -> Json:
    cap, spent = ledger.cap, ledger.committed.by_day()
    most, days = max(spent.values(), default=0), {day for shard in ledger.shards for day in shard.blocks}
    return {
        "dataset": ledger.dataset,
        "taken": ledger.taken,
        "public_key": ledger.key.hex(),
        "later_keys": [key.hex() for start, key in ledger.keys.items() if start],
        "unit": ledger.unit,
        "jobs": ledger.job_count,
        "patients": [
            {"days": k, **cap.guarantee(most, k), "epsilon_at_cap": cap.guarantee(cap.units, k)["epsilon"]}
            for k in patient_days
        ],
        "blocks": [
            {"day": to_date(day), "spent": to_rho(spent[day]), **cap.guarantee(spent[day])}
            for day in sorted({*days, *spent})
        ],
    }


def describe(report: Json) -> Iterator[str]:
    def rounded_up(epsilon: float) -> str:
        return f"{math.ceil(epsilon * 1e4) / 1e4:.4f}"

    if not report["valid"]:
        yield "REJECTED"
        yield from (f"{problem['code']}: {problem['message']}" for problem in report["problems"])
        return
    for b in report["blocks"]:
        yield f"{b['day']}: spent {b['spent']}, epsilon {rounded_up(b['epsilon'])} at delta {b['delta']}"
    for p in report["patients"]:
        bounds = f"{rounded_up(p['epsilon'])} so far, {rounded_up(p['epsilon_at_cap'])} at the cap"
        yield f"A patient seen on {p['days']} days: epsilon {bounds}, at delta {p['delta']}"
    yield from (
        f"Job {name['id']!r} of {name['analyst']} names two requests" for name in report["shared_ids"]
    )
    yield f"Protected unit: {report['unit']}"
    yield f"Signed by: {[report['public_key'], *report['later_keys']][-1]}"
    counts = ", ".join(f"{n} {kind.replace('_', ' ')}" for kind, n in report.get("answers", {}).items())
    yield f"Answers: {counts or 'none given, so lost jobs would not show: use --answers'}"
    yield f"VERIFIED: {report['jobs']} jobs on {report['dataset']}, as of {report['taken']}"


def main() -> int:
    def day_counts(text: str) -> list[int]:
        counts = [int(count) for count in text.split(",")]
        if min(counts) < 1:
            raise ValueError(text)
        return counts

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("export", help="the file from `ration audit export`")
    parser.add_argument("--answers", help="JSON Lines of job replies, received before the export began")
    parser.add_argument("--earlier", help="an older export, which this one must extend")
    parser.add_argument("--key", type=bytes.fromhex, help="the newest of the cluster's keys that you know")
    parser.add_argument("--patient-days", type=day_counts, default=[1, 2, 5, 10, 30], metavar="K,...")
    parser.add_argument("--json", action="store_true", help="print JSON, for programs")
    options = parser.parse_args()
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
