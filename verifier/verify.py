#!/usr/bin/env python3
"""Check a Ration audit export, by itself and against released answers.

This is a second opinion on `ration audit verify`. It shares no code with Ration, needs only Python 3.11,
and follows the format in docs/auditor.md. It exits with 0 only if it finds no problem.
"""

from __future__ import annotations

import argparse
import base64
import gc
import hashlib
import json
import math
import multiprocessing
import struct
import sys
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import date, timedelta
from decimal import Decimal, getcontext
from fractions import Fraction
from functools import cache, lru_cache, partial
from typing import Any, NamedTuple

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


@cache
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


# The export.


class Mark(NamedTuple):
    """A point in a hash-chained log."""

    length: int = 0
    chain: bytes = bytes(32)

    def after(self, entry: bytes) -> Mark:
        return Mark(self.length + 1, sha256(self.chain + entry))


@dataclass(slots=True)
class Job:
    analyst: str
    days: range
    cost: int
    lacking: int  # how many of its shards have shown neither a charge nor a hold
    last_shard: int = -1
    charged: bool = False
    settled: bool = False
    # These come from its home's charge.
    id: str | None = None
    seal: bytes = b""
    chain: bytes = b""

    def is_paid(self) -> bool:
        return self.id is not None and self.lacking <= 0

    def __str__(self) -> str:
        days = f"{to_date(self.days[0])} to {to_date(self.days[-1])}"
        return f"a job of {self.analyst} at {to_rho(self.cost)} on {days}"


@dataclass
class Shard:
    number: int
    head: Mark
    settled: int
    at: Mark = field(default_factory=Mark)
    spent: Totals = field(default_factory=Totals)
    held: Totals = field(default_factory=Totals)
    blocks: dict[int, tuple[int, int]] = field(default_factory=dict)  # spent and held
    jobs: dict[int, Job] = field(default_factory=dict)  # those at home here, by place in the log


