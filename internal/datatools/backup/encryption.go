package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"filippo.io/age"
)

// Recipients are the age public keys to which a run encrypts its data files. The zero value writes plaintext.
//
// A run never takes them from the backup, because whoever can write to its location could add their own.
type Recipients struct {
	keys []age.Recipient
	// fingerprints are sorted and distinct.
	fingerprints []string
}

// Identities are the age private keys with which a run decrypts data files. The zero value reads plaintext.
type Identities struct {
	keys []age.Identity
	// fingerprints are those of the corresponding recipients.
	fingerprints []string
}

// computeFingerprint takes a native age recipient, which prints as its canonical encoding.
func computeFingerprint(recipient age.Recipient) string {
	return computeChecksum(fmt.Append(nil, recipient))
}

// LoadRecipients reads a file with one public key on each line.
func LoadRecipients(path string) (result Recipients, _ error) {
	//nolint:staticcheck // Its successor refuses X25519 keys, which are all that age-keygen makes before version 1.3.
	keys, err := parseKeyFile(path, age.ParseRecipients)
	if err == nil {
		_, err = age.Encrypt(io.Discard, keys...) // It refuses a mix of post-quantum and other keys.
	}
	if err != nil {
		return result, fmt.Errorf("--recipients-file %q, which must have age public keys (age1...): %w", path, err)
	}
	for _, key := range keys {
		result.fingerprints = append(result.fingerprints, computeFingerprint(key))
	}
	slices.Sort(result.fingerprints)
	return Recipients{keys, slices.Compact(result.fingerprints)}, nil
}

// LoadIdentities reads a file with one private key on each line.
func LoadIdentities(path string) (result Identities, err error) {
	if result.keys, err = parseKeyFile(path, age.ParseIdentities); err != nil {
		return Identities{}, fmt.Errorf("--identity-file %q, which must have age private keys (AGE-SECRET-KEY-...): %w", path, err)
	}
	for _, key := range result.keys {
		switch key := key.(type) {
		case *age.X25519Identity:
			result.fingerprints = append(result.fingerprints, computeFingerprint(key.Recipient()))
		case *age.HybridIdentity:
			result.fingerprints = append(result.fingerprints, computeFingerprint(key.Recipient()))
		}
	}
	return result, nil
}

func parseKeyFile[Key any](path string, parseKeys func(io.Reader) ([]Key, error)) ([]Key, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return parseKeys(file)
}

func (m *manifest) isEncrypted() bool { return len(m.RecipientFingerprints) > 0 }

// checkRecipients ensures that every data file of a backup has the same recipients, or that none is encrypted.
func (m *manifest) checkRecipients(recipients Recipients) error {
	switch {
	case slices.Equal(m.RecipientFingerprints, recipients.fingerprints):
		return nil
	case !m.isEncrypted():
		return errors.New("the backup is not encrypted, and cannot have encrypted parts; omit --recipients-file, or start an encrypted backup at another location")
	case len(recipients.keys) == 0:
		return errors.New("the backup is encrypted; pass --recipients-file with the age public keys that it began with")
	default:
		return fmt.Errorf("the backup's recipients have the SHA-256 fingerprints %.16s, but those of --recipients-file have %.16s; to change them, start a backup at another location",
			m.RecipientFingerprints, recipients.fingerprints)
	}
}

// checkIdentities also refuses needless identities, because the operator believes that the backup is encrypted.
func (m *manifest) checkIdentities(identities Identities) error {
	isRecipient := func(fingerprint string) bool { return slices.Contains(m.RecipientFingerprints, fingerprint) }
	switch hasIdentity := len(identities.keys) > 0; {
	case hasIdentity && !m.isEncrypted():
		return refusalError{errors.New("the backup is not encrypted; omit --identity-file if you expect that")}
	case !hasIdentity && m.isEncrypted():
		return refusalError{errors.New("the backup is encrypted; pass --identity-file with the age private key of one of its recipients")}
	case hasIdentity && !slices.ContainsFunc(identities.fingerprints, isRecipient):
		return refusalError{fmt.Errorf("no key of --identity-file can decrypt the backup, whose recipients have the SHA-256 fingerprints %.16s, not %.16s",
			m.RecipientFingerprints, identities.fingerprints)}
	default:
		return nil
	}
}

// appendCiphertext appends an age file to buffer.
func (r Recipients) appendCiphertext(buffer, plaintext []byte) ([]byte, error) {
	output := bytes.NewBuffer(buffer)
	writer, err := age.Encrypt(output, r.keys...)
	if err != nil {
		return buffer, err
	}
	_, err = writer.Write(plaintext)
	err = errors.Join(err, writer.Close())
	return output.Bytes(), err
}

// appendPlaintext appends the content of an age file to buffer.
func (i Identities) appendPlaintext(buffer, ciphertext []byte) ([]byte, error) {
	reader, err := age.Decrypt(bytes.NewReader(ciphertext), i.keys...)
	if err != nil {
		return buffer, err
	}
	output := bytes.NewBuffer(slices.Grow(buffer, len(ciphertext)+bytes.MinRead))
	_, err = output.ReadFrom(reader)
	return output.Bytes(), err
}
