# A query in Windows-1252 was paid for, and read 0

**Found by** a trial of answers and clients. A file with a byte order mark was refused as bad syntax.

**Cause.** JSON libraries, in the client and in the node, replace bytes that are not UTF-8 with U+FFFD, so the lexer's refusal was never reached.

**Fix.** The planner refuses a new job that has this character, whichever client sent it. The command drops a byte order mark.

**Test.** `TestAQueryThatLostACharacterIsRefused`.

**Cost.** A category's value that holds U+FFFD can be matched only with `LIKE` and `_`.
