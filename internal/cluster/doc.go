// Package cluster groups the definition of a cluster, and the procedures that change it.
//
//   - topology maps keys to ranges and nodes; config reads and writes cluster.toml; settings has the values that
//     change while the cluster runs.
//   - membership adds, moves and removes nodes and sites; forcedrecovery implements leasekv recover.
//   - advice predicts the latency of writes, and proposes leader and voter sites.
//   - security has the certificates and users; audit records what they do.
package cluster
