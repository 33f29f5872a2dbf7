"""Records what clients send and get while nodes and stores fail, and checks the record against the promises.

bench/outside/run --rounds 3                          # a round that breaks a rule keeps its folder
bench/outside/run --episodes kill+empty_store,split   # these first: see failures.py
bench/outside/run --check FOLDER                      # checks a kept record again

It needs minio, and Python with psycopg2.
"""

import argparse
import contextlib
import functools
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import doctor
import keepers
import rules
import world
from askers import Analyst, Board
from failures import Failures
from record import LIMIT, LIMITED, Record, final_state
from rig import Site
from session import SETTLE_SECONDS, Session

ROOT = Path(__file__).resolve().parents[2]
ALL_DAYS = ["--from", world.date(world.FIRST), "--to"]


def start_traffic(session: Session, board: Board, seconds: float) -> list[Analyst]:
    name, site = board.dataset, session.cluster
    site.must("dataset", "create", session.write(json.dumps(world.schema(name)), ".yaml"))
    site.must("source", "declare", name, "north", "south", "--ids", "shared")
    feeds = [keepers.Feed(session, board, source) for source in ("north", "south")]
    registry = keepers.Registry(session, board, "registry")
    registry.step()
    alone = [Analyst(session, board, f"{name}{number}") for number in range(6)]
    team = [Analyst(session, board, f"{name}-member{number}", in_projects=True) for number in range(3)]
    passing = Analyst(session, board, f"{name}-passing")
    views = keepers.Views(session, board, "views")
    for analyst in [*alone, passing]:
        views.save(analyst)
    projects = keepers.Projects(session, board, team)
    began = time.time()

    def unlock() -> None:
        fraction = round(min(1, 0.1 + (time.time() - began) / seconds), 3)
        site.command("dataset", "unlock", name, *ALL_DAYS, world.date(board.newest), "--fraction", fraction)

    def watch() -> None:
        last = random.choice([board.newest, random.randint(world.FIRST, board.newest)])
        keepers.watch_balances(session, name, max(world.FIRST, last - 30), last)

    steps = [(analyst.step, 0.1 + number / 10) for number, analyst in enumerate([*alone, *team, passing])]
    steps += [(alone[0].step, 0.1), (watch, 0.3), (lambda: views.save(random.choice(alone[:3])), 1)]
    steps += [(analyst.step_through_postgres, 0.4) for analyst in (alone[1], alone[1], alone[2], team[1])]
    steps += [(feeds[0].step, 5), (feeds[1].step, 3), (registry.step, 17), (projects.step, 2)]
    steps += [(keepers.Upkeep(session, board).step, 6), (keepers.Gate(session, board, passing).step, 13)]
    if name == "real":
        site.must("dataset", "policy", name, "--limit", f"{LIMITED}={LIMIT}")
        steps += [(unlock, 7)]
    for step, pause in steps:
        session.repeat(step, pause)
    return [*alone, *team, passing]


def export(session: Session, stage: str) -> None:
    for name in world.CAPS:
        session.cluster.must("audit", "export", name, "--out", session.folder / f"{name}.{stage}")


def take_stock(session: Session, boards: list[Board], analysts: list[Analyst], stage: str) -> None:
    """Reads every job and every balance, and exports the ledger."""
    session.note("stage", name=stage)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(Analyst.list_jobs, analysts))
        list(pool.map(functools.partial(Analyst.read_all, cancel=True), analysts))
    while not all(
        keepers.watch_balances(session, b.dataset, world.FIRST, b.newest, stage=stage) for b in boards
    ):
        time.sleep(1)
    export(session, stage)
    for board in boards:
        for name in board.projects:
            session.note("project", name=name, shown=session.cluster.command("project", "show", name)[1])


def audit(session: Session) -> None:
    record = Record.read(session.folder)
    for name in world.CAPS:
        answers = session.folder / f"{name}.answers"
        texts = {
            c["text"].strip() for c in record.of("call") if final_state(c["status"], c["text"]) == "answered"
        }
        answers.write_text("".join(text + "\n" for text in texts))
        for verifier in (
            [session.cluster.binary, "audit", "verify"],
            [sys.executable, ROOT / "verifier/verify.py"],
        ):
            for earlier in ("loaded", "settled"):
                files = [
                    "--earlier",
                    session.folder / f"{name}.{earlier}",
                    session.folder / f"{name}.restored",
                ]
                given = ["--strict", "--answers", answers] if earlier == "settled" else []
                done = subprocess.run([*verifier, *given, *files], capture_output=True, text=True)
                session.note(
                    "verdict", what="audit", code=done.returncode, said=(done.stdout + done.stderr)[-1500:]
                )


