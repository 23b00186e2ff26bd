package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/leasekv/leasekv/internal/admin"
	"github.com/leasekv/leasekv/internal/node/keyscan"
)

// getMaxUntrustedConnections keeps the unauthenticated connections of a port from using up the file descriptors. The
// admin and peer ports share the tenth that the clients and the store leave.
func (s *server) getMaxUntrustedConnections() int {
	return int(min(max(s.capacity.limits.FileCount/20, 8), 1024))
}

func (s *server) serveAdmin() (func() error, error) {
	listener, err := net.Listen("tcp", s.listenAddresses.Admin)
	if err != nil {
		return nil, fmt.Errorf("admin port: %w", err)
	}
	s.auditor.Logger = s.logger
	guard := admin.Guard{
		ForwardedPaths: []string{keyscan.CountPath, keyscan.ScanPath, recordsPath},
		Auditor:        &s.auditor,
		IsMember:       func(nodeName string) bool { return s.GetCluster().FindNode(nodeName) != nil },
		IsLoopback:     listener.Addr().(*net.TCPAddr).IP.IsLoopback(),
		DataPaths:      changeStreamPaths,
	}
	if s.credentials != nil {
		guard.Users, guard.CheckUsersConfirmed = s.credentials.GetUsers(), s.settings.checkAdminUsersConfirmed
		guard.CheckRevocation = s.credentials.CheckRevocation
		listener = tls.NewListener(listener, s.credentials.GetAdminListenerConfig())
	}
	self := admin.Target{DeploymentID: s.options.Config.DeploymentID, NodeName: s.self.Name}
	connections := &adminConnections{limit: s.getMaxUntrustedConnections()}
	httpServer := &http.Server{
		Handler:           guard.WrapHandler(connections.wrapHandler(self.WrapHandler(admin.NewHandler(s, s.adminRoutes...), s.directory.GetClusterID))),
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: time.Minute, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		// Anyone can cause a failed handshake, so it must not be able to fill the log.
		ErrorLog:    slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		ConnContext: connections.addConnection, ConnState: connections.recordState,
	}
	go func() {
		if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			s.Fail(fmt.Errorf("admin port: %w", err))
		}
	}()
	return httpServer.Close, nil
}