class Ledger:
    """An export, checked as it is read."""

    cap: Cap

    def __init__(self, earlier: Ledger | None = None) -> None:
        self.earlier = earlier
        self.problems: list[Json] = []
        self.problem_counts: Counter[str] = Counter()
        self.ended = False
        self.changes = Mark()
        self.unit = ""
        self.users: list[str] = []
        self.user_names: set[str] = set()
        self.loads: dict[int, range] = {}
        self.loaded = range(0)
        self.shards: list[Shard] = []
        self.attempts: dict[tuple[int, int, int], Job] = {}
        self.homes: dict[tuple[str, str], tuple[int, ...]] = {}  # where each analyst's job ID was used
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
            if change["user"] in self.user_names:
                raise ValueError("it adds a user a second time")
            self.users.append(change["user"])
            self.user_names.add(change["user"])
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
        days, cost, analyst, home = to_days(line), to_units(line["cost"]), line["analyst"], line["home"]
        attempt, seal = (home, line["term"], line["sequence"]), bytes.fromhex(line.get("seal", ""))
        job_id = line["job"] if seal else ""
        if charged:
            entry = struct.pack(">QIiiqIQQ", line["millis"], analyst, days[0], days[-1], cost, *attempt)
            for text in seal, job_id.encode():
                entry += bytes([len(text)]) + text
            shard.at = shard.at.after(entry)
            if self.earlier:
                self.check_extends(shard.at, self.earlier.shards[shard.number].head, f"shard {shard.number}")

        width = min(self.shard_count, days[-1] // RUN_DAYS - days[0] // RUN_DAYS + 1)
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

        seen = Job(self.users[analyst - 1], days, cost, width)
        job = self.attempts.setdefault(attempt, seen) if width > 1 else seen
        if (job.analyst, job.days, job.cost) != (seen.analyst, days, cost):
            self.fail("unequal_charges", f"shard {job.last_shard} has {job}, and shard {shard.number} {seen}")
        if job.last_shard == shard.number:
            self.fail("double_charge", f"shard {shard.number} charges twice for {job}")
        job.last_shard, job.lacking = shard.number, job.lacking - 1
        if charged and not job.charged:
            self.committed.add(days, cost)
            self.job_count += 1
        job.charged |= charged
        job.settled |= charged and shard.at.length <= shard.settled
        if seal:
            job.id, job.seal, job.chain = job_id, seal, shard.at.chain
            shard.jobs[shard.at.length] = job
            if not self.claim_id(job.analyst, job_id, home):
                self.fail("double_charge", f"job {job_id!r} of {job.analyst} is charged twice")

    def claim_id(self, analyst: str, job_id: str, home: int) -> bool:
        """Note that a home has a job, and tell whether that is news."""
        homes = self.homes.get((analyst, job_id), ())
        if home not in homes:
            self.homes[analyst, job_id] = (*homes, home)
        return home not in homes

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
        for job in self.attempts.values():
            if job.settled and not job.is_paid():
                self.fail("missing_charge", f"{job} is not charged by all of its shards")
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
        sealed = release
        if signed["format"] == 2:
            sealed = {name: release[name] for name in ("catalog_version", "data_version", "noise", "nonce")}
        seal, version = sha256(canonical(sealed).encode()), int(release["data_version"])
        analyst, job, shown = str(signed["analyst"]), str(signed["job"]), release["answer_sha256"]
        return Receipt(analyst, job, days, cost, version, seal, bytes.fromhex(shown), signature, charge)
    except UNUSABLE as error:
        return Problem("malformed", f"it is unusable: {error!r}")


def find_charge(ledger: Ledger, by_seal: dict[bytes, Job], receipt: Receipt) -> Problem | None:
    """Require the one charge that a receipt stands for, on each of its days."""
    if receipt.charge is None:
        job = by_seal.get(receipt.seal)
    else:
        home, mark = receipt.charge
        if not 0 <= home < ledger.shard_count:
            return Problem("missing_charge", f"was charged by shard {home}, which is not in the export")
        if mark.length > ledger.shards[home].at.length:
            return Problem(
                "rolled_back", f"is charge {mark.length} of shard {home}, past its end. {OR_LATER}"
            )
        job = ledger.shards[home].jobs.get(mark.length)
        if job is None or (job.analyst, job.id, job.seal) != (receipt.analyst, receipt.job, receipt.seal):
            return Problem("missing_charge", f"is not charge {mark.length} of shard {home}, as it should be")
        if job.cost == receipt.cost and job.chain != mark.chain:
            return Problem("rolled_back", f"shows that the log of shard {home} was once different")
    if job is None or not job.is_paid():
        return Problem("missing_charge", f"is not paid for on all its days. {OR_LATER}")
    if (job.days, job.cost) != (receipt.days, receipt.cost):
        return Problem("unequal_charges", f"has a receipt for {to_rho(receipt.cost)}, but is {job}")
    load, days = ledger.loads.get(receipt.data_version), receipt.days
    if receipt.analyst not in ledger.user_names or not load or load[0] > days[-1] or load[-1] < days[0]:
        return Problem("rolled_back", f"is by a user or on a load that is not in the catalog. {OR_LATER}")
    return None


def open_replies(ledger: Ledger, lines: Iterable[bytes]) -> Iterator[Receipt | Problem | str]:
    gc.freeze()  # or else each forked worker would scan, and so copy, the whole ledger
    with multiprocessing.Pool() as pool:
        yield from pool.imap(partial(open_reply, ledger.keys, ledger.dataset, ledger.cap), lines, 64)


def check_answers(ledger: Ledger, lines: Iterable[bytes]) -> dict[str, int]:
    counts = dict.fromkeys(("charged", "reused", "repeated", "other_datasets", "not_answers"), 0)
    by_seal = {job.seal: job for shard in ledger.shards for job in shard.jobs.values() if job.is_paid()}
    signatures: dict[tuple[str, str, int], bytes] = {}
    answer_of: dict[bytes, bytes] = {}  # by seal
    for number, reply in enumerate(open_replies(ledger, lines), 1):
        if isinstance(reply, str):
            counts[reply] += 1
            continue
        if isinstance(reply, Problem):
            ledger.fail(reply.code, f"line {number} of the answers: {reply.message}")
            continue
        name = f"line {number} of the answers: job {reply.job!r} of {reply.analyst}"
        key = reply.analyst, reply.job, ledger.shard_of(reply.days[-1])
        if problem := find_charge(ledger, by_seal, reply):
            ledger.fail(problem.code, f"{name} {problem.message}")
        elif answer_of.setdefault(reply.seal, reply.answer) != reply.answer:
            ledger.fail("two_answers", f"{name} is a second answer for one charge")
        elif signatures.get(key) == reply.signature:
            counts["repeated"] += 1
        elif key in signatures or (reply.charge is None and not ledger.claim_id(*key)):
            ledger.fail("two_answers", f"{name} was given two different answers")
        else:
            signatures[key] = reply.signature
            counts["charged" if reply.charge else "reused"] += 1
    return counts | {"jobs_without": ledger.job_count - counts["charged"]}


# The report.


def read_export(path: str, earlier: Ledger | None = None) -> Ledger:
    ledger = Ledger(earlier)
    with open(path, "rb") as lines:
        ledger.read(lines)
    return ledger


def audit(options: argparse.Namespace) -> Json:
    earlier = None if options.earlier is None else read_export(options.earlier)
    ledger = read_export(options.export, None if earlier is None or earlier.problems else earlier)
    if earlier and earlier.problems:
        ledger.fail("bad_earlier_export", f"the earlier export fails: {earlier.problems[0]['message']}")
    report: Json = {}
    if ledger.ended:
        if options.key is not None and options.key not in ledger.keys.values():
            ledger.fail("wrong_key", f"the export is signed with the key {ledger.newest_key.hex()}")
        report = summarise(ledger, options.patient_days)
        if options.answers is not None:
            with open(options.answers, "rb") as lines:
                report["answers"] = check_answers(ledger, lines)
        shared = sorted(name for name, homes in ledger.homes.items() if len(homes) > 1)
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
    # A forged file must not be able to steer the terminal.
    for line in [json.dumps(report)] if options.json else describe(report):
        print(line if line.isprintable() else ascii(line))
    return 0 if report["valid"] else 1


if __name__ == "__main__":
    sys.exit(main())
