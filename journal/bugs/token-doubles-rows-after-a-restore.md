# A token doubled its rows after a steward had replaced them

**Found by** a tester of loads, by reading.

**How it showed.** A restore, or any load with no source and `--allow-fewer`, leaves a source's rows with none. A token whose script always gave `--beside-unnamed` then sent those days again, and each row counted twice.

**Cause.** The flag said that no such row was its own, which had stopped being true.

**Fix.** The catalog notes which load took a feed's day. The token stops on that day, whatever the flag says. In a table of spans or months, whose every load covers that day, the stop ends once a steward has replaced the rows with no source again, with `--only-unnamed --allow-fewer`. That follows from the list of loads alone. A table of patients shows one row of each, so it needs no such stop.

A tester of the fix ended the stop without `--allow-fewer`, and moved a taken row to another day. So while a source has any such day, [the stop at an unnamed row's key](token-doubles-an-unnamed-visit.md) holds under the flag too.

**Cost.** The token also stops if the steward's file had none of its rows.

**Test.** `TestATokenDoublesNoRowThatHasLostItsSource`.
