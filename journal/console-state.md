# The console pays once, and forgets its user

## The problem

The console kept its running job, and the job that an offer should replace, in the page's memory. A reload lost both, so Run paid again. And the browser's
back/forward cache kept that memory for the next user of the tab: two presses of Back showed the last user's answer.

## The choice

- What must outlive a reload is in the tab's storage, under its owner's name. A page that the cache brings back has no state of its own, is emptied as it is left,
  and is drawn again for whoever is signed in.
- Only a click submits. A page that is opened again reads its job, and never sends it, so a Run that was refused for a revoked token is not charged at the next sign-in.
- Which job a Run replaces comes from the cluster's list of waiting jobs, matched by the query's words and days. That holds across tabs and sign-ins. The page says which
  job it will cancel, and the analyst can decline.

Not built: `Cache-Control: no-store`, to keep the page out of that cache. Whether a browser then keeps it is the browser's choice, so the test could not show it for all.
The test instead requires that the page *was* brought back.

## When the node is silent

The page may call only its own node, by its content security policy, and a token is kept for one origin. Failing over in the page would need every node to accept
other origins. So it shows links to other nodes, whose URLs it learns at sign-in, and keeps reading.
