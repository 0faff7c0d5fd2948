package transport

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/internal/transport/frame"
)

var testSecret, testNonces = bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 2*joinNonceBytes)

// fragmentedInput returns data in pieces of random sizes, and frame.ErrWouldBlock between some of them.
type fragmentedInput struct {
	net.Conn
	data   []byte
	random *rand.Rand
}

func (f *fragmentedInput) Read(buffer []byte) (int, error) {
	if len(f.data) == 0 {
		return 0, io.EOF
	}
	if f.random.IntN(3) == 0 {
		return 0, frame.ErrWouldBlock
	}
	count := copy(buffer[:min(len(buffer), 1+f.random.IntN(1<<f.random.IntN(18)))], f.data)
	f.data = f.data[count:]
	return count, nil
}

func newTestLayer(isClient bool, input []byte) *recordLayer {
	source := &fragmentedInput{data: input, random: rand.New(rand.NewPCG(uint64(len(input)), 0))}
	return newRecordLayer(&socket{Conn: source}, testSecret, testNonces, isClient)
}

func readUntilError(layer *recordLayer) (content []byte, _ error) {
	for buffer := make([]byte, 5000); ; {
		count, err := layer.Read(buffer)
		if content = append(content, buffer[:count]...); err != nil && !errors.Is(err, frame.ErrWouldBlock) {
			return content, err
		}
	}
}

func TestRecordsSurviveFragmentationAndAChangeOfKeys(t *testing.T) {
	client, random := newTestLayer(true, nil), rand.NewChaCha8([32]byte{})
	client.sending.takeNonce()
	firstKey := client.sending.aead
	client.sending.sequence = recordsPerKey - 10
	var records, expected []byte
	for index := range 200 {
		content := make([]byte, random.Uint64()%(1<<(index%18)))
		_, _ = random.Read(content)
		records, expected = client.appendRecords(records, content), append(expected, content...)
	}
	node := newTestLayer(false, records)
	node.receiving.takeNonce()
	node.receiving.sequence = recordsPerKey - 10
	if content, err := readUntilError(node); !bytes.Equal(content, expected) || !errors.Is(err, io.EOF) || node.hasBufferedInput() {
		t.Errorf("read %d bytes and the error %v, expected the %d sent, EOF and no buffer", len(content), err, len(expected))
	}
	nonce := make([]byte, firstKey.NonceSize())
	if bytes.Equal(firstKey.Seal(nil, nonce, nil, nil), client.sending.aead.Seal(nil, nonce, nil, nil)) {
		t.Errorf("the key has not changed after %d records", recordsPerKey)
	}
}

func TestOnlyTheSentSequenceOfRecordsIsRead(t *testing.T) {
	client := newTestLayer(true, nil)
	first, second := client.appendRecord(nil, []byte("a")), client.appendRecord(nil, []byte("b"))
	changed := bytes.Clone(second)
	changed[sizeBytes] ^= 1
	for name, next := range map[string][]byte{
		"repeated": first, "changed": changed, "skipped": client.appendRecord(nil, []byte("c")), "oversized": {0xff, 0xff},
		"reflected": newTestLayer(false, nil).appendRecords(nil, make([]byte, maxContentBytes+1))[maxContentBytes+joinedOverheadBytes:],
	} {
		node := newTestLayer(false, slices.Concat(first, next, second))
		content, err := readUntilError(node)
		if later, _ := readUntilError(node); string(content) != "a" || len(later) > 0 || errors.Is(err, io.EOF) {
			t.Errorf("with a %s record: read %q, the error %v, and then %q, expected only \"a\" and a lasting error", name, content, err, later)
		}
	}
}

func TestRecordMatchesTheProtocol(t *testing.T) {
	material, _ := hkdf.Key(sha256.New, testSecret, nil, "epochkv client records"+string(testNonces)+string(make([]byte, 8)), 28)
	block, _ := aes.NewCipher(material[:16])
	aead, _ := cipher.NewGCM(block)
	material[27] ^= 1
	expected, client := aead.Seal([]byte{0, 2}, material[16:], []byte("bc"), []byte{0, 2}), newTestLayer(true, nil)
	client.appendRecord(nil, []byte("a"))
	if record := client.appendRecord(nil, []byte("bc")); !bytes.Equal(record, expected) {
		t.Errorf("the second record is %x, expected %x", record, expected)
	}
}

// discardedOutput ignores writes.
type discardedOutput struct {
	net.Conn
	input io.Reader
}

func (d discardedOutput) Read(buffer []byte) (int, error) { return d.input.Read(buffer) }
func (d discardedOutput) Write(data []byte) (int, error)  { return len(data), nil }

func FuzzAcceptJoin(f *testing.F) {
	join := slices.Concat([]byte{joinMarker, 0, 1}, testNonces[:joinNonceBytes], []byte("t"))
	f.Add(newTestLayer(true, nil).appendRecord(join, []byte("Hello")))
	f.Add([]byte{0x16, 3, 1})
	f.Fuzz(func(t *testing.T, input []byte) {
		accepted := NewServerConn(discardedOutput{input: bytes.NewReader(input)}, nil)
		join, err := accepted.ReadJoin()
		if err != nil {
			return
		}
		expected := input
		if join != nil {
			expected, _ = nil, accepted.AcceptJoin(join, testSecret)
		}
		if content, _ := io.ReadAll(accepted); !bytes.Equal(content, expected) {
			t.Errorf("read %x from the input %x, expected %x", content, input, expected)
		}
	})
}
