"""A set stays without a primary if the winner of its election after a power cut is damaged (R8).

The winner crashes before the others have stored its first entry, and its store then does not open.
Only the simulator has shown it, and a change of the code can change what this seed does.

Expected: the cluster recovers. --control omits the corruption.
"""

from harness import IS_CONTROL, run_case, run_waybill


def case():
    options = ["--disable", "corruption"] if IS_CONTROL else []
    result = run_waybill("simulate", "--seed", 94023064, *options, check=False)
    return result.returncode != 0 and (result.stdout + result.stderr)[-300:]


run_case(case)
