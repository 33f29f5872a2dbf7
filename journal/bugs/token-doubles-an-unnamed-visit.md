# A source's token stored a second copy of a visit that had no source

**Found by** the author of the fix that caused it, which [kept a token apart from such rows](../rows-that-go.md#what-a-sources-token-is-compared-with). No release had it.

**How it showed.** A steward loaded a keyed visit with no source. The feed's token sent it again under another day, and it counted twice, with exit 0.

**Cause.** A token's keys were not looked for among the rows without a source.

**The choice.** A token's file is either compared with those rows or not. If not, it stops always or never.

| Option | Outcome |
|---|---|
| Never stop | A wrong count, for good |
| Stop every token in a keyed table that has such rows | Each night after a steward's history stops. The script gets a flag, and the visit doubles again. |
| Leave the row out in silence | The token's next load shows whether it was stored, and a correction is ignored. |
| **Stop at the same patient and key** | Chosen. It tells the token that such a row exists. |

**Fix.** That stop, made to tell as little as it can. It compares no value, and names no day. Only a row that the limits keep can cause it, and it is the last guard. So each wrong guess is stored under the source's name, and takes one of that patient's places. Each right one is among the token's ten stops of the day, which auditors see.

**Cost.** That leak, which the README lists. A token could [already learn](../loads-that-do-not-collide.md#what-a-sources-token-learns) whether a patient was seen on a day.

**Test.** `TestATokenSendsNoKeyedVisitThatIsStoredWithNoSource`.
