# A load that met the upgrade's stop could never be resumed

Found by a trial of loads. Nodes of 0.2.0 stopped as they answered a commit. After the upgrade, each `--resume` failed with `unknown_load`, and advised itself.

**Cause.** Nodes read no ticket of an earlier release.

**Fix.** For a commit or a resume, such a ticket stands for a load that resumes it and has no blocks. So its commit finds the old load if that is published, and the catalog refuses it otherwise.
The old load can't follow that refusal: the releases refuse each other, so a majority that decides for one decides nothing more for the other. Uploads under it are still refused.
`TestALoadOfRelease020IsSettled` shows it.
