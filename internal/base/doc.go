// Package base groups utilities that know nothing of ranges, leases or nodes. They import no other group.
//
//   - Time: clock (elapsed time, and wall time with an error bound), timer, retry.
//   - Goroutines: fanout.
//   - Sockets: eventloop, tcpdial.
//   - Memory: bufferpool, cpucache, heapfault, cgroup (also CPU limits).
//   - Encodings and files: wire, keyvalue, disk, textfile, revocation, logqueue.
package base
