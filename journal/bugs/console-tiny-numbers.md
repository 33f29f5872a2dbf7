# The console showed 4.9e-27 as 0, and dropped a minus sign

**Found by** a trial of the console. The interval read "0 to 0", and an axis at -0.000005 had no sign.

**Cause.** Numbers were cut at 20 places, and the axis had a fixed width.

**Fix.** Tiny numbers get an exponent, and the axis is as wide as its labels. Reading the command's fixes showed four more of the kind here: an interval's ends were rounded inwards,
and the CSV lost a lone NULL and an empty answer's interval columns, and left a formula after a semicolon.

**Test.** `TestAnswersAreShownTruly`.
