# Under the C locale, R changed the query

**Found by** a trial of the clients. Under cron, `city = 'Zürich'` counted 0 for 500, and the job was charged.

**Cause.** In that locale R's conversion to UTF-8 writes each byte above 127 of an unmarked string as text, so the node got `Z<c3><bc>rich`.
The node's note about that value was only in an attribute of the frame.

**Fix.** Text that the locale can't read is taken as UTF-8, and if it is not valid UTF-8 either, the call stops before it sends anything. An
answer's notes are now shown as messages.

**Test.** `TestRSendsItsQueryUnchangedInAnyLocale`. It also showed that Latin-1 bytes in a UTF-8 locale were sent as a replacement
character. The fix costs nothing.
