"""An export and its answers as somebody who holds the signing key could rewrite them. The key is the script's
own."""

import hashlib
import json
import struct
import subprocess
import sys
from decimal import Decimal
from typing import Any

from budget_forge import KEY, write_answer, write_export
from lab import BIN, SRC, TMP
from privacy_site import Site, day


def lines_of(site: Site, dataset: str, name: str) -> list[Any]:
    site.cli("audit", "export", dataset, "--out", TMP / name)
    return [json.loads(line) for line in (TMP / name).read_text().splitlines()[:-1]]


def rechain(lines: list[Any]) -> str:
    """Works out the chain of a ledger that has one shard, and only daily charges on the base."""
    chain = bytes(32)
    for c in (line for line in lines if line["type"] == "charge"):
        days = [(day(c[end]) - day("1970-01-01")).days for end in ("from", "to")]
        units, home = int(Decimal(c["cost"]) * 10**12), c["home"] + (2**29 if "project" in c else 0)
        entry = struct.pack(
            ">QIiiqIQQ", c["millis"], c["analyst"], *days, units, home, c["term"], c["sequence"]
        )
        for text in bytes.fromhex(c["seal"]), c["job"].encode():
            entry += bytes([len(text)]) + text
        chain = hashlib.sha256(
            chain + entry + (struct.pack(">Q", c["project"]) if "project" in c else b"")
        ).digest()
    next(line for line in lines if line["type"] == "shard")["chain"] = chain.hex()
    return chain.hex()


def add_change(lines: list[Any], **change: Any) -> None:
    at = max(n for n, line in enumerate(lines) if line["type"] == "change")
    lines.insert(
        at + 1, {"type": "change", "version": lines[at]["version"] + 1, "time": lines[at]["time"], **change}
    )


def verdicts(lines: list[Any], earlier: list[Any], answers: list[Any]) -> list[tuple[bool, list[str]]]:
    """Whether each verifier passes the strictest audit, and the codes of its problems."""
    flags = ["--strict", "--json", "--key", KEY.hex(), "--earlier", write_export("earlier.jsonl", earlier)]
    for n, answer in enumerate(answers):
        flags += ["--answers", write_answer(f"answer{n}.jsonl", answer)]
    found = []
    for command in [BIN, "audit", "verify"], [sys.executable, SRC / "verifier/verify.py"]:
        words = [*command, write_export("later.jsonl", lines), *flags]
        done = subprocess.run([str(word) for word in words], capture_output=True, text=True)
        found.append((done.returncode == 0, sorted({p["code"] for p in json.loads(done.stdout)["problems"]})))
    return found
