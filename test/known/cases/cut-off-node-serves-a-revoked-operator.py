# known: slow
"""A node that is cut off gives a revoked token its status, metrics and dry runs for a minute.

Promise: once a revocation succeeds, the token is refused through any node.

Trigger: node 3 is cut off from the others when an operator's token is revoked. It must refuse the token
after that minute, and still give its status to whoever has its folder.

Cause: a revocation does not wait out that minute (longestCut in internal/server/httpapi/currency.go).

The control cuts the node off after the revocation.
"""

import json
import urllib.request

from defaults_links import Links
from lab import CONTROL, Cluster, verdict
from steps import DAY, until, visits

c = Cluster()
visits(c)
eve = c.user("eve", "operator,analyst")
JOB = {"sql": "SELECT COUNT(*) FROM visits", "from": DAY, "to": DAY, "rho": 0.01}
links = Links(c)


def is_served(path):
    body = json.dumps(JOB).encode() if path == "/v1/dry-run" else None
    headers = {"Authorization": f"Bearer {eve}", "Content-Type": "application/json"}
    request = urllib.request.Request(c.nodes[2]["url"] + path, body, headers)
    try:
        return bool(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20).read()
        )
    except OSError:
        return False


def served():
    paths = "/v1/status", "/metrics", "/debug/pprof/heap", "/v1/dry-run"
    return [path for path in paths if is_served(path)]


assert len(served()) == 4
if not CONTROL:
    links.cut_off(2)
c.cli("user", "revoke", "eve")
links.cut_off(2)
at_first = served()
until(lambda: not served(), 180)
assert not served(), "the token is served for good"
assert "node 1 is down" in c.cli("status", "--config", c.dir / "config" / "node3").stdout
verdict(not at_first, f"just after its confirmed revocation, the token is served {at_first}")
