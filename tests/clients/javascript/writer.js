// Usage: node writer.js MODE URLS WORKER_COUNT. Started by ../silent_rack_test.go, which describes the modes.
// Writes until standard input ends, and prints its progress as JSON lines.
import assert from "node:assert/strict";
import { performance } from "node:perf_hooks";
import process from "node:process";
import { Client, errors } from "@opensearch-project/opensearch";

const mode = process.argv[2];
const nodes = process.argv[3].split(",");
const writeCounts = Array.from({ length: Number(process.argv[4]) }, () => 0);
const client = new Client(mode === "direct" ? { nodes, requestTimeout: 1000, maxRetries: 20 } : { nodes });
const progress = { roundCount: 0, writeCount: 0, longestWaitMs: 0 };
let isStopped = false;

/**
 * @param {string} id
 * @returns {Promise<void>}
 */
async function writeDocument(id) {
  const request = { index: "scans", id, body: {} };
  if (mode !== "direct") {
    assert.equal((await client.index(request)).body._version, 1);
    return;
  }
  try {
    await client.create(request);
  } catch (error) {
    if (!(error instanceof errors.ResponseError && error.statusCode === 409)) throw error;
  }
}

/**
 * @param {number} worker
 * @returns {Promise<void>}
 */
async function runWorker(worker) {
  while (!isStopped) {
    const startTime = performance.now();
    await writeDocument(`js-${mode}-${worker}-${writeCounts[worker]}`);
    progress.longestWaitMs = Math.max(progress.longestWaitMs, performance.now() - startTime);
    progress.writeCount++;
    writeCounts[worker]++;
    if (Math.min(...writeCounts) > progress.roundCount) {
      progress.roundCount++;
      process.stdout.write(`${JSON.stringify(progress)}\n`);
    }
  }
}

if (mode === "discovery") {
  await new Promise((resolve, reject) => {
    client.transport.sniff({ reason: "start" }, (error, hosts) => (error ? reject(error) : resolve(hosts)));
  });
  assert.deepEqual(client.connectionPool.connections.map((connection) => connection.url.origin), nodes);
}
process.stdin.resume().on("end", () => {
  isStopped = true;
});
await Promise.all(writeCounts.map((_, worker) => runWorker(worker)));
process.stdout.write(`${JSON.stringify(progress)}\n`);
await client.close();
