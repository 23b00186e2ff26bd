package importer

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/zeebo/xxh3"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const redisTimeout = 10 * time.Second

// RedisSource reads the strings and hashes of a Redis or Valkey server, or of the cluster that it belongs to.
type RedisSource struct {
	options       *redis.Options
	reportWarning func(message string)
}

// NewRedisSource uses defaultPassword if sourceURL has none, and the system's CAs if roots is nil.
func NewRedisSource(sourceURL, defaultPassword string, roots *x509.CertPool, reportWarning func(message string)) (*RedisSource, error) {
	options, err := parseRedisURL(sourceURL)
	if err != nil {
		return nil, err
	}
	options.Password, options.Protocol = cmp.Or(options.Password, defaultPassword), 2
	options.ReadTimeout = cmp.Or(options.ReadTimeout, redisTimeout)
	if options.TLSConfig != nil {
		options.TLSConfig.RootCAs = roots
	} else if roots != nil {
		return nil, errors.New("a CA for the source needs a rediss:// URL")
	}
	return &RedisSource{options, reportWarning}, nil
}

func (s *RedisSource) connectToServer(address string) *redis.Client {
	options := *s.options
	if options.Addr = address; options.TLSConfig != nil {
		options.TLSConfig = options.TLSConfig.Clone()
		options.TLSConfig.ServerName, _, _ = net.SplitHostPort(address)
	}
	return redis.NewClient(&options)
}

// scanPosition is the progress of the scans of all primaries.
type scanPosition struct {
	// LayoutHash covers what the cursors depend on: the processes of the primaries, their slots, and their past moves of slots.
	LayoutHash uint64 `json:"layout_hash,string"`
	// Cursors has the address of each primary whose scan is unfinished.
	Cursors map[string]uint64 `json:"cursors"`
	// DataVersions has, by address, the result of loadDataVersion before the primary's latest page.
	DataVersions map[string]string `json:"data_versions"`
}

func (p scanPosition) String() string {
	encoded, _ := json.Marshal(p) // It has only strings and integers.
	return string(encoded)
}

func (s *RedisSource) readBatches(ctx context.Context, checkpoint *Checkpoint, addBatch func(batch) error) error {
	resumePosition, startedPositions := checkpoint.getPositions()
	if resumePosition == "" && len(startedPositions) > 0 {
		resumePosition = startedPositions[0]
	}
	addresses, layoutHash, err := s.loadLayout(ctx)
	if err != nil {
		return err
	}
	position := scanPosition{layoutHash, make(map[string]uint64), make(map[string]string)}
	if resumePosition != "" && (json.Unmarshal([]byte(resumePosition), &position) != nil || position.LayoutHash != layoutHash) {
		return errors.New("the checkpoint file is of another source, or the source has restarted or moved slots since; " + restartAdvice)
	}
	scanners := make(map[string]*keyScanner)
	for _, address := range addresses {
		client := s.connectToServer(address)
		defer client.Close()
		if scanners[address], err = newKeyScanner(ctx, client, s.reportWarning); err != nil {
			return newSourceError(address, err)
		}
		switch version, err := scanners[address].loadDataVersion(ctx); {
		case err != nil:
			return newSourceError(address, err)
		case resumePosition == "":
			position.Cursors[address], position.DataVersions[address] = 0, version
		case version == "":
			return fmt.Errorf("the source %s may have changed since the checkpoint file: its INFO has no rdb_changes_since_last_save, or it is a replica without total_net_repl_input_bytes; %s", address, restartAdvice)
		case version != position.DataVersions[address]:
			return fmt.Errorf("the source %s has been written, saved or synchronized since the checkpoint file; %s", address, restartAdvice)
		}
	}
	if resumePosition == "" {
		if err := checkpoint.addStartedPosition(position.String()); err != nil {
			return err
		}
	}
	// The primaries alternate, because each lists its keys in slot order, which would load one range at a time.
	for len(position.Cursors) > 0 {
		for address, cursor := range position.Cursors {
			if position.DataVersions[address], err = scanners[address].loadDataVersion(ctx); err != nil {
				return newSourceError(address, err)
			}
			if position.Cursors[address], err = scanners[address].scanPage(ctx, cursor, addBatch); err != nil {
				return newSourceError(address, err)
			}
			if position.Cursors[address] == 0 {
				delete(position.Cursors, address)
			}
			if err := addBatch(batch{position: position.String()}); err != nil {
				return err
			}
		}
	}
	if _, finalHash, err := s.loadLayout(ctx); err != nil || finalHash == layoutHash {
		return err
	}
	return errors.New("the source restarted, failed over or moved slots during the scan, which may have missed keys; start again, without the checkpoint file")
}

func newSourceError(address string, err error) error {
	// A server that does not know AUTH echoes the password.
	if message, _, hasArguments := strings.Cut(err.Error(), ", with args beginning with"); hasArguments {
		err = errors.New(message)
	}
	return fmt.Errorf("read the source %s: %w%s", address, err, describeLikelyCause(err))
}

