// Package node runs one server: it connects the protocol engine to the disk, the clock, its peers and its clients.
//
// Run opens the components of a server in the order of their dependencies, and closes them in reverse. shards.go
// creates the engines, and backend.go passes clients' commands to them. settingsManager owns the cluster-wide
// settings. The subpackage keyscan serves SCAN and DBSIZE, and slotmonitor maintains the slot map.
package node
