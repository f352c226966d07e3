"""A3, A13: `archive` works with a read-only credential, and serves its metrics over TLS with the
token.

Trigger: the archiver has a read-only credential and --metrics-address. The client verifies it with
authority.pem, as Prometheus does. The control gives the archiver a host's credential. A refusal to
start that names the cause also passes.
"""

import os
import socket
import ssl
import subprocess
import tomllib
import urllib.error
import urllib.request

from harness import BASE_PORT, IS_CONTROL, WAYBILL, run_case, run_waybill, wait_until
from secure_cluster import SecureCluster

METRICS_PORT = BASE_PORT + 40


def is_listening():
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", METRICS_PORT)) == 0


def write_settings(cluster, credentials):
    with open(os.path.join(cluster.directory, "run", "router-0.toml"), "rb") as file:
        settings = tomllib.load(file)
    settings["credentials_directory"] = credentials
    path = os.path.join(cluster.root, "archiver.toml")
    with open(path, "w") as file:
        for name in ["cluster_id", "cluster_uuid", "config_members", "credentials_directory"]:
            if name in settings:
                file.write(f"{name} = '{settings[name]}'\n")
    return path


def run_scenario():
    with SecureCluster(shard_count=1, router_count=1) as cluster:
        credentials = os.path.join(cluster.root, "issued")
        kind = ["--host", "localhost"] if IS_CONTROL else ["--read-only"]
        run_waybill(
            "issue-credentials", "--from", cluster.credentials, "--directory", credentials, *kind
        )
        archiver = subprocess.Popen(
            [WAYBILL, "archive", "--settings", write_settings(cluster, credentials)]
            + ["--output", os.path.join(cluster.root, "archive")]
            + ["--metrics-address", f"127.0.0.1:{METRICS_PORT}"],
            stderr=subprocess.PIPE,
            text=True,
        )
        try:
            wait_until(lambda: archiver.poll() is not None or is_listening(), "the metrics port")
            if archiver.poll() is not None:
                message = archiver.stderr.read()
                if IS_CONTROL or "read-only" not in message:
                    raise RuntimeError(message)
                return None
            with open(os.path.join(credentials, "monitoring-token")) as token:
                request = urllib.request.Request(
                    f"https://localhost:{METRICS_PORT}/metrics",
                    headers={"Authorization": f"Bearer {token.read().strip()}"},
                )
            context = ssl.create_default_context(cafile=f"{cluster.credentials}/authority.pem")
            opener = urllib.request.build_opener(
                urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
            )
            try:
                opener.open(request, timeout=10).read()
            except urllib.error.URLError as error:
                return f"/metrics of the archiver cannot be read: {error.reason}"
            return None
        finally:
            archiver.terminate()
            archiver.wait()


run_case(run_scenario)
