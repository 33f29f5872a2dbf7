"""Analysts at both doors. Each notes all that it sends and gets, and judges nothing."""

import contextlib
import hashlib
import itertools
import json
import random
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any

import psycopg2
import world
from cluster import request
from record import final_state
from rig import EVERY_NODE
from session import Session

PERSIST_SECONDS = 12  # a job that has no outcome by then is left until the end


@dataclass
class Board:
    """What the analysts of one dataset have heard from its stewards."""

    dataset: str
    thrift: float  # divides each cost, so that budget lasts as long as the round
    newest: int = world.FIRST_NEWEST
    projects: list[str] = field(default_factory=list)
    recent: list[dict[str, Any]] = field(default_factory=list)  # to be asked again, perhaps for free


class Analyst:
    def __init__(self, session: Session, board: Board, name: str, in_projects: bool = False) -> None:
        self.session, self.board, self.name, self.in_projects = session, board, name, in_projects
        self.token, self.tokens = session.user(name, "analyst"), 0
        self.jobs: dict[str, dict[str, Any] | None] = {}  # each one's request, if it went over HTTP
        self.numbers = itertools.count()

    def draw(self) -> dict[str, Any]:
        board, name = self.board, random.choice(list(world.QUESTIONS))
        project = random.choice(board.projects[-2:] + board.projects[-1:] * 4) if self.in_projects else None
        if board.recent and not project and random.random() < 0.25:
            return random.choice(board.recent[-60:])
        question, site = world.QUESTIONS[name], random.choice(world.SITES)
        newest = world.PROJECTS_LAST if project else board.newest
        last = random.choice([newest, random.randint(world.FIRST, newest)])
        first = max(world.FIRST, last - random.choice([0, 6, 6, 27, 90, 200, 300]))
        if board.dataset == "exact":
            cost = 5 if question.counts_rows else 3
        else:
            cost = 10 ** random.uniform(-4.7, -3.2) * (20 if random.random() < 0.02 else 1)
        sql = question.sql.format(site=site, view="ours" if project else "mine").replace(
            "@", board.dataset + "."
        )
        body = {
            "sql": sql,
            "from": world.date(first),
            "to": world.date(last),
            "rho": round(cost / board.thrift, 7),
        }
        body |= {"project": project} if project else {}
        body |= {"daily": True} if random.random() < 0.1 else {}
        body |= (
            {"patience": random.randint(3, 20)} if board.dataset == "real" and random.random() < 0.9 else {}
        )
        asked = {"dataset": board.dataset, "question": name, "site": site, "request": body}
        if not project:
            board.recent.append(asked)
        return asked

    def name_job(self, asked: dict[str, Any]) -> str:
        body = asked["request"]
        bound = hashlib.sha256("\n".join(body.get(key, "") for key in ("from", "to", "sql")).encode())
        job = f"{self.name}-{next(self.numbers)}" + random.choice(["", f"-binds-{bound.hexdigest()[:16]}"])
        self.session.note("job", user=self.name, id=job, **asked)
        self.jobs[job] = body
        return job

    def call(self, method: str, job: str, node: int | None = None, **other: Any) -> str | None:
        """Returns the job's final state, or `waiting` or `declined`, or None if the outcome is unknown."""
        node = random.choice(EVERY_NODE) if node is None else node
        tokens, token = other.pop("old_token", (self.tokens, self.token))
        body = self.jobs.get(job) if method == "PUT" else None
        path = f"/v1/jobs/{job}" + ("" if method == "DELETE" else f"?wait={other.pop('wait', 2)}")
        sent = time.time()
        status, text = request(
            self.session.cluster.http_port(node), method, path, token, body and body | other
        )
        facts = {"user": self.name, "id": job, "method": method, "node": node, "token": tokens, "sent": sent}
        self.session.note("call", **facts, status=status, text=text, other_request=bool(other))
        if status in (0, 429) or status >= 500:
            return None
        return "waiting" if status == 202 else final_state(status, text) or "declined"

    def persist(self, method: str, job: str, seconds: float = PERSIST_SECONDS, **other: Any) -> str | None:
        deadline = time.time() + seconds
        while (state := self.call(method, job, **other)) is None and time.time() < deadline:
            time.sleep(0.2)
        return state

    def hang_up(self, job: str) -> None:
        body, node = json.dumps(self.jobs[job]), random.choice(EVERY_NODE)
        facts = {"user": self.name, "id": job, "method": "PUT", "node": node, "token": self.tokens}
        head = f"PUT /v1/jobs/{job} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {self.token}\r\n"
        sent, address = time.time(), ("127.0.0.1", self.session.cluster.http_port(node))
        with contextlib.suppress(OSError), socket.create_connection(address, 2) as connection:
            connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
            time.sleep(random.uniform(0, 0.2))
        self.session.note("call", **facts, sent=sent, status=0, text="", other_request=False)

    def step(self) -> None:
        job, habit = self.name_job(self.draw()), random.random()
        if habit < 0.05:
            return self.hang_up(job)
        if habit < 0.2:
            methods = ["PUT", "PUT", "DELETE" if habit < 0.1 else "PUT"]
            with ThreadPoolExecutor() as pool:
                list(pool.map(self.call, methods, [job] * 3, random.sample(EVERY_NODE, 3)))
        if self.persist("PUT", job) == "answered" and habit > 0.97:
            self.call("PUT", job, rho=0.0123)
        if random.random() < 0.5:
            again = random.choice([job, random.choice(list(self.jobs))])
            self.call(random.choice(["GET", "PUT"]) if self.jobs[again] else "GET", again, wait=0)

    def ask_only(self, node: int) -> None:
        asked = self.draw()
        self.call("PUT", self.name_job(asked | {"request": asked["request"] | {"reuse": False}}), node)

    def step_through_postgres(self) -> None:
        """Sends a query, and again to another node, as the manual says to after a lost connection."""
        asked = self.draw()
        for _ in range(4):
            if self._query(asked) and random.random() < 0.6:
                return

    def _query(self, asked: dict[str, Any]) -> bool:
        node, sent, body = random.choice(EVERY_NODE), time.time(), asked["request"]
        settings = {name: "on" if value is True else value for name, value in body.items() if name != "sql"}
        options = " ".join(f"-c ration.{name}={value}" for name, value in settings.items())
        address = {"host": "127.0.0.1", "port": self.session.cluster.postgres_port(node), "dbname": "ration"}
        login = {"user": self.name, "password": self.token, "connect_timeout": 2}
        reply: dict[str, Any]
        try:
            connection = psycopg2.connect(**address, **login, options=options + " -c statement_timeout=4000")
        except psycopg2.Error as error:
            unreached = re.search("Connection refused|timeout expired", str(error))
            reply = {"sqlstate": None, "error": str(error), "closed": not unreached}
        else:
            with contextlib.closing(connection):
                reply = self._execute(connection, body["sql"])
        self.session.note("query", user=self.name, node=node, sent=sent, **asked, **reply)
        return "rows" in reply or reply["sqlstate"] not in (None, "53000", "58000", "57P01")

    def _execute(self, connection: Any, sql: str) -> dict[str, Any]:
        connection.autocommit = True
        cursor = connection.cursor()
        try:
            cursor.execute(sql)
        except psycopg2.Error as error:
            return {"sqlstate": error.pgcode, "error": str(error), "closed": bool(connection.closed)}
        rows, notices = json.loads(json.dumps(cursor.fetchall(), default=float)), "".join(connection.notices)
        job = re.findall(r"job (pg-[\w-]+)", notices)[0]
        self.jobs.setdefault(job, None)
        return {"rows": rows, "notices": notices, "id": job}

    def list_jobs(self) -> None:
        listed, before, deadline = [], "", time.time() + 60
        while time.time() < deadline:
            status, text = self.session.cluster.request("GET", f"/v1/jobs?limit=200{before}", self.token)
            if status != 200 or (page := json.loads(text)).get("incomplete"):
                time.sleep(1)
                continue
            listed += [[job["id"], job["state"]] for job in page["jobs"] or []]
            if not page.get("next"):
                break
            before = f"&before={page['next']}"
        for job, _ in listed:
            self.jobs.setdefault(job, None)
        self.session.note("list", user=self.name, jobs=listed)

    def read_all(self, cancel: bool) -> None:
        def read(job: str) -> None:
            body = self.jobs[job]
            state = self.persist(
                "PUT" if body and not cancel and random.random() < 0.5 else "GET", job, 60, wait=0
            )
            if cancel and state in ("waiting", "declined"):
                self.persist("DELETE", job, 60)
            if cancel and body:
                self._read_price(job)

        with ThreadPoolExecutor(3) as pool:
            list(pool.map(read, list(self.jobs)))

    def _read_price(self, job: str) -> None:
        status, text = self.session.cluster.request("GET", f"/v1/prices/{job}", self.token)
        if status == 200:
            self.session.note("price", user=self.name, id=job, text=text)
