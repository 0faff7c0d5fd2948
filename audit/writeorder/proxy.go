package writeorder

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
)

// fault is what a proxy does to the first write of an episode.
type fault string

const (
	noFault fault = "none"
	// delay holds the write, and drops all that follows it.
	delay fault = "delay"
	// delayRetry is delay from the write's second attempt on.
	delayRetry   fault = "delay-retry"
	dropResponse fault = "drop-response"
	// duplicate sends the write to two nodes at once.
	duplicate fault = "duplicate"
	// cut holds the bytes of the write's connection, its cancellation included.
	cut fault = "cut"
)

const deliveryTimeout = 10 * time.Second

var (
	faults                = []fault{delay, delay, delayRetry, dropResponse, duplicate, cut}
	undisturbedOperations = []api.Operation{
		api.Operation_OPERATION_LEASE_ACQUIRE, api.Operation_OPERATION_RESOLVE, api.Operation_OPERATION_MARK_PREFIX,
	}
	// writePath leaves out acquisitions, whose repetition may take a free key.
	writePath = regexp.MustCompile(`^/v1/(kv/|put|delete|txn|fence|batch/renew|lease/re)|Store/(Put|Delete|Commit|Re[nsv][eo][wtk]|BatchRenew|Pipeline)`)
)

// proxy serves one caller without TLS, and keeps a copy of each write.
type proxy struct {
	cluster *Cluster

	mutex        sync.Mutex
	fault        fault
	attemptCount int
	isDropping   bool
	// repetitions each send one copy to a random node.
	repetitions    []func()
	cutConnections []*cuttableConnection
	// link is replaced after a cut.
	link *httpLink
}

// setFault applies to the following writes.
func (p *proxy) setFault(next fault) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.fault == cut {
		p.link = nil
	}
	p.fault, p.attemptCount, p.isDropping = next, 0, false
}

// chooseFault returns the fault of a request. repeat is nil unless that is a write.
func (p *proxy) chooseFault(repeat func()) fault {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if repeat != nil {
		p.repetitions, p.attemptCount = append(p.repetitions, repeat), p.attemptCount+1
	}
	switch {
	case p.isDropping:
		return delay
	case repeat == nil, p.fault == delayRetry && p.attemptCount == 1:
		return noFault
	case p.fault == duplicate:
		go repeat()
		return noFault
	}
	p.isDropping = p.fault != noFault
	return p.fault
}

func (p *proxy) cutConnection(connection *cuttableConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	connection.cut()
	p.cutConnections = append(p.cutConnections, connection)
}

// deliverWrites heals each cut, and repeats and returns the writes since its last call.
func (p *proxy) deliverWrites() []func() {
	p.mutex.Lock()
	repetitions, connections := p.repetitions, p.cutConnections
	p.repetitions, p.cutConnections = nil, nil
	p.mutex.Unlock()
	for _, connection := range connections {
		connection.heal()
	}
	for _, repeat := range repetitions {
		repeat()
	}
	return repetitions
}

// cuttableConnection buffers its output during a cut.
type cuttableConnection struct {
	net.Conn
	mutex  sync.Mutex
	isCut  bool
	chunks [][]byte
}

func (c *cuttableConnection) cut() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isCut = true
}

func (c *cuttableConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isCut {
		c.chunks = append(c.chunks, bytes.Clone(data))
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *cuttableConnection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isCut {
		return nil
	}
	return c.Conn.Close()
}

// heal sends the chunks one by one, as retransmissions would, and closes the connection.
func (c *cuttableConnection) heal() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, chunk := range c.chunks {
		_, _ = c.Conn.Write(chunk) // The node may have ended.
		time.Sleep(20 * time.Millisecond)
	}
	c.Conn.Close()
}

func (c *Cluster) dialNode(addresses []string) (*cuttableConnection, error) {
	address := addresses[rand.IntN(len(addresses))]
	var connection net.Conn
	var err error
	if dialer := (&net.Dialer{Timeout: deliveryTimeout}); c.TLS == nil {
		connection, err = dialer.Dial("tcp", address)
	} else {
		connection, err = tls.DialWithDialer(dialer, "tcp", address, c.TLS)
	}
	return &cuttableConnection{Conn: connection}, err
}

// httpLink is a connection to a random node.
type httpLink struct {
	*http.ClientConn
	connection *cuttableConnection
}

func (c *Cluster) openLink(request *http.Request) (*httpLink, error) {
	target := *c
	if c.TLS != nil && request.ProtoMajor == 2 {
		target.TLS = c.TLS.Clone()
		target.TLS.NextProtos = []string{"h2"}
	}
	connection, err := target.dialNode(c.HTTPAddresses)
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		Protocols: new(http.Protocols), DisableCompression: true,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return connection, nil },
	}
	transport.Protocols.SetHTTP1(request.ProtoMajor == 1)
	transport.Protocols.SetUnencryptedHTTP2(request.ProtoMajor == 2)
	clientConnection, err := transport.NewClientConn(context.Background(), "http", "127.0.0.1:80")
	return &httpLink{clientConnection, connection}, err
}

// answer is a response whose body has been read and closed.
type answer struct {
	*http.Response
	body []byte
}

