# The two copies of a site that reached one voter forwarded writes to each other

**Found** on real processes, while trying to repeat a tester's (a model's) report of 7 s of `CLUSTERDOWN` at such a site after a voter's restart.

**Symptom.** A site with two copies reached one voter of three, which had a majority. With clients at both nodes, its writes got `CLUSTERDOWN` for as long as the partition lasted: 138 errors in 14 s, in which about 140 writes were sent.
`ef148fdb` behaves alike. A site with one node served, from 0.5 s after a restart of that voter.

**Cause.** An isolated node preferred an isolated holder of its site to a voter. A range's writes follow the path of those in progress, so each node sent the other's writes back, and no third hop is allowed.

**Fix.** It uses such a holder only if it reaches no voter that has a majority.

**Test.** The scenario `site-of-two-copies-reaches-one-voter` failed before. On real processes, the same run then had no error.

**Cost.** None is known. The 7 s of the report were not reproduced.
