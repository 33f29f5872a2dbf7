# Held keys paid at a price that had said free

**Found by** a trial of the clients. The days were loaded again after a free price. Ctrl+Enter was held for two thirds of a second: the press sent nothing, and its first repeat bought at the new price.

**Cause.** Every `keydown` clicked Run.

**Fix.** A key that repeats is ignored, as the second half of a double click is. It costs nothing.

**Test.** `TestOutages/pays-nothing-for-keys-that-are-held`.
