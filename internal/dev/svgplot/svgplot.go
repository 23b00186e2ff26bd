// Package svgplot draws time series on logarithmic axes as SVG. Coordinates are in pixels, and all text is escaped.
package svgplot

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"time"
)

// Plot is an SVG document with one horizontal time axis.
type Plot struct {
	content bytes.Buffer
	axis    TimeAxis
}

// TimeAxis maps the times from 0 to Duration to the coordinates from Left to Left+Width.
type TimeAxis struct {
	Left, Width float64
	Duration    time.Duration
}

// GetX returns the coordinate of elapsed.
func (a TimeAxis) GetX(elapsed time.Duration) float64 {
	return a.Left + a.Width*float64(elapsed)/float64(a.Duration)
}

// LogAxis maps the values from 10^MaxExponent to 10^MinExponent to the coordinates from Top to Top+Height.
type LogAxis struct {
	Top, Height              float64
	MinExponent, MaxExponent int
}

// GetY returns the coordinate of value, clamped to the axis.
func (a LogAxis) GetY(value float64) float64 {
	fraction := (float64(a.MaxExponent) - math.Log10(value)) / float64(a.MaxExponent-a.MinExponent)
	return a.Top + a.Height*min(max(fraction, 0), 1)
}

// Path is a sequence of polylines.
type Path struct {
	commands   []byte
	isLineOpen bool
}

// AddPoint extends the current polyline, or starts one.
func (p *Path) AddPoint(x, y float64) {
	command := 'M'
	if p.isLineOpen {
		command = 'L'
	}
	p.commands, p.isLineOpen = fmt.Appendf(p.commands, "%c%.1f %.1f", command, x, y), true
}

// AddStep adds the two ends of a horizontal segment.
func (p *Path) AddStep(left, right, y float64) {
	p.AddPoint(left, y)
	p.commands = fmt.Appendf(p.commands, "H%.1f", right)
}

// EndLine leaves a gap before the next point.
func (p *Path) EndLine() { p.isLineOpen = false }

// New starts a document with a white background.
func New(width, height int, axis TimeAxis) *Plot {
	p := &Plot{axis: axis}
	p.writeLine(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`, width, height)
	p.writeLine(`<rect width="100%%" height="100%%" fill="white"/>`)
	return p
}

func (p *Plot) writeLine(format string, arguments ...any) {
	fmt.Fprintf(&p.content, format+"\n", arguments...)
}

// DrawText draws text. attributes is SVG markup, such as `font-weight="bold"`.
func (p *Plot) DrawText(x, y float64, attributes, text string) {
	p.writeLine(`<text x="%.1f" y="%.1f" %s>%s</text>`, x, y, attributes, html.EscapeString(text))
}

// DrawPath draws the polylines of path.
func (p *Plot) DrawPath(path Path, color string, strokeWidth float64) {
	p.writeLine(`<path d="%s" fill="none" stroke="%s" stroke-width="%g"/>`, path.commands, color, strokeWidth)
}

// DrawInterval shades the times from start to end, at least one pixel wide. attributes is SVG markup.
func (p *Plot) DrawInterval(start, end time.Duration, top, height float64, attributes string) {
	left := p.axis.GetX(start)
	p.writeLine(`<rect x="%.1f" y="%g" width="%.1f" height="%g" %s/>`, left, top, max(p.axis.GetX(end)-left, 1), height, attributes)
}

// DrawGrid draws a labeled line at each power of ten of axis.
func (p *Plot) DrawGrid(axis LogAxis, formatLabel func(value float64) string) {
	for exponent := axis.MinExponent; exponent <= axis.MaxExponent; exponent++ {
		value := math.Pow10(exponent)
		p.writeLine(`<path d="M%g %.1f h%g" stroke="#ddd"/>`, p.axis.Left, axis.GetY(value), p.axis.Width)
		p.DrawText(p.axis.Left-6, axis.GetY(value)+4, `text-anchor="end"`, formatLabel(value))
	}
}

// DrawTimeLabels labels the time axis at about ten whole seconds.
func (p *Plot) DrawTimeLabels(y float64, formatLabel func(elapsed time.Duration) string) {
	step := max(p.axis.Duration/10, time.Second).Round(time.Second)
	for elapsed := time.Duration(0); elapsed <= p.axis.Duration; elapsed += step {
		p.DrawText(p.axis.GetX(elapsed), y, `text-anchor="middle"`, formatLabel(elapsed))
	}
}

// FormatSVG returns the complete document.
func (p *Plot) FormatSVG() string { return p.content.String() + "</svg>\n" }
