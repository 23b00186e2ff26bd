# A short general overload sent clients back to a node that was far behind

**Found by** a model, in a run of `scripts/overload` (`slow-bandwidth-tripled`) on CPUs that the load nearly filled.

**Symptom.** The slow site was 3.6 s behind and excluded. It became ready for 3 s, and the checks of the Go client and the proxy there took up to 2.1 s instead of 20 ms. None failed.

**Cause.** While half of the sites report any slowness, the voters exclude nobody for 2 s. That also ended the existing exclusions, whatever those holders' lag. The voters were congested just before; the holders' reports were not recorded.

**Fix.** An excluded holder that is a second behind stays excluded, unless half of the sites are that far behind. No further holder is excluded meanwhile.

**Test.** The scenario `short-common-lag-ends-no-exclusion-of-a-holder-that-is-far-behind`.

**Cost.** Its clients keep loading other sites during such an overload.
