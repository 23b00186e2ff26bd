//go:build !linux

package proxy

import "net"

func wrapSocket(connection net.Conn) net.Conn { return connection }
