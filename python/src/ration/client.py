"""The client."""

from __future__ import annotations

import contextlib
import hashlib
import json
import logging
import math
import operator
import os
import re
import secrets
from collections.abc import Iterator, Sequence
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal, InvalidOperation
from pathlib import Path
from typing import Any, TypedDict, Unpack
from urllib.parse import quote, urlencode

import pandas as pd

from ration.catalog import Dataset, columns_frame, datasets_frame, find_tables, tables_frame
from ration.errors import RefusedError, UnavailableError
from ration.nodes import Delivery, Nodes, no_verdict
from ration.replies import Job, Price, Quote, Reason, parse

_log = logging.getLogger("ration")

_POLL_SECONDS = 10
_PAGE_SIZE = 1000

Day = date | str
Number = float | Decimal | str


class Terms(TypedDict, total=False):
    """The days of a job, and its cost as exactly one of rho, epsilon and error."""

    start: Day
    """The first day, included. Default: the first that the query's WHERE allows."""
    end: Day
    """The last day, included. Default: the last that the query's WHERE allows."""
    rho: Number
    epsilon: Number
    error: Number
    """The largest 95% half-width of any count or sum."""
    min_group_size: int
    """Makes error that of the means and rates, in groups of at least so many rows."""
    max_rows_per_day: int
    """Counts at most so many matching rows of a patient's day, for a lower price."""
    max_days: int
    """Counts a patient's matching rows on at most so many days, the earliest."""
    max_groups: int
    """Counts a patient in at most so many groups, the first that they reach."""
    daily: bool
    """Pays the daily price on the days that are read, and no wide charge on those around them."""
    project: str | None
    """One of your projects, whose reserve pays in place of the common budget."""
    patience: float | timedelta
    """How long the job may wait for budget, in seconds. Default: a day."""
    reuse: bool
    """Whether an earlier answer to the same question will do, free. Default: True."""


def new_id() -> str:
    """Returns a job ID that no other job has."""
    return f"{datetime.now(UTC):%Y%m%d}-{secrets.token_hex(10)}"


def _bound_id(body: bytes) -> str:
    """Returns a new ID that the cluster accepts for one request only, even during a partition."""
    request = json.loads(body)
    text = "\n".join(request.get(name, "") for name in ("from", "to", "sql"))
    text = text.encode("utf-16", "surrogatepass").decode(
        "utf-16", "replace"
    )  # as a node reads lone surrogates
    return f"{new_id()}-binds-{hashlib.sha256(text.encode()).hexdigest()[:16]}"


