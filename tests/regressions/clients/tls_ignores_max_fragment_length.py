"""A TLS 1.3 client negotiates max_fragment_length=512, and sends a command with a longer reply.

Expected: the router divides the reply into records of that size.
Got: it sends one record, and the client ends the connection. --control omits the extension.
"""

import struct
import subprocess

from harness import BASE_PORT, IS_CONTROL, run_case
from node_monitor import encode_message
from secure_cluster import SecureCluster

FRAGMENT_BYTES = 512


def case():
    with SecureCluster(1, 1):
        command = ["openssl", "s_client", "-tls1_3", "-quiet", "-connect", f"127.0.0.1:{BASE_PORT}"]
        if not IS_CONTROL:
            command += ["-maxfraglen", str(FRAGMENT_BYTES)]
        client = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE
        )
        try:
            # The error message repeats the name of the unknown command.
            client.stdin.write(encode_message({"x" * 900: 1, "$db": "admin"}))
            client.stdin.flush()
            header = client.stdout.read(4)
            reply_bytes = struct.unpack("<i", header)[0] if header else 0
            if header and len(client.stdout.read(reply_bytes - 4)) == reply_bytes - 4:
                assert reply_bytes > FRAGMENT_BYTES, f"the reply has only {reply_bytes} bytes"
                return None
        finally:
            client.kill()
        return f"the client got no reply: {client.stderr.read().decode().splitlines()[-1]}"


run_case(case)
