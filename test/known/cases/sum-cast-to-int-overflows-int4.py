"""`SUM(x)::int` is still described as int4 when its value passes 32 bits, so a driver misreads or rejects a
paid answer.

Promise (journal/bugs/large-integers-*.md): a result's column is int8 if the declared bounds let it pass 32
bits. PostgreSQL would give an error, and never such a value in an int4.

Trigger: plain use. The costs of 1,000 visits add up to 3 billion. Likely cause: Describe
(internal/query/describe.go) gives bounds only to MIN, MAX and the like, so MayPassInt32 knows none of a sum
or a mean.

The control casts to bigint.
"""

import struct
from urllib.parse import urlsplit

from cohorts_tables import start
from lab import CONTROL, verdict
from stress_pg import Session

INT4 = 23
c = start(
    {"cost": {"type": "integer", "min": 0, "max": 3000000}},
    "cost",
    [(p, "2026-03-01", 3000000) for p in range(1, 1001)],
)
session = Session(urlsplit(c.nodes[0]["postgres"]).port, "admin", c.admin)
for setting in ("rho = 100", "from = '2026-03-01'", "to = '2026-03-01'"):
    assert not session.query("SET ration." + setting)[1]
session.send(b"Q", f"SELECT SUM(cost)::{'bigint' if CONTROL else 'int'} FROM visits\0".encode())
replies = dict(iter(session.message, (b"Z", b"I")))
if b"D" not in replies:
    verdict(True, f"there is no row: {replies.get(b'E')}")
(kind,) = struct.unpack_from("!I", replies[b"T"], replies[b"T"].index(b"\0", 2) + 7)
value = int(replies[b"D"][6:])
verdict(
    kind != INT4 or value < 2**31,
    f"the column has the type {kind}, where int4 is {INT4}, and the value {value}",
)
