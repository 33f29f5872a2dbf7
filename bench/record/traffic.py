"""Analysts, senders and stewards. Each notes what it sends and gets, and judges nothing."""

import hashlib
import itertools
import json
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import patients
from machines import Site
from patients import DAYS, Rows, date
from session import Recorder

Job = dict[str, Any]


def final(status: int, text: str) -> str | None:
    reply = json.loads(text) if status in (200, 410, 422) else {}
    return reply["state"] if "id" in reply else None


class Traffic(Recorder):
    def __init__(self, site: Site) -> None:
        super().__init__(site.folder)
        self.site, self.abandoned = site, threading.Event()
        self._numbers = itertools.count()
        self.tokens: dict[str, str] = {}
        self.jobs: list[Job] = []
        self.open: dict[str, Job] = {}
        self.stored: dict[str, Rows] = {source: [] for source in patients.SOURCES}
        self.sites, self.allowed = 3, True
        self.weeks = [first for first in range(21, DAYS - 14, 28)]  # each crosses into another shard
        self.weeks += [first + 14 for first in self.weeks[:-1]]

    def end(self) -> None:
        self.ending.set()
        deadline = time.time() + 300
        for thread in self._threads:
            thread.join(max(0, deadline - time.time()))
        if any(thread.is_alive() for thread in self._threads):
            raise RuntimeError("a change did not succeed within five minutes of the last fault")

    def write(self, name: str, text: str) -> Path:
        (self.site.folder / name).write_text(text)
        return self.site.folder / name

    def insist(self, *words: Any, token: str = "", done: Callable[[], bool] = bool) -> tuple[bool, str]:
        """Repeats a command until it succeeds, or is otherwise seen to be done. Says if it succeeded."""
        while not self.abandoned.is_set():
            began = time.time()
            code, out, error = self.site.command(*words, token=token)
            said = (error + out)[:600] if code else ""
            self.note("command", words=list(map(str, words[:2])), began=began, code=code, said=said)
            if code == 0 or done():
                return code == 0, out
            time.sleep(1)
        raise RuntimeError("abandoned")

    def change(self, stream: str, *words: Any, **what: Any) -> None:
        began = time.time()
        self.insist(*words)
        self.note("change", stream=stream, began=began, confirmed=True, **what)

    def begin(self) -> None:
        site = self.site
        for name in ["gated", *(f"ann{n}" for n in range(8))]:
            self.tokens[name] = site.must("user", "add", name, "--role", "analyst")["token"]
        for name in patients.CAPS:
            site.must("dataset", "create", self.write("schema.yaml", json.dumps(patients.schema(name))))
            site.must("dataset", "policy", name, "--reuse", "off")  # so a day's spend is a plain sum
        days = ["--from", date(0), "--to", date(13)]
        terms = ["--part=0.01", "--members=ann0", "--approval=1", "--ends=2d"]  # which wrong clocks pass
        site.must("project", "create", "study", "--dataset", "exact", *days, *terms)
        site.must("source", "declare", "exact", *patients.SOURCES, "payer", "--ids", "shared")
        few = self.write("few.csv", patients.visits_file([[n, n, "S0", 1, True] for n in range(DAYS)]))
        site.must("load", "tight", few, "--table", "visits", "--from", date(0), "--to", date(DAYS - 1))
        for source in patients.SOURCES:
            role = ["--role", "source", "--dataset", "exact", "--source", source]
            self.tokens[source] = site.must("user", "add", source, *role)["token"]
            self.send(source, whole=True)
        self.send_spans()
        site.must("status", "--wait", "3m")
        for number in range(6):
            self.repeat(lambda user=f"ann{number}": self.ask(user), 0.5)  # type: ignore[misc]
        for source in patients.SOURCES:
            self.repeat(lambda source=source: self.send(source), 4)  # type: ignore[misc]
        steps: list[tuple[Callable[[], Any], float]] = [
            (self.send_spans, 19),
            (self.toggle_access, 5),
            (self.add_site, 47),
            (self.poll, 1),
        ]
        steps += [(self.ask_gated, 0.4), (self.watch_balances, 0.7), (self.watch_holds, 1), (self.contest, 9)]
        steps += [(self.ask_twins, 2), (self.misuse_id, 1), (self.list_jobs, 3)]
        for step, pause in steps:
            self.repeat(step, pause)

    def held(self, source: str) -> list[int]:
        while not self.abandoned.is_set():
            sent = time.time()
            status, text = self.site.call("GET", "/v1/datasets/exact/held-loads")
            if status == 200:
                numbers = [
                    load["number"] for load in json.loads(text)["loads"] or [] if load["source"] == source
                ]
                self.note("held", source=source, sent=sent, numbers=numbers, text=text)
                return numbers
            time.sleep(0.5)
        raise RuntimeError("abandoned")

    def send(self, source: str, whole: bool = False) -> None:
        """A token replaces some days. If its file lacks stored rows, a steward settles the held load."""
        first = 0 if whole else random.randrange(DAYS - 10)
        last = DAYS - 1 if whole else min(DAYS - 1, first + random.choice([9, 40, 90]))
        had = {(row[0], row[1]) for row in self.stored[source] if first <= row[1] <= last}
        places = [p for p, sender in patients.SENDER.items() if sender == source and first <= p[1] <= last]
        keep = random.choice([1, 0.7])
        places = [p for p in places if random.random() < (keep if p in had else 0.7)]
        sites = [random.randrange(3) for _ in places]
        rows = [
            [*p, f"S{site}", random.randrange(4) + (site == 0), random.random() < 0.3]
            for p, site in zip(places, sites, strict=True)
        ]
        what: dict[str, Any] = {"from": first, "to": last, "rows": rows}
        file, began = self.write(source + ".csv", patients.visits_file(rows)), time.time()
        days = ["--from", date(first), "--to", date(last)]
        self.insist("load", "exact", file, "--table", "visits", *days, token=self.tokens[source])
        received, numbers, confirmed = time.time(), self.held(source), True
        self.note("sent", source=source, lacks_rows=bool(had - set(places)), held=numbers)
        if numbers:
            self.ending.wait(random.uniform(2, 15))
            self.note("kept", source=source, was=numbers, now=self.held(source))
            began, accepted = time.time(), random.random() < 0.6
            for number in numbers:
                accept = accepted and number == numbers[0]
                words = ["accept", "--allow-fewer"] if accept else ["dismiss"]

                def gone(number: int = number) -> bool:
                    return number not in self.held(source)

                succeeded = self.insist("source", *words, "exact", number, done=gone)[0]
                if accept:
                    confirmed, received = succeeded, time.time()
            self.note("kept", source=source, was=[], now=self.held(source))
            if not accepted:
                return
        self.note("change", stream=source, began=began, confirmed=confirmed, time=received, **what)
        self.stored[source] = patients.after(self.stored[source], what)

    def send_spans(self) -> None:
        starts = {f: random.randrange(200) for f in range(patients.FAMILIES) if random.random() < 0.6}
        rows = [[f, on, random.choice("PQ"), on + random.randrange(300)] for f, on in starts.items()]
        words = ["load", "exact", self.write("cover.csv", patients.cover_file(rows)), "--table", "cover"]
        words += ["--source", "payer", "--from", date(0), "--to", date(DAYS - 1), "--allow-fewer"]
        self.change("payer", *words, **{"from": 0, "to": DAYS, "rows": rows})

    def toggle_access(self) -> None:
        self.allowed = not self.allowed
        rule = ["dataset", "access", "exact", "--table", "visits", "--column", "secret"]
        self.change("access", *rule, "--user=gated" if self.allowed else "--nobody", allowed=self.allowed)
        with ThreadPoolExecutor(4) as pool:
            old = [job for job in self.jobs if job["user"] == "gated"][-30:]
            list(pool.map(lambda node: old and self.call("PUT", random.choice(old), node), self.site.nodes))

    def add_site(self) -> None:
        self.sites += 1
        file = self.write("schema.yaml", json.dumps(patients.schema("exact", self.sites)))
        self.change("schema", "dataset", "update", file, sites=self.sites)

    def job(
        self, user: str, question: str, days: range, dataset: str = "exact", name: str = "", **more: Any
    ) -> Job:
        """`id` is the record's own. `name` is the ID that is sent: half are bound, as generated ones are."""
        first, last = days[0], days[-1]
        sql = patients.QUESTIONS[question].replace("exact.", dataset + ".")
        body = {"sql": sql, "from": date(first), "to": date(last), "rho": 5, "daily": True} | more
        bound = hashlib.sha256(f"{date(first)}\n{date(last)}\n{sql}".encode()).hexdigest()[:16]
        own = f"j{next(self._numbers)}"
        job = {"user": user, "id": own, "dataset": dataset, "question": question, "request": body}
        job |= {"name": name or random.choice([own, f"{own}-binds-{bound}"]), "shares_name": bool(name)}
        self.note("job", **job)
        self.jobs.append(job)
        return job

    def draw(self, user: str, question: str = "", name: str = "") -> Job:
        question = question or random.choice(["sites"] * 8 + ["seen", *patients.SPANS] * 2 + [*patients.FITS])
        length = random.choice([120, 300] if question in patients.FITS else [0, 6, 6, 27, 90, 300])
        last = random.randrange(length, DAYS)
        first = 0 if question in patients.SPANS else last - length
        return self.job(user, question, range(first, last + 1), name=name)

    def call(self, method: str, job: Job, node: int = 0, wait: int = 0) -> str | None:
        node, sent = node or random.choice(self.site.nodes), time.time()
        method = "PUT" if job["shares_name"] else method  # the others can't say which request they mean
        path = f"/v1/jobs/{job['name']}" + ("" if method == "DELETE" else f"?wait={wait}")
        body = job["request"] if method == "PUT" else None
        status, text = self.site.call(method, path, self.tokens[job["user"]], body, node)
        self.note("call", id=job["id"], method=method, node=node, sent=sent, status=status, text=text)
        state = final(status, text) or ("denied" if status in (403, 409) else None)
        if state:
            job["ended"] = state
            self.open.pop(job["id"], None)
        elif "ended" not in job:
            self.open[job["id"]] = job
        return state

    def ask(self, user: str, question: str = "") -> None:
        if len(self.open) > 150:
            time.sleep(4)
        job, habit = self.draw(user, question), random.random()
        if habit < 0.15:
            methods = ["PUT", "PUT", "DELETE" if habit < 0.04 else "PUT"]
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda method: self.call(method, job, wait=2), methods))
        self.call("PUT", job, wait=3)
        if habit > 0.6:
            self.call(random.choice(["GET", "PUT"]), random.choice(self.jobs))

    def ask_gated(self) -> None:
        self.ask("gated", "secret")

    def ask_only(self, node: int) -> None:
        self.call("PUT", self.draw("ann6"), node, wait=2)

    def ask_twins(self, *nodes: int) -> None:
        """Two requests race for one ID."""
        name = f"twins{next(self._numbers)}"
        jobs = [self.draw("ann6", question, name) for question in ("sites", "seen")]
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda job, node: self.call("PUT", job, node, wait=2), jobs, nodes or (0, 0)))

    def misuse_id(self) -> None:
        """Another request takes a self-chosen ID that has just been answered."""
        answered = [job for job in self.jobs[-200:] if job.get("ended") == "answered"]
        if unbound := [job for job in answered if job["name"] == job["id"] and job["question"] == "sites"]:
            first = random.choice(unbound)
            first["shares_name"] = True
            self.call("PUT", self.draw(first["user"], "seen", first["name"]))

    def list_jobs(self) -> None:
        """This analyst's jobs fit on one page."""
        if sum(job["user"] == "ann7" for job in self.jobs) < 190:
            self.call("PUT", self.draw("ann7", "sites"), wait=2)
        sent = time.time()
        status, text = self.site.call("GET", "/v1/jobs?limit=200", self.tokens["ann7"])
        if status == 200:
            page = json.loads(text)
            names = [job["id"] for job in page["jobs"] or []]
            self.note("list", user="ann7", sent=sent, names=names, incomplete=bool(page.get("incomplete")))

    def poll(self) -> None:
        jobs = list(self.open.values())
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda job: self.call("PUT", job), random.sample(jobs, min(len(jobs), 60))))

    def _rivals(self, first: int, **more: Any) -> list[Job]:
        rho = 0.3 / patients.DAYS_PER_YEAR
        days = range(first, first + 14)
        return [self.job(f"ann{n}", "sites", days, "tight", rho=rho, **more) for n in range(4)]

    def queue_rivals(self, **more: Any) -> tuple[int, list[Job]]:
        """Four jobs each want 30% of two locked weeks, so three can run once those are unlocked."""
        jobs = self._rivals(first := self.weeks.pop(0), **more)
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda job: self.call("PUT", job), jobs))
        return first, jobs

    def unlock(self, first: int, jobs: list[Job]) -> None:
        words = [
            "dataset",
            "unlock",
            "tight",
            "--from",
            date(first),
            "--to",
            date(first + 13),
            "--fraction",
            1,
        ]
        self.change("unlock", *words, jobs=[job["id"] for job in jobs])

    def contest(self) -> None:
        if self.weeks:
            first, jobs = self.queue_rivals()
            self.ending.wait(random.uniform(1, 15))
            self.unlock(first, jobs)

    def watch_balances(self, dataset: str = "", stage: str = "") -> bool:
        first = 0 if stage else random.randrange(DAYS - 20)
        last, sent = DAYS - 1 if stage else first + 20, time.time()
        dataset = dataset or random.choice(list(patients.CAPS))
        status, text = self.site.call(
            "GET", f"/v1/datasets/{dataset}/budget?from={date(first)}&to={date(last)}"
        )
        if status == 200:
            blocks = json.loads(text, parse_float=str)["blocks"]
            blocks = [{key: b[key] for key in ("day", "cap", "unlocked", "held", "spent")} for b in blocks]
            self.note("balance", dataset=dataset, sent=sent, blocks=blocks, stage=stage)
        return status == 200

    def watch_holds(self) -> None:
        sent = time.time()
        status, text = self.site.call("GET", "/v1/holds")
        if status == 200:
            self.note("holds", sent=sent, holds=json.loads(text)["holds"] or [])
