package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/leasekv/leasekv/internal/base/textfile"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const (
	siteColumn = iota
	regionColumn
	hostColumn
	columnCount
)

// columnOrder has the field index of each column.
type columnOrder [columnCount]int

func compileTitlePattern(nouns string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)^(` + nouns + `)[ _-]?(name|id|code|ip|addr|address)?(s|es)?$`)
}

var (
	titlePatterns = [columnCount]*regexp.Regexp{
		siteColumn:   compileTitlePattern(`site|name|location|city|pop|dc|data[ _-]?cent(er|re)`),
		regionColumn: compileTitlePattern(`region|continent|area|zone`),
		hostColumn:   compileTitlePattern(`host|ip|ipv4|ipv6|addr|address|fqdn|dns|server|machine|node`),
	}
	// notePattern matches the further columns that are safe to ignore, unlike "port" or "voter".
	notePattern = compileTitlePattern(`note|remark|comment|description`)
	// reservedTitlePattern marks a line as a header even if its other titles are unknown.
	reservedTitlePattern = compileTitlePattern(`site|region|host`)
)

// splitFields splits a line at its first kind of delimiter, which it returns too. A run of white space is one
// delimiter, unless that could move a field of a tab-separated file to another column.
func (p *hostsParser) splitFields(line string) (fields []string, delimiter rune, err error) {
	trimmed := strings.TrimSpace(line)
	if trimmed == "" || strings.HasPrefix(trimmed, "sep=") { // Excel's declaration of the delimiter.
		return nil, 0, nil
	}
	if !utf8.ValidString(line) {
		return nil, 0, errors.New("the text is not UTF-8")
	}
	for index, part := range strings.Split(line, `"`) {
		// Odd parts are quoted. In a tab-separated file, a note may contain a comma.
		if offset := strings.IndexAny(part, ",;"); offset >= 0 && index%2 == 0 && (!p.hasNotes || !p.isTabSeparated) {
			return splitRecord(trimmed, rune(part[offset]))
		}
	}
	if fields, delimiter, err = splitRecord(strings.TrimRight(line, " \r\n"), '\t'); err == nil && len(fields) > 1 {
		inner := trimEmptyFields(fields, len(fields))
		isComplete := len(inner) >= columnCount && !slices.Contains(inner, "")
		if isComplete || p.isTabSeparated && (p.hasNotes || slices.Contains(fields, "") && strings.Contains(trimmed, " ")) {
			return fields, delimiter, nil
		}
	}
	return splitRecord(strings.Join(strings.Fields(line), " "), ' ')
}

func splitRecord(line string, delimiter rune) ([]string, rune, error) {
	reader := csv.NewReader(strings.NewReader(line))
	reader.Comma, reader.TrimLeadingSpace = delimiter, delimiter != '\t' // It would consume the tab after an empty field.
	fields, err := reader.Read()
	if invalid, isInvalid := errors.AsType[*csv.ParseError](err); isInvalid {
		return nil, 0, invalid.Err
	}
	for index, field := range fields {
		fields[index] = strings.TrimSpace(field)
	}
	return fields, delimiter, err
}

// trimEmptyFields omits the empty fields at the end, and up to maxLeadingCount at the start.
func trimEmptyFields(fields []string, maxLeadingCount int) []string {
	for ; maxLeadingCount > 0 && len(fields) > 0 && fields[0] == ""; maxLeadingCount-- {
		fields = fields[1:]
	}
	for len(fields) > 0 && fields[len(fields)-1] == "" {
		fields = fields[:len(fields)-1]
	}
	return fields
}

// isPlainWord reports whether host lacks the digits and punctuation of a typical host.
func isPlainWord(host string) bool {
	return host != "localhost" && !strings.ContainsAny(host, "0123456789.:")
}

// hostsParser holds the state between the lines of a hosts file.
type hostsParser struct {
	layout   *siteLayout
	order    columnOrder
	hosts    []string
	hasNotes bool // Whether the header has a fourth column of notes.
	// leadingColumnCount is the number of empty columns before those of the header.
	leadingColumnCount int
	isTabSeparated     bool // Whether the first line with fields is.
	// firstLineNumber is that of the first line with fields, and startsWithHeader whether that is a known header.
	firstLineNumber  int
	startsWithHeader bool
}