class Client:
    """A user's connection to a cluster. It may be shared between threads.

    url is one node, several separated by commas, or a list. url, token and ca_file default to
    RATION_URL, RATION_TOKEN and RATION_CA. A call keeps trying for retry_seconds while the cluster is
    unreachable or unavailable.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca_file: str | None = None,
        retry_seconds: float = 30,
    ) -> None:
        url = url or os.environ.get("RATION_URL", "")
        token = (token or os.environ.get("RATION_TOKEN", "")).strip()
        if not token:
            raise ValueError("give your token, or set RATION_TOKEN")
        urls = url.split(",") if isinstance(url, str) else url
        self._nodes = Nodes(urls, token, ca_file or os.environ.get("RATION_CA") or None, retry_seconds)

    def close(self) -> None:
        """Closes the idle connections, as dropping the client does. Later calls open new ones."""
        self._nodes.close()

    def query(self, sql: str, *, id: str | None = None, **terms: Unpack[Terms]) -> pd.DataFrame:
        """Runs a job and returns its answer: see Job.frame. Waits for budget if it must."""
        return self.run(sql, id=id, **terms).frame()

    def run(self, sql: str, *, id: str | None = None, **terms: Unpack[Terms]) -> Job:
        """Runs a job until it is answered, cancelled or expired, and logs why it waits.

        The same id and request always give the same answer, charged once.
        """
        body = _encode(sql, terms)
        with self._delivering(id, body) as (id, delivery):
            job = self._submit(id, body, 0, math.inf, delivery)
            told = None
            while job.state == "waiting":
                if job.reason and job.reason.code != told:
                    told = job.reason.code
                    _log.warning("job %s is waiting: %s", id, job.reason.message)
                job = self._submit(id, body, _POLL_SECONDS, math.inf, delivery)
            return job

    def submit(self, sql: str, *, id: str | None = None, **terms: Unpack[Terms]) -> Job:
        """Submits a job. If it has to wait for budget, leaves it queued and returns."""
        body = _encode(sql, terms)
        with self._delivering(id, body) as (id, delivery):
            return self._submit(id, body, 0, 0, delivery)

    @contextlib.contextmanager
    def _delivering(self, given: str | None, body: bytes) -> Iterator[tuple[str, Delivery]]:
        """Names a job, and adds to any failure but a refusal a note on whether it may have been charged."""
        id, delivery = _bound_id(body) if given is None else given, Delivery()
        try:
            try:
                yield id, delivery
            except RefusedError as refusal:
                # A node can refuse a request without looking for the job that an earlier call sent.
                if given is not None and not refusal.is_verdict and self._may_pay(id):
                    raise UnavailableError(no_verdict(refusal.reason)) from None
                raise
        except RefusedError:
            raise
        except BaseException as error:  # KeyboardInterrupt too
            if delivery.end():
                error.add_note(f"The job may have been charged. client.job({id!r}) fetches its answer, free.")
            else:
                error.add_note("The job was never sent by this call.")
            raise

    def _may_pay(self, id: str) -> bool:
        """Tells whether the ledger may have a job with this ID that has paid, or will."""
        try:
            return self.job(id).state not in ("cancelled", "expired")
        except RefusedError as refusal:
            return not refusal.is_verdict and refusal.reason.code not in ("unknown_job", "bad_id")
        except UnavailableError:
            return True

    def _submit(
        self, id: str, body: bytes, wait_seconds: float, finish_seconds: float, delivery: Delivery
    ) -> Job:
        path = _job_path(id, wait_seconds)
        if _is_definition(
            json.loads(body)["sql"]
        ):  # so that a copy which arrives late undoes no later change
            path += f"&seen={json.loads(self._nodes.send('GET', '/v1/catalog'))['version']}"
        return Job.of(
            self._nodes.send(
                "PUT", path, body, wait_seconds, finish_seconds=finish_seconds, delivery=delivery
            )
        )

    def job(self, id: str, *, wait_seconds: float = 0) -> Job:
        """Fetches one of your jobs again, free."""
        # Without a wait a node replies at once, so its silence can be told from a wait for budget.
        job = Job.of(self._nodes.send("GET", _job_path(id, 0), finish_seconds=wait_seconds))
        if job.state != "waiting" or wait_seconds == 0:
            return job
        path = _job_path(id, wait_seconds)
        return Job.of(self._nodes.send("GET", path, None, wait_seconds, finish_seconds=wait_seconds))

    def cancel(self, id: str) -> Job:
        """Cancels a waiting job. If it is too late, returns the answered job."""
        return Job.of(self._nodes.send("DELETE", _job_path(id, 0)))

    def quote(self, sql: str, **terms: Unpack[Terms]) -> Quote:
        """Tells what a job would cost and when it would run. It is free."""
        return Quote.of(parse(self._nodes.send("POST", "/v1/quote", _encode(sql, terms))))

    def price(self, id: str) -> Price:
        """Gives the price of one of your jobs as a part of your share and of the cap, with its slice."""
        return Price.of(parse(self._nodes.send("GET", f"/v1/prices/{quote(id, safe='')}")))

    def dry_run(self, sql: str, **terms: Unpack[Terms]) -> pd.DataFrame:
        """Runs a job on dummy data, to show the shape of its answer. It is free."""
        return Job.of(self._nodes.send("POST", "/v1/dry-run", _encode(sql, terms))).frame()

    def jobs(self, limit: int = 100) -> pd.DataFrame:
        """Lists your jobs, newest first."""
        jobs: list[dict[str, Any]] = []
        before: str | None = ""
        while before is not None and len(jobs) < limit:
            query = urlencode({"before": before, "limit": min(limit - len(jobs), _PAGE_SIZE)})
            page = json.loads(self._nodes.send("GET", f"/v1/jobs?{query}"))
            jobs += [job | {"reason": job.get("reason", {}).get("message")} for job in page["jobs"]]
            if "incomplete" in page:
                _log.warning("%s", page["incomplete"])
            before = page.get("next")
        frame = pd.DataFrame(
            jobs, columns=["id", "submitted", "state", "charged", "from", "to", "sql", "reason"]
        )
        return frame.assign(submitted=pd.to_datetime(frame["submitted"], format="ISO8601", utc=True))

    def datasets(self) -> pd.DataFrame:
        """Lists the datasets, with the first, the last and the number of their loaded days. It is free."""
        return datasets_frame(self._datasets())

    def tables(self, dataset: str | None = None) -> pd.DataFrame:
        """Lists the tables of one dataset, or of all. It is free."""
        return tables_frame(self._datasets() if dataset is None else [self._dataset(dataset)])

    def columns(self, table: str) -> pd.DataFrame:
        """Lists a table's columns, with the bounds or the values that its steward declared. It is free."""
        found = find_tables(self._datasets(), table)
        if len(found) != 1:
            advice = (
                "Several datasets have it: write DATASET.TABLE."
                if found
                else "tables() lists those that exist."
            )
            raise RefusedError(Reason("unknown_dataset", f"{table!r} does not name one table. {advice}"))
        return columns_frame(*found[0])

    def views(self) -> pd.DataFrame:
        """Lists your views and your projects', which query("CREATE VIEW ...") saves. It is free."""
        return pd.DataFrame(
            json.loads(self._nodes.send("GET", "/v1/views"))["views"], columns=["name", "dataset", "project"]
        )

    def create_cohort(
        self,
        dataset: str,
        name: str,
        *,
        atlas: str | os.PathLike[str],
        replace: bool = False,
        project: str | None = None,
    ) -> str:
        """Saves the ATLAS definition in a JSON file as the views name and name_attrition. It is free.

        It saves both or neither, and reads the name as SQL does, in lower case. Returns the cohort's SQL.
        """
        body = json.dumps({"definition": Path(atlas).read_text(encoding="utf-8")}).encode()
        cohort = json.loads(self._nodes.send("POST", f"/v1/datasets/{quote(dataset, safe='')}/atlas", body))
        for note in cohort.get("notes", []):
            _log.warning("%s", note)
        verb = "CREATE OR REPLACE" if replace else "CREATE"
        views = {name: cohort["sql"], f"{name}_attrition": cohort["attrition_sql"]}
        first, *then = (
            f"{verb} VIEW {_name(dataset)}.{_name(view)} AS\n{sql}" for view, sql in views.items()
        )
        body = json.dumps({"sql": first, "then": then, "project": project or ""}).encode()
        self._submit(_bound_id(body), body, 0, 0, Delivery())
        return str(cohort["sql"])

    def _datasets(self) -> list[Dataset]:
        return list(json.loads(self._nodes.send("GET", "/v1/datasets"))["datasets"] or [])

    def _dataset(self, name: str) -> Dataset:
        return dict(json.loads(self._nodes.send("GET", f"/v1/datasets/{quote(name, safe='')}")))

    def budget(self, dataset: str, start: Day | None = None, end: Day | None = None) -> pd.DataFrame:
        """Returns each loaded day's balance in rho.

        mine is your spend, available is the most that a job of yours could cost now,
        and written_off is the part of spent that restores added. attrs has the equal_share.
        A dataset with a patient_share also has that in attrs, in rho, and the part of spent that is wide.
        """
        reply = self._read_days(dataset, "budget", start, end)
        frame = pd.DataFrame(
            reply["blocks"],
            columns=["day", "cap", "unlocked", "held", "spent", "mine", "available", "written_off"],
        )
        frame = frame.set_index(pd.to_datetime(frame.pop("day"))).astype(float).fillna({"written_off": 0})
        frame.attrs = {"equal_share": reply["equal_share"]}
        if "patient_share" in reply:
            frame["wide"] = [float(block.get("wide", 0)) for block in reply["blocks"]]
            frame.attrs["patient_share"] = reply["patient_share"]
        return frame

    def slices(self, dataset: str, start: Day | None = None, end: Day | None = None) -> pd.DataFrame:
        """Returns each column's fullest values, for a steward or an auditor.

        largest is the most rho that their counters have on one day. attrs has the cap, the
        fullest_day, the base, and as counters each column's largest counter.
        """
        reply = self._read_days(dataset, "slices", start, end)
        columns = reply.pop("columns")
        rows = [{"column": column["column"]} | values for column in columns for values in column["fullest"]]
        frame = pd.DataFrame(rows, columns=["column", "values", "largest"])
        frame.attrs = {**reply, "counters": {column["column"]: column["counter"] for column in columns}}
        return frame

    def _read_days(self, dataset: str, part: str, start: Day | None, end: Day | None) -> Any:
        query = urlencode({name: _day(day) for name, day in [("from", start), ("to", end)] if day})
        return json.loads(self._nodes.send("GET", f"/v1/datasets/{quote(dataset, safe='')}/{part}?{query}"))


