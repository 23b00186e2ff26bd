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

	"leasekv/internal/config"
	"leasekv/internal/textfile"
	"leasekv/internal/topology"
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

// splitFields splits a line at its first kind of delimiter, and omits the empty fields at both ends.
func splitFields(line string) ([]string, error) {
	line = strings.TrimSpace(line)
	if line == "" || strings.HasPrefix(line, "sep=") { // Excel's declaration of the delimiter.
		return nil, nil
	}
	if !utf8.ValidString(line) {
		return nil, errors.New("the text is not UTF-8")
	}
	for index, part := range strings.Split(line, `"`) {
		if offset := strings.IndexAny(part, ",;"); offset >= 0 && index%2 == 0 { // Odd parts are quoted.
			return splitRecord(line, rune(part[offset]))
		}
	}
	fields, err := splitRecord(line, '\t')
	if err == nil && len(fields) == columnCount && !slices.Contains(fields, "") {
		return fields, nil
	}
	return splitRecord(strings.Join(strings.Fields(line), " "), ' ')
}

func splitRecord(line string, delimiter rune) ([]string, error) {
	reader := csv.NewReader(strings.NewReader(line))
	reader.Comma, reader.TrimLeadingSpace = delimiter, true
	fields, err := reader.Read()
	if invalid, isInvalid := errors.AsType[*csv.ParseError](err); isInvalid {
		return nil, invalid.Err
	}
	for index, field := range fields {
		fields[index] = strings.TrimSpace(field)
	}
	for len(fields) > 0 && fields[0] == "" {
		fields = fields[1:]
	}
	for len(fields) > 0 && fields[len(fields)-1] == "" {
		fields = fields[:len(fields)-1]
	}
	return fields, err
}

// hostsParser holds the state between the lines of a hosts file.
type hostsParser struct {
	layout   *siteLayout
	order    columnOrder
	hosts    []string
	hasNotes bool // Whether the header has a fourth column of notes.
	// firstLineNumber is that of the first line with fields, and startsWithHeader whether that is a known header.
	firstLineNumber  int
	startsWithHeader bool
}

func (p *hostsParser) parseLine(lineNumber int, line string) error {
	line, _, _ = strings.Cut(line, "#")
	fields, err := splitFields(line)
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
		p.firstLineNumber, p.startsWithHeader = lineNumber, isHeader
	}
	if isHeader {
		p.order, p.hasNotes = order, hasNoteTitle
		return nil
	}
	if slices.ContainsFunc(fields, reservedTitlePattern.MatchString) {
		return fmt.Errorf("the header is %.60q, expected the titles site, region and host in any order", fields)
	}
	return p.addNode(topology.Site{Name: fields[p.order[siteColumn]], Region: fields[p.order[regionColumn]]}, fields[p.order[hostColumn]])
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
	isWord := func(host string) bool { return host != "localhost" && !strings.ContainsAny(host, "0123456789.:") }
	return !p.startsWithHeader && len(p.hosts) > 1 && isWord(p.hosts[0]) && !slices.ContainsFunc(p.hosts[1:], isWord)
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
