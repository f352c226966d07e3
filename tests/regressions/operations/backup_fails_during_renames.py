"""A backup of a healthy cluster fails while clients rename collections (K2).

Each client replaces its live collection with a staging one of the next generation, in a loop.
Expected: the backup succeeds, and holds each pair as it was before or after a rename. Its
roll-forward equals the cluster. --control omits the renames.
"""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from archive_support import Archiver, roll_forward
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case, run_waybill

CLIENT_COUNT = 24


def publish_until(database, index, is_stopped):
    for generation in itertools.count(1):
        database[f"staging{index}"].insert_one({"_id": generation})
        if IS_CONTROL or is_stopped.is_set():
            return
        database[f"staging{index}"].rename(f"live{index}", dropTarget=True)


def read_generations(database):
    return {name: database[name].distinct("_id") for name in database.list_collection_names()}


def restore_generations(deployment, database, backup):
    database.client.drop_database(database)
    run_waybill("restore", *deployment.target_arguments, "--input", backup)
    return read_generations(database)


def case():
    with Deployment(1, 1) as deployment, Archiver(deployment, BASE_PORT + 90) as archiver:
        database, is_stopped = deployment.connect().app, threading.Event()
        backup, rolled = f"{deployment.root}/backup", f"{deployment.root}/rolled"
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            indexes = range(CLIENT_COUNT)
            list(pool.map(lambda index: database[f"live{index}"].insert_one({"_id": 0}), indexes))
            archiver.wait_for_present()
            clients = [pool.submit(publish_until, database, index, is_stopped) for index in indexes]
            try:
                arguments = [*deployment.target_arguments, "--output", backup]
                result = run_waybill("backup", *arguments, check=False)
            finally:
                is_stopped.set()
        for client in clients:
            client.result()
        if result.returncode != 0:
            return result.stderr.splitlines()[-1]
        expected = read_generations(database)
        archiver.wait_for_present()
        assert roll_forward(backup, archiver.archive_directory, rolled).returncode == 0

        generations = restore_generations(deployment, database, backup)
        for index in indexes:
            live, staging = (generations.get(f"{name}{index}", []) for name in ("live", "staging"))
            if len(live) != 1 or staging not in ([], [live[0] + 1]):
                return f"the backup has live{index}={live} and staging{index}={staging}"
        generations = restore_generations(deployment, database, rolled)
        return generations != expected and f"rolled forward to {generations}, expected {expected}"


run_case(case)
