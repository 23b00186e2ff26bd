//go:build !linux

package routing

import "net"

func wrapSocket(socket net.Conn) net.Conn { return socket }
