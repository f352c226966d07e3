"""An interrupted `restore --directory NEW --base-port PORT` cannot be repeated with the same line.

The first run's collection is dropped, as the manual says after an interruption. Expected (K8): the
repetition restores the backup, and one with other start options is refused. --control omits the
first run.
"""

import os

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case, run_waybill


def case():
    with Cluster(shard_count=1, router_count=1) as source:
        source.connect().freight.parcels.insert_one({"_id": 1})
        backup_directory = os.path.join(source.root, "backup")
        run_waybill("backup", *source.target_arguments, "--output", backup_directory)
        target = Cluster(shard_count=1, router_count=1, base_port=BASE_PORT + 100)
        arguments = ["restore", "--input", backup_directory, *target.target_arguments]
        arguments += map(str, target.start_arguments)
        try:
            if not IS_CONTROL:
                run_waybill(*arguments)
                target.connect().freight.parcels.drop()
                if (
                    run_waybill(*arguments, "--set", "read_thread_count=2", check=False).returncode
                    == 0
                ):
                    return "the restore ignored a setting that the cluster does not have"
            result = run_waybill(*arguments, check=False)
            if result.returncode != 0:
                return f"the repeated restore failed: {result.stderr}"
            documents = list(target.connect().freight.parcels.find())
            return None if documents == [{"_id": 1}] else f"it restored {documents}"
        finally:
            target.__exit__()


run_case(case)