// describeLikelyCause returns a suffix for the errors whose own text does not name a cause.
func describeLikelyCause(err error) string {
	networkError, isNetworkError := errors.AsType[net.Error](err)
	switch {
	case errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET):
		return "; the server closed the connection: it has stopped, requires TLS (rediss://) or requires a client certificate"
	case isNetworkError && networkError.Timeout():
		return "; no reply in time: the server is unreachable or stalled, or the URL is rediss:// and the port has no TLS"
	case errors.As(err, new(tls.RecordHeaderError)):
		return "; the port does not use TLS, so the URL needs redis://"
	case strings.HasPrefix(err.Error(), "NOAUTH"):
		return " Pass the password in REDISCLI_AUTH or VALKEYCLI_AUTH, or after a colon in the URL"
	case strings.HasPrefix(err.Error(), "redis: can't parse"):
		return "; the port does not speak the Redis protocol"
	}
	return ""
}

// loadLayout returns the addresses of the primaries, and scanPosition.LayoutHash.
func (s *RedisSource) loadLayout(ctx context.Context) (addresses []string, layoutHash uint64, err error) {
	slotOwners, err := s.loadSlotOwners(ctx)
	if err != nil {
		return nil, 0, newSourceError(s.options.Addr, err)
	}
	addresses = []string{s.options.Addr}
	if slotOwners != nil {
		addresses = slices.Compact(slices.Sorted(slices.Values(slotOwners)))
	}
	layout := strings.Join(slotOwners, " ")
	isSlotServed := make([]bool, len(slotOwners))
	for _, address := range addresses {
		identity, err := s.loadIdentity(ctx, address, isSlotServed)
		if err != nil {
			return nil, 0, newSourceError(address, err)
		}
		layout += fmt.Sprintln(address, s.options.DB, identity)
	}
	if slot := slices.Index(isSlotServed, false); slot >= 0 {
		return nil, 0, fmt.Errorf("slot %d belongs to none of the primaries that %s names (%s); its slot map is outdated or lacks their addresses",
			slot, s.options.Addr, strings.Join(addresses, ", "))
	}
	return addresses, xxh3.HashString(layout), nil
}

// loadSlotOwners returns the address of each slot's primary, or nil for a standalone server.
func (s *RedisSource) loadSlotOwners(ctx context.Context) ([]string, error) {
	client := s.connectToServer(s.options.Addr)
	defer client.Close()
	if info := client.InfoMap(ctx, "cluster"); info.Err() != nil || info.Item("Cluster", "cluster_enabled") != "1" {
		return nil, info.Err()
	}
	intervals, err := client.ClusterSlots(ctx).Result() //nolint:staticcheck // Redis 6 has no CLUSTER SHARDS.
	if err != nil {
		return nil, err
	}
	seedHost, _, _ := net.SplitHostPort(s.options.Addr)
	owners := make([]string, topology.SlotCount)
	for _, interval := range intervals {
		for slot := max(interval.Start, 0); slot <= min(interval.End, len(owners)-1) && len(interval.Nodes) > 0; slot++ {
			host, port, _ := net.SplitHostPort(interval.Nodes[0].Addr)
			owners[slot] = net.JoinHostPort(cmp.Or(host, seedHost), port)
		}
	}
	if slot := slices.Index(owners, ""); slot >= 0 {
		return nil, fmt.Errorf("slot %d has no primary", slot)
	}
	return owners, nil
}

// loadIdentity returns a text that changes when the server restarts, fails over, gains a slot or moves a key, so also if a slot moves
// away and back. It fails while a slot migrates, because a key can then move behind the cursors.
// It sets the elements of isSlotServed, which is empty for a standalone server, for the slots that the server itself claims.
func (s *RedisSource) loadIdentity(ctx context.Context, address string, isSlotServed []bool) (identity string, _ error) {
	client := s.connectToServer(address)
	defer client.Close()
	if len(isSlotServed) > 0 {
		nodes, err := client.ClusterNodes(ctx).Result()
		statistics := client.InfoMap(ctx, "commandstats")
		if err := cmp.Or(err, statistics.Err()); err != nil {
			return "", err
		}
		if strings.Contains(nodes, "->-") || strings.Contains(nodes, "-<-") {
			return "", errors.New("a slot is migrating; import after the resharding")
		}
		identity = statistics.Item("Commandstats", "cmdstat_migrate")
		for line := range strings.Lines(nodes) {
			const flagsIndex, epochIndex, slotsIndex = 2, 6, 8
			if fields := strings.Fields(line); len(fields) >= slotsIndex && strings.Contains(fields[flagsIndex], "myself") {
				identity += " epoch " + fields[epochIndex]
				markSlots(isSlotServed, fields[slotsIndex:])
			}
		}
	}
	info, err := client.InfoMap(ctx).Result()
	replication := info["Replication"]
	if linkStatus := replication["master_link_status"]; linkStatus != "" && linkStatus != "up" {
		return "", fmt.Errorf("it is a replica with master_link_status %q, so its values may be old; import from its primary", linkStatus)
	}
	return fmt.Sprintln(identity, info["Server"]["run_id"], replication["master_host"], replication["master_port"], replication["master_replid2"]), err
}

// markSlots takes the intervals of CLUSTER NODES, such as "7" and "9-12".
func markSlots(isSlotServed []bool, intervals []string) {
	for _, interval := range intervals {
		var first, last uint
		if count, _ := fmt.Sscanf(interval, "%d-%d", &first, &last); count > 0 {
			for slot := first; slot <= max(first, last) && slot < uint(len(isSlotServed)); slot++ {
				isSlotServed[slot] = true
			}
		}
	}
}
