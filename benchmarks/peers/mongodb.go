package main

import (
	"context"
	"path/filepath"
	"strconv"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	mongooptions "go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"syncset/internal/tools/devcluster"
)

const (
	mongoDBPackage    = "mongodb=8.3.7"
	mongoDBPortOffset = 300
	replicaSetName    = "peers"
)

func startMongoDB(ctx context.Context, o *options, s *system) error {
	prefix, err := o.resolvePrefix(ctx, mongoDBPackage)
	if err != nil {
		return err
	}
	err = s.addMembers(func(index int, directory string) []string {
		return []string{filepath.Join(prefix, "bin", "mongod"), "--replSet", replicaSetName, "--dbpath", directory,
			"--bind_ip", "127.0.0.1", "--port", strconv.Itoa(o.port + mongoDBPortOffset + index), "--nounixsocket",
			"--wiredTigerCacheSizeGB", strconv.Itoa(o.peerMemoryGiB), "--oplogSize", "2048",
			// Work that the other systems do not do: compressing loopback traffic, diagnostics and request logs.
			"--networkMessageCompressors", "disabled", "--setParameter", "diagnosticDataCollectionEnabled=false", "--quiet", "--slowms", "10000"}
	}, o.port+mongoDBPortOffset)
	if err != nil {
		return err
	}
	return s.startMembers(ctx, func(ctx context.Context) error {
		addresses := listAddresses(o.port + mongoDBPortOffset)
		if err := initiateReplicaSet(ctx, addresses); err != nil {
			return err
		}
		// Retryable writes would add a second write, to the session table. The load retries by itself.
		mongoClient, err := mongo.Connect(mongooptions.Client().SetHosts(addresses).SetReplicaSet(replicaSetName).
			SetWriteConcern(&writeconcern.WriteConcern{W: memberCount, Journal: new(true)}).SetRetryWrites(false).
			SetMaxPoolSize(0).SetMaxConnecting(64).SetServerSelectionTimeout(time.Minute))
		if err != nil {
			return err
		}
		database := mongoClient.Database(indexName)
		s.driver = &mongoDriver{collection: database.Collection(indexName)}
		s.countDocuments = func(ctx context.Context) (int64, error) {
			return database.Collection(indexName).EstimatedDocumentCount(ctx)
		}
		s.flush = func(ctx context.Context) error {
			return mongoClient.Database("admin").RunCommand(ctx, bson.M{"fsync": 1}).Err()
		}
		// A clustered collection is one B-tree ordered by _id: a write updates no secondary index, and a
		// history is one range scan.
		return database.CreateCollection(ctx, indexName, mongooptions.CreateCollection().
			SetClusteredIndex(bson.D{{Key: "key", Value: bson.M{"_id": 1}}, {Key: "unique", Value: true}}))
	})
}

func initiateReplicaSet(ctx context.Context, addresses []string) error {
	var members bson.A
	for index, address := range addresses {
		if err := devcluster.WaitForListener(ctx, address); err != nil {
			return err
		}
		members = append(members, bson.M{"_id": index, "host": address})
	}
	first, err := mongo.Connect(mongooptions.Client().SetHosts(addresses[:1]).SetDirect(true))
	if err != nil {
		return err
	}
	defer func() { _ = first.Disconnect(ctx) }() // The connection is no longer needed.
	return first.Database("admin").RunCommand(ctx, bson.M{"replSetInitiate": bson.M{"_id": replicaSetName, "members": members}}).Err()
}
