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
DELETION_INTERVAL_SECONDS = 20  # With the 30 s that a page can take, it is below the default of index.gc_deletes.
UNKNOWN_SEQ_NO = 2**62  # Every later restore fetches such a row again.
# An index's generation counts the moves of the alias before it. The column shard is generation * GENERATION_STRIDE + the shard's number.
GENERATION_STRIDE = 1_000_000
VERSION_STRIDE = 10**15  # Each generation adds it to the search version, so a later index wins even over another database's counter.
TOO_LARGE: JSONObject = {"status": 413, "error": {"type": "request_too_large"}}  # The body of a 413 may be empty, or a proxy's HTML.
SCHEMA = f"""
    BEGIN IMMEDIATE;
    CREATE TABLE IF NOT EXISTS indices (generation PRIMARY KEY, name, shard_count);
    INSERT OR IGNORE INTO indices VALUES (0, 'scans', NULL);
    CREATE TABLE IF NOT EXISTS documents (shard, routing, id, seq_no, customer, is_billed, PRIMARY KEY (shard, routing, id)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS cursors (first, last, cursor, PRIMARY KEY (first, last));
    CREATE TABLE IF NOT EXISTS search_version AS SELECT 0 AS version;
    CREATE TABLE IF NOT EXISTS stale_keys (shard, routing, id, PRIMARY KEY (shard, routing, id)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS unconfirmed_keys (shard, routing, id, PRIMARY KEY (shard, routing, id)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS search_outbox (shard, routing, id, version, source, rejection, PRIMARY KEY (shard, routing, id));
    CREATE TABLE IF NOT EXISTS keys_in_doubt (shard, routing, id, deletion_version, PRIMARY KEY (shard, routing, id)) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS unsent_changes ON search_outbox (shard) WHERE rejection IS NULL;
    CREATE INDEX IF NOT EXISTS later_documents_by_key ON documents (routing, id, shard) WHERE shard >= {GENERATION_STRIDE};
    CREATE INDEX IF NOT EXISTS search_outbox_by_key ON search_outbox (routing, id);
    CREATE INDEX IF NOT EXISTS keys_in_doubt_by_key ON keys_in_doubt (routing, id);
    CREATE VIEW IF NOT EXISTS rejected_documents AS SELECT routing, id, rejection FROM search_outbox WHERE rejection IS NOT NULL;
    DROP VIEW IF EXISTS invoices;
    CREATE VIEW invoices AS SELECT customer, count(*) AS scans
        FROM (SELECT customer, is_billed, max(shard) FROM documents GROUP BY routing, id) -- The latest index that has a key decides.
        WHERE is_billed GROUP BY 1;
    COMMIT"""


class Number(str):
    """JSON text, usually of a number. A float would round that, and Python refuses to parse a very long int."""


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
        self.retry_count = 0
        self.shard_count: int | None = None  # It is that of the last response's index.
        if url.username:
            credentials = urllib.parse.unquote_to_bytes(f"{url.username}:{url.password}")
            self.headers["Authorization"] = "Basic " + base64.b64encode(credentials).decode()

    def post_lines(self, path: str, lines: Iterable[object], list_errors: Callable[[JSONObject], Errors], parsed_statuses: tuple[int, ...]) -> JSONObject:
        """Repeats the request while it has only temporary errors, and exits after any other.

        list_errors finds those in a response with the status 200 or one of parsed_statuses. Any other status is an error.
        """
        request_body = "".join(encode_json(line) + "\n" for line in lines).encode()
        while True:
            errors: Errors
            try:
                self.connection.request("POST", path, request_body, self.headers)
                response = self.connection.getresponse()
                body = response.read()
                errors = [(response.status, body)]
                self.shard_count = int(response.getheader("X-Syncset-Shard-Count", 0)) or None
                if response.status in (200, *parsed_statuses):
                    result: JSONObject = TOO_LARGE if response.status == 413 else json.loads(body, parse_int=Number, parse_float=Number)
                    errors = list_errors(result)
                    if not errors:
                        return result
            except (OSError, http.client.HTTPException) as error:
                self.connection.close()
                errors = [(503, error)]
            if permanent_errors := [item for item in errors if item[0] < 500 and item[0] not in (404, 408, 429)]:
                sys.exit(f"{path}: {permanent_errors[:10]}")
            print(f"retrying {path}: {errors[0][1]}", file=sys.stderr)
            self.retry_count += 1
            time.sleep(1)


