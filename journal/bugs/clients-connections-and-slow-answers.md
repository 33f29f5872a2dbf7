# Clients reconnected, gave up on slow answers, and misread a refused ID

**Found by** trials of the clients, on 0.2.0.

| It showed as | Cause | Fix |
|---|---|---|
| Python made a TLS connection for each request | It kept none | It keeps idle ones |
| R gave up on an answer after 10 s, and Go after 60 | A deadline covered the whole reply | A deadline bounds only silence |
| R didn't fail over on Debian 12 | It caught a class of error that older httr2 lacks | It catches every error |
| A retry of a refused ID said that it would run now | The offer was worked out anew | A retry has no offer, and says that a new ID is needed |

These were fixed earlier in the work on 0.3.0. The refused ID was tried again on a cluster. Debian 12's httr2 was not.

**Tests.** `test_a_connection_is_kept_until_the_node_drops_it`, `TestAReplyThatKeepsComingOutlastsTheTimeout` and
`TestARetryOfARefusedIDSaysToUseANewOne`.
