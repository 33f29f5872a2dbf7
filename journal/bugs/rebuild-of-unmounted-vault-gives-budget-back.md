# A rebuild into an empty mount point let a later restore sell a cap again

**Found by** a tester of the defaults.

**How it showed.** The vault was only unmounted, and `rebuild --lost` made a new one on the node's own disk. After the site was lost, the true vault was restored from, and knew nothing of later charges or revocations.

**Cause.** A rebuild took any folder at the URL, and made one if there was none.

**Fix.** A rebuild makes a new vault only in a folder that exists, and that is not on the file system of `/`, of the node's data or of its configuration. A bare mount point fails one of those tests, and new storage passes both. A vault that always was on such a disk can't be told from a mount point, so it needs `--on-own-disk`.

A mount point on yet another local file system still passes. With several machines it is refused all the same, since the other nodes don't find the label.

**Test.** `TestARebuildRefusesAMountPoint`.
