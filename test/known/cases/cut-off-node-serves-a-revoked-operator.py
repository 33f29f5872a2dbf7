# known: slow
"""A node that is cut off goes on giving a revoked token its status, metrics and profiles.

Promise: once a revocation succeeds, the token is refused through any node (O12, G17). O13 admits the
exception.

Trigger: node 3 is cut off from the others when an operator's token is revoked. `catalog_stale_after` is off
by default. The case waits 80 seconds, or $WAIT.

Cause: the node alone checks the token for those requests, against a copy of the catalog of any age
(internal/catalog/currency.go).

The control cuts the node off after the revocation.
"""

import os
import urllib.request

from defaults_links import Links
from lab import CONTROL, Cluster, verdict
from steps import until

WAIT = int(os.environ.get("WAIT", 80))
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
until(lambda: not served(), WAIT)
verdict(not served(), f"up to {WAIT} s after its confirmed revocation, the token is served {served()}")
