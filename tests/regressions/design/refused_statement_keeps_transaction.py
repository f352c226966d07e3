"""X5: "Any error of a statement aborts its transaction", but the errors of a router's first checks
do not.

A transaction debits an account, and its second statement fails. The application goes on to commit,
and the debit alone becomes visible.

--control makes the second statement fail with a duplicate key instead.
"""

from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure
from secure_cluster import SecureCluster

STATEMENTS = {
    "a database without a role": ("ledger", {"insert": "credits", "documents": [{}]}),
    # MongoDB 7.0.34 fails the commit with code 251.
    "an invalid collection name": ("bank", {"insert": "cre$dits", "documents": [{}]}),
    "a write concern": ("bank", {"insert": "credits", "documents": [{}], "writeConcern": {"w": 1}}),
}
if IS_CONTROL:
    STATEMENTS = {"a duplicate key": ("bank", {"insert": "debits", "documents": [{"_id": 0}]})}


def case():
    with SecureCluster(shard_count=1, router_count=1) as cluster:
        cluster.create_user("application", ("readWrite", "bank"))
        client = cluster.log_in("application")
        client.bank.debits.insert_one({"_id": 0})
        violations = []
        for name, (database, command) in STATEMENTS.items():
            with client.start_session() as session:
                session.start_transaction()
                client.bank.debits.insert_one({"_id": name}, session=session)
                try:
                    code = client[database].command(command, session=session)["writeErrors"][0][
                        "code"
                    ]
                except OperationFailure as error:
                    code = error.code
                try:
                    session.commit_transaction()
                except OperationFailure as error:
                    assert error.code == 251, error
            if client.bank.debits.find_one({"_id": name}):
                violations.append(f"{name} (code {code})")
        if violations:
            return f"a transaction committed after a statement had failed for {violations}"


run_case(case)
