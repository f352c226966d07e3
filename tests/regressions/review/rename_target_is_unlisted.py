"""While renameCollection replaces a collection (dropTarget), catalog commands say that no
collection has that name.

One client fills d.staging and renames it to d.live, 20 times. Every version of d.live has the index
email_1. No fault is injected.
Expected: d.live exists at every moment. Each successful listCollections names it, and listIndexes
never answers NamespaceNotFound (26), which drivers return as an empty list. Waiting and other
errors are allowed.
Got: in every rename, listCollections omits d.live and listIndexes answers 26.
`--control` renames d.staging to d.other.
"""

import threading

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

RENAME_COUNT = 20


def create_collection(collection):
    collection.insert_one({"_id": 1})
    collection.create_index("email")


def count_wrong_answers(database):
    checks = {
        "listCollections": lambda: "live" in database.list_collection_names(),
        "listIndexes": lambda: "email_1" in database.live.index_information(),
    }
    wrong_answer_counts = dict.fromkeys(checks, 0)
    is_stopped = threading.Event()

    def repeat_check(name):
        while not is_stopped.is_set():
            try:
                wrong_answer_counts[name] += not checks[name]()
            except PyMongoError:
                pass

    create_collection(database.live)
    threads = [threading.Thread(target=repeat_check, args=(name,)) for name in checks]
    for thread in threads:
        thread.start()
    try:
        for _ in range(RENAME_COUNT):
            create_collection(database.staging)
            database.staging.rename("other" if IS_CONTROL else "live", dropTarget=True)
    finally:
        is_stopped.set()
        for thread in threads:
            thread.join()
    return wrong_answer_counts


def case():
    with Cluster(1, 1) as cluster:
        wrong_answer_counts = count_wrong_answers(cluster.connect(0).d)
        if any(wrong_answer_counts.values()):
            return (
                f"answers that d.live does not exist, in {RENAME_COUNT} renames: "
                f"{wrong_answer_counts}"
            )


run_case(case)
