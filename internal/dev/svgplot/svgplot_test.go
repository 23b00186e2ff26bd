package svgplot

import (
	"encoding/xml"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLogAxisClampsValues(t *testing.T) {
	axis := LogAxis{Top: 10, Height: 100, MinExponent: -1, MaxExponent: 3}
	for value, expected := range map[float64]float64{0: 110, 0.1: 110, 10: 60, 1000: 10, math.Inf(1): 10} {
		require.InDelta(t, expected, axis.GetY(value), 1e-9, "value %v", value)
	}
}

func TestDocumentPreservesTextAndGaps(t *testing.T) {
	const label = `<script>&"`
	plot := New(100, 100, TimeAxis{Width: 100, Duration: time.Second})
	plot.DrawText(0, 0, "", label)
	var path Path
	path.AddPoint(1, 2)
	path.AddPoint(3, 4)
	path.EndLine()
	path.AddStep(5, 6, 7)
	plot.DrawPath(path, "red", 1)
	var document struct {
		Text string `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal([]byte(plot.FormatSVG()), &document))
	require.Equal(t, label, document.Text)
	require.Contains(t, plot.FormatSVG(), `d="M1.0 2.0L3.0 4.0M5.0 7.0H6.0"`)
}
