"""What somebody who holds a cluster's signing key can do to an export. The key here is one of the script's
own."""

import base64
import datetime
import hashlib
import json
import struct
from decimal import Decimal

from budget_steps import export
from lab import write
from steps import COUNT, DAY, visits

P, ORDER = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
BASE = (15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, P) % P)
SECRET = 2**254 + 8 * 123456789


def times_base(scalar):
    def add(a, b):
        t = D * a[0] * b[0] * a[1] * b[1]
        return (a[0] * b[1] + a[1] * b[0]) * pow(1 + t, -1, P) % P, (a[1] * b[1] + a[0] * b[0]) * pow(
            1 - t, -1, P
        ) % P

    total, point = (0, 1), BASE
    while scalar:
        total, point, scalar = add(total, point) if scalar & 1 else total, add(point, point), scalar >> 1
    return (total[1] + total[0] % 2 * 2**255).to_bytes(32, "little")


KEY = times_base(SECRET)


def sign(message):
    def number(text):
        return int.from_bytes(hashlib.sha512(text).digest(), "little") % ORDER

    nonce = number(b"nonce" + message)
    point = times_base(nonce)
    scalar = (nonce + number(point + KEY + message) * SECRET) % ORDER
    return base64.b64encode(point + scalar.to_bytes(32, "little")).decode()


def compact(value, **more):
    return json.dumps(value, separators=(",", ":"), **more)


def write_export(name, lines):
    """Writes an export's lines, which have no end line, under the script's key."""
    text = "".join(compact(line) + "\n" for line in [{**lines[0], "public_key": KEY.hex()}, *lines[1:]])
    digest = hashlib.sha256(text.encode()).hexdigest()
    end = {"type": "end", "sha256": digest, "signature": sign(b"ration audit export " + digest.encode())}
    return write(name, text + compact(end) + "\n")


def write_answer(name, reply):
    receipt = {field: value for field, value in reply["receipt"].items() if field != "signature"}
    receipt["signature"] = sign(compact(receipt, sort_keys=True).encode())
    return write(name, compact({**reply, "receipt": receipt}) + "\n")


def history(cluster):
    """One day with a cap of 1, and two jobs of 0.4. Returns the first reply, and the exports after each
    job."""
    visits(cluster)
    ann = cluster.user("ann")
    exports, replies = [], []
    for name in ["first", "second"]:
        replies.append(cluster.decided_job(ann, name, COUNT, DAY, DAY, rho=0.4)[1])
        cluster.user(name + "-auditor", "auditor")
        exports.append([json.loads(line) for line in export(cluster, name).read_text().splitlines()[:-1]])
    return replies[0], *exports


def overspend(lines):
    """Makes the newest job cost 5, under a block whose cap is 10, and works the chain out again."""
    charges, chain = [line for line in lines if line["type"] == "charge"], bytes(32)
    charges[-1]["cost"] = "5"
    for c in charges:
        days = [
            (datetime.date.fromisoformat(c[end]) - datetime.date(1970, 1, 1)).days for end in ("from", "to")
        ]
        units = int(Decimal(c["cost"]) * 10**12)
        entry = struct.pack(
            ">QIiiqIQQ", c["millis"], c["analyst"], *days, units, c["home"], c["term"], c["sequence"]
        )
        for text in bytes.fromhex(c["seal"]), c["job"].encode():
            entry += bytes([len(text)]) + text
        chain = hashlib.sha256(chain + entry).digest()
    for line in lines:
        if line["type"] == "shard":
            line["chain"] = chain.hex()
        elif line["type"] == "block":
            line.update(cap="10", unlocked="10", spent="5.4")


def with_cap_of_ten(change):
    cap = change["schema"]["cap"]
    return {**change, "schema": {**change["schema"], "cap": {"rho": type(cap["rho"])(10)}}}
