"""A settings file that is a pipe is taken for an empty one.

Steps: pass a second settings file through standard input, as `--settings <(envsubst < node.toml)`
does, with --check.

Expected: its unknown setting stops the command, or the pipe is refused (settings.md: "an unknown
name stops the node").
Got: exit status 0. Every setting in the pipe is ignored without a message.

--control passes the same text as a regular file.
"""

import subprocess
import tempfile

from harness import BASE_PORT, IS_CONTROL, WAYBILL, run_case

OVERRIDES = "no_such_setting = 1\n"


def case():
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(OVERRIDES)
        file.flush()
        members = ",".join(
            f"config-{index}=127.0.0.1:{BASE_PORT + 1 + index}" for index in range(3)
        )
        command = [
            WAYBILL,
            "router",
            "--check",
            "--name",
            "router-0",
            "--cluster-id",
            "test",
            "--listen",
            str(BASE_PORT),
            "--config-members",
            members,
        ]
        subprocess.run(command, check=True)
        result = subprocess.run(
            [*command, "--settings", file.name if IS_CONTROL else "/dev/stdin"],
            input=OVERRIDES,
            text=True,
        )
        if result.returncode == 0:
            return "the piped settings were ignored"


run_case(case)
