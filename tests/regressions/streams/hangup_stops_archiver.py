"""The archiver ends without a message when its terminal is closed.

It gets SIGHUP, and its next warning, here about a deleted file, cannot be written.

Expected: it keeps archiving, as a node keeps serving.
--control keeps the terminal open and sends no signal.
"""

import os
import signal
import subprocess
import time

from archive_support import Archiver
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, WAYBILL, run_case


def case():
    with Deployment(1, 1) as deployment:
        archiver = Archiver(deployment, BASE_PORT + 90)
        controller, terminal = os.openpty()
        command = [WAYBILL, "archive", *deployment.target_arguments]
        command += ["--output", archiver.archive_directory]
        command += ["--metrics-address", f"127.0.0.1:{archiver.metrics_port}"]
        archiver.process = process = subprocess.Popen(
            command, stdin=terminal, stdout=terminal, stderr=terminal
        )
        try:
            archiver.wait_for_present()
            if not IS_CONTROL:
                os.close(controller)
                process.send_signal(signal.SIGHUP)
            # The archiver warns that it cannot verify the file that it writes.
            for directory, _, names in os.walk(archiver.archive_directory):
                for name in names:
                    os.remove(os.path.join(directory, name))
            time.sleep(3)
            if process.poll() is not None:
                return f"the archiver has exited with {process.returncode}"
            archiver.wait_for_present()
        finally:
            archiver.stop()
    return None


run_case(case)