func (p *hostsParser) parseLine(lineNumber int, line string) error {
	line, _, _ = strings.Cut(line, "#")
	allFields, delimiter, err := p.splitFields(line)
	fields := trimEmptyFields(allFields, len(allFields))
	if p.hasNotes { // Otherwise the field count reveals an empty first column.
		fields = trimEmptyFields(allFields, p.leadingColumnCount)
	}
	if err != nil || len(fields) == 0 {
		return err
	}
	hasNoteTitle := len(fields) == columnCount+1 && notePattern.MatchString(fields[columnCount])
	if hasNoteTitle || p.hasNotes && len(fields) == columnCount+1 {
		fields = fields[:columnCount]
	}
	if len(fields) != columnCount {
		return fmt.Errorf("found %d fields %.60q, expected SITE REGION HOST, or # before a comment", len(fields), fields[:min(len(fields), 2*columnCount)])
	}
	var order columnOrder
	for column, pattern := range titlePatterns {
		order[column] = slices.IndexFunc(fields, pattern.MatchString)
	}
	isHeader := !slices.Contains(order[:], -1)
	if p.firstLineNumber == 0 {
		p.firstLineNumber, p.startsWithHeader, p.isTabSeparated = lineNumber, isHeader, delimiter == '\t'
	}
	if isHeader {
		p.order, p.hasNotes, p.leadingColumnCount = order, hasNoteTitle, slices.Index(allFields, fields[0])
		return nil
	}
	if slices.ContainsFunc(fields, reservedTitlePattern.MatchString) {
		return fmt.Errorf("the header is %.60q, expected the titles site, region and host in any order", fields)
	}
	region, host := fields[p.order[regionColumn]], fields[p.order[hostColumn]]
	if delimiter == ' ' && strings.Contains(region, ".") && config.IsValidHost(region) && isPlainWord(host) {
		return fmt.Errorf("region is %.100q and host is %.100q, so a field may be missing; separate the fields by commas", region, host)
	}
	return p.addNode(topology.Site{Name: fields[p.order[siteColumn]], Region: region}, trimIPv6Brackets(host))
}

func (p *hostsParser) addNode(site topology.Site, host string) error {
	if err := topology.ValidateName("site", site.Name); err != nil {
		return err
	}
	if site.Region == "" {
		return errors.New("the region is empty")
	}
	// A spreadsheet may have converted an address to a number.
	if !config.IsValidHost(host) || net.ParseIP(host) == nil && strings.Trim(host, "0123456789.") == "" {
		return fmt.Errorf("host is %.100q, expected a DNS name or an IP address, without a port", host)
	}
	if net.ParseIP(site.Name) != nil || net.ParseIP(site.Region) != nil {
		return fmt.Errorf("site %q or region %q is an IP address; name the order of the columns in a header", site.Name, site.Region)
	}
	p.hosts = append(p.hosts, host)
	return p.layout.addNode(site, host)
}

// hasUnknownHeader reports whether the first line, unlike all others, has a word instead of a typical host.
func (p *hostsParser) hasUnknownHeader() bool {
	return !p.startsWithHeader && len(p.hosts) > 1 && isPlainWord(p.hosts[0]) && !slices.ContainsFunc(p.hosts[1:], isPlainWord)
}

// parseHosts parses a hosts file: SITE REGION HOST for each node, separated by white space, commas or semicolons,
// with optional quotes and # comments. A header sets the order of the columns.
func parseHosts(content string) (*siteLayout, error) {
	parser, lineNumber := hostsParser{layout: newSiteLayout(), order: columnOrder{siteColumn, regionColumn, hostColumn}}, 0
	for line := range strings.Lines(content) {
		lineNumber++
		err := parser.parseLine(lineNumber, line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if len(parser.hosts) == 0 {
		return nil, fmt.Errorf("none of its %d lines is SITE REGION HOST", lineNumber)
	}
	if parser.hasUnknownHeader() {
		return nil, fmt.Errorf(`line %d: host %q may be a column title; replace the line by the header "site region host", or add that header above it`,
			parser.firstLineNumber, parser.hosts[0])
	}
	return parser.layout, nil
}

func readHostsFile(path string) (*siteLayout, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("--hosts: %w", err)
	}
	layout, err := parseHosts(string(content))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return layout, nil
}
