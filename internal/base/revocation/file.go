package revocation

import (
	"bytes"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
)

// Files locates a CA bundle and its lists.
type Files struct {
	BundlePath string
	// ReadFile is os.ReadFile, or a function that also converts text encodings.
	ReadFile func(path string) ([]byte, error)
}

// GetListPath returns the path of the lists: ca.crl for ca.crt.
func (f Files) GetListPath() string {
	return strings.TrimSuffix(f.BundlePath, filepath.Ext(f.BundlePath)) + ".crl"
}

// ParsePEM parses every block of the file at path. It is strict, unlike x509.CertPool.AppendCertsFromPEM: a truncated
// file must not lose a block silently.
func ParsePEM[Value any](path string, content []byte, parse func([]byte) (Value, error)) (values []Value, err error) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		value, err := parse(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: PEM block %d: %w", path, len(values)+1, err)
		}
		values = append(values, value)
	}
	if blockCount := max(1, bytes.Count(content, []byte("-----BEGIN"))); len(values) != blockCount {
		return nil, fmt.Errorf("%s has %d complete PEM blocks, expected %d", path, len(values), blockCount)
	}
	return values, nil
}

// ReadEntries returns the entries of the lists of a CA bundle, or none if that file is absent.
func (f Files) ReadEntries() ([]Entry, error) {
	content, err := f.ReadFile(f.GetListPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return f.parseEntries(content)
}

// parseList also accepts version 1, which "openssl ca -gencrl" writes by default, and which lacks the field of the version.
func parseList(encoded []byte) (*x509.RevocationList, error) {
	var parts []asn1.RawValue // The signed body, the algorithm and the signature.
	if _, err := asn1.Unmarshal(encoded, &parts); err != nil || len(parts) == 0 || bytes.HasPrefix(parts[0].Bytes, []byte{asn1.TagInteger}) {
		return x509.ParseRevocationList(encoded)
	}
	signedBody := parts[0].FullBytes
	parts[0].FullBytes, parts[0].Bytes = nil, append([]byte{asn1.TagInteger, 1, 1}, parts[0].Bytes...)
	converted, err := asn1.Marshal(parts)
	if err != nil {
		return nil, err
	}
	list, err := x509.ParseRevocationList(converted)
	if err == nil {
		list.RawTBSRevocationList = signedBody
	}
	return list, err
}

// parseEntries checks the signatures too.
func (f Files) parseEntries(content []byte) (entries []Entry, _ error) {
	lists, err := ParsePEM(f.GetListPath(), content, parseList)
	if err != nil {
		return nil, err
	}
	bundle, err := f.ReadFile(f.BundlePath)
	if err != nil {
		return nil, err
	}
	authorities, err := ParsePEM(f.BundlePath, bundle, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	for _, list := range lists {
		// RevocationList.CheckSignatureFrom needs the key usage cRLSign, which the CAs of earlier releases lack.
		if !slices.ContainsFunc(authorities, func(authority *x509.Certificate) bool {
			return authority.CheckSignature(list.SignatureAlgorithm, list.RawTBSRevocationList, list.Signature) == nil
		}) {
			return nil, fmt.Errorf("%s has a list of issuer %.80q that no CA in %s has signed", f.GetListPath(), list.Issuer, f.BundlePath)
		}
		if entries, err = appendEntries(entries, list); err != nil {
			return nil, fmt.Errorf("%s: %w", f.GetListPath(), err)
		}
	}
	return entries, nil
}
