package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/epochkv/epochkv/client"
)

func Example() {
	store, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	result, err := store.Put(context.Background(), "config/mode", []byte("fast"), client.IfAbsent())
	switch {
	case errors.Is(err, client.ErrUnknown):
		fmt.Println("the write may have applied")
	case errors.Is(err, client.ErrConditionFailed):
		fmt.Println("the key exists, with version", result.Version)
	case err != nil:
		fmt.Println("the write has not applied:", err)
	default:
		fmt.Println("wrote version", result.Version)
	}
}

func ExampleClient_Lock() {
	ctx, store := context.Background(), connect()
	defer store.Close()
	lease, err := store.Lock(ctx, "{job-7}/lock", client.LeaseOptions{Holder: "worker-1"})
	if err != nil {
		log.Print(err)
		return
	}
	defer func() { _ = lease.Release(ctx) }() // If it fails, the lease expires.
	// The owner checks the token, so the write fails if this process was paused past its TTL.
	if _, err := lease.Put(lease.Context(), "{job-7}/output", []byte("done")); err != nil {
		log.Print(err)
	}
}

func ExampleClient_Resolve() {
	ctx, store := context.Background(), connect()
	defer store.Close()
	_, err := store.Put(ctx, "jobs/7", []byte("queued"), client.IfAbsent())
	if unknown, isUnknown := errors.AsType[*client.UnknownError](err); isUnknown {
		_, err = store.Resolve(ctx, unknown.Write)
	}
	fmt.Println("applied:", err == nil, "still unknown:", errors.Is(err, client.ErrUnknown))
}

func ExampleClient_Watch() {
	ctx, store := context.Background(), connect()
	defer store.Close()
	list, err := store.List(ctx, "jobs/", client.ListOptions{})
	if err != nil {
		log.Print(err)
		return
	}
	fmt.Println(len(list.Records), "jobs exist")
	watcher, err := store.Watch(ctx, "jobs/", client.WatchOptions{Prefix: true, After: list.Cursor})
	if err != nil {
		log.Print(err)
		return
	}
	defer watcher.Close()
	for {
		events, err := watcher.Next(ctx)
		if err != nil {
			log.Print(err) // After ErrHistoryLost, start again with the list.
			return
		}
		for _, event := range events {
			fmt.Println(event.Type, event.Key, event.Version)
		}
	}
}

func connect() *client.Client {
	store, err := client.New(client.Config{Endpoints: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	return store
}
