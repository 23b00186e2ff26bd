// Package dev groups the parts of the binary that try out and measure a cluster.
//
//   - devcluster runs local nodes for leasekv dev and for demo, with the emulated faults of wan and diskfault.
//   - workload generates the load of leasekv bench, history checks its replies, and svgplot draws its latencies.
//   - cardrecord generates JSON card records.
package dev
