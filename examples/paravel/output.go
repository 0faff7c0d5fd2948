package main

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
)

const maxWriteBytes = 1 << 20

// outputStore stands for a resource outside epochkv, such as a database or a file server. It never asks epochkv who holds
// a lease. It only remembers each job's highest fencing token, and compares it in the same step as the write.
type outputStore struct {
	mutex sync.Mutex
	jobs  map[string]jobOutput
}

type jobOutput struct {
	token   uint64
	content []byte
}

// newOutputStore serves GET /JOB, and POST /JOB?token=N, which appends. The first write with a new token starts afresh.
func newOutputStore() http.Handler {
	store, mux := &outputStore{jobs: map[string]jobOutput{}}, http.NewServeMux()
	mux.HandleFunc("GET /{job}", store.handleRead)
	mux.HandleFunc("POST /{job}", store.handleAppend)
	return mux
}

func (s *outputStore) handleRead(writer http.ResponseWriter, request *http.Request) {
	s.mutex.Lock()
	content := s.jobs[request.PathValue("job")].content
	s.mutex.Unlock()
	writer.Header().Set("Content-Type", "text/plain")
	_, _ = writer.Write(content) // It fails only if the caller has gone.
}

func (s *outputStore) handleAppend(writer http.ResponseWriter, request *http.Request) {
	token, err := strconv.ParseUint(request.URL.Query().Get("token"), 10, 64)
	var data []byte
	if err == nil {
		data, err = io.ReadAll(http.MaxBytesReader(writer, request.Body, maxWriteBytes))
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	} else if err := s.appendOutput(request.PathValue("job"), token, data); err != nil {
		http.Error(writer, err.Error(), http.StatusConflict)
	}
}

func (s *outputStore) appendOutput(job string, token uint64, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	output := s.jobs[job]
	if token < output.token {
		return fmt.Errorf("token %d is below token %d", token, output.token)
	}
	if token > output.token {
		output.content = nil
	}
	s.jobs[job] = jobOutput{token: token, content: append(output.content, data...)}
	return nil
}