// forward adds no header that would reveal a proxy.
func (l *httpLink) forward(ctx context.Context, request *http.Request, body []byte) (answer, error) {
	request = request.Clone(ctx)
	request.RequestURI, request.URL.Scheme, request.URL.Host = "", "http", request.Host
	request.Body, request.ContentLength = http.NoBody, int64(len(body))
	if len(body) > 0 {
		request.Body = io.NopCloser(bytes.NewReader(body))
	}
	response, err := l.RoundTrip(request)
	if err != nil {
		return answer{}, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return answer{response, body}, err
}

// getLink keeps a link until it fails, so that a cut meets an established connection.
func (p *proxy) getLink(request *http.Request) (link *httpLink, err error) {
	p.mutex.Lock()
	link = p.link
	p.mutex.Unlock()
	if link != nil && link.Err() == nil {
		return link, nil
	}
	if link, err = p.cluster.openLink(request); err == nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.link = link
	}
	return link, err
}

// ServeHTTP relays HTTP/1.1 and gRPC. A stream's caller must end its side before it gets an answer.
func (p *proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	var repeat func()
	if request.Method != http.MethodGet && writePath.MatchString(request.URL.Path) {
		stored := request.Clone(context.Background())
		stored.Header.Del("Grpc-Timeout")
		repeat = func() {
			ctx, cancel := context.WithTimeout(context.Background(), deliveryTimeout)
			defer cancel()
			if link, err := p.cluster.openLink(stored); err == nil {
				_, _ = link.forward(ctx, stored, body) // Nobody waits for the answer.
				link.Close()
			}
		}
	}
	link, err := p.getLink(request)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	chosen := p.chooseFault(repeat)
	if chosen == cut {
		p.cutConnection(link.connection)
	}
	var response answer
	if chosen != delay && chosen != delayRetry {
		response, err = link.forward(request.Context(), request, body)
	}
	if chosen != noFault {
		<-request.Context().Done()
	}
	if chosen != noFault || err != nil {
		panic(http.ErrAbortHandler)
	}
	for name, values := range response.Header {
		writer.Header()[name] = values
	}
	for name, values := range response.Trailer {
		writer.Header()[http.TrailerPrefix+name] = values
	}
	writer.WriteHeader(response.StatusCode)
	_, _ = writer.Write(response.body) // The caller may have given up.
}

// listenForHTTP returns the address on which p serves HTTP and gRPC until ctx ends.
func (p *proxy) listenForHTTP(ctx context.Context) string {
	server := httptest.NewUnstartedServer(p)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	context.AfterFunc(ctx, server.Close)
	return server.Listener.Addr().String()
}

// listenForNative is listenForHTTP for the native protocol.
func (p *proxy) listenForNative(ctx context.Context) string {
	listener := httptest.NewUnstartedServer(nil).Listener
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go p.relayFrames(connection)
		}
	}()
	return listener.Addr().String()
}

// readFrame returns a frame with its length, and parses it into message.
func readFrame(reader io.Reader, message proto.Message) ([]byte, error) {
	frame := make([]byte, 4)
	if _, err := io.ReadFull(reader, frame); err != nil {
		return nil, err
	}
	frame = append(frame, make([]byte, binary.BigEndian.Uint32(frame))...)
	if _, err := io.ReadFull(reader, frame[4:]); err != nil {
		return nil, err
	}
	return frame, proto.Unmarshal(frame[4:], message)
}

// repeatFrame sends the frame of a request on a new connection, and waits for its response.
func (c *Cluster) repeatFrame(hello, frame []byte) {
	connection, err := c.dialNode(c.Endpoints)
	if err != nil {
		return
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(deliveryTimeout))
	_, err = connection.Write(append(bytes.Clone(hello), frame...))
	for response := new(api.Response); err == nil && response.CallId == 0; {
		_, err = readFrame(connection, response)
	}
}

func (p *proxy) relayFrames(caller net.Conn) {
	defer caller.Close()
	node, err := p.cluster.dialNode(p.cluster.Endpoints)
	if err != nil {
		return
	}
	defer node.Close()
	go func() {
		defer caller.Close()
		_, _ = io.Copy(caller, node) // Either side may close.
	}()
	hello, err := readFrame(caller, new(api.Hello))
	if err != nil {
		return
	}
	for _, err = node.Write(hello); err == nil; {
		request := new(api.Request)
		var frame []byte
		if frame, err = readFrame(caller, request); err != nil {
			return
		}
		// The protocol forbids a repetition of a first attempt without an idempotency key, and TCP makes none.
		var isSent atomic.Bool
		claimFrame := func() bool { return !isSent.Swap(true) || request.IsRetry || len(request.IdempotencyKey) > 0 }
		var repeat func()
		if request.IsWrite() && !slices.Contains(undisturbedOperations, request.Operation) {
			repeat = func() {
				if claimFrame() {
					p.cluster.repeatFrame(hello, frame)
				}
			}
		}
		isFirstCopy := func(chosen fault) bool { return (chosen == noFault || chosen == cut) && claimFrame() }
		switch chosen := p.chooseFault(repeat); {
		case chosen == dropResponse:
			repeat()
		case !isFirstCopy(chosen):
		case chosen == cut:
			p.cutConnection(node)
			_, _ = node.Write(frame) // It is buffered.
			p.waitForEndOfFault()
			return
		default:
			_, err = node.Write(frame)
		}
	}
}

func (p *proxy) waitForEndOfFault() {
	for p.chooseFault(nil) != noFault {
		time.Sleep(10 * time.Millisecond)
	}
}
