"""Connections that never log in evict authenticated ones, and lock users out of a router for as
long as they like.

The router has max_connection_count=200 and client_timeout_ms=3000. A peer without credentials opens
230 connections, each with another application name in its `hello`, and leaves an awaitable `hello`
of one hour on each.
Expected (L10, L11): unauthenticated connections are closed after client_timeout_ms, or make way for
a user.
Got: each counts as a client of its own, so the application is the largest client and loses its
pool. The waiting `hello` exempts them from the timeout. 8 s later a user still gets 462 for a new
connection.
--control gives all of them one application name.
"""

import socket
import ssl
import time

import bson
from harness import BASE_PORT, IS_CONTROL, run_case
from node_monitor import encode_message, receive_reply
from pymongo.errors import PyMongoError
from secure_cluster import SecureCluster


def run_connections():
    with SecureCluster(
        shard_count=1, router_count=1, max_connection_count=200, client_timeout_ms=3000
    ) as cluster:
        cluster.create_user("tracker", ("readWrite", "freight"))
        context = ssl.create_default_context(cafile=f"{cluster.credentials}/authority.pem")
        application = cluster.log_in("tracker", minPoolSize=30)
        application.freight.shipments.insert_one({})
        time.sleep(3)
        connections = []
        for index in range(230):
            try:
                connection = context.wrap_socket(
                    socket.create_connection(("127.0.0.1", BASE_PORT), timeout=10),
                    server_hostname="localhost",
                )
                metadata = {"application": {"name": "peer" if IS_CONTROL else f"peer{index}"}}
                connection.sendall(encode_message({"hello": 1, "client": metadata, "$db": "admin"}))
                if version := bson.decode(receive_reply(connection)).get("topologyVersion"):
                    connection.sendall(
                        encode_message(
                            {
                                "hello": 1,
                                "topologyVersion": version,
                                "maxAwaitTimeMS": 3_600_000,
                                "$db": "admin",
                            }
                        )
                    )
                    connections.append(connection)
            except OSError:
                pass
        time.sleep(8)
        try:
            cluster.log_in("tracker", serverSelectionTimeoutMS=10_000).freight.shipments.find_one()
        except PyMongoError as error:
            return (
                f"{len(connections)} unauthenticated connections were admitted, and a user gets: "
                f"{str(error)[:90]}"
            )
        finally:
            for connection in connections:
                connection.close()


run_case(run_connections)
