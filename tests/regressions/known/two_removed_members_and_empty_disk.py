"""V2, R3, R16: shard0-1 and shard0-2 have been replaced and still run. shard0-0, whose `members`
setting names both, restarts with an empty disk while their successors are down for 4 s.

Expected: no removed member is elected, and all 101 documents exist. Each round varies which member
ran during its replacement.
Got: as expected.
--control leaves the removed members stopped.
"""

import itertools
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import call_or_none, restart_router


def run_round(is_first_running, is_second_running, is_second_behind):
    with Deployment(request_timeout_ms=1500) as deployment:
        collection = deployment.connect().test.parcels
        collection.insert_one({"_id": 0})
        kept, *removed = deployment.sets["shard0"]
        if not is_first_running:
            removed[0].stop()
        if is_second_behind:
            removed[1].stop()
        successors = [deployment.replace_member(removed[0], "shard0-3")]
        if not is_second_running:
            removed[1].stop()
        successors.append(deployment.replace_member(removed[1], "shard0-4"))
        collection.insert_many({"_id": key} for key in range(1, 101))
        for member in [kept, *successors, *removed]:
            member.stop()
        kept.remove_marker()
        kept.remove_data()
        log_sizes = [len(member.read_log()) for member in [kept, *removed]]
        for member in [kept] if IS_CONTROL else [kept, *removed]:
            member.start()
        time.sleep(4)
        counts = [call_or_none("without the successors", lambda: len(list(collection.find())))]
        for member, size in zip([kept, *removed], log_sizes, strict=False):
            if "election_won" in member.read_log()[size:]:
                return f"{member.name} was elected"
        for member in successors:
            member.start()
        deployment.wait_for_members("shard0", 20)
        counts.append(len(list(restart_router(deployment).test.parcels.find())))
        if counts not in ([None, 101], [101, 101]):
            return f"expected 101 documents, got {counts}"


def case():
    rounds = [*itertools.product((False, True), (False, True), (False,)), (True, False, True)]
    return next(filter(None, (run_round(*arguments) for arguments in rounds)), None)


run_case(case)
