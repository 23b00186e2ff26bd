// Package testing groups the tests of a whole cluster. The leasekv binary imports none of them.
//
//   - sim runs engines on a simulated network, clock and disk, so that a seed reproduces a failure.
//   - faultsuite injects faults into real processes under load. It and sim check their histories against model.
//   - e2e tests the commands of the binary.
//   - knownissue marks the tests of open bugs.
//   - stalltest runs scenarios that depend on real timeouts.
package testing
