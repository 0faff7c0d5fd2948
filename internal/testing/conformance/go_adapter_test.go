package conformance

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/epochkv/epochkv/client"
)

// goAdapter is the adapter of the Go client.
type goAdapter struct {
	defect defect
	// clients and handles map names to a *client.Client, and to a leaseHandle or a *client.Watcher.
	clients, handles sync.Map

	outputMutex sync.Mutex
	output      *json.Encoder
}

// leaseHandle is a *client.Lease or a *client.Session.
type leaseHandle interface {
	Context() context.Context
	Deadline() time.Time
	Err() error
	Token() uint64
}

func serveGoAdapter(d defect) {
	a := &goAdapter{defect: d, output: json.NewEncoder(os.Stdout)}
	for input := json.NewDecoder(os.Stdin); ; {
		var request command
		if input.Decode(&request) != nil {
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Duration(request.TimeoutMs)*time.Millisecond)
			defer cancel()
			answer, err := a.executeCommand(ctx, request)
			answer.ID = request.ID
			a.writeLine(answer, err)
		}()
	}
}

func (a *goAdapter) writeLine(line reply, err error) {
	if err != nil {
		line.Error, line.Message = classifyError(err), err.Error()
	}
	a.outputMutex.Lock()
	defer a.outputMutex.Unlock()
	if a.defect.changeLine != nil {
		a.defect.changeLine(&line)
	}
	_ = a.output.Encode(line) // After a failure, stdin ends too.
}

func classifyError(err error) string {
	for _, class := range []struct {
		err  error
		name string
	}{
		{client.ErrUnknown, errorUnknown}, {client.ErrNotFound, errorNotFound}, {client.ErrConditionFailed, errorConditionFailed},
		{client.ErrLeaseHeld, errorLeaseHeld}, {client.ErrLeaseLost, errorLeaseLost}, {client.ErrLeaseUnconfirmed, errorLeaseLost},
		{client.ErrLeaseReleased, errorLeaseLost}, {client.ErrHistoryLost, errorHistoryLost},
	} {
		if errors.Is(err, class.err) {
			return class.name
		}
	}
	return errorFailed
}

func loadNamed[T any](values *sync.Map, name string) T {
	value, _ := values.Load(name)
	typed, _ := value.(T)
	return typed
}

func (a *goAdapter) executeCommand(ctx context.Context, request command) (reply, error) {
	if a.defect.beforeCommand != nil {
		a.defect.beforeCommand(a, request)
	}
	store := loadNamed[*client.Client](&a.clients, request.Client)
	switch request.Op {
	case "connect":
		return reply{}, a.connect(request)
	case "close":
		return reply{}, store.Close()
	case "get":
		result, err := store.Get(ctx, request.Key)
		return reply{Record: newRecord(result.Record)}, err
	case "put":
		result, err := store.Put(ctx, request.Key, []byte(request.Value), a.listOptions(request)...)
		return reply{Version: result.Version}, err
	case "delete":
		result, err := store.Delete(ctx, request.Key, a.listOptions(request)...)
		return reply{Version: result.Version}, err
	case "transaction":
		result, err := store.Commit(ctx, newTransaction(request))
		return reply{Version: result.Version, Records: newRecords(result.Records), FailedCondition: uint32(result.FailedCondition)}, err
	case "list":
		result, err := store.List(ctx, request.Key, client.ListOptions{})
		return reply{Records: newRecords(result.Records)}, err
	case "watch":
		return reply{}, a.startWatch(ctx, store, request)
	case "unwatch":
		loadNamed[*client.Watcher](&a.handles, request.Handle).Close()
		return reply{}, nil
	case "acquire", "open_session", "claim":
		return a.acquire(ctx, store, request)
	case "check":
		handle := loadNamed[leaseHandle](&a.handles, request.Handle)
		return reply{RemainingMs: time.Until(handle.Deadline()).Milliseconds()}, handle.Err()
	case "release":
		if session := loadNamed[*client.Session](&a.handles, request.Handle); session != nil {
			return reply{}, session.Close(ctx)
		}
		return reply{}, loadNamed[*client.Lease](&a.handles, request.Handle).Release(ctx)
	case "transfer":
		return reply{}, loadNamed[*client.Lease](&a.handles, request.Handle).Transfer(ctx, request.Holder)
	default:
		return reply{}, fmt.Errorf("undefined op %q", request.Op)
	}
}

