"""A router of commit 69cc460 returned `drop` for the target of a rename.

Expected: this release continues that token with `invalidate`, as that router did.
"""

import json
from pathlib import Path

from harness import run_case
from saved_state import SavedCluster


def create_state(cluster):
    database = cluster.connect().app
    database.source.insert_one({})
    database.target.insert_one({})
    with database.target.watch() as stream:
        database.source.rename("target", dropTarget=True)
        event = stream.next()
    assert event["operationType"] == "drop", event
    Path(cluster.root, "token.json").write_text(json.dumps(event["_id"]))


def case():
    with SavedCluster("rename_target_token", "69cc460", create_state) as cluster:
        cluster.start_nodes_with_history()
        token = json.loads(Path(cluster.root, "token.json").read_text())
        resumed = cluster.connect().app.target.watch(resume_after=token)
        operation_type = resumed.next()["operationType"]
        return None if operation_type == "invalidate" else f"the token led to {operation_type}"


run_case(case)
