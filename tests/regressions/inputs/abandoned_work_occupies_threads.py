"""L11, W13, L16: the work of a command ends soon after its maxTimeMS.

Triggers, each with maxTimeMS=1000: a `find` with a valid star-shaped polygon of 32,000 vertices,
and an insert of 5 MB, whose array of empty documents has a long name, into a collection with a text
index on another field. The control has a circle, and no text index. Any reply is accepted.
"""

import os
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError
from shapes import make_star

GRACE_PERIOD_S = 8
SAMPLE_S = 2


def read_cpu_seconds(pid):
    with open(f"/proc/{pid}/stat") as stat:
        fields = stat.read().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def find_in_polygon(database):
    region = make_star(32_000, inner_radius=10 if IS_CONTROL else 0.01)
    condition = {"location": {"$geoWithin": {"$geometry": region}}}
    database.command("find", "places", filter=condition, maxTimeMS=1000)


def insert_long_name(database):
    if not IS_CONTROL:
        database.articles.create_index([("title", "text")])
    document = {"title": "word", "n" * 3_000_000: [{}] * 200_000}
    database.command("insert", "articles", documents=[document], maxTimeMS=1000)


def list_busy_names(send_command):
    with Cluster(shard_count=1, router_count=1) as cluster:
        nodes = cluster.list_nodes()
        try:
            send_command(cluster.connect(retryReads=False, retryWrites=False).test)
        except PyMongoError as error:
            print(str(error)[:80])
        time.sleep(GRACE_PERIOD_S)
        start_times = [read_cpu_seconds(node["pid"]) for node in nodes]
        time.sleep(SAMPLE_S)
        names = [
            node["name"]
            for node, start_time in zip(nodes, start_times, strict=False)
            if read_cpu_seconds(node["pid"]) - start_time > SAMPLE_S / 3
        ]
        for node in nodes:
            cluster.kill_node(node)
        return names


def check_abandoned_work():
    results = {case.__name__: list_busy_names(case) for case in (find_in_polygon, insert_long_name)}
    return "; ".join(
        f"{name}: {names} still computing {GRACE_PERIOD_S} s after the reply"
        for name, names in results.items()
        if names
    )


run_case(check_abandoned_work)
