"""Bills each scan once from syncset's change feed, and optionally copies the changes to a search cluster.

Usage: URL=http://localhost:9200 SHARDS=0-5 [SEARCH_URL=...] [REPAIR=1] python3 consumer.py DATABASE
See docs/change-feed.md.
"""

import base64
import hashlib
import http.client
import json
import os
import sqlite3
import sys
import time
import urllib.parse
from collections.abc import Callable, Iterable
from typing import Any

JSONObject = dict[str, Any]
Key = tuple[str, str]  # The routing value and the id.
Errors = list[tuple[int, object]]  # Each has an HTTP status and a description.

MAX_SEARCH_ID_SIZE = 512
UNKNOWN_SEQ_NO = 2**62  # Every later restore fetches such a row again.
SCHEMA = """
    CREATE TABLE IF NOT EXISTS documents (shard, routing, id, seq_no, customer, is_billed, PRIMARY KEY (shard, routing, id)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS cursors (first, last, cursor, PRIMARY KEY (first, last));
    CREATE TABLE IF NOT EXISTS search_version AS SELECT 0 AS version;
    CREATE VIEW IF NOT EXISTS invoices AS SELECT customer, count(*) AS scans FROM documents WHERE is_billed GROUP BY 1"""


class Number(str):
    """The text of a JSON number. A float would round it, and Python refuses to parse a very long int."""


def encode_json(value: object) -> str:
    """Returns value as one line of JSON, with each Number unchanged."""
    if isinstance(value, dict):
        return "{" + ",".join(f"{encode_json(name)}:{encode_json(member)}" for name, member in value.items()) + "}"
    if isinstance(value, list | tuple):
        return "[" + ",".join(map(encode_json, value)) + "]"
    return value if isinstance(value, Number) else json.dumps(value, ensure_ascii=False)


class Client:
    """Keeps one connection to the server of a URL, which may have credentials."""

    def __init__(self, url_text: str) -> None:
        url = urllib.parse.urlsplit(url_text)
        connection_type = http.client.HTTPSConnection if url.scheme == "https" else http.client.HTTPConnection
        self.connection = connection_type(url.netloc.rpartition("@")[2], timeout=90)
        self.headers = {"Content-Type": "application/json"}
        if url.username:
            credentials = urllib.parse.unquote_to_bytes(f"{url.username}:{url.password}")
            self.headers["Authorization"] = "Basic " + base64.b64encode(credentials).decode()

    def post_lines(self, path: str, lines: list[JSONObject], list_errors: Callable[[JSONObject], Errors], parsed_status: int = 200) -> JSONObject:
        """Repeats the request while it has only temporary errors, and exits after any other.

        list_errors finds those in a response with the status 200 or parsed_status. Any other status is an error.
        """
        request_body = "".join(encode_json(line) + "\n" for line in lines).encode()
        while True:
            errors: Errors
            try:
                self.connection.request("POST", path, request_body, self.headers)
                response = self.connection.getresponse()
                body = response.read()
                errors = [(response.status, body)]
                if response.status in (200, parsed_status):
                    result: JSONObject = json.loads(body, parse_int=Number, parse_float=Number)
                    errors = list_errors(result)
                    if not errors:
                        return result
            except (OSError, http.client.HTTPException) as error:
                self.connection.close()
                errors = [(503, error)]
            if permanent_errors := [item for item in errors if item[0] < 500 and item[0] not in (404, 429)]:
                sys.exit(f"{path}: {permanent_errors[:10]}")
            print(f"retrying {path}: {errors[0][1]}", file=sys.stderr)
            time.sleep(1)


def list_bulk_errors(result: JSONObject) -> Errors:
    """Omits a 409, which means that the search cluster has this version or a later one."""
    items = (item for wrapper in result["items"] for item in wrapper.values())
    return [(int(item["status"]), item) for item in items if "error" in item and int(item["status"]) != 409]


def list_mget_errors(result: JSONObject) -> Errors:
    if "error" in result:
        return [(int(result["status"]), result["error"])]
    return [(503, document["error"]) for document in result["docs"] if "error" in document]


def build_search_id(key: Key) -> str:
    """Returns key as a JSON array, or the SHA-256 of that if it is too long for an id."""
    encoded = encode_json(key).encode()
    return encoded.decode() if len(encoded) <= MAX_SEARCH_ID_SIZE else hashlib.sha256(encoded).hexdigest()


def build_row(key: Key, change: JSONObject) -> tuple[object, ...]:
    """Returns the row of the table documents. The customers 7 and "7" are the same, and a missing one is NULL."""
    source = change.get("_source", {})
    customer = source.get("customer")
    is_billed = "_source" in change and not key[1].startswith("state-") and source.get("voided") is not True
    return int(change["_shard"]), *key, int(change["_seq_no"]), customer if isinstance(customer, str | None) else encode_json(customer), is_billed


