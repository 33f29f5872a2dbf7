# Sign-on took a token for more than it showed

Scripts: `other-clients-access-token-spends`, `unverified-email-takes-a-persons-name`, `new-client-id-readmits-revoked`.

**Found by** a tester of sign-on.

**How it showed.** Another client's access token spent as its person. An address that nobody vouched for gave its owner's name, and so their rules. A new client ID made a new user of a revoked person.

**Cause.** Only `azp` was read for the holder. An address counted unless it was marked as unverified. Some providers give each client another `sub`.

**Fix.** A token is refused if any usual claim names another holder, if it has several audiences and no holder, or if it is typed as something else. An address must be marked as verified. At a provider that offers pairwise identifiers, a new client ID needs `--new-users`.

**Cost.** New users of a provider that marks no address are named after their `sub`, unless `--name-claim` says otherwise.

**Test.** `TestBadTokensAreRefusedAndMakeNoNodeCallAnotherAddress`, `TestOnlyAVerifiedAddressNamesAUser`, `TestANewClientIDAtAPairwiseProviderMustBeMeant`.
