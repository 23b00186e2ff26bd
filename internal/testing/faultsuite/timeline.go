package faultsuite

import (
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/dev/svgplot"
)

// Geometry of the timeline, in pixels.
const (
	plotLeft, plotWidth = 70, 900
	plotTop, plotHeight = 110, 300
	columnWidth         = 3
	columnCount         = plotWidth / columnWidth
	plotBottom          = plotTop + plotHeight
	svgWidth, svgHeight = 1000, plotBottom + 90
)

// latencyAxis is in milliseconds, from 0.1 ms to 10 s.
var latencyAxis = svgplot.LogAxis{Top: plotTop, Height: plotHeight, MinExponent: -1, MaxExponent: 4}

// timelineColumn summarizes the requests that start in one interval.
type timelineColumn struct {
	slowestWrite                           float64
	checks                                 []float32
	hasTouchedFailure, hasUntouchedFailure bool
}

// drawTimeline returns an SVG picture of the faults, and of the latencies at the untouched nodes.
func drawTimeline(samples *sampleLog, windows []*window) []byte {
	if len(windows) == 0 {
		return []byte(svgplot.New(svgWidth, svgHeight, svgplot.TimeAxis{}).FormatSVG())
	}
	start, duration := windows[0].start, windows[len(windows)-1].end-windows[0].start
	timeAxis := svgplot.TimeAxis{Left: plotLeft, Width: plotWidth, Duration: duration}
	plot := svgplot.New(svgWidth, svgHeight, timeAxis)
	for _, w := range windows {
		plot.DrawInterval(w.faultStart-start, w.faultEnd-start, plotTop, plotHeight, `fill="#fdebd0"`)
		left := timeAxis.GetX(w.faultStart - start)
		plot.DrawText(left, plotTop-4, fmt.Sprintf(`transform="rotate(-45 %.1f %d)"`, left, plotTop-4), w.name)
	}
	plot.DrawGrid(latencyAxis, func(milliseconds float64) string { return convertMilliseconds(milliseconds).String() })
	plot.DrawTimeLabels(plotBottom+36, time.Duration.String)
	columns := make([]timelineColumn, columnCount)
	for s := range samples.locateSamples(windows) {
		columns[columnCount*(s.start-start)/duration].addSample(s)
	}
	drawSeries(plot, columns)
	return []byte(plot.FormatSVG())
}

func (c *timelineColumn) addSample(s locatedSample) {
	switch {
	case s.kind != purchaseReadSample && s.kind != writeSample:
		return
	case s.outage != nil:
		c.hasTouchedFailure = c.hasTouchedFailure || s.isFailure
		return
	case s.kind == purchaseReadSample:
		c.checks = append(c.checks, s.getRankedLatency())
	default:
		c.slowestWrite = max(c.slowestWrite, float64(s.milliseconds))
	}
	c.hasUntouchedFailure = c.hasUntouchedFailure || s.isFailure
}

func drawSeries(plot *svgplot.Plot, columns []timelineColumn) {
	var writes, checks, touchedFailures, untouchedFailures svgplot.Path
	for index, column := range columns {
		x := float64(plotLeft + index*columnWidth)
		if column.slowestWrite > 0 {
			writes.AddPoint(x, latencyAxis.GetY(column.slowestWrite))
		}
		if len(column.checks) > 0 {
			checks.AddPoint(x, latencyAxis.GetY(computeP99(column.checks)))
		}
		if column.hasTouchedFailure {
			touchedFailures.AddStep(x, x+columnWidth, plotBottom+7)
			touchedFailures.EndLine()
		}
		if column.hasUntouchedFailure {
			untouchedFailures.AddStep(x, x+columnWidth, plotBottom+16)
			untouchedFailures.EndLine()
		}
	}
	const lineWidth, bandWidth = 1.5, 7
	for index, series := range []struct {
		path         svgplot.Path
		strokeWidth  float64
		color, label string
	}{
		{writes, lineWidth, "#1f5fa8", "slowest write, untouched nodes"},
		{checks, lineWidth, "#1e8449", "check p99, untouched nodes"},
		{touchedFailures, bandWidth, "#777", "failed requests, touched nodes"},
		{untouchedFailures, bandWidth, "#c0392b", "failed requests, untouched nodes"},
	} {
		plot.DrawPath(series.path, series.color, series.strokeWidth)
		plot.DrawText(float64(plotLeft+index*plotWidth/4), plotBottom+66, `fill="`+series.color+`"`, "■ "+series.label)
	}
}
