"""The members of each set are in the zones a, b and c, and primary_domains is c, b.

Expected: the primaries move to c; reads obey tags; step-down --to reaches its member; can-stop
refuses exactly what would stop a set; status says what to do about a reboot during an outage.
"""

import json
from urllib.request import urlopen

from harness import run_case, wait_until
from pymongo.errors import OperationFailure
from pymongo.read_preferences import Nearest, Secondary, SecondaryPreferred
from zone_support import ZoneDeployment

READ_COUNT = 20
READ_METRIC = "waybill_shard_requests_total"


def count_reads(member):
    with urlopen(f"http://127.0.0.1:{member.port + 100}/metrics") as response:
        lines = response.read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(READ_METRIC))


def list_reading_zones(deployment, items, preference):
    members = deployment.sets["shard0"]
    counts = [count_reads(member) for member in members]
    for _ in range(READ_COUNT):
        assert items.with_options(read_preference=preference).find_one({"_id": 1})
    return "".join(
        member.settings["failure_domain"]
        for member, count in zip(members, counts, strict=True)
        if count_reads(member) >= count + READ_COUNT
    )


def check_tags(deployment, items):
    a, b, c = ({"failure_domain": zone} for zone in "abc")

    def get_zones(preference):
        return list_reading_zones(deployment, items, preference)

    # The router learns the domains from the catalog.
    wait_until(lambda: get_zones(Secondary([a, {}])) == "a", "reads in zone a")
    assert get_zones(Secondary([c, {"rack": "7"}, b])) == "b"
    assert get_zones(Nearest([c])) == "c"
    assert get_zones(SecondaryPreferred([{"failure_domain": "d"}])) == "c"
    try:
        get_zones(Secondary([{"rack": "7"}]))
    except OperationFailure as error:
        assert "failure_domain" in str(error), error
    else:
        raise AssertionError("an unknown tag is ignored")


def check_stop(deployment, expected_error, *arguments):
    result = deployment.run("can-stop", *arguments, check=False)
    assert result.returncode == (1 if expected_error else 0), (arguments, result)
    assert expected_error in result.stderr, (arguments, result)


def case():
    settings = {"primary_domains": ["c", "b"], "balancer_primary_interval_ms": 200}
    with ZoneDeployment(**settings) as deployment:
        items = deployment.connect().app.items
        items.insert_one({"_id": 1})
        for name, members in deployment.sets.items():
            wait_until(
                lambda name=name, member=members[2]: deployment.wait_for_members(name)[0] is member,
                f"the primary of {name} in zone c",
            )
        check_tags(deployment, items)

        first, second, third = deployment.sets["shard0"]
        win_count = first.read_log().count("election_won")
        deployment.run("step-down", "shard0", "--to", first.name)
        assert first.read_log().count("election_won") > win_count
        assert deployment.run("step-down", "shard0", "--to", "config-0", check=False).returncode

        wait_until(
            lambda: (
                deployment.run("can-stop", "--failure-domain", "a", check=False).returncode == 0
            ),
            "healthy followers",
        )
        check_stop(deployment, "", "router-0")
        check_stop(deployment, "shard0 would lose its majority", first.name, second.name)
        check_stop(deployment, "has no node 'shard0-7'", "shard0-7")
        check_stop(deployment, "no member is in", "--failure-domain", "z")
        wait_until(
            lambda: deployment.wait_for_members("shard0")[0] is third, "the primary's return"
        )
        first.stop()
        check_stop(deployment, "shard0-0 is unreachable", "--failure-domain", "b")

        second.stop()
        second.remove_marker()
        second.start()
        wait_until(
            lambda: (
                f"waybill cluster trust-disk {second.name}"
                in json.dumps(json.loads(deployment.run("status", "--json").stdout)["problems"])
            ),
            "the advice to run trust-disk",
        )
        deployment.run("trust-disk", second.name, "--yes")
        assert items.find_one() == {"_id": 1}


run_case(case)
