"""Drivers that send saslStart and saslContinue as OP_QUERY cannot log in: the router answers 352.

Expected (Q1, Q3, A3): the login succeeds, as on MongoDB 7.0. The script sends the SCRAM-SHA-256
messages itself. With NODE_DRIVER set to the directory of the npm package mongodb@3.7, it runs that
driver with its default options instead. --control uses OP_MSG (in the driver, useUnifiedTopology).
--reference PORT runs against a MongoDB without TLS that has the user app:password in admin.
"""

import base64
import hashlib
import hmac
import os
import socket
import ssl
import struct
import subprocess
import sys

import bson
from deployment import SecureDeployment
from harness import IS_CONTROL, run_case

OP_QUERY, OP_MSG = 2004, 2013
DRIVER_SCRIPT = """
const [directory, uri, useUnifiedTopology] = process.argv.slice(1);
require(directory).MongoClient.connect(uri, { useUnifiedTopology: useUnifiedTopology === 'True' })
  .then((client) => client.db('app').collection('parcels').insertOne({}))
  .then(() => process.exit(0), (error) => { console.log(error.message); process.exit(1); });
"""


def run_command(stream, op_code, command):
    if op_code == OP_QUERY:
        body = b"\0\0\0\0admin.$cmd\0" + struct.pack("<ii", 0, -1) + bson.encode(command)
    else:
        body = b"\0" * 5 + bson.encode({**command, "$db": "admin"})
    stream.write(struct.pack("<iiii", 16 + len(body), 1, 0, op_code) + body)
    stream.flush()
    reply = stream.read(struct.unpack("<i", stream.read(16)[:4])[0] - 16)
    return bson.decode(reply[20 if op_code == OP_QUERY else 5 :])


def log_in(connection):
    """Returns the description of a failure, or None."""
    stream, op_code = connection.makefile("rwb"), OP_MSG if IS_CONTROL else OP_QUERY
    assert run_command(stream, OP_QUERY, {"isMaster": 1})["ok"]
    first_message = b"n=app,r=" + base64.b64encode(os.urandom(18))
    command = {"saslStart": 1, "mechanism": "SCRAM-SHA-256", "payload": b"n,," + first_message}
    reply = run_command(stream, op_code, command)
    if not reply["ok"]:
        return f"saslStart failed with code {reply['code']}: {reply['errmsg']}"
    fields = dict(field.split(b"=", 1) for field in reply["payload"].split(b","))
    salted_password = hashlib.pbkdf2_hmac(
        "sha256", b"password", base64.b64decode(fields[b"s"]), int(fields[b"i"])
    )
    client_key = hmac.digest(salted_password, b"Client Key", "sha256")
    final_message = b"c=biws,r=" + fields[b"r"]
    transcript = b",".join([first_message, reply["payload"], final_message])
    signature = hmac.digest(hashlib.sha256(client_key).digest(), transcript, "sha256")
    proof = bytes(left ^ right for left, right in zip(client_key, signature, strict=False))
    for payload in (final_message + b",p=" + base64.b64encode(proof), b""):
        command = {"saslContinue": 1, "conversationId": reply["conversationId"], "payload": payload}
        reply = run_command(stream, op_code, command)
        if not reply["ok"]:
            return f"saslContinue failed with code {reply['code']}: {reply['errmsg']}"
    status = run_command(stream, OP_MSG, {"connectionStatus": 1})
    return None if status["authInfo"]["authenticatedUsers"] else "no user is logged in"


def run_driver(uri):
    arguments = [os.environ["NODE_DRIVER"], uri, str(IS_CONTROL)]
    result = subprocess.run(
        ["node", "-e", DRIVER_SCRIPT, *arguments], capture_output=True, text=True, timeout=20
    )
    assert result.returncode == 0 or result.stdout, result.stderr
    return result.stdout.splitlines()[0] if result.returncode else None


def case():
    if "--reference" in sys.argv:
        port = int(sys.argv[sys.argv.index("--reference") + 1])
        return log_in(socket.create_connection(("127.0.0.1", port)))
    with SecureDeployment(shard_count=1, router_count=1) as deployment:
        deployment.connect().admin.command("createUser", "app", pwd="password", roles=["root"])
        port = deployment.routers[0].port
        authority = os.path.join(deployment.credentials, "authority.pem")
        if "NODE_DRIVER" in os.environ:
            options = f"authSource=admin&tls=true&tlsCAFile={authority}"
            return run_driver(f"mongodb://app:password@localhost:{port}/?{options}")
        context = ssl.create_default_context(cafile=authority)
        connection = socket.create_connection(("127.0.0.1", port))
        return log_in(context.wrap_socket(connection, server_hostname="localhost"))


run_case(case)