def settle(session: Session, failures: Failures, boards: list[Board], analysts: list[Analyst]) -> None:
    site = session.cluster
    failures.await_health()
    site.must("dataset", "unlock", "real", *ALL_DAYS, world.date(boards[1].newest), "--fraction", 1)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(functools.partial(Analyst.read_all, cancel=False), analysts))
    time.sleep(20)  # the longest patience that ends
    for name in world.CAPS:
        code, out, error = site.command("erase", name, "--status", "--wait", interrupt_after=SETTLE_SECONDS)
        session.note("verdict", what="erasure", code=code, said=out + error)
    take_stock(session, boards, analysts, "settled")
    failures.await_health()
    code, out, error = site.command("vault", "drill", "--config", site.config(0))
    session.note("verdict", what="drill", code=code, said=(out + error)[-1500:])
    failures.shortest = failures.longest = 2
    failures.episode(["restore_all", "kill_store"])
    take_stock(session, boards, analysts, "restored")
    site.must("audit", "log", "--out", session.folder / "security.log")
    audit(session)


def play(options: argparse.Namespace, folder: Path, seed: int) -> None:
    folder.mkdir()
    with contextlib.closing(Site(str(options.binary), folder, options.port, own_links=seed % 2 == 1)) as site:
        site.open()
        session = Session(site, folder)
        boards = [Board(name, max(1, options.seconds / 240)) for name in world.CAPS]
        analysts = [analyst for board in boards for analyst in start_traffic(session, board, options.seconds)]
        session.repeat(lambda: keepers.watch_holds(session), 1)
        failures = Failures(session, site, random.Random(seed), options.shortest, options.longest)
        session.repeat(failures.watch, 3)

        def probe(side: list[int]) -> None:
            with ThreadPoolExecutor() as pool:
                list(pool.map(analysts[0].ask_only, side * 3))

        failures.probe = probe
        named = [episode.split("+") for episode in options.episodes.split(",") if episode]
        try:
            time.sleep(5)
            export(session, "loaded")
            end = time.time() + options.seconds
            while named or time.time() < end:
                failures.episode(named.pop(0) if named else failures.draw())
                time.sleep(failures.chance.uniform(1, 6))
            session.end()
            settle(session, failures, boards, analysts)
        except RuntimeError as error:
            session.note("problem", what=str(error))
            session.ending.set()
            session.deadline = 0


def check(folder: Path) -> bool:
    record = Record.read(folder)
    print(f"== {folder}", *rules.summary(record), sep="\n")
    broken = rules.broken(record)
    for rule, cases in broken.items():
        print(f"BROKEN {rule}, {len(cases)} times:", *(case[:700] for case in cases[:4]), sep="\n    ")
    missed = [] if "unfinished" in broken else doctor.missed(record, broken)
    print(f"Doctored records that the rules miss, of {len(doctor.FRAUDS)}: {missed or 'none'}", flush=True)
    return not broken and not missed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--binary", type=Path, help="in place of a build of this checkout")
    parser.add_argument("--port", type=int, default=7400, help="the first of 22 free ports")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=180, help="how long a round has faults")
    parser.add_argument("--shortest", type=float, default=2, help="seconds of a step of a fault")
    parser.add_argument("--longest", type=float, default=10)
    parser.add_argument(
        "--seed", type=int, default=random.randrange(10**6), help="an odd one has three buckets"
    )
    parser.add_argument("--episodes", default="")
    parser.add_argument("--keep", action="store_true", help="keeps the folder of a round that passes, too")
    parser.add_argument("--check", type=Path, metavar="FOLDER")
    options = parser.parse_args()
    if options.check:
        return not check(options.check)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    work, failed = Path(tempfile.mkdtemp(prefix="outside")), False
    if not options.binary:
        options.binary = work / "ration"
        subprocess.run(["go", "build", "-o", options.binary, "./cmd/ration"], cwd=ROOT, check=True)
    for seed in range(options.seed, options.seed + options.rounds):
        play(options, work / f"seed{seed}", seed)
        if not check(work / f"seed{seed}"):
            failed = True
        elif not options.keep:
            shutil.rmtree(work / f"seed{seed}")
    if not (failed or options.keep):
        shutil.rmtree(work)
    return failed


if __name__ == "__main__":
    sys.exit(main())
