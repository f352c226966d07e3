"""Small edits of long documents, which members log as patches and store as deltas, while they move.

Each document has one writer, which keeps its expected content. The module is also the checker, in
the form of transaction_checker.py.
"""

import functools
import hashlib

import bson
from pymongo import ReadPreference
from recording import DATABASE, Workload, retry_operation, select_records

COLLECTION = "manifests"
NAMESPACE = f"{DATABASE}.{COLLECTION}"
WRITER_COUNT, DOCUMENTS_PER_WRITER = 2, 150
MIN_ITEM_COUNT, MAX_ITEM_COUNT, ITEM_BYTES = 50, 400, 150


def compute_digest(document):
    return document and hashlib.sha256(bson.encode(document)).hexdigest()[:16]


class EditWorkload(Workload):
    def __init__(self, addresses, seed):
        super().__init__(addresses, seed)
        self.documents = {}

    def list_steps(self):
        return [
            *[
                (functools.partial(self.edit_document, index), 0.01)
                for index in range(WRITER_COUNT)
            ],
            (lambda: self.move_range(NAMESPACE), 2),
        ]

    def make_item(self):
        return self.random.randbytes(self.random.randint(1, ITEM_BYTES)).hex()

    def make_document(self, key, version):
        item_count = self.random.randint(MIN_ITEM_COUNT, MAX_ITEM_COUNT)
        items = [self.make_item() for _ in range(item_count)]
        return {"_id": key, "version": version, "label": "", "items": items}

    def plan_edit(self, document):
        """Applies a random edit to `document`, and returns the update that does the same."""
        item, items, choice = self.make_item(), document["items"], self.random.random()
        if choice < 0.5:
            items.append(item)
            return {"$push": {"items": item}}
        if choice < 0.75:
            index = self.random.randrange(len(items))
            items[index] = item
            return {"$set": {f"items.{index}": item}}
        if choice < 0.85:
            document["label"] = item
            return {"$set": {"label": item}}
        if choice < 0.95:
            items.pop()
            return {"$pop": {"items": 1}}
        document["items"] = self.make_document(0, 0)["items"]
        return {"$set": {"items": document["items"]}}

    def edit_document(self, writer_index):
        """Every write is idempotent, so it is repeated until it is acknowledged."""
        key = writer_index * DOCUMENTS_PER_WRITER + self.random.randrange(DOCUMENTS_PER_WRITER)
        if document := self.documents.get(key):
            target = {"_id": key, "version": document["version"]}
            update = {**self.plan_edit(document), "$inc": {"version": 1}}
            document["version"] += 1
        else:
            target, document = {"_id": key}, self.make_document(key, 0)
            # An update creates its fields in lexicographic order.
            document = self.documents[key] = dict(sorted(document.items()))
            update = {"$setOnInsert": document}
        is_new = document["version"] == 0
        retry_operation(
            lambda: self.pick_database()[COLLECTION].update_one(target, update, upsert=is_new)
        )
        stored = retry_operation(lambda: self.pick_database()[COLLECTION].find_one({"_id": key}))
        self.record_comparison(key, stored)

    def record_comparison(self, key, stored):
        digests = {
            "stored": compute_digest(stored),
            "expected": compute_digest(self.documents[key]),
        }
        self.records.append({"type": "comparison", "key": key, **digests})

    def record_final_state(self):
        collection = self.client[DATABASE][COLLECTION]
        with self.client.start_session() as session:
            for preference in (ReadPreference.PRIMARY, ReadPreference.SECONDARY):
                find = collection.with_options(read_preference=preference).find
                documents = retry_operation(lambda find=find: list(find(session=session)))
                stored = {document["_id"]: document for document in documents}
                for key in self.documents:
                    self.record_comparison(key, stored.get(key))


def create_manifests(client):
    client.admin.command("shardCollection", NAMESPACE, key={"_id": "hashed"})


def check_contents(records):
    for comparison in select_records(records, "comparison"):
        if comparison["stored"] != comparison["expected"]:
            yield f"a read differs from the acknowledged edits: {comparison}"


def count_coverage(records):
    return {
        "compared long documents": len(select_records(records, "comparison")),
        "moves of long documents": len(select_records(records, "move")),
    }


def remove_document(records):
    select_records(records, "comparison")[-1]["stored"] = None


CHECKERS = {"long_documents": (check_contents, [remove_document])}
