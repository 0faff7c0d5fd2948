package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"google.golang.org/grpc"

	"github.com/epochkv/epochkv/internal/daemon/csrf"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/daemon/portmux"
)

const (
	httpHeaderTimeout = 10 * time.Second
	httpIdleTimeout   = 2 * time.Minute
	// httpShutdownTimeout bounds the wait for running HTTP and gRPC calls at exit.
	httpShutdownTimeout = 2 * time.Second
	maxHTTPHeaderBytes  = 64 << 10
)

// newMux returns the routes that every role serves. checkReady runs as a call of the process.
func (d *Daemon) newMux(checkReady func() error) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /healthz", newProbeHandler(func() error { return d.callProcess(func() error { return nil }) }))
	mux.Handle("GET /readyz", newProbeHandler(func() error { return d.checkReady(checkReady) }))
	return mux
}

func (d *Daemon) checkReady(checkProcess func() error) error {
	if d.isStopping.Load() {
		return errors.New("shutting down")
	}
	return d.callProcess(checkProcess)
}

// callProcess runs function as a call of the process.
func (d *Daemon) callProcess(function func() error) (err error) {
	if !d.server.Call(func() { err = function() }) {
		return errors.New("stopped")
	}
	return err
}

func newProbeHandler(check func() error) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}

// serveHTTP serves HTTP/1.1, and on a node, whose grpcServer is not nil, also gRPC and the native protocol.
func (d *Daemon) serveHTTP(handler http.Handler, grpcServer *grpc.Server) {
	if d.settings.Security != nil {
		handler = requireMonitor(handler, d.settings.Security)
	}
	var serveNative portmux.ServeNative
	if grpcServer != nil {
		serveNative = func(connection net.Conn, removePending func()) {
			// The node's own request queue sheds these requests, by their classes.
			pacedconn.FindFlow(connection).RecordCall(0, true)
			d.server.ServeShared(connection, removePending)
		}
	}
	d.serveSharedPort(d.httpPoller.WrapListener(d.httpListener), handler, grpcServer, serveNative)
}

// serveSharedPort is serveHTTP for any listener.
func (d *Daemon) serveSharedPort(listener net.Listener, handler http.Handler, grpcServer *grpc.Server, serveNative portmux.ServeNative) {
	var tlsConfig *tls.Config
	if d.settings.Security != nil {
		tlsConfig = d.settings.Security.ServerTLS
	} else {
		advertisedHost, _, _ := net.SplitHostPort(d.address)
		handler = csrf.CheckHost(handler, append([]string{advertisedHost}, d.settings.HTTPHosts...))
	}
	httpListener, grpcListener := portmux.Split(listener, tlsConfig, d.connections.AddPending, d.admitHTTP, serveNative)
	d.runHTTPServer(handler, httpListener)
	if grpcServer == nil {
		grpcListener.Close()
		return
	}
	go func() { _ = grpcServer.Serve(grpcListener) }() // The listener fails only when it is closed.
	d.addCleanup(func() error {
		defer time.AfterFunc(httpShutdownTimeout, grpcServer.Stop).Stop()
		grpcServer.GracefulStop()
		return nil
	})
}

// serveDebug serves pprof if DebugListenAddress is set.
func (d *Daemon) serveDebug() error {
	if d.settings.DebugListenAddress == "" {
		return nil
	}
	listener, err := d.listen("--debug-listen", d.settings.DebugListenAddress)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	d.runHTTPServer(csrf.CheckHost(mux, nil), listener)
	return nil
}

func (d *Daemon) runHTTPServer(handler http.Handler, listener net.Listener) {
	httpServer := &http.Server{
		Handler:           csrf.RejectCrossOrigin(handler),
		ReadHeaderTimeout: httpHeaderTimeout,
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    maxHTTPHeaderBytes,
		ErrorLog:          log.New(messageWriter{d.settings.Logger, "HTTP server error"}, "", 0),
	}
	done := make(chan error, 1)
	go func() { done <- gateway.ServeCounted(httpServer, listener, d.buffers) }()
	d.addCleanup(func() error {
		ctx, cancel := context.WithTimeout(context.Background(), httpShutdownTimeout)
		defer cancel()
		if httpServer.Shutdown(ctx) != nil {
			httpServer.Close()
		}
		if err := <-done; !errors.Is(err, http.ErrServerClosed) {
			return fmt.Errorf("serving HTTP on %s: %w", listener.Addr(), err)
		}
		return nil
	})
}
