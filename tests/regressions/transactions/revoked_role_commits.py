"""A transaction commits its writes and creates its collections after revokeRolesFromUser has
succeeded, although docs/security.md promises that the former role can then neither write nor change
the catalog. --control keeps the role.
"""

from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure
from secure_cluster import SecureCluster


def check_commit():
    with SecureCluster(shard_count=1, router_count=1) as cluster:
        root = cluster.log_in_as_root()
        root.ravelo.parcels.insert_one({"_id": 1})
        cluster.create_user("clerk", ("readWrite", "ravelo"))
        clerk = cluster.log_in("clerk")
        with clerk.start_session() as session:
            session.start_transaction()
            clerk.ravelo.parcels.delete_one({"_id": 1}, session=session)
            clerk.ravelo.command("create", "invoices", session=session)
            if not IS_CONTROL:
                roles = [{"role": "readWrite", "db": "ravelo"}]
                root.admin.command("revokeRolesFromUser", "clerk", roles=roles)
            try:
                session.commit_transaction()
            except OperationFailure as error:
                print(f"the commit fails with code {error.code}")
        is_deleted = root.ravelo.parcels.find_one() is None
        is_created = "invoices" in root.ravelo.list_collection_names()
        if (is_deleted, is_created) != (IS_CONTROL, IS_CONTROL):
            return f"{is_deleted=} {is_created=}"


run_case(check_commit)
