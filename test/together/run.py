"""Runs all of Ration's features together under faults, records what clients see, and checks the record.

python3 run.py BINARY FOLDER [--seconds 180] [--rounds 10]
python3 check.py FOLDER/seed17     # checks a record again
"""

import argparse
import contextlib
import functools
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import check
import disks
import model
import questions
import studies
from analysts import Analyst
from cluster import Cluster
from faults import BY_NAME, MAJOR, MINOR, Faults
from folders import Folders
from projects import Projects
from session import Session
from stewards import (
    Backfiller,
    Dataset,
    Feed,
    Gatekeeper,
    Keeper,
    Merger,
    Misdater,
    Outsider,
    Registry,
    TokenFeed,
)

VERIFIER = Path(__file__).resolve().parents[2] / "verifier/verify.py"


def start_traffic(session: Session, chance: random.Random) -> tuple[list[Dataset], list[Analyst], Projects]:
    datasets = [Dataset(session, name, chance.choice([2000, 3000000])) for name in model.CAPS]
    feeds = [
        Feed(session, dataset, *place)
        for dataset in datasets
        for place in (("visits", 0, 3), ("visits", 1, 3), ("labs", 0, 1))
    ]
    feeds += [TokenFeed(session, dataset, 2, 3) for dataset in datasets]
    feeds += [Outsider(session, dataset) for dataset in datasets]
    registries = [Registry(session, dataset, number) for dataset in datasets for number in range(2)]
    with ThreadPoolExecutor(len(feeds)) as pool:
        list(pool.map(lambda source: source.begin(), feeds + registries))
    session.cluster.must(
        "dataset", "unlock", "real", "--from", model.NEW_YEAR, "--to", datasets[1].newest, "--fraction", 1
    )
    analysts = [Analyst(session, f"wide{number}", datasets[:1]) for number in range(5)]
    analysts += [Analyst(session, f"real{number}", datasets[1:], modest=number == 0) for number in range(7)]
    misdaters = [Misdater(session, dataset) for dataset in datasets]
    analysts += [misdater.analyst for misdater in misdaters]
    paced = [
        (analysts[: -len(misdaters)], 0.1),
        (feeds, 3),
        (registries, 6),
        ([Keeper(session, dataset, "keeper") for dataset in datasets], 3),
        (misdaters, 2),
        ([Backfiller(session, dataset, "backfiller") for dataset in datasets], 4),
        ([Merger(session, dataset, "merger") for dataset in datasets], 6),
        ([Gatekeeper(session, datasets[0], analysts)], 1),
    ]
    for clients, pause in paced:
        for client in clients:
            session.repeat(client.step, pause * chance.uniform(0.7, 1.3))
    folders = Folders(session)
    for sender in folders.senders:
        session.repeat(sender.step, random.uniform(2, 4))
    session.repeat(folders.ask, 0.2)
    study = studies.Study(session)
    projects = Projects(session, study)
    session.repeat(study.change, 2)
    for analyst in study.analysts:
        session.repeat(functools.partial(study.ask, analyst), 0.2)
    session.repeat(projects.change, 1.5)
    for member in projects.members:
        session.repeat(functools.partial(projects.ask, member), 0.4)
    return datasets, analysts, projects


def audit(session: Session, dataset: str) -> None:
    export, answers = session.folder / f"{dataset}.export", session.folder / f"{dataset}.answers"
    session.cluster.must("audit", "export", dataset, "--out", export)
    replies = [event for event in check.read(session.folder / "record.jsonl") if event["event"] == "reply"]
    texts = {
        reply["text"].strip() for reply in replies if reply["status"] == 200 and reply["dataset"] == dataset
    }
    answers.write_text("".join(text + "\n" for text in texts))
    for verifier in ([session.cluster.binary, "audit", "verify"], [sys.executable, VERIFIER]):
        done = subprocess.run([*verifier, export, "--answers", answers], capture_output=True, text=True)
        session.note("audit", dataset=dataset, code=done.returncode, said=(done.stdout + done.stderr)[-2000:])


def settle(session: Session, datasets: list[Dataset], analysts: list[Analyst]) -> None:
    for sql in questions.LAST_WORD:
        first = model.NEW_YEAR if "enrolment" in sql else model.FIRST_FED_DAY
        request = {"sql": sql.replace("@", "wide."), "from": first, "to": datasets[0].newest}
        analysts[0].ask("wide", request | {"rho": questions.LAST_COST, "reuse": False}, may_cancel=False)
    for analyst in analysts * 3:
        analyst.ask_for_all_that_is_open(datasets[1])
    with ThreadPoolExecutor(len(analysts)) as pool:
        list(pool.map(Analyst.retry_all, analysts))
    for dataset in datasets:
        audit(session, dataset.name)


