package workload

import (
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
	"time"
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
	minExponent, maxExponent float64
	getValue                 func(Bucket) float64
}

var panels = [...]panel{
	{"Check p99 in ms (a failure is at the top)", -1, 4, func(b Bucket) float64 { return float64(b.CheckP99) }},
	{"Slowest write in ms", 2, 4, func(b Bucket) float64 { return float64(b.SlowestWrite) }},
	{"Failed requests", 0, 5, func(b Bucket) float64 { return float64(b.CheckFailureCount + b.WriteFailureCount) }},
}

// FormatSVG plots the worst site of each bucket. During a fault, the sites of that fault have a line of their own.
func (r *Report) FormatSVG() string {
	var svg strings.Builder
	bottom := panelTop + (len(panels)-1)*panelStride + panelHeight
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">
<rect width="100%%" height="100%%" fill="white"/>
<text x="%d" y="18" font-size="14">%s</text>
<text x="%[3]d" y="36"><tspan fill="%[5]s">worst site without a fault</tspan> | <tspan fill="%s">worst site with a fault</tspan></text>
`, plotLeft+plotWidth+30, bottom+30, plotLeft, strings.TrimSpace(r.formatRates()), otherColor, affectedColor)
	for _, report := range r.Faults {
		left, right := r.getX(report.Fault.Start), r.getX(min(report.Fault.End, r.Profile.Duration))
		fmt.Fprintf(&svg, `<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="#f4f0e6" stroke="white"/><text x="%.1[1]f" y="%[5]d">%s</text>`+"\n",
			left, panelTop, right-left, bottom-panelTop, panelTop+12, html.EscapeString(report.Fault.Label))
	}
	for index, p := range panels {
		r.drawPanel(&svg, p, float64(panelTop+index*panelStride))
	}
	step := max(r.Profile.Duration/10, time.Second).Round(time.Second)
	for elapsed := time.Duration(0); elapsed <= r.Profile.Duration; elapsed += step {
		fmt.Fprintf(&svg, `<text x="%.1f" y="%d" text-anchor="middle">%.0f s</text>`+"\n", r.getX(elapsed), bottom+18, elapsed.Seconds())
	}
	return svg.String() + "</svg>\n"
}

func (r *Report) getX(elapsed time.Duration) float64 {
	return plotLeft + plotWidth*float64(elapsed)/float64(r.Profile.Duration)
}

func (r *Report) drawPanel(svg *strings.Builder, p panel, top float64) {
	getY := func(exponent float64) float64 {
		return top + panelHeight*min(max((p.maxExponent-exponent)/(p.maxExponent-p.minExponent), 0), 1)
	}
	fmt.Fprintf(svg, `<text x="%d" y="%.0f" font-weight="bold">%s</text>`+"\n", plotLeft, top-8, p.title)
	for exponent := p.minExponent; exponent <= p.maxExponent; exponent++ {
		fmt.Fprintf(svg, `<path d="M%d %.1f h%d" stroke="#ddd"/><text x="%d" y="%.1[2]f" dy="4" text-anchor="end">%[5]g</text>`+"\n",
			plotLeft, getY(exponent), plotWidth, plotLeft-6, math.Pow(10, exponent))
	}
	for _, color := range []string{affectedColor, otherColor} {
		var path strings.Builder
		command := 'M'
		for index := range r.Total.Timeline {
			start := time.Duration(index) * r.Profile.BucketWidth
			value, isPresent := 0.0, false
			for _, site := range r.Sites {
				if index < len(site.Timeline) && r.isAffected(site.Name, start) == (color == affectedColor) {
					value, isPresent = max(value, p.getValue(site.Timeline[index])), true
				}
			}
			if !isPresent {
				command = 'M'
				continue
			}
			fmt.Fprintf(&path, "%c%.1f %.1fH%.1f", command, r.getX(start), getY(math.Log10(value)), r.getX(start+r.Profile.BucketWidth))
			command = 'L'
		}
		fmt.Fprintf(svg, `<path d="%s" fill="none" stroke="%s" stroke-width="1.5"/>`+"\n", path.String(), color)
	}
}

func (r *Report) isAffected(site string, bucketStart time.Duration) bool {
	return slices.ContainsFunc(r.Faults, func(report FaultReport) bool {
		return slices.Contains(report.Fault.Sites, site) && report.Fault.Start < bucketStart+r.Profile.BucketWidth && bucketStart < report.Fault.End
	})
}
