package workload

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasekv/leasekv/internal/admin/status"
)

func TestResourceSamplesSpanTheMeasurement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &generator{startTime: time.Second}
		g.origin, g.options = time.Now(), &Options{}
		g.options.Sites, g.options.Duration = []Site{{Nodes: []Node{{Name: "a-0"}}}}, 2*time.Second
		var sampleTimes []time.Duration
		g.options.GetStatus = func(context.Context, Node) (*status.Node, error) {
			sampleTimes = append(sampleTimes, g.getTime())
			return &status.Node{}, nil
		}
		g.measureResources(t.Context())
		if expected := []time.Duration{time.Second, 3 * time.Second}; !slices.Equal(sampleTimes, expected) {
			t.Fatalf("sample times are %v, expected %v", sampleTimes, expected)
		}
	})
}