def get_rejection(wrapper: JSONObject) -> JSONObject | None:
    """Returns the error of a _bulk item if the search cluster does not accept its source. A missing pipeline concerns the whole index."""
    item = wrapper.get("index", {})
    is_rejected = int(item.get("status", 0)) in (400, 413) and not str(item["error"].get("reason")).startswith("pipeline with id [")
    return item["error"] if is_rejected else None


def list_bulk_errors(result: JSONObject) -> Errors:
    """Omits a rejection, and a 409, which means that the search cluster has this version or a later one."""
    items = (item for wrapper in result.get("items", []) if not get_rejection(wrapper) for item in wrapper.values())
    return [(int(item["status"]), item) for item in items if "error" in item and int(item["status"]) != 409]


def list_mget_errors(result: JSONObject) -> Errors:
    if "error" in result:
        return [(int(result["status"]), result["error"])]
    return [(503, document["error"]) for document in result["docs"] if "error" in document]


def build_search_id(key: Key) -> str:
    """Returns key as a JSON array, or the SHA-256 of that if it is too long for an id."""
    encoded = encode_json(key).encode()
    return encoded.decode() if len(encoded) <= MAX_SEARCH_ID_SIZE else hashlib.sha256(encoded).hexdigest()


def build_row(shard: int, key: Key, change: JSONObject) -> tuple[object, ...]:
    """Returns the row of the table documents. The customers 7 and "7" are the same, and a missing one is NULL."""
    source = change.get("_source", {})
    customer = source.get("customer")
    is_billed = "_source" in change and not key[1].startswith("state-") and source.get("voided") is not True
    return shard, *key, int(change["_seq_no"]), customer if isinstance(customer, str | None) else encode_json(customer), is_billed


