# A missing NEUT% was read from NEUT#

Found by a trial of loading. A mean of 61 read 4.2. `Neut#,Neut%` was refused as one name twice, and a draft dropped one of the two.

**Cause.** Headers were matched without any punctuation.

**Fix.** Signs such as `#` and `%` must agree. One side may lack them only if they tell no two of the schema's sources apart. A draft numbers the second name and gives both a source. `TestSignsTellHeadersApart` shows it.

**Cost.** A schema that reads one header as both `cost` and `Cost ($)` is refused. At first one that read only `CD4%` still matched a lone `CD4`, so a source's `#` or `%` must now be in the header. See also [the folder](folder-file-reads-percent-twin.md). An export that drops it, as R's `CD4.` does, is refused.