class Consumer:
    """Keeps one row per key for a range of shards. Applying a change twice has no further effect."""

    def __init__(self, database_path: str, shards: range, url: str, search_url: str | None) -> None:
        self.database = sqlite3.connect(database_path, timeout=600)
        self.database.executescript(SCHEMA)
        self.shards = shards
        self.client = Client(url)
        self.search_client = Client(search_url) if search_url else None

    def apply_changes(self, changes: Iterable[JSONObject]) -> None:
        """Leaves the transaction open if there is no search cluster, so that the rows commit with their cursor."""
        latest = {(change.get("_routing") or change["_id"], change["_id"]): change for change in changes}
        self.database.executemany(
            """INSERT INTO documents VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT DO UPDATE
               SET seq_no = max(seq_no, excluded.seq_no), customer = excluded.customer, is_billed = excluded.is_billed""",
            [build_row(key, change) for key, change in latest.items()],
        )
        if not latest or self.search_client is None:
            return
        [(version,)] = self.database.execute("UPDATE search_version SET version = version + 1 RETURNING version")
        self.database.commit()  # A key is recorded before it reaches the search cluster, so that a restore can undo it.
        lines: list[JSONObject] = []
        for key, change in latest.items():
            action = {"_id": build_search_id(key), "version_type": "external", "version": version}
            lines += [{"index": action}, change["_source"]] if "_source" in change else [{"delete": action}]
        self.search_client.post_lines("/scans-search/_bulk", lines, list_bulk_errors)

    def refetch_documents(self, shard: int, after_seq_no: int = -1) -> None:
        """Replaces the rows of shard that have a seq_no above after_seq_no by the current documents."""
        query = "SELECT routing, id FROM documents WHERE shard = ? AND seq_no > ? AND (routing, id) > (?, ?) ORDER BY 1, 2 LIMIT 500"
        keys: list[Key] = [("", "")]
        while keys := self.database.execute(query, (shard, after_seq_no, *keys[-1])).fetchall():
            self.refetch_keys(shard, keys)

    def refetch_keys(self, shard: int, keys: list[Key]) -> None:
        """Halves keys after an error, because their documents may exceed the size limit of one response."""
        request = {"docs": [{"routing": routing, "_id": document_id} for routing, document_id in keys]}
        result = self.client.post_lines("/scans/_mget", [request], list_mget_errors if len(keys) == 1 else lambda _: [], parsed_status=413)
        if list_mget_errors(result):
            self.refetch_keys(shard, keys[: len(keys) // 2])
            self.refetch_keys(shard, keys[len(keys) // 2 :])
            return
        pairs = zip(keys, result["docs"], strict=True)
        self.apply_changes({"_shard": shard, "_routing": key[0], "_seq_no": UNKNOWN_SEQ_NO, **document} for key, document in pairs)
        self.database.commit()

    def refetch_all_documents(self) -> None:
        for shard in self.shards:
            self.refetch_documents(shard)

    def load_cursor(self) -> str | None:
        """Returns the cursor of the smallest stored range that includes the shards."""
        query = "SELECT cursor FROM cursors WHERE first <= ? AND last >= ? ORDER BY last - first"
        row = self.database.execute(query, (self.shards[0], self.shards[-1])).fetchone()
        return row[0] if row else None

    def save_cursor(self, cursor: str | None) -> None:
        with self.database:
            self.database.execute("REPLACE INTO cursors VALUES (?, ?, ?)", (self.shards[0], self.shards[-1], cursor))

    def follow_feed(self, is_repair: bool) -> None:
        """Runs forever, unless is_repair is set.

        A repair catches up before it refetches the documents, because further tombstones are purged meanwhile.
        It saves its cursor last, so a killed repair is not mistaken for a finished one.
        """
        shard_range = f"{self.shards[0]}-{self.shards[-1]}"
        path = f"/_syncset/changes/scans?shard={shard_range}&wait={0 if is_repair else 30}s"
        cursor, has_missed_deletions = self.load_cursor(), False
        if cursor is None:  # A killed process may have applied a first page.
            self.refetch_all_documents()
        while True:
            page = self.client.post_lines(path, [{"cursor": cursor}], lambda _: [], parsed_status=410)
            match cause := page.get("cause"):
                case None:
                    self.apply_changes(page["changes"])
                case "restored":
                    for shard, seq_no in page["last_surviving_seq_no"].items():
                        self.refetch_documents(int(shard), int(seq_no))
                case "purged" | "expired" if is_repair:
                    has_missed_deletions |= cause == "purged"
                case "purged" | "expired":
                    sys.exit(f"{cause}: changes of shards {shard_range} were missed. To repair, run this command once with REPAIR=1.")
                case _:
                    sys.exit(page["error"]["reason"])
            cursor = page.get("cursor") or page["resume_cursor"]
            if not is_repair:
                self.save_cursor(cursor)
                continue
            self.database.commit()
            if page.get("caught_up"):
                break
        if has_missed_deletions:
            self.refetch_all_documents()
        self.save_cursor(cursor)


def run_consumer() -> None:
    bounds = os.environ.get("SHARDS", "").split("-")
    shards = range(int(bounds[0]), int(bounds[-1]) + 1) if len(bounds) <= 2 and all(map(str.isdecimal, bounds)) else None
    if len(sys.argv) != 2 or not shards or "://" not in os.environ.get("URL", ""):
        sys.exit(__doc__)
    Consumer(sys.argv[1], shards, os.environ["URL"], os.environ.get("SEARCH_URL")).follow_feed(os.environ.get("REPAIR") == "1")


if __name__ == "__main__":
    run_consumer()
