"""What somebody who holds a cluster's signing key can do to an export with projects and wide charges.

The key here is one of the script's own. Charges with slices are not covered.
"""

import datetime
import hashlib
import json
import struct
import subprocess
import sys
from collections import Counter
from decimal import Decimal

from budget_forge import KEY, compact, sign, write_export
from lab import BIN, SRC, TMP, write

EPOCH = datetime.date(1970, 1, 1)


def day(text):
    return (datetime.date.fromisoformat(text) - EPOCH).days


def units(rho):
    return int(Decimal(rho) * 10**12)


def rho(amount):
    return format((Decimal(amount) / 10**12).normalize(), "f")


def export(cluster, dataset, name="export"):
    """The lines of a fresh export, without its end line."""
    file = TMP / f"{name}.true.jsonl"
    file.unlink(missing_ok=True)
    cluster.cli("audit", "export", dataset, "--out", file)
    return [json.loads(line) for line in file.read_text().splitlines()[:-1]]


def entry(c):
    flags = (2**30 if "wide" in c else 0) + (2**29 if c.get("project") else 0)
    numbers = c["millis"], c["analyst"], day(c["from"]), day(c["to"]), units(c["cost"]), c["home"] + flags
    text = struct.pack(">QIiiqIQQ", *numbers, c["term"], c["sequence"])
    for part in bytes.fromhex(c.get("seal", "")), c.get("job", "").encode():
        text += bytes([len(part)]) + part
    if c.get("project"):
        text += struct.pack(">Q", c["project"])
    if "wide" in c:
        text += struct.pack(">iiq", day(c["wide"]["from"]), day(c["wide"]["to"]), units(c["wide"]["cost"]))
    return text


def by_shard(lines):
    """The lines before the shards, and then each shard's."""
    parts = [[]]
    for line in lines:
        if line["type"] == "shard":
            parts.append([])
        parts[-1].append(line)
    return parts[0], parts[1:]


def recompute(lines):
    """Works out every chain and balance again. Returns the lines, and each job's place in its home's log."""
    out, shards = by_shard(lines)
    places = {}
    cap = next(line["cap"] for line in lines if line["type"] == "block")
    for head, *rest in shards:
        charges, holds = ([line for line in rest if line["type"] == kind] for kind in ("charge", "hold"))
        blocks = {day(line["day"]): line for line in rest if line["type"] == "block"}
        chain, spent, held, wide = bytes(32), Counter(), Counter(), Counter()
        for number, c in enumerate(charges + holds, 1):
            is_charge, part = c["type"] == "charge", units(c["wide"]["cost"]) if "wide" in c else 0
            if is_charge:
                chain = hashlib.sha256(chain + entry(c)).digest()
                places[c.get("job")] = {"shard": head["shard"], "charges": number, "chain": chain.hex()}
            for d in range(day(c["from"]), day(c["to"]) + 1):
                (spent if is_charge else held)[d] += units(c["cost"]) - part
            for d in range(day(c["wide"]["from"]), day(c["wide"]["to"]) + 1) if part else ():
                (spent if is_charge else held)[d] += part
                wide[d] += part * is_charge
        out += [
            {**head, "charges": len(charges), "settled": len(charges), "chain": chain.hex()},
            *charges,
            *holds,
        ]
        for d in sorted({*blocks, *spent, *held}):
            if d // 28 % len(shards) == head["shard"]:
                was = blocks.get(
                    d,
                    {"type": "block", "day": str(EPOCH + datetime.timedelta(d)), "cap": cap, "unlocked": cap},
                )
                total = spent[d] + units(was.get("written_off", "0"))
                block = {**was, "spent": rho(total), "held": rho(held[d]), "wide": rho(wide[d])}
                out.append({key: value for key, value in block.items() if key != "wide" or wide[d]})
    return out, places


def write_answers(name, replies, places=None):
    """Signs the replies' receipts with the script's key, at their new places."""
    lines = []
    for reply in replies:
        receipt = {field: value for field, value in reply["receipt"].items() if field != "signature"}
        if places and "charge" in receipt and receipt["job"] in places:
            receipt["charge"] = places[receipt["job"]]
        receipt["signature"] = sign(compact(receipt, sort_keys=True, ensure_ascii=False).encode())
        lines.append(compact({**reply, "receipt": receipt}) + "\n")
    return write(name, "".join(lines))


KEY_HEX = KEY.hex()


def verdicts(file, *options, key=KEY_HEX):
    """The codes of the problems that each verifier finds."""
    found = {}
    commands = {
        "ration": [BIN, "audit", "verify"],
        "verify.py": [sys.executable, SRC / "verifier" / "verify.py"],
    }
    for name, command in commands.items():
        words = [*command, file, *options, "--json", *(["--key", key] if key else [])]
        done = subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=120)
        try:
            found[name] = sorted({problem["code"] for problem in json.loads(done.stdout)["problems"]})
        except ValueError:
            raise RuntimeError(f"{name} gave no report: {done.stderr[-400:]}") from None
    return found


__all__ = [
    "by_shard",
    "day",
    "export",
    "recompute",
    "rho",
    "units",
    "verdicts",
    "write_answers",
    "write_export",
]
