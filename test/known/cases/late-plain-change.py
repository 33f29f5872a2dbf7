"""A plain HTTP change that a proxy delivers late undoes a newer one.

A limit of 5 is sent to a proxy that has stalled, and its client gives up. A limit of 0 is then confirmed. The
proxy recovers, passes the first request on, and waits for its reply. The control gives `change` and `seen`.
"""

# known: racy

import http.client
import json
import socket

from lab import CONTROL, PORT, Cluster, verdict
from steps import visits

POLICY = "/v1/datasets/visits/policy"
cluster = Cluster(nodes=1, replicas=1)
visits(cluster)
cluster.user("intern")
named = f"?change=five&seen={cluster.http('GET', '/v1/catalog')[1]['version']}" if CONTROL else ""

proxy = socket.create_server(("127.0.0.1", PORT + 50))
client = http.client.HTTPConnection(*proxy.getsockname())
headers = {"Authorization": f"Bearer {cluster.admin}", "Content-Type": "application/json"}
client.request("PATCH", POLICY + named, json.dumps({"limits": {"intern": 5}}), headers)
client.close()

cluster.cli("dataset", "policy", "visits", "--limit", "intern=0")

with socket.create_connection(("127.0.0.1", PORT), timeout=60) as node:
    node.sendall(proxy.accept()[0].makefile("rb").read())
    late = node.makefile().readline().split()[1]
assert late in ("200", "409"), late
limit = cluster.http("GET", POLICY)[1]["limits"]["intern"]
verdict(limit == 0, f"the last confirmed limit is 0, the late request gets {late}, and the limit is {limit}")
