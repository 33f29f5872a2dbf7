# A relative --config under a symbolic link named another data_dir

**Found by** a trial of the fixes to disks and membership. The upgraded node started on an empty folder. [Working inside `data_dir`](start-before-mount.md) caused it.

**Cause.** The path was made absolute by the shell's working directory, against which `..` was then cancelled as text.

**Fix.** It uses the kernel's.

**Test.** `TestARelativeConfigurationIsFoundAsTheKernelFindsIt`. It cost nothing.
