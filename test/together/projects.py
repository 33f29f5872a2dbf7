"""Projects on the study's dataset, which a steward creates, changes and ends while their members spend."""

import itertools
import random
from collections import Counter
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import model
import studies
from analysts import Analyst
from session import SETTLE_SECONDS, Session

LASTING = "lasting"  # it is open to the end, and never loses a member
FIRST_DAY, LAST_DAY = "2025-01-01", "2026-12-31"


class Projects:
    def __init__(self, session: Session, study: studies.Study) -> None:
        self.session, self.study, self.numbers = session, study, itertools.count()
        self.members = [Analyst(session, f"member{number}", []) for number in range(2)]
        session.cluster.must(*self.creation(LASTING, "--part", 0.2))
        self.passing = ""  # another project, if it is known to be open

    def creation(self, name: str, *reserve: Any) -> list[Any]:
        terms = ["--dataset", studies.NAME, "--from", FIRST_DAY, "--to", LAST_DAY, *reserve]
        members = ",".join(member.name for member in self.members)
        return ["project", "create", name, *terms, "--members", members, "--approval", name, "--ends", "1d"]

    def change(self) -> None:
        """A command may be cut off, and is never repeated. What it leaves pending must still be decided."""
        name, patience = self.passing, random.choice([600, 600, random.uniform(0.01, 0.2)])
        if not name:
            name = f"passing{next(self.numbers)}"
            words = self.creation(name, "--rho", 0.0001, "--wide-rho", 0.00002)
            self.passing = "" if self.session.cluster.command(*words, interrupt_after=patience)[0] else name
            return
        self.session.note("project_closed", name=name)
        if random.random() < 0.5:
            words = ["members", name, random.choice(["--add", "--remove"]), self.members[0].name]
        else:
            words, self.passing = ["end", name], ""
        self.session.cluster.command("project", *words, interrupt_after=patience)

    def ask(self, member: Analyst) -> None:
        """Asks for all loaded days that a project may read. In a long round the study outgrows those."""
        counted = random.choice(["DISTINCT id", "*"])
        first, last = max(self.study.first, FIRST_DAY), min(self.study.last, LAST_DAY)
        request = self.study.request(counted, first, last)
        project = random.choice([LASTING, self.passing or LASTING])
        member.ask(studies.NAME, request | {"rho": 0.000005, "patience": 2, "project": project})

    def settle(self) -> None:
        """A stranger takes all that a day has open. A member must then get all that is left for them."""
        day = studies.LAST_DAY
        stranger = self.study.analysts[0]
        request = self.study.request("*", day, day) | {"patience": SETTLE_SECONDS}
        if available := stranger.available(request, if_refused=0):
            stranger.ask(studies.NAME, request | {"rho": available}, may_cancel=False)
        left = next(left["rho"] for left in self.show(LASTING)["left"] if left["from"] <= day <= left["to"])
        if left:
            self.members[0].ask(studies.NAME, request | {"rho": left, "project": LASTING}, may_cancel=False)
        for member in self.members:
            member.retry_all()
        shown = [self.show(project["name"]) for project in self.session.cluster.must("project", "list")]
        blocks = self.session.cluster.must("budget", studies.NAME)["blocks"]
        self.session.note("projects", projects=shown, blocks=blocks)

    def show(self, name: str) -> Any:
        return self.session.cluster.must("project", "show", name)


def exact(amount: float | str) -> Decimal:
    return Decimal(str(amount))


def faults_in(shown: dict[str, Any], export: list[Any], is_lossless: bool) -> Iterator[tuple[str, str]]:
    """Yields each rule that the reserves break at the end of a round, with how."""
    created = [line["project"] for line in export if line.get("kind") == "create_project"]
    numbers = {project["name"]: project["id"] for project in created}
    reserved: Counter[str] = Counter()
    for project in shown["projects"]:
        if project["state"] == "pending":
            yield "unresolved", f"the project {project['name']} is still pending"
        if project["state"] != "open":
            continue
        due = costs_of(project | {"cost": project["rho"]})
        for line in export:
            if line["type"] == "charge" and "job" in line and line.get("project") == numbers[project["name"]]:
                due.subtract(costs_of(line))
        left = Counter()
        for part in project["left"]:
            left.update(dict.fromkeys(model.days(part["from"], part["to"]), exact(part["rho"])))
        reserved.update(left)
        # A restore with an allowance writes a project's open holds off.
        wrong = [
            day
            for day in due
            if day not in left or left[day] > due[day] or (is_lossless and left[day] < due[day])
        ]
        for day in wrong[:1]:
            yield (
                "split_reservation",
                f"{project['name']} has {left.get(day)} left on {day}, and not {due[day]}",
            )
    for block in shown["blocks"]:
        if exact(block.get("reserved", 0)) != reserved[block["day"]]:
            yield "split_reservation", f"the open projects have {reserved[block['day']]} left of {block}"


def costs_of(job: dict[str, Any]) -> Counter[str]:
    """What a charge costs each day, or what a project has on each."""
    costs: Counter[str] = Counter()
    for part in job.get("wide"), job:
        for day in model.days(part["from"], part["to"]) if part else ():
            costs[day] = exact(part["cost"])
    return costs
