// Package revocation checks TLS peers against the X.509 certificate revocation lists beside a CA bundle.
// It uses only the standard library, because the public client imports it.
package revocation

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"
)

// checkInterval is the period of the reloads of a List, and of the checks of an open connection.
const checkInterval = time.Second

// ErrRevoked is wrapped by the error for a revoked certificate.
var ErrRevoked = errors.New("the certificate is revoked")

// List has the serial numbers of revoked certificates. It is safe for concurrent use.
//
// It only grows, so an older or deleted file restores no certificate. It ignores NextUpdate, because an outage of the
// signer must not stop the cluster.
type List struct {
	files         Files
	serialNumbers atomic.Pointer[map[certificateID]bool]

	// reloadMutex guards the remaining fields.
	reloadMutex sync.Mutex
	reloadedAt  time.Time
	content     []byte // Of the last valid file.
	lastMessage string
}

// Load reads the lists of a CA bundle. Without that file, nothing is revoked.
func Load(files Files) (*List, error) {
	l := &List{files: files}
	l.serialNumbers.Store(&map[certificateID]bool{})
	return l, l.reloadFile()
}

func (l *List) reloadFile() error {
	l.reloadedAt = time.Now()
	content, err := l.files.ReadFile(l.files.GetListPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || l.content != nil && bytes.Equal(content, l.content) {
		return err
	}
	entries, err := l.files.parseEntries(content)
	if err != nil {
		return err
	}
	serialNumbers := maps.Clone(*l.serialNumbers.Load())
	for _, entry := range entries {
		serialNumbers[entry.getID()] = true
	}
	l.serialNumbers.Store(&serialNumbers)
	l.content = content
	return nil
}

// getCurrentSerialNumbers reloads the file if that is due. A slow disk delays only the one caller that reads it.
func (l *List) getCurrentSerialNumbers() map[certificateID]bool {
	if !l.reloadMutex.TryLock() {
		return *l.serialNumbers.Load()
	}
	defer l.reloadMutex.Unlock()
	if time.Since(l.reloadedAt) >= checkInterval {
		if err := l.reloadFile(); err == nil {
			l.lastMessage = ""
		} else if err.Error() != l.lastMessage {
			l.lastMessage = err.Error()
			slog.Error("keeping the previous revocation list", "error", err)
		}
	}
	return *l.serialNumbers.Load()
}

// ListSerialNumbers returns the sorted hexadecimal serial numbers.
func (l *List) ListSerialNumbers() []string {
	var serialNumbers []string
	for id := range l.getCurrentSerialNumbers() {
		serialNumbers = append(serialNumbers, id.serialNumber)
	}
	slices.Sort(serialNumbers)
	return serialNumbers
}

// CheckCertificates returns an error that wraps ErrRevoked if one of certificates is revoked.
func (l *List) CheckCertificates(certificates ...*x509.Certificate) error {
	serialNumbers := l.getCurrentSerialNumbers()
	for _, certificate := range certificates {
		if id := newCertificateID(certificate.Issuer, certificate.SerialNumber); serialNumbers[id] {
			return fmt.Errorf("%w: %s lists serial number %s of %q", ErrRevoked, l.files.GetListPath(), id.serialNumber, certificate.Subject.CommonName)
		}
	}
	return nil
}

// VerifyConnection is for the field of that name in tls.Config.
func (l *List) VerifyConnection(state tls.ConnectionState) error {
	return l.CheckCertificates(state.PeerCertificates...)
}

// CloseWhenRevoked closes the socket of an established connection once verify fails. A nil verify does nothing.
// The checks end when the connection is garbage collected.
func CloseWhenRevoked(connection *tls.Conn, verify func(tls.ConnectionState) error) {
	if verify != nil {
		scheduleCheck(weak.Make(connection), connection.ConnectionState(), verify)
	}
}

func scheduleCheck(pointer weak.Pointer[tls.Conn], state tls.ConnectionState, verify func(tls.ConnectionState) error) {
	time.AfterFunc(checkInterval, func() {
		switch connection := pointer.Value(); {
		case connection == nil:
		case verify(state) == nil:
			scheduleCheck(pointer, state, verify)
		default:
			_ = connection.NetConn().Close() // Its owner sees the failure.
		}
	})
}
