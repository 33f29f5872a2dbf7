# A column with small bounds escaped the check of a given mark

Found by a trial of the mends to loading. With `--decimal-mark comma`, a `1.015` beside `1.02` read 1015. So did a `1,015` after a `1.015`, with no flag.

**Cause.** The exception for such columns ignored the flag, and looked for a comma in the first doubtful value alone.

**Fix.** It holds only with no flag, and with no comma in any doubtful value. `TestOtherColumnsShowTheMarkOfOneThatHasNoThousands` shows it, and so does the trial's script on a cluster.

**Cost.** None.
