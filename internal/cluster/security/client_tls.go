package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/leasekv/leasekv/internal/base/revocation"
)

// bundleSource is the file behind the RootCAs of a configuration.
type bundleSource struct {
	path string
	// initialPool equals those RootCAs unless the program has added to them.
	initialPool *x509.CertPool
	lastValid   atomic.Pointer[[]*x509.Certificate]
}

// bundleSources maps a weak.Pointer[x509.CertPool] to its *bundleSource. A tls.Config has no hook that replaces its roots for
// each handshake, and its clones share the pool.
var bundleSources sync.Map

// LoadClientTLSConfig returns a configuration that trusts the CA bundle of a credentials directory, for RefreshTLSConfig.
// Its VerifyConnection follows the revocation list, and is the argument of revocation.CloseWhenRevoked.
func LoadClientTLSConfig(directory string) (*tls.Config, error) {
	revocations, err := revocation.Load(getRevocationFiles(directory))
	if err != nil {
		return nil, err
	}
	bundle, err := readCertificates(GetBundlePath(directory))
	if err != nil {
		return nil, fmt.Errorf("read the CA bundle: %w", err)
	}
	pool, source := newPool(bundle), &bundleSource{path: GetBundlePath(directory), initialPool: newPool(bundle)}
	source.lastValid.Store(&bundle)
	bundleSources.Store(weak.Make(pool), source)
	runtime.AddCleanup(pool, bundleSources.Delete, any(weak.Make(pool)))
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: pool, VerifyConnection: revocations.VerifyConnection}, nil
}

// RefreshTLSConfig precedes each connection, so that a new CA needs no restart. It returns a configuration of
// LoadClientTLSConfig with the last valid content of its bundle, and any other one unchanged.
func RefreshTLSConfig(configuration *tls.Config) *tls.Config {
	found, exists := bundleSources.Load(weak.Make(configuration.RootCAs))
	if !exists {
		return configuration
	}
	source, refreshed := found.(*bundleSource), configuration.Clone()
	if bundle, err := readCertificates(source.path); err == nil {
		source.lastValid.Store(&bundle)
	}
	if refreshed.RootCAs = x509.NewCertPool(); !configuration.RootCAs.Equal(source.initialPool) {
		refreshed.RootCAs = configuration.RootCAs.Clone()
	}
	for _, certificate := range *source.lastValid.Load() {
		refreshed.RootCAs.AddCert(certificate)
	}
	return refreshed
}
