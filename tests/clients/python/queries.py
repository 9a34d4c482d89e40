"""Usage: queries.py URL. Started by ../queries_test.go.

Prints the ids that the example of docs/queries.md finds. Then sends the search
or count on each line of stdin, and prints its response as a line.
"""

import json
import sys

from opensearchpy import OpenSearch

client = OpenSearch(sys.argv[1])
response = client.search(
    index="scans",
    body={"query": {"term": {"_routing": "P1001"}}, "sort": [{"time": "desc"}, "_id"]},
)
print(*(hit["_id"] for hit in response["hits"]["hits"]))
for line in sys.stdin:
    request = json.loads(line)
    send_request = client.count if request["method"] == "count" else client.search
    print(json.dumps(send_request(index=request["index"], body=request["body"])))
client.close()
