# known: slow
"""A node that is cut off gives a revoked token its status and metrics for a minute.

Promise: once a revocation succeeds, the token is refused through any node.

Trigger: node 3 is cut off from the others when an operator's token is revoked. It must refuse the token
after that minute, and still give its status to whoever has its folder.

Cause: a revocation does not wait out that minute (longestCut in internal/server/httpapi/currency.go).

The control cuts the node off after the revocation.
"""

import urllib.request

from defaults_links import Links
from lab import CONTROL, Cluster, verdict
from steps import until

c = Cluster()
eve = c.user("eve", "operator")
links = Links(c)


def is_served(path):
    request = urllib.request.Request(c.nodes[2]["url"] + path, headers={"Authorization": f"Bearer {eve}"})
    try:
        return bool(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20).read()
        )
    except OSError:
        return False


def served():
    return [path for path in ("/v1/status", "/metrics", "/debug/pprof/heap") if is_served(path)]


assert len(served()) == 3
if not CONTROL:
    links.cut_off(2)
c.cli("user", "revoke", "eve")
links.cut_off(2)
at_first = served()
until(lambda: not served(), 180)
assert not served(), "the token is served for good"
assert "node 1 is down" in c.cli("status", "--config", c.dir / "config" / "node3").stdout
verdict(not at_first, f"just after its confirmed revocation, the token is served {at_first}")
