"""Writers that compete for the values of a unique global index, and readers of two global indexes.

Each document has one writer, whose writes require its last version. So the history has every state
of every document, with the interval in which it began.
"""

import functools
import itertools

from pymongo import ReturnDocument
from pymongo.errors import DuplicateKeyError, PyMongoError
from recording import DATABASE, Workload, get_time_us, retry_operation

COLLECTION = "parcels"
NAMESPACE = f"{DATABASE}.{COLLECTION}"
WRITER_COUNT, DOCUMENTS_PER_WRITER, REFERENCE_COUNT, CUSTOMER_COUNT = 4, 3, 16, 4
INDEXES = [
    {"key": {"reference": 1}, "name": "reference", "global": True, "unique": True},
    {"key": {"customer": 1, "version": -1}, "name": "customer", "global": True},
]


def create_parcels(client):
    client.admin.command("shardCollection", NAMESPACE, key={"_id": "hashed"})
    client[DATABASE].command("createIndexes", COLLECTION, indexes=INDEXES)


def verify_indexes(database, collection):
    """Returns a record of type `verification` per index."""
    records = []
    for index in INDEXES:
        reply = retry_operation(
            functools.partial(
                database.command, "verifyGlobalIndex", collection, index=index["name"]
            )
        )
        fields = ("valid", "complete", "missingCount", "duplicateCount", "entryCollection")
        records.append({"type": "verification", **{name: reply[name] for name in fields}})
    return records


class IndexWorkload(Workload):
    def __init__(self, addresses, seed):
        super().__init__(addresses, seed)
        self.ids = itertools.count(1)
        # An insert with an unknown outcome could still apply after the delete.
        self.undeletable_ids = set()
        verifications = verify_indexes(self.client[DATABASE], COLLECTION)
        self.namespaces = [NAMESPACE, *[record["entryCollection"] for record in verifications]]

    def list_steps(self):
        return [
            *[(functools.partial(self.write_document, []), 0.01) for _ in range(WRITER_COUNT)],
            *[(self.look_up_documents, 0.01)] * 3,
            (lambda: self.move_range(self.random.choice(self.namespaces)), 0.4),
        ]

    def pick_parcels(self):
        return self.pick_database()[COLLECTION]

    def record_state(self, document, start_us):
        self.records.append(
            {"type": "state", "document": document, "start_us": start_us, "end_us": get_time_us()}
        )
        return document

    def write_document(self, documents):
        """`documents` holds the current state of this writer's documents."""
        choice = self.random.random()
        self.random.shuffle(documents)
        if len(documents) < DOCUMENTS_PER_WRITER:
            documents.append(self.insert_document())
        elif choice < 0.05 and documents[-1]["_id"] not in self.undeletable_ids:
            self.delete_document(documents.pop())
        elif choice < 0.25:
            documents[:2] = self.swap_references(*documents[:2])
        else:
            documents[0] = self.change_document(documents[0], is_by_reference=choice < 0.5)

    def insert_document(self):
        """No other document ever has the first reference."""
        key, start_us = next(self.ids), get_time_us()
        document = {"_id": key, "reference": -key, "customer": key % CUSTOMER_COUNT, "version": 0}

        def insert_once():
            try:
                self.pick_parcels().insert_one(document)
            except DuplicateKeyError:
                pass
            except PyMongoError:
                self.undeletable_ids.add(key)
                raise

        retry_operation(insert_once)
        return self.record_state(document, start_us)

    def delete_document(self, document):
        start_us, key = get_time_us(), document["_id"]
        retry_operation(lambda: self.pick_parcels().delete_one({"_id": key}))
        self.record_state({"_id": key, "version": document["version"] + 1}, start_us)

    def settle_document(self, document, start_us):
        """Raises the version unless a write has, so no delayed write can apply afterwards."""
        key = {"_id": document["_id"]}
        version_filter = {**key, "version": document["version"]}
        retry_operation(
            lambda: self.pick_parcels().update_one(version_filter, {"$inc": {"version": 1}})
        )
        current = retry_operation(lambda: self.pick_parcels().find_one(key))
        return self.record_state(current, start_us)

    def change_document(self, document, is_by_reference):
        reference = self.random.randrange(REFERENCE_COUNT)
        values = {"reference": reference, "customer": self.random.randrange(CUSTOMER_COUNT)}
        # A condition that selects no shard keeps the write to this document.
        is_own = {"$expr": {"$eq": [{"$abs": "$_id"}, document["_id"]]}}
        by_reference = {"reference": document["reference"], **is_own}
        target = by_reference if is_by_reference else {"_id": document["_id"]}
        start_us = get_time_us()
        try:
            current = self.pick_parcels().find_one_and_update(
                {**target, "version": document["version"]},
                {"$set": values, "$inc": {"version": 1}},
                return_document=ReturnDocument.AFTER,
            )
            if current:
                return self.record_state(current, start_us)
            self.records.append({"type": "missed_write", "document": document})
        except DuplicateKeyError:
            self.records.append(
                {
                    "type": "duplicate_key",
                    "id": document["_id"],
                    "reference": reference,
                    "start_us": start_us,
                    "end_us": get_time_us(),
                }
            )
        except PyMongoError:
            pass
        return self.settle_document(document, start_us)

    def swap_references(self, first, second):
        parcels, start_us = self.pick_parcels(), get_time_us()
        free_reference = f"free-{first['_id']}"
        updates = [
            (first, {"$set": {"reference": free_reference}}),
            (second, {"$set": {"reference": first["reference"]}, "$inc": {"version": 1}}),
            (first, {"$set": {"reference": second["reference"]}, "$inc": {"version": 1}}),
        ]
        try:
            with parcels.database.client.start_session() as session, session.start_transaction():
                for document, update in updates:
                    target = {"_id": document["_id"], "version": document["version"]}
                    parcels.update_one(target, update, session=session)
            self.records.append({"type": "swap"})
        except DuplicateKeyError as error:
            self.records.append({"type": "refused_swap", "message": str(error)})
        except PyMongoError:
            pass
        return [self.settle_document(document, start_us) for document in (first, second)]

    def look_up_documents(self):
        field, value_count = self.random.choice(
            [("reference", REFERENCE_COUNT), ("customer", CUSTOMER_COUNT)]
        )
        values = self.random.sample(range(value_count), self.random.choice([1, 1, 3]))
        is_snapshot = self.random.random() < 0.2
        parcels, start_us = self.pick_parcels(), get_time_us()
        try:
            with parcels.database.client.start_session(snapshot=is_snapshot) as session:
                documents = list(parcels.find({field: {"$in": values}}, session=session))
        except PyMongoError:
            return
        self.records.append(
            {
                "type": "lookup",
                "field": field,
                "values": values,
                "is_snapshot": is_snapshot,
                "documents": documents,
                "start_us": start_us,
                "end_us": get_time_us(),
            }
        )

    def record_final_state(self):
        self.records += verify_indexes(self.client[DATABASE], COLLECTION)
        for client in self.router_clients:
            parcels = client[DATABASE][COLLECTION]
            retry_operation(functools.partial(parcels.find_one, {"reference": 0}))
            plan = retry_operation(parcels.find({"reference": 0}).explain)
            self.records.append({"type": "plan", "is_global": "GLOBAL_IXSCAN" in str(plan)})
