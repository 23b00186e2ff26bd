package admin

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"net/http"
	"reflect"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/leasekv/leasekv/internal/admin/status"
)

// fieldMetric exports one numeric or boolean field of a status struct, so a new field needs no code here.
// The name is the field's JSON name in Prometheus conventions: seconds, and _total on counters.
type fieldMetric struct {
	description *prometheus.Desc
	fieldIndex  []int
	valueType   prometheus.ValueType
	scale       float64
}

// valueTypes lists the exceptions to the rule that a field is a counter if and only if its type is uint64.
var valueTypes = map[string]prometheus.ValueType{
	"config_version": prometheus.GaugeValue,
	"resident_bytes": prometheus.GaugeValue,
	"cpu_seconds":    prometheus.CounterValue,

	"machine_cpu_seconds":   prometheus.CounterValue,
	"machine_steal_seconds": prometheus.CounterValue,
}

// irregularPlurals has the metric names of the STEM_count fields for which STEM and an "s" is not the plural.
var irregularPlurals = map[string]string{
	"applied_entry":      "applied_entries",
	"added_dictionary":   "added_dictionaries",
	"deleted_dictionary": "deleted_dictionaries",
	"cache_miss":         "cache_misses",
	"recovery":           "recoveries",
	"transport_switch":   "transport_switches",
	"datagram_sent":      "sent_datagrams",
	"datagram_lost":      "lost_datagrams",
	"relayed_entry":      "relayed_entries",
}

func newFieldMetrics(structType reflect.Type, prefix string, labels ...string) []fieldMetric {
	var metrics []fieldMetric
	for _, field := range reflect.VisibleFields(structType) {
		if field.Type.Kind() != reflect.Bool && !field.Type.ConvertibleTo(reflect.TypeFor[float64]()) {
			continue
		}
		jsonName, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		metric := fieldMetric{fieldIndex: field.Index, valueType: prometheus.GaugeValue, scale: 1}
		if valueType, isException := valueTypes[jsonName]; isException {
			metric.valueType = valueType
		} else if field.Type.Kind() == reflect.Uint64 {
			metric.valueType = prometheus.CounterValue
		}
		name := jsonName
		if stem, isMilliseconds := strings.CutSuffix(name, "_ms"); isMilliseconds {
			name, metric.scale = stem+"_seconds", 1e-3
		} else if stem, isMicroseconds := strings.CutSuffix(name, "_us"); isMicroseconds {
			name, metric.scale = stem+"_seconds", 1e-6
		} else if stem, isCount := strings.CutSuffix(name, "_count"); isCount { // Prometheus reserves _count.
			name = cmp.Or(irregularPlurals[stem], stem+"s")
		}
		if metric.valueType == prometheus.CounterValue {
			name += "_total"
		}
		metric.description = prometheus.NewDesc(prefix+name, "The field "+jsonName+" of /status.", labels, nil)
		metrics = append(metrics, metric)
	}
	return metrics
}

func collectFields(output chan<- prometheus.Metric, metrics []fieldMetric, source any, labelValues ...string) {
	for _, metric := range metrics {
		field := reflect.ValueOf(source).FieldByIndex(metric.fieldIndex)
		var value float64
		if field.Kind() != reflect.Bool {
			value = field.Convert(reflect.TypeFor[float64]()).Float()
		} else if field.Bool() {
			value = 1
		}
		output <- prometheus.MustNewConstMetric(metric.description, metric.valueType, value*metric.scale, labelValues...)
	}
}

func buildHistogram(description *prometheus.Desc, histogram status.Histogram, labelValues ...string) prometheus.Metric {
	buckets, totalCount := make(map[float64]uint64), uint64(0)
	for index, count := range histogram.Counts {
		if totalCount += count; index < len(status.LatencyBoundsMs) {
			buckets[status.LatencyBoundsMs[index]/1000] = totalCount
		}
	}
	return prometheus.MustNewConstHistogram(description, totalCount, histogram.SumSeconds, buckets, labelValues...)
}

// statusCollector exports one status snapshot per scrape.
type statusCollector struct {
	node                                          Node
	info, latency, logLatency, problem, exclusion *prometheus.Desc
	nodeMetrics, peerMetrics, keyspaceMetrics     []fieldMetric
}

// Describe sends nothing, which makes the collector unchecked: the set of peers changes.
func (*statusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *statusCollector) Collect(output chan<- prometheus.Metric) {
	node := c.node.GetStatus()
	output <- prometheus.MustNewConstMetric(c.info, prometheus.GaugeValue, 1, node.Name, node.Site, node.Version, node.ClusterID, node.AuthorityDigest,
		fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Append(nil, node.SettingDigests))))
	c.collectProblems(output, node.Diagnose())
	if node.IsExcluded {
		output <- prometheus.MustNewConstMetric(c.exclusion, prometheus.GaugeValue, 1, node.ExclusionCause)
	}
	collectFields(output, c.nodeMetrics, node)
	output <- buildHistogram(c.latency, node.ReadLatency, "read")
	output <- buildHistogram(c.latency, node.WriteLatency, "write")
	output <- buildHistogram(c.logLatency, node.LogAppendLatency)
	for _, peer := range node.Peers {
		collectFields(output, c.peerMetrics, peer, peer.Name, peer.Site)
	}
	for _, keyspace := range node.Keyspaces {
		collectFields(output, c.keyspaceMetrics, keyspace, keyspace.Name)
	}
}

// collectProblems exports every kind, so that a query for an absent one is not empty.
func (c *statusCollector) collectProblems(output chan<- prometheus.Metric, problems []status.Problem) {
	values := map[status.Problem]float64{}
	for kind := range status.Descriptions {
		values[status.Problem{Kind: kind}] = 0
	}
	for _, kind := range status.ClusterKinds {
		delete(values, status.Problem{Kind: kind})
	}
	for _, problem := range problems {
		values[status.Problem{Kind: problem.Kind, Peer: problem.Peer}] = 1
	}
	for problem, value := range values {
		output <- prometheus.MustNewConstMetric(c.problem, prometheus.GaugeValue, value, string(problem.Kind), problem.Peer)
	}
}

func newMetricsHandler(node Node) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), &statusCollector{
		node:      node,
		info:      prometheus.NewDesc("leasekv_info", "The identity of the node.", []string{"node", "site", "version", "cluster_id", "ca_digest", "settings_digest"}, nil),
		problem:   prometheus.NewDesc("leasekv_problem", "1 while the node has this problem.", []string{"kind", "peer"}, nil),
		exclusion: prometheus.NewDesc("leasekv_exclusion_info", "Present while the node is excluded.", []string{"cause"}, nil),
		latency: prometheus.NewDesc("leasekv_command_duration_seconds",
			"The time of a command inside the node. Reads that do not wait are sampled.", []string{"kind"}, nil),
		logLatency:      prometheus.NewDesc("leasekv_log_append_duration_seconds", "The time of an append to the Raft log, with its fsync.", nil, nil),
		nodeMetrics:     newFieldMetrics(reflect.TypeFor[status.Node](), "leasekv_"),
		peerMetrics:     newFieldMetrics(reflect.TypeFor[status.Peer](), "leasekv_peer_", "peer", "peer_site"),
		keyspaceMetrics: newFieldMetrics(reflect.TypeFor[status.Keyspace](), "leasekv_keyspace_", "keyspace"),
	})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}
