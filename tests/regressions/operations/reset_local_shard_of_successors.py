"""A local cluster loses a shard whose three members have all been replaced before.

Expected: its empty members form a new set, and reset-shard registers it.
Got: each waits for "a primary that lists it as a member", and reset-shard fails.
--control replaces only two members.
"""

from archive_support import remove_data_and_marker
from harness import IS_CONTROL, Cluster, run_case


def check_reset():
    with Cluster(shard_count=1, router_count=1) as cluster:
        parcels = cluster.connect().test.parcels
        parcels.insert_one({"_id": "lost"})
        for index in range(2 if IS_CONTROL else 3):
            cluster.run("replace-member", f"shard0-{index}")
        members = cluster.wait_for_members("shard0")
        for member in members:
            cluster.kill_node(member)
        for member in members:
            remove_data_and_marker(cluster, member)
        for member in members:
            cluster.start_node(member)
        result = cluster.run("reset-shard", "shard0", "--yes", check=False)
        if result.returncode != 0:
            return f"reset-shard exited with {result.returncode}: {result.stderr}"
        cluster.run("accept-loss", "shard0", "--ranges", "--yes")
        parcels.insert_one({"_id": "new"})
        assert list(parcels.find()) == [{"_id": "new"}]


run_case(check_reset)
