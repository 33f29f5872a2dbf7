# A cluster from an earlier release's `init` awaited disks that never were

**Found by** the retester of disks and stored answers, who founded a cluster with this release from the folders of 0.1.0 and of 0.2.0. The status said that every node had come back on
another disk, and a replaced one could not be removed without `--lose answers`.

**Cause.** [A fix](upgrade-hides-late-disks.md) gave a first disk to each node that an earlier release had added. The founding entry comes from the folder of `init`, so it looked like that release's, which had never run.

**Fix.** Those disks are dropped if this release makes the first change after the founding.

**Test.** `TestNoDiskIsAwaitedIfAnEarlierReleaseOnlyWroteTheConfiguration`.

**Cost.** None on the job's path.
