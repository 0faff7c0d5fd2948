package history

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"
)

// A file is one or more streams, so that the concatenation of two files is a file.
// A stream is the magic, the format version as one byte, blocks of operations, and an empty block.
// A block is its length and checksum, both 32-bit big-endian, and its data. The checksum continues the previous block's.
const (
	magic            = "epochkv history\n"
	formatVersion    = 1
	blockHeaderBytes = 8
	targetBlockBytes = 256 << 10
	maxQueuedBlocks  = 256
	maxBlockBytes    = 1 << 30
)

// Writer writes a history file. It is safe for concurrent use.
type Writer struct {
	mutex    sync.Mutex
	codec    codec
	checksum uint32
	isClosed bool
	// blocks go to a goroutine, so that a slow disk does not delay the operations being recorded.
	blocks chan []byte
	// result receives the outcome of writing and closing the file.
	result chan error
}

// Create creates or truncates the history file at path.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	w := &Writer{
		codec:  codec{data: make([]byte, blockHeaderBytes), keyIndexes: map[string]uint64{}},
		blocks: make(chan []byte, maxQueuedBlocks), result: make(chan error, 1),
	}
	go func() {
		_, err := file.Write(append([]byte(magic), formatVersion))
		for block := range w.blocks {
			if err == nil {
				_, err = file.Write(block)
			}
		}
		w.result <- errors.Join(err, file.Close())
	}()
	return w, nil
}

// Append adds operations. Close reports any error in writing them.
func (w *Writer) Append(operations ...Operation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index := range operations {
		w.codec.codeOperation(&operations[index])
		if len(w.codec.data) >= targetBlockBytes {
			w.writeBlock()
		}
	}
}

func (w *Writer) writeBlock() {
	block := w.codec.data
	w.checksum = crc32.Update(w.checksum, crc32.IEEETable, block[blockHeaderBytes:])
	binary.BigEndian.PutUint32(block, uint32(len(block)-blockHeaderBytes))
	binary.BigEndian.PutUint32(block[4:], w.checksum)
	if !w.isClosed {
		w.blocks <- bytes.Clone(block)
	}
	w.codec.data = block[:blockHeaderBytes]
}

// Close completes the file. A file that was not closed reads as truncated.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return fmt.Errorf("close history: %w", os.ErrClosed)
	}
	if len(w.codec.data) > blockHeaderBytes {
		w.writeBlock()
	}
	w.writeBlock()
	w.isClosed = true
	close(w.blocks)
	if err := <-w.result; err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}

// ReadFile passes each operation of the history file at path to visit, in the order of writing.
func ReadFile(ctx context.Context, path string, visit func(Operation)) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("open history: %w", err)
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	if err := readStreams(file, visit); err != nil {
		return fmt.Errorf("history %q: %w", path, cmp.Or(ctx.Err(), err))
	}
	return nil
}

func readStreams(source io.Reader, visit func(Operation)) error {
	reader := bufio.NewReader(source)
	for {
		if err := readHeader(reader); err != nil {
			return err
		}
		if err := readBlocks(reader, visit); err != nil {
			return err
		}
		if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
	}
}

func readHeader(reader io.Reader) error {
	header, err := io.ReadAll(io.LimitReader(reader, int64(len(magic)+1)))
	if err != nil {
		return err
	}
	if len(header) <= len(magic) || string(header[:len(magic)]) != magic {
		return fmt.Errorf("not an epochkv history: found %q where %q is expected", header, magic)
	}
	if version := header[len(magic)]; version != formatVersion {
		return fmt.Errorf("format version %d is not supported: this binary reads version %d", version, formatVersion)
	}
	return nil
}

func readBlocks(reader io.Reader, visit func(Operation)) error {
	decoder := codec{isDecoding: true}
	var block bytes.Buffer
	var checksum uint32
	for blockIndex := 0; ; blockIndex++ {
		storedChecksum, err := readBlock(reader, &block)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("truncated in block %d: the writer did not finish, or the copy is incomplete", blockIndex)
		}
		if err != nil {
			return fmt.Errorf("block %d: %w", blockIndex, err)
		}
		if checksum = crc32.Update(checksum, crc32.IEEETable, block.Bytes()); checksum != storedChecksum {
			return fmt.Errorf("block %d is damaged: checksum %08x, expected %08x", blockIndex, checksum, storedChecksum)
		}
		if block.Len() == 0 {
			return nil
		}
		decoder.data = block.Bytes()
		if err := decoder.decodeOperations(visit); err != nil {
			return fmt.Errorf("block %d: %w", blockIndex, err)
		}
	}
}

// readBlock replaces the content of block, which grows only as far as the data exists.
func readBlock(reader io.Reader, block *bytes.Buffer) (checksum uint32, err error) {
	var header [blockHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length > maxBlockBytes {
		return 0, fmt.Errorf("damaged: length %d exceeds %d", length, maxBlockBytes)
	}
	block.Reset()
	_, err = io.CopyN(block, reader, int64(length))
	return binary.BigEndian.Uint32(header[4:]), err
}
