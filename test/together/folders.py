"""A dataset whose sources send folders. Each folder marks both of its tables, so that a mixture shows."""

import json
import random
from collections.abc import Iterator
from typing import Any

from analysts import Analyst
from session import Session
from stewards import Steward, TokenFeed

NAME, DAY = "folders", "2026-01-05"
PATIENTS, EDITIONS = 200, 10  # of each source
# The noise has a scale under 2, so a count is never half this far from the truth.
MARGIN = 40
BY_AGREEMENT = (
    f"SELECT v.edition = p.edition, COUNT(DISTINCT id) FROM {NAME}.calls v JOIN {NAME}.people p USING (id)"
    " GROUP BY 1"
)


class Folders:
    name = NAME

    def __init__(self, session: Session) -> None:
        columns = {"edition": {"type": "integer", "min": 0, "max": EDITIONS}}
        declared = {"name": NAME, "cap": {"rho": 1000000}, "unlock": "immediate"}
        declared["unit"] = {"column": "id", "days_per_year": 2, "burst": 1}
        declared["tables"] = {
            "people": {"one_row_per": "patient", "columns": columns},
            "calls": {"day": {"column": "day"}, "rows_per_day": 1, "columns": columns},
        }
        session.cluster.must("dataset", "create", session.write(json.dumps(declared), ".yaml"))
        session.cluster.must("source", "declare", NAME, "--all", "--ids", "shared")
        self.senders = [Sender(session, self, 0), TokenSender(session, self, 1)]
        for sender in self.senders:
            sender.step()
        self.analyst = Analyst(session, "folders-reader", [])

    def ask(self) -> None:
        self.analyst.ask(NAME, {"sql": BY_AGREEMENT, "from": DAY, "to": DAY, "rho": 4, "reuse": False})


class Sender(Steward):
    """A steward, who is often interrupted between two tables."""

    def __init__(self, session: Session, dataset: Any, number: int) -> None:
        super().__init__(session, dataset, f"sender{number}")
        self.patients, self.edition = range(1 + number * PATIENTS, 1 + (number + 1) * PATIENTS), 0

    def patience(self) -> float:
        return random.uniform(0.05, 1.2) if random.random() < 0.3 else 600

    def insist_on_folder(self, *words: Any) -> None:
        self.insist(*words, "--allow-fewer")

    def step(self) -> None:
        """Either table may lack a patient, and so remove a stored row."""
        self.edition = (self.edition + 1) % EDITIONS
        folder = self.session.folder / "files" / self.name
        folder.mkdir(exist_ok=True)
        for table in ("people", "calls"):
            lacked = random.choice(self.patients) if random.random() < 0.25 else 0
            rows = "".join(f"{p},{DAY},{self.edition}\n" for p in self.patients if p != lacked)
            (folder / f"{table}.csv").write_text("id,day,edition\n" + rows)
        self.insist_on_folder("load", NAME, folder, "--source", self.name, "--from", DAY, "--to", DAY)
        self.session.note("folder", actor=self.name)


class TokenSender(Sender):
    """A source's own token. Its steward accepts the tables that are held, in order."""

    accept = TokenFeed.accept

    def __init__(self, session: Session, dataset: Any, number: int) -> None:
        super().__init__(session, dataset, number)
        role = "--role", "source", "--dataset", NAME, "--source", self.name
        self.tokens = session.cluster.must("user", "add", self.name + "-token", *role)["token"], self.token

    def insist_on_folder(self, *words: Any) -> None:
        while True:
            self.token = self.tokens[0]
            self.insist(*words)
            self.token = self.tokens[1]
            held = [load["number"] for load in self.insist("source", "held", NAME)["loads"]]
            if held[:-2]:  # earlier tries of the same folder
                self.insist("source", "dismiss", NAME, *held[:-2])
            if all(self.accept(number) for number in held[-2:]):
                return


def faults_in(answers: list[Any]) -> Iterator[tuple[str, str]]:
    """Yields each rule that the answers break, with how."""
    if not answers:
        yield "problem", "no job joined the tables of a folder"
    for answer in answers:
        counts = dict(answer["rows"])
        if counts.get(False, 0) > MARGIN or abs(counts[True] - 2 * PATIENTS) > MARGIN:
            yield "half_a_folder", str(answer)
