// Package tcpdial opens TCP connections whose source ports do not prevent a node from listening.
//
// The kernel can choose the port of a stopped node as a source port, and a repeated dial of that node then even connects
// to itself. Linux refuses to bind the port during the connection and its TIME_WAIT, unless both sockets have SO_REUSEADDR.
package tcpdial

import (
	"net"
	"time"
)

// NewDialer returns a dialer with that timeout. A timeout of 0 means none.
func NewDialer(timeout time.Duration) *net.Dialer {
	return &net.Dialer{Timeout: timeout, Control: AllowPortReuse}
}
