"""A deployment on loopback in which spares replace members."""

import json

from deployment import Deployment
from harness import wait_until


class SpareDeployment(Deployment):
    """Lists each spare in config_members, as 'Spares' in operations.md asks."""

    def __init__(self, *arguments, **settings):
        super().__init__(*arguments, dead_member_timeout_ms=1000, **settings)
        self.spares = []
        self.settings["config_members"] = self.format_members("config")

    def add_spare(self):
        spare = self.add_node(f"spare-{len(self.spares)}", "spare")
        self.spares.append(spare)
        self.settings["config_members"] += f",{spare.name}={spare.address}"
        self.write_settings()
        return spare

    def read_cluster_status(self):
        return json.loads(self.run("status", "--json", check=False).stdout or '{"nodes": []}')

    def has_replaced(self, member):
        status = self.read_cluster_status()
        names = [node["name"] for node in status["nodes"]]
        return names and member.name not in names and not status.get("replacements")

    def replace_all_members(self, set_name):
        for index, member in enumerate(self.sets[set_name]):
            self.sets[set_name][index] = self.add_spare().start()
            member.stop()
            self.wait_for_members(set_name)
            wait_until(lambda dead=member: self.has_replaced(dead), f"{member.name} to be retired")
