package main

import (
	"context"
	"maps"
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

// graph stores each predicate as one partition, and each edge as the key subject, 0x00, object. The
// edges of a subject are then one prefix scan. Names must not contain 0x00.
type graph struct {
	cluster *client.Client
	// namespace begins the name of each partition.
	namespace string
}

type edge struct{ subject, object string }

func (g graph) getPartition(predicate string) string { return g.namespace + predicate }

// addEdges writes edges atomically. Once the predicate has an atomic prefix, they must have one subject.
func (g graph) addEdges(ctx context.Context, predicate string, edges ...edge) error {
	var mutations []*bulkmoverpb.Mutation
	for _, added := range edges {
		mutations = append(mutations, &bulkmoverpb.Mutation{Key: []byte(added.subject + "\x00" + added.object)})
	}
	// The client sends the batch again after a cutover or a lost leader, and it applies once.
	return g.cluster.Batch(ctx, g.getPartition(predicate), mutations)
}

// traverse returns the sorted vertices that are reached from start by one edge of each predicate in turn.
func (g graph) traverse(ctx context.Context, start string, predicates ...string) ([]string, error) {
	frontier := []string{start}
	for _, predicate := range predicates {
		reached := map[string]bool{}
		for _, subject := range frontier {
			request := &bulkmoverpb.ScanRequest{Partition: g.getPartition(predicate), Prefix: []byte(subject + "\x00")}
			for record, err := range g.cluster.ScanAll(ctx, request) {
				if err != nil {
					return nil, err
				}
				reached[string(record.Key[len(request.Prefix):])] = true
			}
		}
		frontier = slices.Sorted(maps.Keys(reached))
	}
	return frontier, nil
}
