package daemon

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/limiter"
	"github.com/epochkv/epochkv/internal/security"
)

// reservedFileCount is the number of file descriptors that clients cannot take from the log and the member links.
const reservedFileCount = 512

// certificateCheckInterval bounds the time for which an HTTP or gRPC connection outlives its certificate.
// A client presents its renewed certificate only in a new handshake, and a watch is authorized only at its start.
const certificateCheckInterval = time.Second

func newConnectionPool(settings Settings) *limiter.Pool {
	return newClientPool(settings, "connections", getMaxClientCount())
}

// newSessionPool applies the limits on connections to the datagram sessions too, but counts those separately.
// A session needs no file, and about 1 KiB.
func newSessionPool(settings Settings) *limiter.Pool {
	const defaultMaxSessionCount = 1 << 19
	return newClientPool(settings, "sessions", defaultMaxSessionCount)
}

func newClientPool(settings Settings, unit string, defaultMaxTotal int) *limiter.Pool {
	maxTotal := cmp.Or(settings.MaxConnectionCount, defaultMaxTotal)
	return &limiter.Pool{
		Unit: unit, MaxTotal: int64(maxTotal), MaxPerIdentity: int64(cmp.Or(settings.MaxClientConnectionCount, maxTotal-maxTotal/4)),
	}
}

// getMaxClientCount returns the number of client connections that the open-file limit permits, or 0 for no limit.
func getMaxClientCount() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil || limit.Cur > 1<<30 {
		return 0
	}
	fileCount := int(limit.Cur)
	return max(fileCount-reservedFileCount, fileCount/2)
}

// admitHTTP implements demux.Admit. An identity that is not valid counts too; each of its requests is rejected.
func (d *Daemon) admitHTTP(connection net.Conn, state *tls.ConnectionState) (release func(), _ error) {
	var name string
	if state != nil && len(state.PeerCertificates) > 0 {
		name = state.PeerCertificates[0].Subject.CommonName
	}
	if err := d.connections.Acquire(name, 1); err != nil {
		return nil, err
	}
	if state != nil {
		identity, err := d.settings.Security.Authenticate(*state)
		if errors.Is(err, security.ErrCertificateEnded) {
			identity.CheckValidity = func() error { return err }
		}
		d.httpValidity.Add(connection, identity)
	}
	return func() {
		d.httpValidity.Remove(connection)
		d.connections.Release(name, 1)
	}, nil
}
