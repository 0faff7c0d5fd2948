package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/memory/bufferpool"
)

// A record of a joined connection is the size of its content in 2 bytes, and the encryption of that content.
const (
	sizeBytes           = 2
	joinedOverheadBytes = sizeBytes + 16
	maxContentBytes     = 16 << 10
	// recordsPerKey is within the usage limit of AES-GCM, which is 2^24.5 full records (RFC 8446, section 5.5).
	recordsPerKey = 1 << 24
	// The size of a read doubles from minReadBytes while reads fill their buffer, and otherwise halves.
	minReadBytes, maxReadBytes = 1 << 10, 64 << 10
)

var errForgedRecord = errors.New("a record of a joined connection has failed authentication")

// recordKeys protects one direction of a joined connection.
type recordKeys struct {
	secret []byte
	// info has the direction and both sides' nonces.
	info      string
	aead      cipher.AEAD
	iv, nonce [12]byte
	sequence  uint64
}

// takeNonce returns the nonce of the next record, and sets aead for it.
func (k *recordKeys) takeNonce() []byte {
	if k.sequence%recordsPerKey == 0 {
		const keyBytes = 16
		info := binary.BigEndian.AppendUint64([]byte(k.info), k.sequence)
		material, err := hkdf.Key(sha256.New, k.secret, nil, string(info), keyBytes+len(k.iv))
		if err != nil {
			panic(err) // The sizes are constant.
		}
		block, _ := aes.NewCipher(material[:keyBytes]) // It fails only for another key size.
		k.aead, _ = cipher.NewGCM(block)
		copy(k.iv[:], material[keyBytes:])
	}
	k.nonce = k.iv
	binary.BigEndian.PutUint64(k.nonce[4:], binary.BigEndian.Uint64(k.iv[4:])^k.sequence)
	k.sequence++
	return k.nonce[:]
}

// recordLayer encrypts a joined connection. One goroutine may read it while another writes.
type recordLayer struct {
	*socket
	sending, receiving recordKeys
	// input, which bufferpool lends, is nil while a polled connection has nothing unread. content is the decrypted part of
	// it that Read has yet to return, and rest follows that.
	input         *[]byte
	content, rest []byte
	readBytes     int
	// readErr ends the input for good.
	readErr error
}

// newRecordLayer derives keys from secret, and from nonces, which is the client's followed by the node's.
func newRecordLayer(plain *socket, secret, nonces []byte, isClient bool) *recordLayer {
	l := &recordLayer{
		socket: plain, readBytes: minReadBytes,
		sending:   recordKeys{secret: secret, info: "epochkv node records" + string(nonces)},
		receiving: recordKeys{secret: secret, info: "epochkv client records" + string(nonces)},
	}
	if isClient {
		l.sending, l.receiving = l.receiving, l.sending
	}
	return l
}

func (l *recordLayer) appendRecord(records, content []byte) []byte {
	records = binary.BigEndian.AppendUint16(records, uint16(len(content)))
	nonce := l.sending.takeNonce()
	return l.sending.aead.Seal(records, nonce, content, records[len(records)-sizeBytes:])
}

func (l *recordLayer) appendRecords(records, plaintext []byte) []byte {
	records = slices.Grow(records, len(plaintext)+(len(plaintext)/maxContentBytes+1)*joinedOverheadBytes)
	for content := range slices.Chunk(plaintext, maxContentBytes) {
		records = l.appendRecord(records, content)
	}
	return records
}

// openRecord decrypts record in place.
func (l *recordLayer) openRecord(record []byte) (content []byte, _ error) {
	nonce := l.receiving.takeNonce()
	content, err := l.receiving.aead.Open(record[sizeBytes:sizeBytes], nonce, record[sizeBytes:], record[:sizeBytes])
	if err != nil {
		return nil, errForgedRecord
	}
	return content, nil
}

func (l *recordLayer) Write(plaintext []byte) (int, error) {
	if _, err := l.socket.Write(l.appendRecords(nil, plaintext)); err != nil {
		return 0, err
	}
	return len(plaintext), nil
}

// Read returns the content of at most one record. It can be called again after frame.ErrWouldBlock.
func (l *recordLayer) Read(buffer []byte) (int, error) {
	for len(l.content) == 0 && l.readErr == nil {
		recordBytes := joinedOverheadBytes
		if len(l.rest) >= sizeBytes {
			recordBytes += int(binary.BigEndian.Uint16(l.rest))
		}
		switch {
		case recordBytes > joinedOverheadBytes+maxContentBytes:
			l.readErr = fmt.Errorf("a record has %d bytes of content, expected at most %d", recordBytes-joinedOverheadBytes, maxContentBytes)
		case recordBytes <= len(l.rest):
			l.content, l.readErr = l.openRecord(l.rest[:recordBytes])
			l.rest = l.rest[recordBytes:]
		default:
			if err := l.fillInput(recordBytes); err != nil {
				return 0, err
			}
		}
	}
	count := copy(buffer, l.content)
	if l.content = l.content[count:]; len(l.content) == 0 && len(l.rest) == 0 {
		l.releaseInput()
	}
	return count, l.readErr
}

// fillInput reads the socket once, into a buffer that starts with rest and has room for recordBytes.
func (l *recordLayer) fillInput(recordBytes int) error {
	buffer := bufferpool.Take(max(recordBytes, l.readBytes))
	restBytes, input := len(l.rest), append(*buffer, l.rest...)[:cap(*buffer)]
	l.releaseInput()
	count, err := l.readRaw(input[restBytes:])
	if l.input, l.rest = buffer, input[:restBytes+count]; len(l.rest) == 0 {
		l.releaseInput()
	}
	switch {
	case count == 0:
		return err
	case len(l.rest) == len(input):
		l.readBytes = min(2*len(input), maxReadBytes)
	case len(l.rest) < l.readBytes/4:
		l.readBytes = max(l.readBytes/2, minReadBytes)
	}
	return nil
}

func (l *recordLayer) releaseInput() {
	if l.input != nil {
		bufferpool.Release(l.input)
	}
	l.input, l.content, l.rest = nil, nil, nil
}

// hasBufferedInput reports whether Read may return content without a read of the socket.
func (l *recordLayer) hasBufferedInput() bool { return l.input != nil || l.readErr != nil }
