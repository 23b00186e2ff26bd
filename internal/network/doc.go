// Package network groups the connections between nodes, which docs/network.md specifies. Package transport gives each
// peer one ordered stream for each channel, on TLS or on the UDP streams of transport/datagram. Package peersocket
// defines the sockets below both, which dev/wan wraps to emulate a wide-area network.
package network
