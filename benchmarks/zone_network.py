"""Network namespaces, one per zone, whose packets a process forwards with a delay.

It uses TUN devices, because not every kernel has netem. Requires root and iproute2.
"""

import contextlib
import fcntl
import heapq
import itertools
import multiprocessing
import os
import select
import struct
import subprocess
import time

TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
IFF_NO_PI = 0x1000
MTU = 16_000
# In an IPv4 header: the third byte of the destination address.
ZONE_OFFSET = 18
MAX_BATCH_PACKETS = 32


def read_packets(device: int) -> list[bytes]:
    packets: list[bytes] = []
    with contextlib.suppress(BlockingIOError):
        while len(packets) < MAX_BATCH_PACKETS:
            packets.append(os.read(device, MTU))
    return packets


class ZoneNetwork:
    """Zone i has the addresses 10.0.i.0/24. A packet takes the larger delay of its two zones."""

    def __init__(self, delays_ms: list[float]) -> None:
        self.delays_ms = delays_ms
        self.is_cut = multiprocessing.RawArray("b", len(delays_ms))
        self.holders: list[subprocess.Popen[bytes]] = []
        self.devices = [self.create_zone(zone) for zone in range(len(delays_ms))]
        self.forwarders = [
            multiprocessing.get_context("fork").Process(target=self.forward_packets, args=(zone,))
            for zone in range(len(delays_ms))
        ]
        for forwarder in self.forwarders:
            forwarder.start()

    def close(self) -> None:
        for forwarder in self.forwarders:
            forwarder.kill()
            forwarder.join()
        for holder in self.holders:
            holder.kill()
            holder.wait()
        for device in self.devices:
            os.close(device)

    def get_prefix(self, zone: int) -> list[str]:
        """Returns the words that run a command in the zone's namespace."""
        return ["nsenter", "--net", "--target", str(self.holders[zone].pid)]

    def create_zone(self, zone: int) -> int:
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE
        )
        self.holders.append(holder)
        assert holder.stdout is not None and holder.stdout.readline(), "unshare --net needs root"
        device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        name = f"zone{holder.pid}"
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN | IFF_NO_PI))
        subprocess.run(["ip", "link", "set", name, "netns", str(holder.pid)], check=True)
        commands = [
            "link set lo up",
            f"address add 10.0.{zone}.1/24 dev lo",
            f"link set {name} mtu {MTU} txqueuelen 10000 up",
            f"route add 10.0.0.0/16 dev {name} src 10.0.{zone}.1",
        ]
        batch = [*self.get_prefix(zone), "ip", "-batch", "-"]
        subprocess.run(batch, input="\n".join(commands) + "\n", text=True, check=True)
        return device

    def forward_packets(self, source: int) -> None:
        device = self.devices[source]
        # By due time, and then in the order of arrival.
        queue: list[tuple[float, int, int, bytes]] = []
        numbers = itertools.count()
        while True:
            timeout = max(0, queue[0][0] - time.monotonic()) if queue else None
            select.select([device], [], [], timeout)
            arrival_time = time.monotonic()
            for packet in read_packets(device):
                target = packet[ZONE_OFFSET]
                if packet[0] >> 4 == 4 and target < len(self.devices):
                    delay_s = max(self.delays_ms[source], self.delays_ms[target]) / 1000
                    heapq.heappush(queue, (arrival_time + delay_s, next(numbers), target, packet))
            while queue and queue[0][0] <= time.monotonic():
                _, _, target, packet = heapq.heappop(queue)
                if not self.is_cut[source] and not self.is_cut[target]:
                    os.write(self.devices[target], packet)
