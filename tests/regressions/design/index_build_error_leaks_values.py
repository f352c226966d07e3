"""A6, A9: a user with only dbAdmin ("no documents") reads documents' values from createIndexes
errors.

A build of a 2dsphere, 2d or text index fails on the first document that it cannot index, and the
error quotes that document's value. A partialFilterExpression selects the document.

--control builds unique indexes instead, whose errors omit the value.
"""

from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure
from secure_cluster import SecureCluster

USER_COUNT = 3


def list_specifications(number):
    if IS_CONTROL:
        return [{"key": {"card": 1}, "unique": True}, {"key": {"token": 1}, "unique": True}]
    selection = {"partialFilterExpression": {"_id": number}}
    return [
        {"key": {"card": "2dsphere"}, **selection},
        {"key": {"token": "2d"}, **selection},
        {"key": {"name": "text"}, "language_override": "token", **selection},
    ]


def case():
    with SecureCluster(shard_count=1, router_count=1) as cluster:
        cluster.create_user("administrator", ("dbAdmin", "shop"))
        with cluster.log_in_as_root() as root:
            for number in range(2 * USER_COUNT):
                secret = f"secret-{number % USER_COUNT}"
                card = {"holder": secret, "number": 4111111111111111}
                root.shop.users.insert_one(
                    {"_id": number, "name": "a", "token": secret, "card": card}
                )
        leaks = []
        with cluster.log_in("administrator") as client:
            try:
                client.shop.users.find_one()
                raise RuntimeError("dbAdmin may run find")
            except OperationFailure as error:
                assert error.code == 13, error
            for number in range(USER_COUNT):
                for specification in list_specifications(number):
                    try:
                        index = {**specification, "name": "probe"}
                        client.shop.command("createIndexes", "users", indexes=[index])
                        raise RuntimeError(f"the build of {specification} succeeded")
                    except OperationFailure as error:
                        if "secret-" in str(error.details):
                            leaks.append(error.details["errmsg"])
        print(*leaks, sep="\n")
        if leaks:
            return f"{len(leaks)} errors showed documents' values to a user with only dbAdmin"


run_case(case)
