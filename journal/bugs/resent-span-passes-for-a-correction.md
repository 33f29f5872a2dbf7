# A span that was sent again passed for another's correction

**Found by** a tester's random model of loads.

**How it showed.** A long span without a key had no room in its second year, where a short one was stored. The next file had the long one again, and the short one corrected. The short span was lost, with no flag. So it was if the file lacked it.

**Cause.** Each year looked for successors alone. In the second year the long span equalled no stored one, and overlapped the short one.

**Fix.** A span that equals a stored one in any year revises no other in later years.

**Cost.** A replacement of spans without keys holds a hash of each one that it repeats, in each bucket.

**Test.** `TestASpanThatIsSentAgainCorrectsNoOther`.
