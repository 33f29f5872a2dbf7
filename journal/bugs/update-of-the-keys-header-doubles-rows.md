# An update of the key's header doubled rows

**Found by** a tester of loads.

**How it showed.** The key's `source` changed, and an append of the same file stored its 100 visits again.

**Cause.** The guards on updates left keyed tables to the search for keys, which fails if the keys themselves change.

**Fix.** On a day from before such an update, an append or a correction stops if a patient has both a new key and a stored row that the file doesn't name. A deletion stops if it misses a row there. At first one found row hid all misses, as a tester showed.

**Limit.** A row whose day changes together with its key is not found, as [one without a key](row-moved-from-outside-the-range-doubles.md) is not.

**Cost.** After a mere renaming, a patient's late second visit of such a day needs a flag, until the day is loaded whole. At first that did not end the stop, as a tester found.

**Test.** `TestAnUpdateOfTheKeysHeaderDoublesNoRow`.
