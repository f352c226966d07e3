"""A minimal OP_MSG client. Unlike a driver, it lets the caller choose lsid, txnNumber and the
router.
"""

import socket
import struct

import bson


class Connection:
    def __init__(self, address, timeout_s=25):
        self.address, self.timeout_s, self.socket = address, timeout_s, None

    def close(self):
        if self.socket:
            self.socket.close()
        self.socket = None

    def send_command(self, database, command):
        """Returns None, or a reply with `not_sent` or `network_error`."""
        try:
            if not self.socket:
                self.socket = socket.create_connection(self.address, self.timeout_s)
                self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        except OSError as error:
            return {"ok": 0, "not_sent": True, "errmsg": repr(error)}
        body = bson.encode({**command, "$db": database})
        try:
            self.socket.sendall(struct.pack("<iiiiIB", 21 + len(body), 1, 0, 2013, 0, 0) + body)
        except OSError as error:
            self.close()
            return {"ok": 0, "network_error": True, "errmsg": repr(error)}
        return None

    def read_bytes(self, byte_count):
        buffer = bytearray(byte_count)
        view = memoryview(buffer)
        while view:
            count = self.socket.recv_into(view)
            if not count:
                raise ConnectionError("closed by the router")
            view = view[count:]
        return buffer

    def read_reply(self):
        try:
            length = struct.unpack("<i", self.read_bytes(16)[:4])[0]
            return bson.decode(bytes(self.read_bytes(length - 16)[5:]))
        except OSError as error:
            self.close()
            return {"ok": 0, "network_error": True, "errmsg": repr(error)}

    def run_command(self, database, command):
        return self.send_command(database, command) or self.read_reply()
