#!/usr/bin/env python3
"""Returns each packet of a TUN device to the kernel after a delay, for kernels without netem.

Usage: delay_packets.py DEVICE DELAY_MS. Prints a line when it is ready.
"""

import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
IFF_NO_PI = 0x1000


def delay_packets(device_name: str, delay_seconds: float) -> None:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", device_name.encode(), IFF_TUN | IFF_NO_PI))
    print("ready", flush=True)
    packets: deque[tuple[float, bytes]] = deque()
    while True:
        timeout = max(0, packets[0][0] - time.monotonic()) if packets else None
        if select.select([device], [], [], timeout)[0]:
            packets.append((time.monotonic() + delay_seconds, os.read(device, 65536)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(device, packets.popleft()[1])


if __name__ == "__main__":
    delay_packets(sys.argv[1], float(sys.argv[2]) / 1000)
