"""A restore inserts documents before it has verified them, and a repeated `restore --shard` keeps a
damaged one.

A restore verifies the backup, and then reads it again to load it. The second read's checksum is
compared only at the end of each file. After the loss of a shard, one read of that second pass
returns one inverted bit. The command inserts the document and fails. The operator repeats it.

Expected (K3, K5, V5): after the run that exits with 0, the shard holds the backup's documents.
Got: one document differs for good, because `--shard` keeps existing documents.
--control omits the fault, so the first run exits with 0.
"""

import os

from archive_support import remove_data_and_marker, take_backup
from harness import IS_CONTROL, Cluster, run_case, run_waybill
from single_fault import FLIP, SingleFault


def case():
    with Cluster(1, 1) as cluster:
        expected = [{"_id": key, "label": os.urandom(20_000)} for key in range(20)]
        cluster.connect().test.parcels.insert_many(expected)
        backup = take_backup(cluster)
        members = cluster.wait_for_members("shard0")
        for member in members:
            cluster.kill_node(member)
        for member in members:
            remove_data_and_marker(cluster, member)
        for member in members:
            cluster.run("start-node", member["name"], check=False)
        cluster.run("reset-shard", "shard0", "--yes")

        fault = SingleFault(cluster.root)
        if not IS_CONTROL:
            # The verification reads the file's content and its end.
            fault.arm(backup, FLIP, "read", ".bson", skip_count=3, seed=150_000 << 16)
        arguments = [
            "restore",
            "--directory",
            cluster.directory,
            "--input",
            backup,
            "--shard",
            "shard0",
        ]
        first = run_waybill(*arguments, check=False)
        injected_fault = fault.disarm()
        print("fault:", (injected_fault or "none").partition(" @")[0])
        assert injected_fault or IS_CONTROL, "no read has returned an inverted bit"
        print(f"the first restore exited with {first.returncode}: {first.stderr.strip()}")
        assert first.returncode == 0 or not IS_CONTROL, "the restore has failed without a fault"
        # A restore that has succeeded cannot be repeated.
        last = first if first.returncode == 0 else run_waybill(*arguments)
        found = list(cluster.connect().test.parcels.find().sort("_id"))
        if found != expected:
            wrong_count = sum(document not in expected for document in found)
            return (
                f"{wrong_count} of {len(found)} documents differ after a restore that exited with "
                f"0: {last.stdout}"
            )


run_case(case)
