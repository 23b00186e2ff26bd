// Package datatools groups the tools that move data into and out of a cluster. They run outside the nodes: they read
// through package changestream, and write through the client ports with package bulk.
//
//   - backup creates, restores and prunes backups, in an objectstore.
//   - importer loads CSV files, JSON Lines files (jsonlines) and Redis servers.
//   - spill keeps large collections in temporary files.
package datatools
