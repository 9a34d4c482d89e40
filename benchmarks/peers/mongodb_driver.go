package main

import (
	"context"
	"errors"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	mongooptions "go.mongodb.org/mongo-driver/v2/mongo/options"

	"syncset/internal/tools/bench"
)

// mongoDocument keeps the JSON text opaque, as syncset and OpenSearch without mappings do.
type mongoDocument struct {
	ID      string `bson:"_id"`
	Version int64  `bson:"v,omitempty"`
	Source  string `bson:"s"`
}

// mongoDriver is a bench.Driver and its own Session, because the official client pools connections.
// That client sends every request directly to the primary, and reads use the default read concern,
// "local": both are cheaper than what syncset does.
type mongoDriver struct{ collection *mongo.Collection }

func (d *mongoDriver) GetEndpoints() []string { return []string{replicaSetName} }

func (d *mongoDriver) Connect(int, time.Time) (bench.Session, error) { return d, nil }

func (d *mongoDriver) Close() {}

func (d *mongoDriver) Probe(_ int, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	return d.collection.Database().Client().Ping(ctx, nil)
}

// IsLinearizable turns on all checks. They hold for a primary that is never deposed.
func (d *mongoDriver) IsLinearizable() bool { return true }

func (d *mongoDriver) Execute(request *bench.Request, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	switch request.Action {
	case bench.ActionCreate:
		return d.writeItems(ctx, request)
	case bench.ActionPutVersion:
		if err := d.writeItems(ctx, request); err != nil || request.IsBatch || request.Items[0].Outcome != bench.OutcomeConflict {
			return err
		}
		// A concurrent upsert of an older version also causes a duplicate key, but only once.
		return d.writeItems(ctx, request)
	case bench.ActionGet:
		return d.readItems(ctx, request)
	case bench.ActionHistory:
		return d.readHistory(ctx, request)
	}
	request.SetOutcomes(bench.OutcomeInvalid, unsupportedActionMessage)
	return nil
}

func (d *mongoDriver) writeItems(ctx context.Context, request *bench.Request) error {
	models := make([]mongo.WriteModel, len(request.Items))
	for index, item := range request.Items {
		document := mongoDocument{ID: string(item.ID), Version: int64(item.Version), Source: string(item.Source)}
		if request.Action == bench.ActionCreate {
			models[index] = mongo.NewInsertOneModel().SetDocument(document)
		} else { // With a newer version stored, the filter matches nothing and the upsert gets a duplicate key.
			models[index] = mongo.NewReplaceOneModel().SetReplacement(document).SetUpsert(true).
				SetFilter(bson.M{"_id": document.ID, "v": bson.M{"$lt": document.Version}})
		}
	}
	_, err := d.collection.BulkWrite(ctx, models, mongooptions.BulkWrite().SetOrdered(false))
	exception, isException := errors.AsType[mongo.BulkWriteException](err)
	if err != nil && (!isException || exception.WriteConcernError != nil) {
		return err
	}
	request.SetOutcomes(bench.OutcomeOK, "")
	for _, writeError := range exception.WriteErrors {
		item := &request.Items[writeError.Index]
		item.Outcome, item.ResultSource = bench.OutcomeUnknown, request.CopyText(writeError.Message)
		if mongo.IsDuplicateKeyError(writeError.WriteError) {
			item.Outcome = bench.OutcomeConflict
		}
	}
	return nil
}

// lookUpDocuments reads a batch with a join, which is one point lookup per id. On a clustered
// collection, $in would scan everything between the lowest and the highest id.
func (d *mongoDriver) lookUpDocuments(ctx context.Context, items []bench.Item) (documents []mongoDocument, err error) {
	ids := make([]bson.M, len(items))
	for index, item := range items {
		ids[index] = bson.M{"_id": string(item.ID)}
	}
	cursor, err := d.collection.Database().Aggregate(ctx, []bson.M{
		{"$documents": ids},
		{"$lookup": bson.M{"from": d.collection.Name(), "localField": "_id", "foreignField": "_id", "as": "matches"}},
		{"$unwind": "$matches"},
		{"$replaceWith": "$matches"},
	})
	if err != nil {
		return nil, err
	}
	err = cursor.All(ctx, &documents)
	return documents, err
}

func (d *mongoDriver) readItems(ctx context.Context, request *bench.Request) (err error) {
	var documents []mongoDocument
	if request.IsBatch {
		documents, err = d.lookUpDocuments(ctx, request.Items)
	} else { // FindOne by _id takes the server's fast path, which skips query planning.
		documents = make([]mongoDocument, 1)
		err = d.collection.FindOne(ctx, bson.M{"_id": string(request.Items[0].ID)}).Decode(&documents[0])
	}
	if err != nil && !errors.Is(err, mongo.ErrNoDocuments) {
		return err
	}
	byID := make(map[string]mongoDocument, len(documents))
	for _, document := range documents {
		byID[document.ID] = document
	}
	request.SetOutcomes(bench.OutcomeNotFound, "")
	for index := range request.Items {
		item := &request.Items[index]
		if document, isFound := byID[string(item.ID)]; isFound {
			item.Outcome, item.ResultVersion, item.ResultSource = bench.OutcomeOK, uint64(document.Version), request.CopyText(document.Source)
		}
	}
	return nil
}

func (d *mongoDriver) readHistory(ctx context.Context, request *bench.Request) error {
	prefix := string(request.Items[0].Routing)
	cursor, err := d.collection.Find(ctx, bson.M{"_id": bson.M{"$gte": prefix, "$lt": prefix + "~"}})
	if err != nil {
		return err
	}
	var documents []mongoDocument
	if err := cursor.All(ctx, &documents); err != nil {
		return err
	}
	for _, document := range documents {
		request.Hits = append(request.Hits, bench.Hit{ID: request.CopyText(document.ID), Source: request.CopyText(document.Source)})
	}
	request.SetOutcomes(bench.OutcomeOK, "")
	return nil
}