def read_security_log(session: Session, analysts: list[Analyst]) -> None:
    """Faults may have lost events, but not the retries that every analyst has sent since."""
    export = session.folder / "security.jsonl"
    session.cluster.must("audit", "log", "--out", export)
    events = [json.loads(line) for line in export.read_text().splitlines()]
    seen = {event["user"] for event in events if event["kind"] == "read" and "sql" in event}
    if unseen := {analyst.name for analyst in analysts if analyst.ended} - seen:
        session.note("problem", what=f"the security log has no query of {unseen}")
    if re.search("ration_[A-Z2-7]{26}", export.read_text()):
        session.note("problem", what="the security log has a token")


def play(options: argparse.Namespace, folder: Path, seed: int) -> None:
    has_vault = not options.no_vault
    folder.mkdir(parents=True)
    chance = random.Random(seed)
    with contextlib.closing(Cluster(str(options.binary.resolve()), folder, options.port)) as cluster:
        cluster.replace_after = options.replace_after
        cluster.found(options.power_cuts, options.stores if has_vault else 0, options.allowance)
        session = Session(cluster, folder)
        session.note("founded", allowance=options.allowance)
        datasets, analysts, projects = start_traffic(session, chance)
        faults, end = Faults(session, chance, options.longest), time.time() + options.seconds
        session.repeat(faults.watch, 0.3)
        names = options.faults.split(",") if options.faults else []
        choices = [name for name in MINOR * 2 + MAJOR if options.power_cuts or "power" not in name]
        choices = [name for name in choices if has_vault or not re.search("vault|restore", name)]
        choices = [name for name in choices if len(cluster.stores) == 3 or "of_three" not in name]
        try:
            while names or time.time() < end:
                time.sleep(chance.uniform(0.2, 1) * options.longest)
                faults.strike(names.pop(0) if names else chance.choice(choices))
            time.sleep(options.longest)
            session.end()
            faults.await_health(excused=())
            settle(session, datasets, analysts)
            for analyst in projects.study.analysts:
                analyst.retry_all()
            projects.settle()
            audit(session, studies.NAME)
            if has_vault:  # it fails unless the vault has all rows and answers
                faults.await_health(excused=())
                drill = "vault", "drill", "--config", cluster.config(0)
                lacking = cluster.must(*drill).get("with_two_copies")
                # A copy may have been on its way. Only long rounds demand all three.
                if lacking and options.seconds and cluster.must(*drill).get("with_two_copies"):
                    session.note("problem", what=f"{lacking} files are in only two of the three stores")
            faults.read_logs()
            read_security_log(session, analysts)
        except RuntimeError as error:
            session.note("problem", what=str(error))
            session.ending.set()
            session.deadline = 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("folder", type=Path, help="a round that breaks a rule keeps its folder here")
    parser.add_argument("--port", type=int, default=7400, help="the first of 20 free ports")
    parser.add_argument("--seconds", type=float, default=180, help="how long a round has random faults")
    parser.add_argument("--longest", type=float, default=8, help="the longest fault, in seconds")
    parser.add_argument("--faults", help="the faults to begin with, of: " + ",".join(MINOR + MAJOR + BY_NAME))
    parser.add_argument("--replace-after", default="10m", help="the nodes' setting")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="chooses the faults")
    parser.add_argument("--plant", action="store_true", help="also spoil the record, and expect that to show")
    parser.add_argument("--power-cuts", action="store_true", help="also drop unsynced writes, as root")
    parser.add_argument("--no-vault", action="store_true", help="so that none makes up for a lost write")
    parser.add_argument("--stores", type=int, choices=(1, 3), default=3, help="of the vault")
    parser.add_argument("--allowance", help="the vault's, which lets a restore forget jobs")
    options = parser.parse_args()
    if options.power_cuts:
        disks.make_mounts_private()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    failed = False
    for seed in range(options.seed, options.seed + options.rounds):
        folder = options.folder.resolve() / f"seed{seed}"
        play(options, folder, seed)
        print(f"== {folder}", flush=True)
        if check.report(folder, options.plant):
            shutil.rmtree(folder)
        else:
            failed = True
    return failed


if __name__ == "__main__":
    sys.exit(main())
