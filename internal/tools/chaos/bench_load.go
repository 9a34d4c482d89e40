package chaos

import (
	"context"
	"errors"
	"time"

	"syncset/internal/tools/bench"
)

// startBenchLoad adds the workload and checks of `syncset bench`. Its volume fills tables and log segments, and its
// histories read them back from the disk. Unless the cluster has converged, finish does not need it.
func (r *runner) startBenchLoad(ctx context.Context) (finish func(ctx context.Context, isConverged bool) error, err error) {
	const rateDivisor, connectionCount, parcelCount = 5, 32, 2000
	activeClient, clientError := r.cluster.GetClient(r.cluster.GetLoadTargets()...)
	workload, err := bench.GetWorkload("lifecycle")
	if err := errors.Join(clientError, err); err != nil {
		return nil, err
	}
	workload.ParcelCount, workload.Skew, workload.BulkSize, workload.IDShape = parcelCount, 0, 20, bench.IDShapes[r.options.Seed%uint64(len(bench.IDShapes))]
	workload.Mix[bench.OperationGroup], workload.Mix[bench.OperationBulk], workload.Mix[bench.OperationDelete] = 20, 5, 5
	driver, err := bench.NewHTTPDriver(ctx, activeClient, bench.IndexOptions{Name: "parcels", ShardCount: r.options.ShardCount, ReplicaCount: replicaCount})
	if err != nil {
		return nil, err
	}
	generator, err := bench.NewGenerator(ctx, driver, workload, r.options.Seed)
	if err != nil {
		return nil, err
	}
	run, err := generator.Start(context.WithoutCancel(ctx), bench.Load{
		Rate: float64(r.options.Rate) / rateDivisor, ConnectionCount: connectionCount, Duration: r.options.Duration + time.Hour,
		RetryPolicy: bench.RetryPolicy{RequestTimeout: time.Second, OperationTimeout: 3 * time.Second},
	})
	return func(ctx context.Context, isConverged bool) (err error) {
		result := run.Stop()
		if isConverged {
			err = generator.ReadBack(ctx, result)
			r.result.ParcelDocumentCount = result.ReadBackCount
		}
		return errors.Join(err, result.CheckCorrectness())
	}, err
}
