"""An upgraded cluster's settings get another cluster's cluster_uuid line before finalize-upgrade.

Expected: the nodes or finalize-upgrade refuse the setting, or the cluster adopts it. No member
exits because of the command. The control has no such line.
"""

import os
import signal
import time

from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case
from recovery_support import call_or_none


def case():
    with Deployment(binary=os.environ["WAYBILL_PREVIOUS"]) as deployment:
        items = deployment.connect().app.items
        items.insert_one({"_id": 0})
        if not IS_CONTROL:
            deployment.settings["cluster_uuid"] = "0b7e6c1e-5d0a-4c59-9f3b-2a6d8e4f7c11"
            deployment.write_settings()
        deployment.binary = WAYBILL
        for node in deployment.nodes.values():
            node.stop(signal.SIGTERM)
            node.start()
        for name in deployment.sets:
            deployment.wait_for_members(name)
        items.insert_one({"_id": 1})
        result = deployment.run("finalize-upgrade", check=False)
        print(result.returncode, result.stdout, result.stderr)
        time.sleep(1)
        exited = [node for node in deployment.nodes.values() if not node.is_running()]
        if exited:
            return f"{[node.name for node in exited]} exited: {exited[0].read_log()[-300:]}"
        return not call_or_none("find", items.find_one) and "the cluster does not serve"


run_case(case)
