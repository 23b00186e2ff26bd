// Package admin implements the HTTP interface of a node's admin port, its client, and cluster bootstrap.
//
// Package node supplies the handlers. The subpackage status defines the status document, dashboard serves the web
// page, history records its last hour, and adminhttp is the part of the client that needs no server code.
package admin
