// Usage: node reader.js URL... Prints each hit of the index "scans" as a line. Started by ../scroll_test.go.
import process from "node:process";
import { Client } from "@opensearch-project/opensearch";

// The selector keeps the client on the first live node, which the test kills.
const client = new Client({ nodes: process.argv.slice(2), nodeSelector: (connections) => connections[0] });
for await (const page of client.helpers.scrollSearch({ index: "scans", size: 100, body: { sort: ["_doc"] } })) {
  for (const hit of page.body.hits.hits) {
    process.stdout.write(`${JSON.stringify(hit)}\n`);
  }
}
await client.close();