func (a *goAdapter) connect(request command) (err error) {
	config := client.Config{Endpoints: request.Endpoints}
	if request.TLSDirectory != "" {
		if config.TLS, err = client.LoadTLS(request.TLSDirectory); err != nil {
			return err
		}
	}
	a.defect.changeConfig(&config)
	store, err := client.New(config)
	a.clients.Store(request.Client, store)
	return err
}

func (a *goAdapter) listOptions(request command) (options []client.Option) {
	if request.IfVersion != 0 {
		options = append(options, client.IfVersion(request.IfVersion))
	}
	if request.IfAbsent {
		options = append(options, client.IfAbsent())
	}
	if request.Token != 0 {
		options = append(options, client.WithToken(request.Token))
	}
	if request.Session != "" {
		options = append(options, client.InSession(loadNamed[*client.Session](&a.handles, request.Session)))
	}
	return options
}

func newTransaction(request command) *client.Transaction {
	transaction := client.NewTransaction()
	for _, condition := range request.Conditions {
		switch {
		case condition.IfAbsent:
			transaction.IfAbsent(condition.Key)
		case condition.Token != 0:
			transaction.IfToken(condition.Key, condition.Token)
		default:
			transaction.IfVersion(condition.Key, condition.IfVersion)
		}
	}
	for _, operation := range request.Operations {
		switch operation.Op {
		case "get":
			transaction.Get(operation.Key)
		case "put":
			transaction.Put(operation.Key, []byte(operation.Value))
		default:
			transaction.Delete(operation.Key)
		}
	}
	return transaction
}

func newRecord(r client.Record) record {
	return record{Key: r.Key, Value: string(r.Value), Version: r.Version, Token: r.Token, Holder: r.Holder}
}

func newRecords(records []client.Record) (converted []record) {
	for _, r := range records {
		converted = append(converted, newRecord(r))
	}
	return converted
}

func (a *goAdapter) startWatch(ctx context.Context, store *client.Client, request command) error {
	watcher, err := store.Watch(ctx, request.Key, client.WatchOptions{Prefix: request.IsPrefix})
	if err != nil {
		return err
	}
	a.handles.Store(request.Handle, watcher)
	go func() {
		for {
			events, err := watcher.Next(context.WithoutCancel(ctx))
			if err != nil {
				a.writeLine(reply{Event: "end", Handle: request.Handle}, err)
				return
			}
			for _, event := range events {
				eventType := strings.ToLower(strings.TrimPrefix(event.Type.String(), "EVENT_TYPE_"))
				a.writeLine(reply{Event: "change", Handle: request.Handle, Type: eventType, Record: newRecord(event.Record)}, nil)
			}
		}
	}()
	return nil
}

func (a *goAdapter) acquire(ctx context.Context, store *client.Client, request command) (_ reply, err error) {
	options := client.LeaseOptions{
		Holder: request.Holder, TTL: time.Duration(request.TTLMs) * time.Millisecond, Value: []byte(request.Value),
		Session: loadNamed[*client.Session](&a.handles, request.Session), Shared: request.IsShared, Permits: int(request.Permits),
	}
	var handle leaseHandle
	switch {
	case request.Op == "open_session":
		handle, err = store.OpenSession(ctx, request.Key, options)
	case request.Op == "claim":
		handle, err = store.Claim(ctx, request.Key, options)
	case request.Waits:
		handle, err = store.Lock(ctx, request.Key, options)
	default:
		handle, err = store.TryLock(ctx, request.Key, options)
	}
	if err != nil {
		return reply{}, err
	}
	if a.defect.wrapHandle != nil {
		handle = a.defect.wrapHandle(handle, options.TTL)
	}
	a.handles.Store(request.Handle, handle)
	context.AfterFunc(handle.Context(), func() { a.writeLine(reply{Event: "end", Handle: request.Handle}, handle.Err()) })
	return reply{Token: handle.Token()}, nil
}