def send_outbox_rows(search_client: Client, rows: list[tuple[Any, ...]], version_type: str = "external") -> list[JSONObject]:
    """Returns the items of the _bulk response. A row without a source is a deletion. Halves rows after a 413."""
    lines: list[object] = []
    for _, routing, document_id, version, source in rows:
        action = {"_id": build_search_id((routing, document_id)), "version_type": version_type, "version": version}
        lines += [{"index": action}, Number(source)] if source else [{"delete": action}]
    result = search_client.post_lines("/scans-search/_bulk", lines, list_bulk_errors, parsed_statuses=(413,))
    if result is not TOO_LARGE:
        return list(result["items"])
    if len(rows) > 1:
        return [item for half in (rows[: len(rows) // 2], rows[len(rows) // 2 :]) for item in send_outbox_rows(search_client, half, version_type)]
    if not rows[0][4]:
        sys.exit("/scans-search/_bulk: a single deletion has the status 413")
    return [{"index": result}]


class Consumer:
    """Keeps one row per key for a range of shards of one index. Applying a change twice has no further effect."""

    def __init__(self, database: sqlite3.Connection, client: Client, search_client: Client | None, generation: int, shard_numbers: range) -> None:
        self.database, self.client, self.search_client = database, client, search_client
        self.generation, self.shard_numbers, self.shard_offset = generation, shard_numbers, generation * GENERATION_STRIDE
        self.shards = range(self.shard_offset + shard_numbers.start, self.shard_offset + shard_numbers.stop)
        self.shard_bounds = (self.shards[0], self.shards[-1])
        self.index_name = "scans"
        self.is_former_index = False  # It is set once the alias has left the index, and index_name is the index's own.
        self.next_deletion_time = 0.0
        self.cursor = self.load_cursor()
        self.commit_changes(is_repetition=True)  # A killed process may have left its outbox.

    def apply_changes(self, changes: Iterable[JSONObject]) -> None:
        """Leaves the transaction open, so that the rows and the outbox commit with their cursor."""
        latest = {(self.shard_offset + int(change["_shard"]), (change.get("_routing") or change["_id"], change["_id"])): change for change in changes}
        rows = [build_row(shard, key, change) for (shard, key), change in latest.items()]
        self.database.executemany("REPLACE INTO documents VALUES (?, ?, ?, ?, ?, ?)", rows)
        self.database.executemany("DELETE FROM unconfirmed_keys WHERE (shard, routing, id) = (?, ?, ?)", [row[:3] for row in rows])
        if latest and self.search_client is not None:
            self.fill_outbox(latest)

    def fill_outbox(self, changes: dict[tuple[int, Key], JSONObject]) -> None:
        """The latest index that has a key decides about its copy, in whatever order the processes read the indices.

        A former index's unanswered request can still arrive, so its key is in doubt in this index too.
        """
        [(version,)] = self.database.execute("UPDATE search_version SET version = version + 1 RETURNING version + ?", (self.generation * VERSION_STRIDE,))
        later_query = f"SELECT 1 FROM documents WHERE (routing, id) = (?, ?) AND shard >= ? AND shard >= {GENERATION_STRIDE}"  # The constant selects the index.
        former_condition = "WHERE (routing, id) = (?, ?) AND shard < ?"
        for (shard, key), change in changes.items():
            if self.database.execute(later_query, (*key, self.shard_offset + GENERATION_STRIDE)).fetchall():
                continue
            if self.generation > 0:
                for table in ("keys_in_doubt", "search_outbox"):
                    statement = f"INSERT OR IGNORE INTO keys_in_doubt SELECT ?, routing, id, NULL FROM {table} {former_condition}"
                    self.database.execute(statement, (shard, *key, self.shard_offset))
                    self.database.execute(f"DELETE FROM {table} {former_condition}", (*key, self.shard_offset))
            source = encode_json(change["_source"]) if "_source" in change else None
            self.database.execute("REPLACE INTO search_outbox VALUES (?, ?, ?, ?, ?, NULL)", (shard, *key, version, source))

    def commit_changes(self, is_repetition: bool = False) -> None:
        """Commits the transaction, and then sends the outbox to the search cluster. is_repetition means that it may have been sent before."""
        self.database.commit()
        query = "SELECT shard, routing, id, version, source FROM search_outbox WHERE shard BETWEEN ? AND ? AND rejection IS NULL"
        if self.search_client is None or not (rows := self.database.execute(query, self.shard_bounds).fetchall()):
            return
        previous_retry_count = self.search_client.retry_count
        items = send_outbox_rows(self.search_client, rows)
        rejections = [(row, error) for row, item in zip(rows, items, strict=False) if (error := get_rejection(item))]
        if rejections:  # The deletion removes an earlier version. It fails too if the 400 concerns the whole index.
            print(f"the search cluster rejected {len(rejections)} documents, first {rejections[0][0][1:3]}: {rejections[0][1]}", file=sys.stderr)
            send_outbox_rows(self.search_client, [(*row[:4], None) for row, _ in rejections])
        with self.database:
            if is_repetition or self.search_client.retry_count > previous_retry_count:
                self.database.executemany("REPLACE INTO keys_in_doubt VALUES (?, ?, ?, NULL)", [row[:3] for row in rows if row[4]])
            deletion_versions = {row[:3]: None if row[4] else row[3] for row in rows} | {row[:3]: row[3] for row, _ in rejections}
            statement = "UPDATE keys_in_doubt SET deletion_version = ? WHERE (shard, routing, id) = (?, ?, ?)"
            self.database.executemany(statement, [(version, *key) for key, version in deletion_versions.items()])
            condition = "WHERE (shard, routing, id, version) = (?, ?, ?, ?) AND rejection IS NULL"
            for row, error in rejections:
                self.database.execute(f"UPDATE search_outbox SET source = NULL, rejection = ? {condition}", (error["type"], *row[:4]))
            self.database.executemany(f"DELETE FROM search_outbox {condition}", [row[:4] for row in rows])

    def repeat_deletions(self) -> None:
        """Deletes the copies again that an unanswered request, which can arrive at any time, would bring back.

        That renews the version which the search cluster remembers for a deletion, and removes a copy that has returned meanwhile.
        """
        if self.search_client is None or time.monotonic() < self.next_deletion_time:
            return
        query = "SELECT shard, routing, id, deletion_version, NULL FROM keys_in_doubt WHERE shard BETWEEN ? AND ? AND deletion_version IS NOT NULL"
        if rows := self.database.execute(query, self.shard_bounds).fetchall():
            send_outbox_rows(self.search_client, rows, "external_gte")
        self.next_deletion_time = time.monotonic() + DELETION_INTERVAL_SECONDS

    def mark_stale_keys(self, seq_nos_by_shard: dict[int, int]) -> None:
        """Records the unconfirmed keys and those with a higher seq_no, so that they are fetched again even if this process is killed."""
        for parameters in seq_nos_by_shard.items():
            with self.database:
                self.database.execute("REPLACE INTO stale_keys SELECT shard, routing, id FROM documents WHERE shard = ? AND seq_no > ?", parameters)
                self.database.execute("REPLACE INTO stale_keys SELECT * FROM unconfirmed_keys WHERE shard = ?", parameters[:1])

    def refetch_documents(self) -> None:
        """Replaces the rows of the stale keys by the current documents. The keys stay stale until the next commit.

        They are then unconfirmed until a page has caught_up, because _mget may have read a restore that the feed has not reported.
        """
        query = "SELECT routing, id FROM stale_keys WHERE shard = ? AND (routing, id) > (?, ?) ORDER BY 1, 2 LIMIT 500"
        for (shard,) in self.database.execute("SELECT DISTINCT shard FROM stale_keys WHERE shard BETWEEN ? AND ?", self.shard_bounds).fetchall():
            keys: list[Key] = [("", "")]
            while keys := self.database.execute(query, (shard, *keys[-1])).fetchall():
                self.refetch_keys(shard, keys)
        self.database.execute("REPLACE INTO unconfirmed_keys SELECT * FROM stale_keys WHERE shard BETWEEN ? AND ?", self.shard_bounds)
        self.database.execute("DELETE FROM stale_keys WHERE shard BETWEEN ? AND ?", self.shard_bounds)

    def refetch_keys(self, shard: int, keys: list[Key]) -> None:
        """Halves keys after an error, because their documents may exceed the size limit of one response."""
        request = {"docs": [{"routing": routing, "_id": document_id} for routing, document_id in keys]}
        path = f"/{urllib.parse.quote(self.index_name)}/_mget"
        result = self.client.post_lines(path, [request], list_mget_errors if len(keys) == 1 else lambda _: [], parsed_statuses=(413,))
        if list_mget_errors(result):
            self.refetch_keys(shard, keys[: len(keys) // 2])
            self.refetch_keys(shard, keys[len(keys) // 2 :])
            return
        pairs = zip(keys, result["docs"], strict=True)
        self.apply_changes({"_shard": shard - self.shard_offset, "_routing": key[0], "_seq_no": UNKNOWN_SEQ_NO, **document} for key, document in pairs)
        self.commit_changes()

    def load_cursor(self) -> str | None:
        """Returns the cursor that was saved last for any of the shards. Earlier ones precede the rows."""
        query = "SELECT first, last, cursor FROM cursors WHERE last >= ? AND first <= ? ORDER BY rowid DESC LIMIT 1"
        for first, last, cursor in self.database.execute(query, self.shard_bounds).fetchall():
            if first > self.shards[0] or last < self.shards[-1]:
                sys.exit(f"SHARDS overlaps the range {first}-{last} of this database. A range can be split, but not merged or extended.")
            return str(cursor)
        return None

    def save_cursor(self, cursor: str) -> None:
        self.cursor = cursor
        self.database.execute("REPLACE INTO cursors VALUES (?, ?, ?)", (*self.shard_bounds, cursor))
        self.commit_changes()

    def list_feed_errors(self, result: JSONObject) -> Errors:
        """Omits the errors that read_pages handles."""
        if "error" not in result or "cause" in result or "cursor_index" in result["error"] or self.is_former_index and int(result["status"]) == 404:
            return []
        return [(int(result["status"]), result["error"])]

    def read_pages(self, is_repair: bool) -> str | None:
        """Reads until a page has caught_up, or a former index no longer exists. If the alias has moved, it returns the name of the cursor's index.

        A repair catches up before it refetches the documents, because further tombstones are purged meanwhile.
        If it is killed, the next process finds its stale keys and finishes it.
        """
        shard_range = f"{self.shard_numbers[0]}-{self.shard_numbers[-1]}"
        path = f"/_syncset/changes/{urllib.parse.quote(self.index_name)}?shard={shard_range}&wait={0 if is_repair or self.is_former_index else 30}s"
        while True:
            self.repeat_deletions()
            page = self.client.post_lines(path, [{"cursor": self.cursor}], self.list_feed_errors, parsed_statuses=(400, 404, 410))
            match cause := page.get("cause"):
                case None if "error" not in page:
                    self.record_shard_count()
                    self.apply_changes(page["changes"])
                case None | "recreated" if self.is_former_index:
                    return None
                case None:
                    self.mark_stale_keys(dict.fromkeys(self.shards, UNKNOWN_SEQ_NO))  # An unconfirmed _mget may have read the next index.
                    return str(page["error"]["cursor_index"])
                case "restored":
                    self.mark_stale_keys({self.shard_offset + int(number): int(seq_no) for number, seq_no in page["last_surviving_seq_no"].items()})
                    self.refetch_documents()
                case "purged" | "expired" if not is_repair:
                    sys.exit(f"{cause}: changes of shards {shard_range} were missed. To repair, run this command once with REPAIR=1.")
                case "purged":
                    self.mark_stale_keys(dict.fromkeys(self.shards, -1))
                case "expired":
                    pass
                case _:
                    sys.exit(page["error"]["reason"])
            self.save_cursor(page.get("cursor") or page["resume_cursor"])
            if page.get("caught_up"):
                self.database.execute("DELETE FROM unconfirmed_keys WHERE shard BETWEEN ? AND ?", self.shard_bounds)
                self.database.commit()
                self.refetch_documents()
                self.database.commit()
                return None

    def record_shard_count(self) -> None:
        """Leaves the transaction open."""
        query = "UPDATE indices SET shard_count = coalesce(shard_count, ?) WHERE generation = ? RETURNING shard_count"
        [(shard_count,)] = self.database.execute(query, (self.client.shard_count, self.generation))
        if shard_count != self.client.shard_count:
            sys.exit(f"{self.index_name} has {self.client.shard_count} shards, expected {shard_count}. The alias has moved twice before this process read it.")


def follow_indices(database: sqlite3.Connection, client: Client, search_client: Client | None, shard_numbers: range, is_repair: bool) -> None:
    """Follows the index scans, or every index that the alias scans has named. Runs forever, unless is_repair is set.

    It goes on reading a former index, because a write that was in flight during the move can still reach that.
    """
    consumers: list[Consumer] = []
    while True:
        indices = database.execute("SELECT name, shard_count FROM indices ORDER BY generation").fetchall()
        for generation, (name, shard_count) in enumerate(indices):
            if generation == len(consumers):
                # An earlier release's database gets its count only with a page, after indices was read. A deleted index's count stays unknown.
                query = "SELECT 1 FROM indices WHERE generation = ? AND shard_count IS NOT ?"
                if database.execute(query, (generation - 1, shard_count)).fetchall():
                    if shard_numbers[0] > 0:  # The ranges do not fit the new index, so the first one's process reads all of it.
                        time.sleep(0 if is_repair else 1)
                        break
                    shard_numbers = range(shard_count)
                consumers.append(Consumer(database, client, search_client, generation, shard_numbers))
            consumer = consumers[generation]
            consumer.index_name, consumer.is_former_index = name, generation < len(indices) - 1
            if former_name := consumer.read_pages(is_repair):
                client.post_lines("/_syncset/changes/scans?shard=0&start=now", [{}], lambda _: [], parsed_statuses=())
                with database:
                    database.execute("UPDATE indices SET name = ? WHERE generation = ?", (former_name, generation))
                    database.execute("INSERT OR IGNORE INTO indices VALUES (?, 'scans', ?)", (generation + 1, client.shard_count))
                break
        if is_repair and not former_name:
            return


def run_consumer() -> None:
    bounds = os.environ.get("SHARDS", "").split("-")
    shards = range(int(bounds[0]), int(bounds[-1]) + 1) if len(bounds) <= 2 and all(map(str.isdecimal, bounds)) else None
    if len(sys.argv) != 2 or not shards or "URL" not in os.environ:
        sys.exit(__doc__)
    database = sqlite3.connect(sys.argv[1], timeout=600)
    database.executescript(SCHEMA)
    search_client = Client(os.environ["SEARCH_URL"]) if os.environ.get("SEARCH_URL") else None
    follow_indices(database, Client(os.environ["URL"]), search_client, shards, os.environ.get("REPAIR") == "1")


if __name__ == "__main__":
    run_consumer()
