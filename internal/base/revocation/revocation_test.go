package revocation

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// encodeList returns a bundle with the CA "intermediate", and its list. Version 0 is X.509's version 1, which omits the field.
func encodeList(t testing.TB, version int, serialNumbers ...*big.Int) (bundle, list []byte) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "intermediate"}, IsCA: true, BasicConstraintsValid: true}
	bundle, err = x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	algorithm := pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 3, 101, 112}}
	body := pkix.TBSCertificateList{Version: version, Signature: algorithm, Issuer: template.Subject.ToRDNSequence(), ThisUpdate: time.Now().UTC()} //nolint:staticcheck // Its successor cannot write version 1.
	for _, serialNumber := range serialNumbers {
		body.RevokedCertificates = append(body.RevokedCertificates, pkix.RevokedCertificate{SerialNumber: serialNumber, RevocationTime: body.ThisUpdate})
	}
	encoded, err := asn1.Marshal(body)
	require.NoError(t, err)
	signature := ed25519.Sign(privateKey, encoded)
	list, err = asn1.Marshal(pkix.CertificateList{TBSCertList: body, SignatureAlgorithm: algorithm, SignatureValue: asn1.BitString{Bytes: signature, BitLength: 8 * len(signature)}})
	require.NoError(t, err)
	return bundle, list
}

func loadList(bundle, list []byte) (*List, error) {
	blocks := map[string]*pem.Block{"ca.crt": {Type: "CERTIFICATE", Bytes: bundle}, "ca.crl": {Type: "X509 CRL", Bytes: list}}
	return Load(Files{BundlePath: "ca.crt", ReadFile: func(path string) ([]byte, error) { return pem.EncodeToMemory(blocks[path]), nil }})
}

func TestCountedSerialNumberIsRevokedOnlyForItsIssuer(t *testing.T) {
	counted, random := big.NewInt(1000), new(big.Int).Lsh(big.NewInt(1), 120)
	for version := range 2 {
		list, err := loadList(encodeList(t, version, counted, random))
		require.NoError(t, err)
		check := func(issuer string, serialNumber *big.Int) error {
			return list.CheckCertificates(&x509.Certificate{Issuer: pkix.Name{CommonName: issuer}, SerialNumber: serialNumber})
		}
		require.ErrorIs(t, check("intermediate", counted), ErrRevoked)
		require.NoError(t, check("root", counted))
		require.NoError(t, check("intermediate", big.NewInt(1001)))
		require.ErrorIs(t, check("retired CA", random), ErrRevoked)
	}
}

func FuzzChangedListIsRefusedOrEqual(f *testing.F) {
	bundle, original := encodeList(f, 0, big.NewInt(1000))
	f.Add(original)
	f.Fuzz(func(t *testing.T, changed []byte) {
		if list, err := loadList(bundle, changed); err == nil {
			require.Equal(t, []string{"3e8"}, list.ListSerialNumbers())
		}
	})
}
