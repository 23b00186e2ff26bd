package workload

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasekv/leasekv/internal/dev/svgplot"
)

// The layout of the plot, in pixels.
const (
	plotLeft, plotWidth                = 60, 880
	panelTop, panelHeight, panelStride = 70, 140, 185
	otherColor, affectedColor          = "#1f5fbf", "#e0701a"
)

// panel plots one figure of the timeline on a logarithmic axis. A value beyond the axis is drawn at its end.
type panel struct {
	title                    string
	minExponent, maxExponent int
	getValue                 func(Bucket) float64
}

var panels = [...]panel{
	{"Check p99 in ms (a failure is at the top)", -1, 4, func(b Bucket) float64 { return float64(b.CheckP99) }},
	{"Slowest write in ms", 2, 4, func(b Bucket) float64 { return float64(b.SlowestWrite) }},
	{"Failed requests", 0, 5, func(b Bucket) float64 { return float64(b.CheckFailureCount + b.WriteFailureCount) }},
}

// FormatSVG plots the worst site of each bucket. During a fault, the sites of that fault have a line of their own.
func (r *Report) FormatSVG() string {
	const bottom = panelTop + (len(panels)-1)*panelStride + panelHeight
	timeAxis := svgplot.TimeAxis{Left: plotLeft, Width: plotWidth, Duration: r.Profile.Duration}
	plot := svgplot.New(plotLeft+plotWidth+30, bottom+30, timeAxis)
	plot.DrawText(plotLeft, 18, `font-size="14"`, strings.TrimSpace(r.formatRates()))
	plot.DrawText(plotLeft, 36, `fill="`+otherColor+`"`, "worst site without a fault")
	plot.DrawText(plotLeft+plotWidth/5, 36, `fill="`+affectedColor+`"`, "worst site with a fault")
	for _, report := range r.Faults {
		fault := report.Fault
		plot.DrawInterval(fault.Start, min(fault.End, r.Profile.Duration), panelTop, float64(bottom-panelTop), `fill="#f4f0e6" stroke="white"`)
		plot.DrawText(timeAxis.GetX(fault.Start), panelTop+12, "", fault.Label)
	}
	for index, p := range panels {
		r.drawPanel(plot, timeAxis, p, float64(panelTop+index*panelStride))
	}
	plot.DrawTimeLabels(float64(bottom+18), func(elapsed time.Duration) string { return fmt.Sprintf("%.0f s", elapsed.Seconds()) })
	return plot.FormatSVG()
}

func (r *Report) drawPanel(plot *svgplot.Plot, timeAxis svgplot.TimeAxis, p panel, top float64) {
	valueAxis := svgplot.LogAxis{Top: top, Height: panelHeight, MinExponent: p.minExponent, MaxExponent: p.maxExponent}
	plot.DrawText(plotLeft, top-8, `font-weight="bold"`, p.title)
	plot.DrawGrid(valueAxis, func(value float64) string { return fmt.Sprint(value) })
	for _, color := range []string{affectedColor, otherColor} {
		var path svgplot.Path
		for index := range r.Total.Timeline {
			start := time.Duration(index) * r.Profile.BucketWidth
			value, isPresent := 0.0, false
			for _, site := range r.Sites {
				if index < len(site.Timeline) && r.isAffected(site.Name, start) == (color == affectedColor) {
					value, isPresent = max(value, p.getValue(site.Timeline[index])), true
				}
			}
			if !isPresent {
				path.EndLine()
				continue
			}
			path.AddStep(timeAxis.GetX(start), timeAxis.GetX(start+r.Profile.BucketWidth), valueAxis.GetY(value))
		}
		plot.DrawPath(path, color, 1.5)
	}
}

func (r *Report) isAffected(site string, bucketStart time.Duration) bool {
	return slices.ContainsFunc(r.Faults, func(report FaultReport) bool {
		return slices.Contains(report.Fault.Sites, site) && report.Fault.Start < bucketStart+r.Profile.BucketWidth && bucketStart < report.Fault.End
	})
}
