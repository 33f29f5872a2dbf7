"""With temporary disks, a disk that is mounted over a stopped node's answers hides them.

Promise: a retry gets the same answer.

Trigger: a node starts before its disk of answers is mounted, and answers a job. It is stopped, and the disk
is mounted, for which two renames stand. The control first copies the files, as docs/recovery.md says.

Cause: the setting calls each empty folder a new disk, and a node cannot see beneath a mount.
"""

import shutil

from lab import CONTROL, Cluster, verdict
from steps import folder, healthy, problems, spend, until, visits

c = Cluster(nodes=1, replicas=1)
visits(c)
answers = folder(c, 0) / "answers"
c.kill(0)
disk = answers.rename(answers.with_name("disk"))
c.start(0)
healthy(c)
first = until(lambda: (reply := spend(c, c.admin, "paid"))[0] == 200 and reply, 120)
assert first

c.kill(0)
for number, file in enumerate(answers.glob("*.answers") if CONTROL else ()):
    shutil.copy(file, disk / f"{100 + number:010}.answers")
answers.rename(answers.with_name("hidden"))
disk.rename(answers)
c.start(0)
assert until(lambda: "lost every copy" in problems(c) or spend(c, c.admin, "paid", seconds=0) == first, 120)
again = spend(c, c.admin, "paid", seconds=0)
verdict(again == first, f"the retry gets {again[0]}, and the status says: {problems(c) or 'healthy'}")
