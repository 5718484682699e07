package main

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	collectionName  = "records"
	pageRecordCount = 4096
)

type document struct {
	Key   []byte `bson:"_id"`
	Value []byte `bson:"v"`
}

// store implements workload.Store. A partition is a database with one collection.
type store struct{ client *mongo.Client }

func (s store) getCollection(partition string) *mongo.Collection {
	return s.client.Database(partition).Collection(collectionName)
}

func (s store) Get(ctx context.Context, partition string, key []byte) ([]byte, bool, error) {
	var found document
	err := s.getCollection(partition).FindOne(ctx, bson.M{"_id": key}).Decode(&found)
	if errors.Is(err, mongo.ErrNoDocuments) {
		return nil, false, nil
	}
	return found.Value, err == nil, err
}

func (s store) Put(ctx context.Context, partition string, key, value []byte) error {
	_, err := s.getCollection(partition).ReplaceOne(ctx, bson.M{"_id": key}, document{key, value},
		options.Replace().SetUpsert(true))
	return err
}

// Batch is not atomic, which the load does not need. It first tries an insert, which is faster than upserts.
func (s store) Batch(ctx context.Context, partition string, mutations []*bulkmoverpb.Mutation) error {
	var documents []document
	var writes []mongo.WriteModel
	for _, mutation := range mutations {
		filter, replacement := bson.M{"_id": mutation.Key}, document{mutation.Key, mutation.Value}
		if mutation.Delete {
			writes = append(writes, mongo.NewDeleteOneModel().SetFilter(filter))
		} else {
			documents = append(documents, replacement)
			writes = append(writes,
				mongo.NewReplaceOneModel().SetFilter(filter).SetReplacement(replacement).SetUpsert(true))
		}
	}
	if !slices.ContainsFunc(mutations, (*bulkmoverpb.Mutation).GetDelete) {
		if _, err := s.getCollection(partition).InsertMany(ctx, documents); !mongo.IsDuplicateKeyError(err) {
			return err
		}
	}
	_, err := s.getCollection(partition).BulkWrite(ctx, writes, options.BulkWrite().SetOrdered(false))
	return err
}

// Scan relies on keys of equal length, because MongoDB orders binary values by length first.
func (s store) Scan(ctx context.Context, request *bulkmoverpb.ScanRequest) (*bulkmoverpb.ScanResponse, error) {
	limit := int(cmp.Or(request.Limit, pageRecordCount))
	cursor, err := s.getCollection(request.Partition).Find(ctx,
		bson.M{"_id": bson.M{"$gte": request.StartKey, "$lt": request.EndKey}},
		options.Find().SetSort(bson.M{"_id": 1}).SetLimit(int64(limit+1)))
	if err != nil {
		return nil, err
	}
	var documents []document
	if err := cursor.All(ctx, &documents); err != nil {
		return nil, err
	}
	page := &bulkmoverpb.ScanResponse{}
	if len(documents) > limit {
		page.NextKey, documents = documents[limit].Key, documents[:limit]
	}
	for _, found := range documents {
		page.Records = append(page.Records, &bulkmoverpb.Record{Key: found.Key, Value: found.Value})
	}
	return page, nil
}
