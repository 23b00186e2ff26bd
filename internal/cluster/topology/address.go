package topology

import (
	"fmt"
	"math"
	"net"
	"strconv"
)

// AddPortOffset returns address, which is [HOST]:PORT, with offset added to its port.
func AddPortOffset(address string, offset int) (string, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return "", err
	}
	port, err := strconv.Atoi(portText)
	if err != nil || port+offset < 1 || port+offset > math.MaxUint16 {
		return "", fmt.Errorf("the port of %q plus offset %d is not from 1 to %d", address, offset, math.MaxUint16)
	}
	return net.JoinHostPort(host, strconv.Itoa(port+offset)), nil
}
