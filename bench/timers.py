"""What the scripts that time cohort jobs share: an analyst with a stopwatch, and the judgement."""

import http.client
import itertools
import json
import math
import re
import select
import time

from harness import PORT, add_user

CRITICAL_Z = 4.6
# A node stores answers at most every 5 ms. So short jobs that follow each other at once all take that long.
REST_SECONDS = 0.01


class Analyst:
    def __init__(self, cluster, name):
        self.headers = {"Authorization": f"Bearer {add_user(cluster, name, 'analyst')}"}
        self.connection, self.ids = http.client.HTTPConnection("127.0.0.1", PORT), itertools.count()
        self.used = time.monotonic()

    def send(self, job, path=None):
        if time.monotonic() > self.used + 10:  # a node closes idle connections
            self.connection.close()
        method, path = ("POST", path) if path else ("PUT", f"/v1/jobs/j{next(self.ids)}?wait=30")
        self.connection.request(method, path, json.dumps(job | {"reuse": False}), self.headers)
        self.used = time.monotonic()

    def read(self):
        return json.loads(self.connection.getresponse().read())

    def has_reply(self):
        return select.select([self.connection.sock], [], [], 0)[0]

    def time(self, job):
        """Returns microseconds."""
        time.sleep(REST_SECONDS)
        return self.time_at_once(job)

    def time_at_once(self, job):
        started = time.perf_counter_ns()
        self.send(job)
        reply = self.read()
        took = (time.perf_counter_ns() - started) / 1000
        assert "rows" in reply, reply
        return took

    def probe(self, job, prober, small):
        """Returns the longest wait of another analyst's small jobs while a job runs."""
        time.sleep(REST_SECONDS)
        self.send(job)
        longest = prober.time_at_once(small)
        while not self.has_reply():
            longest = max(longest, prober.time_at_once(small))
        assert "rows" in self.read()
        return longest

    def cheapest(self, job):
        """Returns the job with the least offer that runs, nearly all of which pays for time."""
        self.send(job | {"rho": 1e-12}, "/v1/quote")
        message = self.read()["reason"]["message"]
        least = re.search(r"rho = ([0-9.e-]*[0-9])", message)
        assert least, message
        return job | {"rho": float(f"{1.05 * float(least[1]):.3g}")}  # other sites can cost a little more


def summarize(differences):
    """Returns a line with the median and its interval, and Wilcoxon's z."""
    ordered, pairs = sorted(differences), len(differences)
    margin = min(math.ceil(CRITICAL_Z * math.sqrt(pairs) / 2), (pairs - 1) // 2)
    low, middle, high = (ordered[pairs // 2 + i] for i in (-margin, 0, margin))
    ranks = [math.copysign(rank, d) for rank, d in enumerate(sorted(ordered, key=abs), 1)]
    z = sum(ranks) / math.hypot(*ranks)
    return f"{pairs} pairs, {middle:.0f} µs ({low:.0f} to {high:.0f}), z {z:+.1f}", z
