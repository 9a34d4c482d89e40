# A missing ingest pipeline made the consumer delete valid copies

**Found by** a model-run test of the clients, as a lead, and reproduced with OpenSearch 3.5.0. While `index.default_pipeline` named a missing pipeline, `examples/consumer.py` deleted the copy of each changed document, listed it in `rejected_documents`, and never sent it again.

**Cause.** The consumer assumed that a 400 for the whole index also fails the deletion that follows a rejection. A deletion runs no pipeline, so it succeeded.

**Fix.** An error whose reason starts with `pipeline with id [` is no rejection. The consumer exits and keeps its outbox, and the next run sends it. `index.final_pipeline` gives the same error.

**Not chosen.** Treating only some error types as rejections: OpenSearch uses `illegal_argument_exception` both for the missing pipeline and for a document with too many fields or a mixed array, so one such document would stop the consumer for good.

**Limit.** A mapping or a pipeline that refuses every document is still handled as a rejection of each one.

**Test.** `TestSearchConsumerStopsAtAMissingPipeline`, seen to fail without the fix.

**Cost.** The search copy stands still until the pipeline exists and the consumer is started again. The check depends on OpenSearch's wording.
