"""Spares have replaced all three config members. Every host reboots, and one of the three has lost
its disk.

Expected: the former spare resumes its role, the three elect a primary, and requests succeed.
Got: no node tells it where the config service is while that has no primary, and the election waits
for it. The cluster stays down, and `cluster status` lists only the retired members.
--control keeps the disk.
"""

from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import PyMongoError
from spare_support import SpareDeployment

RECOVERY_TIMEOUT_S = 30


def case():
    with SpareDeployment() as deployment:
        deployment.connect().app.items.insert_one({"_id": 1})
        deployment.replace_all_members("config")
        nodes = [node for node in deployment.nodes.values() if node.is_running()]
        for node in nodes:
            node.stop()
            node.remove_marker()
        if not IS_CONTROL:
            deployment.sets["config"][0].remove_data()
        for node in nodes:
            node.start()
        wait_until(deployment.routers[0].is_listening, "the router to listen")
        try:
            document = deployment.connect(timeoutMS=RECOVERY_TIMEOUT_S * 1000).app.items.find_one()
        except PyMongoError as error:
            states = {name: node["state"] for name, node in deployment.get_status().items()}
            return f"a read fails with {error}; status reports {states}"
        return None if document == {"_id": 1} else f"a read returns {document}"


run_case(case)
