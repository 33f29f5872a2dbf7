# One dropped connection left a paid job without its answer

**Found by** a tester of the links between nodes.

**How it shows.** A firewall forgot the connection for large replies. The next large job got 503 `finishing` for good, while the status said healthy.

**Cause.** The caller hung up, and the server, which could not see that, wrote its next reply to the dead connection. Other jobs' traffic showed both nodes alive, so the call never ended.

**Fix.** A caller inquires about each call every two seconds, and the server disowns one that it is not working on. That ends a call of any kind whose request or reply was lost. A large reply also makes its connection owe a sign of life. A fixed deadline lost, since a sound scan can take minutes. The cost is 14 bytes every two seconds for each long call, and a ping after a last large reply.

**Test.** `TestACallEndsIfItsReplyTakesAConnectionThatTheCallerHasHungUp`
