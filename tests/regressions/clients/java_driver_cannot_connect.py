"""Debian's Java driver (libmongodb-java 3.6.3) cannot connect, because a router refuses buildinfo
as OP_QUERY with 352.

Expected (Q1): MongoDB 7.0 answers it, and the driver works. The script sends the driver's two
handshake messages.
With JAVA_DRIVER set to the path of mongo-java-driver.jar, it runs the driver instead.
--control sends only isMaster. --reference PORT runs against a MongoDB on that port instead.
"""

import os
import socket
import struct
import subprocess
import sys
import tempfile

import bson
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case

PROGRAM = """public class Insert { public static void main(String[] arguments) {
  java.util.logging.LogManager.getLogManager().reset();
  try (var client = new com.mongodb.MongoClient(new com.mongodb.MongoClientURI(arguments[0]))) {
    client.getDatabase("freight").getCollection("shipments").insertOne(new org.bson.Document());
  } } }"""


def run_legacy_command(connection, name):
    body = (
        struct.pack("<i", 0) + b"admin.$cmd\0" + struct.pack("<ii", 0, -1) + bson.encode({name: 1})
    )
    connection.sendall(struct.pack("<iiii", 16 + len(body), 1, 0, 2004) + body)
    reader = connection.makefile("rb")
    (size,) = struct.unpack("<i", reader.read(4))
    return bson.decode(reader.read(size - 4)[32:])


def run_java_driver(port):
    with tempfile.NamedTemporaryFile("w", suffix=".java") as source:
        source.write(PROGRAM)
        source.flush()
        uri = f"mongodb://127.0.0.1:{port}/?serverSelectionTimeoutMS=3000"
        result = subprocess.run(
            ["java", "-cp", os.environ["JAVA_DRIVER"], source.name, uri],
            capture_output=True,
            text=True,
        )
    if result.returncode != 0 and "com.mongodb.Mongo" not in result.stderr:
        raise RuntimeError(result.stderr)
    return result.stderr[:420] if result.returncode != 0 else None


def check_handshake(port):
    if "JAVA_DRIVER" in os.environ and not IS_CONTROL:
        return run_java_driver(port)
    with socket.create_connection(("127.0.0.1", port), timeout=10) as connection:
        for name in ["ismaster"] if IS_CONTROL else ["ismaster", "buildinfo"]:
            reply = run_legacy_command(connection, name)
            if not reply["ok"]:
                return f"{name} failed with {reply['code']}: {reply['errmsg']}"
    return None


def run_check():
    if "--reference" in sys.argv:
        return check_handshake(int(sys.argv[sys.argv.index("--reference") + 1]))
    with Cluster(shard_count=1, router_count=1):
        return check_handshake(BASE_PORT)


run_case(run_check)
