"""Analysts, over HTTP and PostgreSQL's protocol. Each job is followed until it has ended."""

import contextlib
import itertools
import json
import random
import re
import threading
import time
from typing import Any

import psycopg2
import questions
from cluster import NODES
from session import SETTLE_SECONDS, Session

UNDECIDED = (0, 202, 429, 503)
LEAST_ASKED = 0.0001


class Analyst:
    def __init__(self, session: Session, name: str, datasets: list[Any], modest: bool = False) -> None:
        self.session, self.name, self.datasets, self.modest = session, name, datasets, modest
        self.token = session.user(name, "analyst")
        self.numbers = itertools.count()
        self.ended: list[tuple[str, str, Any]] = []

    def cost(self, dataset: str) -> float:
        if dataset == "wide":
            return random.choice([1, 4, 16])
        return 0.00002 if self.modest else random.choice([0.0005, 0.002, 0.006])

    def send(self, job: str, dataset: str, body: Any, began: float, method: str = "PUT") -> int:
        sent, wired = time.time(), dict(body)
        wired["sql"] = wired.pop("as_sent", body["sql"])
        status, text = self.session.cluster.request(
            method, f"/v1/jobs/{job}?wait=2", self.token, wired if method == "PUT" else None
        )
        self.session.note(
            "reply",
            **{"analyst": self.name, "job": job, "dataset": dataset, "request": body, "method": method},
            **{"began": began, "sent": sent, "status": status, "text": text},
        )
        return status

    def follow(self, job: str, dataset: str, body: Any, began: float, method: str = "PUT") -> int:
        while (
            status := self.send(job, dataset, body, began, method)
        ) in UNDECIDED and self.session.in_time():
            time.sleep(0.1)
        return status

    def ask(self, dataset: str, request: dict[str, Any], may_cancel: bool = True) -> bool:
        """Says whether the job was answered."""
        body = {"rho": self.cost(dataset), "patience": 2 if dataset == "real" else 600, **request}
        job, began = f"job-{next(self.numbers)}", time.time()
        if may_cancel and random.random() < 0.03:
            self.send(job, dataset, body, began, random.choice(["PUT", "DELETE"]))
            self.send(job, dataset, body, began, "DELETE")
        if is_answered := self.follow(job, dataset, body, began) == 200:
            self.send(job, dataset, body, began, random.choice(["PUT", "GET"]))
            self.ended.append((job, dataset, body))
        return is_answered

    def ask_for_all_that_is_open(self, dataset: Any) -> None:
        """With no other job under way, one that costs just what its quote calls available must run.

        The scheduler's step, or a purchase of shared tables, can come between the two. The next quote
        must then show that there is less.
        """
        request = questions.draw(dataset.name, dataset.newest)[0] | {"reuse": False}
        available = self.available(request, if_refused=0)  # its days may be retired
        for patience in (20, SETTLE_SECONDS):
            job = request | {"rho": available, "patience": patience}
            if available < LEAST_ASKED or self.ask(dataset.name, job, may_cancel=False):
                return
            available = self.available(request, if_refused=available)
            self.session.note("quote_missed", analyst=self.name, request=job, available=available)

    def available(self, request: dict[str, Any], if_refused: float) -> float:
        body = request | {"rho": LEAST_ASKED}
        status, text = self.session.cluster.request("POST", "/v1/quote", self.token, body)
        return json.loads(text)["available"] if status == 200 else if_refused

    def through_view(self, dataset: str, request: dict[str, Any]) -> dict[str, Any]:
        """Redefines a view. The request that reads it has the written-out query too, for the checker."""
        view, visits = f"dear_{dataset}_{threading.get_ident()}", f"{dataset}.visits"
        definition = f"SELECT * FROM {visits} WHERE cost <> {random.randrange(6)}"
        definition += random.choice(["", " AND day < CURRENT_DATE + 36500"])
        path = f"/v1/jobs/view-{next(self.numbers)}"
        body, status = {"sql": f"CREATE OR REPLACE VIEW {view} AS {definition}"}, 0
        while status in UNDECIDED and self.session.in_time():
            status, text = self.session.cluster.request("PUT", path, self.token, body)
            time.sleep(0.1)
        if status != 200:
            raise RuntimeError(f"{body} got {status} {text}")
        sql = request["sql"]
        return request | {
            "sql": sql.replace(visits, f"({definition})"),
            "as_sent": sql.replace(visits, view),
        }

    def step(self) -> None:
        dataset = random.choice(self.datasets)
        first, *others = questions.draw(dataset.name, dataset.newest)
        rho = self.cost(dataset.name)
        if random.random() < 0.1 and dataset.name == "wide":
            self.ask_in_postgres(dataset.name, first | {"rho": rho})
        elif random.random() < 0.04:
            self.ask(dataset.name, first | questions.rate(dataset.name) | {"rho": rho})
        elif random.random() < 0.1 and ".visits" in first["sql"]:
            self.ask(dataset.name, self.through_view(dataset.name, first) | {"rho": rho})
        else:
            self.ask(dataset.name, first | {"rho": rho, "reuse": random.random() < 0.6})
        for request in others:
            self.ask(dataset.name, request | {"rho": rho / random.choice([1, 8])})

    def ask_in_postgres(self, dataset: str, request: dict[str, Any]) -> None:
        """The job is then read over HTTP, and the checker compares the two."""
        options = " ".join(f"-c ration.{name}={request[name]}" for name in ("rho", "from", "to"))
        began = time.time()
        while self.session.in_time():
            try:
                address = {
                    "host": "127.0.0.1",
                    "port": self.session.cluster.postgres_port(random.randrange(NODES)),
                }
                login = {"user": self.name, "password": self.token, "options": options, "connect_timeout": 4}
                with contextlib.closing(psycopg2.connect(**address, **login)) as connection:
                    cursor = connection.cursor()
                    cursor.execute(request["sql"])
                    rows, notices = cursor.fetchall(), "".join(connection.notices)
                break
            except psycopg2.Error as error:
                self.session.note("failure", command="postgres", error=f"{error.pgcode} {error}")
                if error.pgcode not in (None, "53000", "58000"):
                    return
                time.sleep(0.1)
        else:
            raise RuntimeError(f"PostgreSQL's protocol never answered {request}")
        job = re.search(r"pg-[\w-]+", notices)[0]
        rows = json.loads(
            json.dumps(rows, default=lambda cell: str(cell) if hasattr(cell, "day") else float(cell))
        )
        self.session.note("postgres", analyst=self.name, job=job, rows=rows, sent=began)
        self.follow(job, dataset, request, began, "GET")

    def retry_all(self) -> None:
        for job, dataset, body in self.ended:
            self.follow(job, dataset, body, time.time())
