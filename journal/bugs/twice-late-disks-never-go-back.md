# Nodes that were late a second time never went back to their disks

**Found by** a trial of the operator's tools, in a random run of late disks. Three nodes had each been late once, a fourth was added, and then the three were late together.
With every disk mounted, the cluster stayed frozen until they were restarted.

**Cause.** The mount points still had answers from the first time, some of which now belonged on other nodes. Each node stayed to hand those over. The others could take none until
the catalog listed their mount points, and its majority was on the mounted disks.

**Fix.** A node stays for such answers only on a folder that the catalog lists or awaits. The cluster has settled since it left any other.

**Test.** A case in `TestANodeLeavesAHiddenFolderOnlyIfTheClusterCanSpareIt`, and the trial's script with real mounts. It cost nothing.
