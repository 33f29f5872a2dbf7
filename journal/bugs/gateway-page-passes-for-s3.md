# A gateway's page passed for S3's reply

**Found by** a reader of the design (`gateway-page-passes-for-a-write-to-the-vault`) and a tester of the vault (`attach-ignores-the-region-that-an-error-names`).

**How it showed.** A gateway answered every request with a page and the status 200. The nodes released answers whose charges were in no vault, and a restore sold that budget again. Apart from that, a store that names its region only in an error could not be attached.

**Cause.** The library takes any 200 for success. It gave an empty tag for a write, and would give an empty listing, a damaged file or a region made of the page's text. It also repeats no call, since Ration forbids retries.

**Fix.** The transport passes a success on only if it has S3's form for that request: a tag and no body for a write, 204 for a deletion, and the right XML element for a listing. So no empty tag leaves the store.
A page that is served from a file has a tag too. So a content that the vault did not seal is believed only if a listing shows a file of that length. A call is repeated once if its refusal names a region.

**Tests.** `TestAGatewaysPageIsAnOutageWhateverItsStatusAndHeaders`, `TestACallIsRepeatedInTheRegionThatItsRefusalNames`.

**Cost.** Reading a damaged file takes one more call.