def _name(name: str) -> str:
    """Quotes a name as SQL reads it without quotes, which folds only ASCII letters."""
    return '"' + name.encode().lower().decode().replace('"', '""') + '"'


_COMMENT_MARK = re.compile(r"/\*|\*/")
_SPACE = re.compile(r"(?:\s|--[^\r\n]*)*")


def _is_definition(sql: str) -> bool:
    """Tells whether a text's first word, after any comments, is CREATE or DROP."""
    at, depth = 0, 0
    while True:
        if depth == 0 and (space := _SPACE.match(sql, at)):
            at = space.end()
            if not sql.startswith("/*", at):
                return re.match(r"(?i)(create|drop)\b", sql[at : at + 7]) is not None
        if not (mark := _COMMENT_MARK.search(sql, at)):
            return False
        at, depth = mark.end(), depth + (1 if mark[0] == "/*" else -1)


def _job_path(id: str, wait_seconds: float) -> str:
    return f"/v1/jobs/{quote(id, safe='')}?{urlencode({'wait': wait_seconds})}"


def _day(day: Day) -> str:
    return day if isinstance(day, str) else date.isoformat(day)  # also of a datetime or a Timestamp


def _number(name: str, value: Number) -> str:
    """Writes a cost with the digits that were given, which json.dumps can't do for a Decimal."""
    try:
        number = Decimal(str(value))
    except InvalidOperation:
        number = Decimal("NaN")
    if not number.is_finite():
        raise ValueError(f"{name} must be a number above 0, not {value!r}")
    return str(number)


def _encode(sql: str, terms: Terms) -> bytes:
    fields = {"sql": json.dumps(sql)}
    given: dict[str, Any] = {name: value for name, value in terms.items() if value is not None}
    for name, value in given.items():
        match name:
            case "start" | "end":
                fields["from" if name == "start" else "to"] = json.dumps(_day(value))
            case "rho" | "epsilon" | "error":
                fields[name] = _number(name, value)
            case "min_group_size" | "max_rows_per_day" | "max_days" | "max_groups":
                fields[name] = str(operator.index(value))
            case "patience":
                fields[name] = json.dumps(value.total_seconds() if isinstance(value, timedelta) else value)
            case "project":
                fields[name] = json.dumps(value)
            case "daily" if not value:
                pass
            case "reuse" | "daily":
                fields[name] = json.dumps(bool(value))
            case _:
                raise TypeError(f"unknown argument {name!r}: choose from {', '.join(Terms.__annotations__)}")
    return ("{" + ",".join(f'"{name}":{value}' for name, value in fields.items()) + "}").encode()
