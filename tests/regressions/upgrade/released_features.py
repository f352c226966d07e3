"""What release 0.3.0 stored for each of its features opens under this release.

The fixture has a data directory with global, collated, text and geospatial indexes, a validator, a
view and transactions, and a backup, an archive and a resume token from before the last writes.
Expected: every query gives its answer before and after finalize-upgrade, the indexes follow later
writes, and the archive's roll-forward restores to the same answers.
"""

import json
import os
from pathlib import Path

from archive_support import Archiver, roll_forward, take_backup
from harness import BASE_PORT, Cluster, run_case, run_waybill
from pymongo.errors import OperationFailure
from saved_state import SavedCluster

KEYS = range(40)
GERMAN = {"locale": "de", "strength": 2}
NUMERIC = {"locale": "en", "numericOrdering": True}


def make_square(longitude, latitude, size):
    corners = [(0, 0), (size, 0), (size, size), (0, size), (0, 0)]
    return {"type": "Polygon", "coordinates": [[[longitude + x, latitude + y] for x, y in corners]]}


def make_parcel(key):
    return {
        "_id": key,
        "reference": f"R{key}",
        "city": ["Köln", "köln", "Bonn", "Kiel"][key % 4],
        "dock": f"gate {key}",
        "note": "fragile glasses" if key % 5 == 0 else "running shoes",
        "position": {"type": "Point", "coordinates": [key, key / 2]},
        "area": make_square(key, 10, 10 ** -(key % 5) / 2),
        "grid": [key, key],
        "kg": key,
        # Long enough for a value file.
        "label": f"{key:04}" * 1000,
    }


def create_state(cluster):
    client = cluster.connect()
    database, parcels = client.app, client.app.parcels
    database.create_collection("parcels", validator={"kg": {"$gte": 0}})
    client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
    client.admin.command("moveRange", "app.parcels", min={"_id": 20}, toShard="shard1")
    parcels.create_index("reference", unique=True, **{"global": True})
    parcels.create_index("city", collation=GERMAN)
    parcels.create_index("dock", collation=NUMERIC)
    for field, kind in (("note", "text"), ("position", "2dsphere"), ("area", "2dsphere")):
        parcels.create_index([(field, kind)])
    parcels.create_index([("grid", "2d")])
    database.command(
        "create", "heavy", viewOn="parcels", pipeline=[{"$match": {"kg": {"$gt": 36}}}]
    )
    parcels.insert_many(make_parcel(key) for key in KEYS if key % 2 == 0)
    archiver = Archiver(cluster, BASE_PORT + 190)
    archiver.start(cluster.binary)
    try:
        archiver.wait_for_present()
        take_backup(cluster, binary=cluster.binary)
        with parcels.watch() as stream:
            Path(cluster.root, "token.json").write_text(json.dumps(stream.resume_token))
        documents = [make_parcel(key) for key in KEYS if key % 2]
        with client.start_session() as session:
            session.with_transaction(lambda _: parcels.insert_many(documents, session=session))
        archiver.wait_for_present()
    finally:
        archiver.stop()


def find_wrong_answer(database, keys):
    parcels = database.parcels
    window = {"$geometry": make_square(9.9, 0, 10)}
    queries = [
        (parcels.find({"reference": "R7"}).hint("reference_1"), [7]),
        (parcels.find({"city": "KÖLN"}, collation=GERMAN), [key for key in KEYS if key % 4 < 2]),
        (parcels.find({"dock": {"$lt": "gate 11"}}, collation=NUMERIC).hint("dock_1"), range(11)),
        (parcels.find({"$text": {"$search": "glass"}}), range(0, 40, 5)),
        (parcels.find({"position": {"$geoWithin": window}}), range(10, 20)),
        (
            parcels.find({"area": {"$geoIntersects": {"$geometry": make_square(9.9, 5, 10)}}}),
            range(10, 20),
        ),
        (parcels.find({"grid": {"$geoWithin": {"$box": [[2.5, 2.5], [5.5, 5.5]]}}}), [3, 4, 5]),
        (database.heavy.find(), [37, 38, 39]),
    ]
    for index, (cursor, matches) in enumerate(queries):
        expected = [make_parcel(key) for key in matches if key in keys]
        if (actual := sorted(cursor, key=lambda parcel: parcel["_id"])) != expected:
            return f"query {index} returned the keys {[parcel['_id'] for parcel in actual]}"
    for change, expected_code in (({"reference": "R7"}, 11000), ({"kg": -1}, 121)):
        try:
            parcels.insert_one({**make_parcel(41), **change})
            return f"a parcel with {change} was inserted"
        except OperationFailure as error:
            if error.code != expected_code:
                raise
    return None


def check_cluster(cluster):
    database = cluster.connect(timeoutMS=30000).app
    token = json.loads(Path(cluster.root, "token.json").read_text())
    with database.parcels.watch(resume_after=token) as stream:
        keys = sorted(stream.next()["documentKey"]["_id"] for _ in KEYS[1::2])
    if keys != list(KEYS[1::2]):
        return f"the token led to the keys {keys}"
    if violation := find_wrong_answer(database, KEYS):
        return f"before finalize-upgrade, {violation}"
    cluster.run("finalize-upgrade")
    if violation := find_wrong_answer(database, KEYS):
        return f"after finalize-upgrade, {violation}"
    database.parcels.delete_many({"_id": {"$mod": [3, 0]}})
    if violation := find_wrong_answer(database, [key for key in KEYS if key % 3]):
        return f"after deletes, {violation}"
    database.parcels.insert_many(make_parcel(key) for key in KEYS[::3])
    if violation := find_wrong_answer(database, KEYS):
        return f"after inserts, {violation}"
    comparison = run_waybill("compare-members", *cluster.target_arguments, check=False)
    return comparison.stdout + comparison.stderr if comparison.returncode else None


def check_restore(root):
    backup, archive, output = (os.path.join(root, name) for name in ("backup", "archive", "output"))
    roll_forward(backup, archive, output).check_returncode()
    with Cluster(shard_count=1, router_count=1) as target:
        run_waybill("restore", *target.target_arguments, "--input", output)
        violation = find_wrong_answer(target.connect().app, KEYS)
    return violation and f"after the restore, {violation}"


def check_features():
    name = "features_of_ac39d7a7"
    with SavedCluster(name, "ac39d7a7", create_state, 2, balancer_enabled="false") as cluster:
        cluster.start_nodes_with_history()
        return check_cluster(cluster) or check_restore(cluster.root)


run_case(check_features)
