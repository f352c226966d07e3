"""createCollection of Debian's Java driver (libmongodb-java 3.6.3) always fails with code 40415.

The driver sends autoIndexId: true, which MongoDB 7.0 accepts (Q1). The script sends the driver's
command; with JAVA_DRIVER set to the path of mongo-java-driver.jar, it runs the driver instead.
The control omits autoIndexId. --reference PORT runs against a MongoDB on that port instead.
"""

import os
import subprocess
import sys
import tempfile

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from pymongo import MongoClient

PROGRAM = """public class Create { public static void main(String[] arguments) {
  java.util.logging.LogManager.getLogManager().reset();
  try (var client = new com.mongodb.MongoClient(new com.mongodb.MongoClientURI(arguments[0]))) {
    client.getDatabase("freight").createCollection("shipments");
  } } }"""


def run_java_driver(port):
    with tempfile.NamedTemporaryFile("w", suffix=".java") as source:
        source.write(PROGRAM)
        source.flush()
        command = ["java", "-cp", os.environ["JAVA_DRIVER"], source.name]
        result = subprocess.run(
            [*command, f"mongodb://127.0.0.1:{port}/"], capture_output=True, text=True
        )
    if result.returncode != 0 and "MongoCommandException" not in result.stderr:
        raise RuntimeError(result.stderr)
    return result.stderr[:200] if result.returncode != 0 else None


def check_creation(port):
    database = MongoClient("127.0.0.1", port).freight
    database.shipments.drop()
    if "JAVA_DRIVER" in os.environ and not IS_CONTROL:
        return run_java_driver(port)
    write_concern = {"getLastError": 1, "wtimeout": -1}
    options = {} if IS_CONTROL else {"autoIndexId": True, "writeConcern": write_concern}
    reply = database.command({"create": "shipments", **options, "capped": False}, check=False)
    return None if reply["ok"] else f"{reply['code']}: {reply['errmsg']}"


def run_check():
    if "--reference" in sys.argv:
        return check_creation(int(sys.argv[sys.argv.index("--reference") + 1]))
    with Cluster(shard_count=1, router_count=1):
        return check_creation(BASE_PORT)


run_case(run_check)
