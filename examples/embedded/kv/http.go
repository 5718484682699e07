package kv

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/dgraph-io/badger/v4"
	"github.com/hashicorp/raft"
)

// ReadFunc reads a partition, whose keys in the database start with prefix.
type ReadFunc func(transaction *badger.Txn, prefix []byte) error

// Partitions is the state machine, as the HTTP API uses it. Both methods are linearizable.
type Partitions interface {
	Write(ctx context.Context, write Write) error
	Read(ctx context.Context, partition string, read ReadFunc) error
}

// StatusError is an error with an HTTP status. Any other error gives 503, after which a client tries another node.
type StatusError struct {
	Status int
	Err    error
}

func (e StatusError) Error() string { return e.Err.Error() }

// NewBadRequest returns an error with status 400.
func NewBadRequest(err error) error { return StatusError{http.StatusBadRequest, err} }

// HandlerFunc is an http.Handler that returns the body of its response.
type HandlerFunc func(request *http.Request) ([]byte, error)

func (f HandlerFunc) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, err := f(request)
	if err != nil {
		failure := StatusError{Status: http.StatusServiceUnavailable}
		errors.As(err, &failure)
		http.Error(response, err.Error(), failure.Status)
		return
	}
	response.Header().Set("Content-Type", "application/octet-stream")
	_, _ = response.Write(body) // An error means that the client has disconnected.
}

type api struct {
	node       *Node
	partitions Partitions
}

// NewHandler returns the HTTP API. The records of a batch and of a scan are encoded by AppendRecord.
func NewHandler(node *Node, partitions Partitions) *http.ServeMux {
	server, handler := api{node, partitions}, http.NewServeMux()
	handler.Handle("GET /leader", HandlerFunc(server.checkLeader))
	// A wildcard of one segment does not match the key "/".
	handler.Handle("GET /partitions/{partition}/keys/{key...}", HandlerFunc(server.getValue))
	handler.Handle("PUT /partitions/{partition}/keys/{key...}", HandlerFunc(server.writeRecords))
	handler.Handle("GET /partitions/{partition}/records", HandlerFunc(server.scanRecords))
	handler.Handle("POST /partitions/{partition}/records", HandlerFunc(server.writeRecords))
	return handler
}

func (a api) checkLeader(*http.Request) ([]byte, error) {
	if a.node.Raft.State() != raft.Leader {
		return nil, raft.ErrNotLeader
	}
	return nil, nil
}

func (a api) writeRecords(request *http.Request) ([]byte, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, NewBadRequest(fmt.Errorf("read a body of at most %d bytes: %w", MaxWriteBytes, err))
	}
	write := Write{Partition: request.PathValue("partition")}
	if request.Method == http.MethodPut {
		write.Records = []Record{{Key: []byte(request.PathValue("key")), Value: body}}
	} else if write.Records, err = DecodeRecords(body); err != nil {
		return nil, NewBadRequest(err)
	}
	if err := write.checkLimits(); err != nil {
		return nil, NewBadRequest(err)
	}
	return nil, a.partitions.Write(request.Context(), write)
}

func (a api) readPartition(request *http.Request, read ReadFunc) error {
	if err := CheckPartitionName(request.PathValue("partition")); err != nil {
		return NewBadRequest(err)
	}
	return a.partitions.Read(request.Context(), request.PathValue("partition"), read)
}

func (a api) getValue(request *http.Request) ([]byte, error) {
	var record Record
	err := a.readPartition(request, func(transaction *badger.Txn, prefix []byte) (err error) {
		record, err = ReadRecord(transaction, prefix, []byte(request.PathValue("key")))
		return err
	})
	if err == nil && record.IsDeleted {
		return nil, StatusError{http.StatusNotFound, fmt.Errorf("the key %q has no value", record.Key)}
	}
	return record.Value, err
}

// scanRecords returns a page of the records from the parameter start on. The page after the last one is empty.
func (a api) scanRecords(request *http.Request) (page []byte, err error) {
	err = a.readPartition(request, func(transaction *badger.Txn, prefix []byte) (err error) {
		page, err = readPage(transaction, prefix, []byte(request.FormValue("start")))
		return err
	})
	return page, err
}
