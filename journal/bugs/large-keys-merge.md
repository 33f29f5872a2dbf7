# Two keys of 16 digits looked alike

**Found by** a trial of the clients. 9999999990000000 and 9999999990000001 both read as the first.

**Cause.** Numbers are written through a float. A cast to text did the same, and so really merged such groups.

**Fix.** A cast to text keeps every digit. A selected key that can reach 2⁵³, or two of whose values are one float, is refused with that advice. Writing all digits was set aside, since an answer is
canonical JSON and R and JavaScript read floats. A column that is computed from keys is checked by its bounds, and on the first 16 groups of each key.

**Test.** `TestKeysThatANumberCannotHoldAreRefused`.

**Cost.** See [revised plans](../revised-plans.md).
