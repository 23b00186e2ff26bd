package revocation

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"math/big"
	"slices"
	"time"
)

// maxCountedSerialBits bounds the serial numbers that two CAs may both have used.
const maxCountedSerialBits = 64

// issuerExtensionID names the issuer of an entry's certificate and of the following ones (RFC 5280, 5.3.3).
var issuerExtensionID = asn1.ObjectIdentifier{2, 5, 29, 29}

// issuerNames is a GeneralNames that starts with a directoryName.
type issuerNames struct {
	Name pkix.RDNSequence `asn1:"explicit,tag:4"`
}

// certificateID has no issuer for a longer serial number, which is random. A rotation discards the earlier CA's key, so
// its successor lists those certificates.
type certificateID struct{ issuer, serialNumber string }

func newCertificateID(issuer pkix.Name, serialNumber *big.Int) certificateID {
	if serialNumber.BitLen() > maxCountedSerialBits {
		return certificateID{serialNumber: serialNumber.Text(16)}
	}
	return certificateID{issuer.String(), serialNumber.Text(16)}
}

// Entry is a revoked certificate.
type Entry struct {
	issuer       pkix.Name
	serialNumber *big.Int
	revokedAt    time.Time
}

func (e Entry) getID() certificateID { return newCertificateID(e.issuer, e.serialNumber) }

// AddCertificate returns entries with one for certificate.
func AddCertificate(entries []Entry, certificate *x509.Certificate) []Entry {
	added := Entry{certificate.Issuer, certificate.SerialNumber, time.Now()}
	if slices.ContainsFunc(entries, func(entry Entry) bool { return entry.getID() == added.getID() }) {
		return entries
	}
	return append(entries, added)
}

// EncodeEntries returns entries in a form that has the same meaning in the list of any CA.
func EncodeEntries(entries []Entry) (encoded []x509.RevocationListEntry, _ error) {
	for _, entry := range entries {
		next := x509.RevocationListEntry{SerialNumber: entry.serialNumber, RevocationTime: entry.revokedAt}
		if entry.serialNumber.BitLen() <= maxCountedSerialBits {
			var names issuerNames
			for _, attribute := range entry.issuer.Names { // ToRDNSequence omits the attributes that have no field.
				names.Name = append(names.Name, pkix.RelativeDistinguishedNameSET{attribute})
			}
			value, err := asn1.Marshal(names)
			if err != nil {
				return nil, fmt.Errorf("encode issuer %.80q: %w", entry.issuer, err)
			}
			next.ExtraExtensions = []pkix.Extension{{Id: issuerExtensionID, Value: value}}
		}
		encoded = append(encoded, next)
	}
	return encoded, nil
}

func appendEntries(entries []Entry, list *x509.RevocationList) ([]Entry, error) {
	issuer := list.Issuer
	for _, entry := range list.RevokedCertificateEntries {
		if index := slices.IndexFunc(entry.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(issuerExtensionID) }); index >= 0 {
			var names issuerNames
			if _, err := asn1.Unmarshal(entry.Extensions[index].Value, &names); err != nil {
				return nil, fmt.Errorf("the certificate issuer of serial number %x is not a directory name: %w", entry.SerialNumber, err)
			}
			issuer = pkix.Name{}
			issuer.FillFromRDNSequence(&names.Name)
		}
		entries = append(entries, Entry{issuer, entry.SerialNumber, entry.RevocationTime})
	}
	return entries, nil
}
