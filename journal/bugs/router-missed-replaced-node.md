# The proxy needed a minute to find a replaced node

**Found by** an independent test of `ef148fdb`.

**Symptom.** After `node replace --host` of a site's only node, a proxy with `--no-fallback` refused reads for 55 s after the new node was ready. The Go client has the same router.

**Cause.** A node's routes cover only its own site, and no known node of that site was left. Only the survey read the membership, once a minute.

**Fix.** While no node of the home site answers, the router reads the membership every 2 s at the nearest other site that answers. A whole survey would open a connection to every site.

**Test.** `TestRouterFindsReplacementOfHomeSite`.

**Cost.** In such an outage, each client opens one connection and reads one membership every 2 s. A replaced fallback site still takes up to a minute.
