package clock

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"time"
)

// DefaultChronyAddress is the UDP command socket on which chronyd answers monitoring requests from its own host.
const DefaultChronyAddress = "127.0.0.1:323"

// Constants of chronyd's command protocol.
const (
	chronyVersion         = 6
	chronyRequestType     = 1
	chronyReplyType       = 2
	chronyTrackingCommand = 33
	chronyTrackingReply   = 5
	chronyLocalReference  = 0x7f7f0101
	chronyUnsynchronized  = 3
	chronyLocalStratum    = 10 // The default of the local directive, chosen to exceed every real stratum.
)

const (
	chronyTimeout = pollInterval / 2
	// The reference is stale after this many update intervals, but not before minStaleAge.
	staleIntervalCount = 8
	minStaleAge        = 2 * time.Minute
	// oscillatorTolerancePPM is NTP's assumption about how far a frequency wanders between measurements.
	oscillatorTolerancePPM = 15
)

// chronyFloat has a signed 7-bit exponent and a signed 25-bit coefficient.
type chronyFloat int32

func (f chronyFloat) getMagnitude() float64 {
	return math.Abs(math.Ldexp(float64(f<<7>>7), int(f>>25)-25))
}

// trackingRequest is as long as its reply, because chronyd ignores shorter requests.
type trackingRequest struct {
	Version, PacketType uint8
	_                   [2]byte
	Command, _          uint16
	Sequence            uint32
	_                   [92]byte
}

type trackingReply struct {
	Version, PacketType                     uint8
	_                                       [2]byte
	Command, ReplyType, Status              uint16
	_                                       [6]byte
	Sequence                                uint32
	_                                       [8]byte
	ReferenceID                             uint32
	_                                       [20]byte // The address of the reference.
	Stratum, LeapStatus                     uint16
	ReferenceSeconds                        int64
	ReferenceNanoseconds                    uint32
	Offset, _, _                            chronyFloat // Seconds.
	Frequency, ResidualFrequency, Skew      chronyFloat // Parts per million.
	RootDelay, RootDispersion, UpdatePeriod chronyFloat // Seconds.
}

// ChronyOptions configures NewChronyMonitor.
type ChronyOptions struct {
	// Address defaults to DefaultChronyAddress.
	Address string
	// AllowLocal accepts a chronyd that has no source and serves its own clock (the local directive). That is
	// right only if all other nodes follow this clock.
	AllowLocal bool
}

// NewChronyMonitor returns a source that reads the tracking data of chronyd.
func NewChronyMonitor(options ChronyOptions, logger *slog.Logger) *Monitor {
	address := cmp.Or(options.Address, DefaultChronyAddress)
	return &Monitor{logger: logger, measure: func() (measurement, error) {
		reply, err := requestTracking(address)
		if err != nil {
			return measurement{}, unreachableError{fmt.Errorf("chronyd at %s: %w", address, err)}
		}
		return reply.buildMeasurement(time.Now(), options.AllowLocal)
	}}
}

// requestTracking uses a new socket for each request, so that a late reply cannot answer a later one.
func requestTracking(address string) (trackingReply, error) {
	connection, err := net.DialTimeout("udp", address, chronyTimeout)
	if err != nil {
		return trackingReply{}, err
	}
	defer connection.Close()
	request := trackingRequest{Version: chronyVersion, PacketType: chronyRequestType, Command: chronyTrackingCommand, Sequence: rand.Uint32()}
	if err := errors.Join(connection.SetDeadline(time.Now().Add(chronyTimeout)), binary.Write(connection, binary.BigEndian, &request)); err != nil {
		return trackingReply{}, err
	}
	var packet [256]byte
	length, err := connection.Read(packet[:])
	if err != nil {
		return trackingReply{}, err
	}
	return parseTracking(packet[:length], request.Sequence)
}

func parseTracking(packet []byte, sequence uint32) (reply trackingReply, err error) {
	if _, err := binary.Decode(packet, binary.BigEndian, &reply); err != nil {
		return reply, fmt.Errorf("the reply has %d bytes, expected %d", len(packet), binary.Size(reply))
	}
	if reply.Version != chronyVersion || reply.PacketType != chronyReplyType || reply.Command != chronyTrackingCommand ||
		reply.ReplyType != chronyTrackingReply || reply.Status != 0 || reply.Sequence != sequence {
		return reply, fmt.Errorf("unexpected reply: version %d, type %d, status %d, sequence %d for request %d",
			reply.Version, reply.ReplyType, reply.Status, reply.Sequence, sequence)
	}
	return reply, nil
}

func (r *trackingReply) buildMeasurement(now time.Time, allowLocal bool) (measurement, error) {
	updatedAt := time.Unix(r.ReferenceSeconds, int64(r.ReferenceNanoseconds))
	boundSeconds := r.Offset.getMagnitude() + r.RootDispersion.getMagnitude() + r.RootDelay.getMagnitude()/2
	// The frequency counts because a chronyd that does not control the clock leaves it uncorrected.
	driftRate := (oscillatorTolerancePPM + r.Frequency.getMagnitude() + r.ResidualFrequency.getMagnitude() + r.Skew.getMagnitude()) / 1e6
	switch age := now.Sub(updatedAt).Abs(); {
	case r.LeapStatus >= chronyUnsynchronized:
		return measurement{}, errors.New("chronyd is not synchronized")
	case r.ReferenceID == chronyLocalReference && !allowLocal:
		return measurement{}, errors.New("chronyd has only its local reference; set clock.chrony_allow_local if all nodes follow this clock")
	case r.Stratum > chronyLocalStratum && !allowLocal:
		return measurement{}, fmt.Errorf("chronyd has stratum %d, so its server has only a local reference; set clock.chrony_allow_local if all nodes follow that clock", r.Stratum)
	case r.ReferenceID == chronyLocalReference:
		updatedAt = now // This clock is the reference.
	case age > minStaleAge && age.Seconds() > staleIntervalCount*r.UpdatePeriod.getMagnitude():
		return measurement{}, fmt.Errorf("the last update of chronyd is %v old", age.Round(time.Second))
	}
	if boundSeconds+driftRate > maxMeasuredBound.Seconds() { // This also keeps the conversions below in range.
		return measurement{}, fmt.Errorf("chronyd reports an error of %.3f s and a drift of %.0f ppm; the limit is %v", boundSeconds, driftRate*1e6, maxMeasuredBound)
	}
	return measurement{bound: time.Duration(math.Ceil(boundSeconds * 1e9)), driftRate: driftRate, updateID: updatedAt.UnixNano()}, nil
}
