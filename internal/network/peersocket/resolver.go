package peersocket

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// SlowLookupTime is the time after which a lookup without an answer counts as failing. It still continues.
	SlowLookupTime = 2 * time.Second
	// lookupInterval separates two lookups of one host.
	lookupInterval = time.Second
	// retryPeriod is how long after the last use of a host its failing lookup is repeated.
	retryPeriod = 10 * time.Minute
)

// Resolver looks up host names, and keeps the last addresses of each, so that known hosts stay reachable while DNS
// is down. It is safe for concurrent use. Its exported fields are optional, and must be set before the first call.
type Resolver struct {
	// InitialAddresses has the addresses that an earlier process knew, by host.
	InitialAddresses map[string][]netip.Addr
	// SaveAddresses is called when the addresses of host have changed.
	SaveAddresses func(host string, addresses []netip.Addr)
	// LookUpHost defaults to the system's resolver.
	LookUpHost func(ctx context.Context, network, host string) ([]netip.Addr, error)
	Logger     *slog.Logger

	mutex sync.Mutex
	hosts map[string]*hostRecord
}

type hostRecord struct {
	addresses  []netip.Addr
	err        error
	lastUsedAt time.Time
	hasResult  chan struct{} // Nil unless refreshHost runs. Closed after its first lookup.
}

// ResolveHost returns at least one address, IPv4 first, or an error. It starts a lookup, but waits at most maxWait for
// it if it knows earlier addresses.
func (r *Resolver) ResolveHost(ctx context.Context, host string, maxWait time.Duration) ([]netip.Addr, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{address}, nil
	}
	r.mutex.Lock()
	record := r.startLookup(host)
	hasResult := record.hasResult
	var timeout <-chan time.Time
	if len(record.addresses) > 0 {
		timeout = time.After(maxWait)
	}
	r.mutex.Unlock()
	select {
	case <-hasResult:
	case <-timeout:
	case <-ctx.Done():
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(record.addresses) == 0 {
		return nil, cmp.Or(record.err, fmt.Errorf("lookup %s: no answer", host))
	}
	return record.addresses, nil
}

// GetError returns the reason why the lookup of host is failing, or nil.
func (r *Resolver) GetError(host string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if record := r.hosts[host]; record != nil {
		return record.err
	}
	return nil
}

// startLookup requires the mutex.
func (r *Resolver) startLookup(host string) *hostRecord {
	if r.hosts == nil {
		r.hosts = map[string]*hostRecord{}
	}
	record := cmp.Or(r.hosts[host], &hostRecord{addresses: r.InitialAddresses[host]})
	r.hosts[host], record.lastUsedAt = record, time.Now()
	if record.hasResult == nil {
		hasResult := make(chan struct{})
		record.hasResult = hasResult
		go r.refreshHost(host, record, sync.OnceFunc(func() { close(hasResult) }))
	}
	return record
}

func (r *Resolver) refreshHost(host string, record *hostRecord, announceResult func()) {
	for isNeeded := true; isNeeded; {
		addresses, err := r.lookUpOnce(host, record)
		r.mutex.Lock()
		r.setError(host, record, err)
		isChanged := err == nil && !slices.Equal(addresses, record.addresses)
		if isChanged {
			record.addresses = addresses
		}
		r.mutex.Unlock()
		announceResult()
		if isChanged && r.SaveAddresses != nil {
			go r.SaveAddresses(host, addresses) // A disk that hangs must not end the lookups.
		}
		time.Sleep(lookupInterval)
		r.mutex.Lock()
		if isNeeded = err != nil && time.Since(record.lastUsedAt) < retryPeriod; !isNeeded {
			record.hasResult, record.err = nil, nil
		}
		r.mutex.Unlock()
	}
}

func (r *Resolver) lookUpOnce(host string, record *hostRecord) (addresses []netip.Addr, err error) {
	lookUpHost := r.LookUpHost
	if lookUpHost == nil {
		lookUpHost = net.DefaultResolver.LookupNetIP
	}
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		addresses, err = lookUpHost(context.Background(), "ip", host)
	}()
	select {
	case <-isDone:
	case <-time.After(SlowLookupTime):
		r.mutex.Lock()
		r.setError(host, record, fmt.Errorf("lookup %s: no answer from DNS within %v", host, SlowLookupTime))
		r.mutex.Unlock()
		<-isDone
	}
	for index := range addresses {
		addresses[index] = addresses[index].Unmap()
	}
	slices.SortFunc(addresses, netip.Addr.Compare)
	return addresses, err
}

// setError requires the mutex. It logs once for each outage.
func (r *Resolver) setError(host string, record *hostRecord, err error) {
	if err != nil && record.err == nil {
		cmp.Or(r.Logger, slog.Default()).Warn("DNS lookup failed", "host", host, "known_addresses", record.addresses, "error", err)
	}
	record.err = err
}
