package faultsuite

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"time"
)

// Geometry of the timeline, in pixels.
const (
	plotLeft, plotWidth   = 70, 900
	plotTop, plotHeight   = 110, 300
	columnWidth           = 3
	columnCount           = plotWidth / columnWidth
	minDecade, maxDecade  = -1, 4 // The axis spans 0.1 ms to 10 s.
	plotBottom, svgHeight = plotTop + plotHeight, plotTop + plotHeight + 90
)

// timelineColumn summarizes the requests that start in one interval.
type timelineColumn struct {
	slowestWrite                           float64
	checks                                 []float32
	hasTouchedFailure, hasUntouchedFailure bool
}

// drawTimeline returns an SVG picture of the faults, and of the latencies at the untouched nodes.
func drawTimeline(samples *sampleLog, windows []*window) []byte {
	var svg bytes.Buffer
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" width="1000" height="%d" font-family="sans-serif" font-size="12">`+
		`<rect width="100%%" height="100%%" fill="#fff"/>`+"\n", svgHeight)
	if len(windows) > 0 {
		start, duration := windows[0].start, windows[len(windows)-1].end-windows[0].start
		getX := func(instant time.Duration) int { return plotLeft + int(plotWidth*(instant-start)/duration) }
		for _, w := range windows {
			fmt.Fprintf(&svg, `<rect x="%d" y="%d" width="%d" height="%d" fill="#fdebd0"/><text transform="translate(%[1]d %[5]d) rotate(-45)">%s</text>`+"\n",
				getX(w.faultStart), plotTop, max(1, getX(w.faultEnd)-getX(w.faultStart)), plotHeight, plotTop-4, html.EscapeString(w.name))
		}
		drawAxes(&svg, duration)
		columns := make([]timelineColumn, columnCount)
		for s := range samples.locateSamples(windows) {
			columns[(getX(s.start)-plotLeft)/columnWidth].addSample(s)
		}
		drawSeries(&svg, columns)
	}
	svg.WriteString("</svg>\n")
	return svg.Bytes()
}

func (c *timelineColumn) addSample(s locatedSample) {
	switch {
	case s.kind != checkSample && s.kind != writeSample:
		return
	case s.outage != nil:
		c.hasTouchedFailure = c.hasTouchedFailure || s.isFailure
		return
	case s.kind == checkSample:
		c.checks = append(c.checks, s.getRankedLatency())
	default:
		c.slowestWrite = max(c.slowestWrite, float64(s.milliseconds))
	}
	c.hasUntouchedFailure = c.hasUntouchedFailure || s.isFailure
}

func getY(milliseconds float64) int {
	decade := min(max(math.Log10(milliseconds), minDecade), maxDecade)
	return plotBottom - int((decade-minDecade)*plotHeight/(maxDecade-minDecade))
}

func drawAxes(svg *bytes.Buffer, duration time.Duration) {
	for decade := minDecade; decade <= maxDecade; decade++ {
		milliseconds := math.Pow10(decade)
		fmt.Fprintf(svg, `<path d="M%d %dh%d" stroke="#ccc"/><text x="%d" y="%d" text-anchor="end">%v</text>`+"\n",
			plotLeft, getY(milliseconds), plotWidth, plotLeft-6, getY(milliseconds)+4, convertMilliseconds(milliseconds))
	}
	step := max(duration/10, time.Second).Round(time.Second)
	for elapsed := time.Duration(0); elapsed <= duration; elapsed += step {
		fmt.Fprintf(svg, `<text x="%d" y="%d" text-anchor="middle">%v</text>`+"\n", plotLeft+plotWidth*elapsed/duration, plotBottom+36, elapsed)
	}
}

func drawSeries(svg *bytes.Buffer, columns []timelineColumn) {
	var writes, checks, touchedFailures, untouchedFailures bytes.Buffer
	for index, column := range columns {
		x := plotLeft + index*columnWidth
		if column.slowestWrite > 0 {
			fmt.Fprintf(&writes, "%d,%d ", x, getY(column.slowestWrite))
		}
		if len(column.checks) > 0 {
			fmt.Fprintf(&checks, "%d,%d ", x, getY(computeP99(column.checks)))
		}
		if column.hasTouchedFailure {
			fmt.Fprintf(&touchedFailures, "M%d %dh%d", x, plotBottom+7, columnWidth)
		}
		if column.hasUntouchedFailure {
			fmt.Fprintf(&untouchedFailures, "M%d %dh%d", x, plotBottom+16, columnWidth)
		}
	}
	const line, band = `<polyline points="%s" fill="none" stroke="%s" stroke-width="1.5"/>`, `<path d="%s" stroke="%s" stroke-width="7"/>`
	for index, series := range []struct{ format, data, color, label string }{
		{line, writes.String(), "#1f5fa8", "slowest write, untouched nodes"},
		{line, checks.String(), "#1e8449", "check p99, untouched nodes"},
		{band, touchedFailures.String(), "#777", "failed requests, touched nodes"},
		{band, untouchedFailures.String(), "#c0392b", "failed requests, untouched nodes"},
	} {
		fmt.Fprintf(svg, series.format, series.data, series.color)
		fmt.Fprintf(svg, `<text x="%d" y="%d" fill="%s">■ %s</text>`+"\n", plotLeft+index*plotWidth/4, plotBottom+66, series.color, series.label)
	}
}
