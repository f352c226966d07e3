"""List-append transactions, snapshot sessions and plain operations, with a change stream of them.

Every append pushes a unique event, so a read shows the order of all earlier ones. Each commit is
repeated through another router until that reports its outcome.
"""

import itertools
import time

from bson import Int64
from pymongo.errors import PyMongoError
from recording import (
    DATABASE,
    RETRY_TIMEOUT_S,
    Workload,
    connect_routers,
    describe_error,
    get_time_us,
    retry_operation,
)

from wire import Connection

COLLECTION = "lists"
NAMESPACE = f"{DATABASE}.{COLLECTION}"
# The active keys advance with the history, which keeps the lists short.
ACTIVE_KEY_COUNT, RECORDS_PER_KEY = 40, 40
NO_SUCH_TRANSACTION = 251


def create_lists(client):
    """Returns a cluster time before the first write."""
    return client.admin.command("shardCollection", NAMESPACE, key={"_id": "hashed"})[
        "operationTime"
    ]


def list_pushed_events(change):
    if change["operationType"] != "update":
        return change["fullDocument"]["events"][-1:]
    values = change["updateDescription"]["updatedFields"].values()
    return [value[-1] if isinstance(value, list) else value for value in values]


class TransactionWorkload(Workload):
    def __init__(self, addresses, seed, start_time):
        super().__init__(addresses, seed)
        self.events = itertools.count(1)
        self.started_count = 0
        self.stream_position = {"start_at_operation_time": start_time}
        self.streamed_events = set()

    def list_steps(self):
        return [
            *[(self.run_transaction, 0.005)] * 6,
            *[(self.run_plain_operation, 0.02)] * 2,
            (self.read_snapshot, 0.05),
            (self.read_stream, 0.01),
            (lambda: self.move_range(NAMESPACE), 0.7),
        ]

    def list_active_keys(self):
        first_key = self.started_count // RECORDS_PER_KEY
        return range(first_key, first_key + ACTIVE_KEY_COUNT)

    def start_record(self, kind):
        self.started_count += 1
        return {"type": "operation", "kind": kind, "start_us": get_time_us(), "steps": []}

    def finish_record(self, record, outcome):
        self.records.append({**record, "outcome": outcome, "end_us": get_time_us()})

    def read_list(self, database, steps, session=None):
        key = self.random.choice(self.list_active_keys())
        document = database[COLLECTION].find_one({"_id": key}, session=session)
        steps.append({"key": key, "read": document["events"] if document else []})

    def scan_lists(self, database, steps, session):
        keys = self.list_active_keys()
        key_filter = {"_id": {"$gte": keys.start, "$lt": keys.stop}}
        documents = list(database[COLLECTION].find(key_filter, session=session, batch_size=15))
        steps += [{"key": document["_id"], "read": document["events"]} for document in documents]
        absent_keys = set(keys) - {document["_id"] for document in documents}
        steps += [{"key": key, "read": []} for key in absent_keys]

    def append_event(self, database, steps, session=None):
        key, event = self.random.choice(self.list_active_keys()), next(self.events)
        steps.append({"key": key, "append": event})
        database[COLLECTION].update_one(
            {"_id": key}, {"$push": {"events": event}}, upsert=True, session=session
        )

    def run_plain_operation(self):
        record = self.start_record("plain")
        run_step = self.random.choice([self.read_list, self.append_event])
        try:
            run_step(self.pick_database(), record["steps"])
            self.finish_record(record, "completed")
        except PyMongoError:
            self.finish_record(record, "unknown")

    def read_snapshot(self):
        record, database = self.start_record("snapshot"), self.pick_database()
        try:
            with database.client.start_session(snapshot=True) as session:
                self.read_list(database, record["steps"], session)
                self.scan_lists(database, record["steps"], session)
                self.read_list(database, record["steps"], session)
            self.finish_record(record, "completed")
        except PyMongoError:
            self.finish_record(record, "refused")

    def run_transaction(self):
        record, database = self.start_record("transaction"), self.pick_database()
        with database.client.start_session() as session:
            session.start_transaction()
            try:
                for _ in range(self.random.randint(0, 3)):
                    run_step = self.random.choice([self.read_list, self.append_event])
                    run_step(database, record["steps"], session)
                if self.random.random() < 0.1:
                    self.scan_lists(database, record["steps"], session)
                self.append_event(database, record["steps"], session)
            except PyMongoError as error:
                self.finish_record({**record, "error": describe_error(error)}, "refused")
                return
            # The driver has no public way to commit through a given router.
            statement_address = session._pinned_address
            command = {
                "commitTransaction": 1,
                "lsid": session.session_id,
                "txnNumber": Int64(session._transaction_id),
                "autocommit": False,
                "recoveryToken": session._transaction.recovery_token,
            }
            try:
                session.commit_transaction()
                outcome = "completed"
            except PyMongoError as error:
                record["error"] = describe_error(error)
                is_aborted = error.has_error_label("TransientTransactionError")
                outcome = "refused" if is_aborted else "unknown"
            end_us = get_time_us()
            record["driver_outcome"] = outcome
            record["repeated_outcome"] = self.repeat_commit(command, statement_address)
        if outcome == "unknown":
            outcome, end_us = record["repeated_outcome"], get_time_us()
        self.records.append({**record, "outcome": outcome, "end_us": end_us})

    def repeat_commit(self, command, excluded_address):
        addresses = [address for address in self.addresses if address != excluded_address]
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        while time.monotonic() < deadline:
            connection = Connection(self.random.choice(addresses), timeout_s=2)
            reply = connection.run_command("admin", command)
            connection.close()
            if reply["ok"]:
                return "completed"
            if reply.get("code") == NO_SUCH_TRANSACTION:
                return "refused"
            time.sleep(0.05)
        return "unknown"

    def read_stream(self):
        """Resumes the stream through a random router, and reads it for about a second."""
        deadline = time.monotonic() + 1
        try:
            with self.pick_database()[COLLECTION].watch(
                max_await_time_ms=200, **self.stream_position
            ) as stream:
                while time.monotonic() < deadline:
                    if change := stream.try_next():
                        self.record_change(change)
                    if stream.resume_token:
                        self.stream_position = {"resume_after": stream.resume_token}
        except PyMongoError as error:
            self.records.append({"type": "stream_error", **describe_error(error)})

    def record_change(self, change):
        events, cluster_time = list_pushed_events(change), change["clusterTime"]
        self.streamed_events.update(events)
        self.records.append(
            {
                "type": "change",
                "key": change["documentKey"]["_id"],
                "event": max(events),
                "time": [cluster_time.time, cluster_time.inc],
                "has_session": "lsid" in change and "txnNumber" in change,
            }
        )

    def record_final_state(self):
        lists = connect_routers(self.addresses, socketTimeoutMS=60_000)[DATABASE][COLLECTION]
        record = self.start_record("final")
        documents = retry_operation(lambda: list(lists.find()))
        record["steps"] = [{"key": one["_id"], "read": one["events"]} for one in documents]
        self.finish_record(record, "completed")
        last_events = {document["events"][-1] for document in documents}
        deadline = time.monotonic() + 30
        while not last_events <= self.streamed_events and time.monotonic() < deadline:
            self.read_stream()
