// Package redis groups both sides of the Redis protocol.
//
//   - Shared: protocol (framing, error codes and the answer timeout), glob (key patterns), slotmap (which node of
//     a site serves each range) and residency (which sites serve a key).
//   - Server: resp serves a node's connections, writerule refuses unsafe writes, and command parses and evaluates the
//     data commands for both resp and the engine. hashvalue encodes the fields of a hash, and script runs Lua.
//   - Client: routing chooses nodes, hedges reads and sets the deadlines of writes. proxy presents a site as one
//     server.
package redis
