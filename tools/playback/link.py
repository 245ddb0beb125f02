"""A phone's network namespace, and the link between it and the cluster."""

import fcntl
import heapq
import os
import random
import select
import struct
import subprocess
import threading
import time
from collections import Counter
from dataclasses import dataclass

TUNSETIFF = 0x400454CA
TUN_WITHOUT_HEADER = 0x1001
UDP = 17


@dataclass(frozen=True)
class Conditions:
    """Jitter and loss apply each way. A burst takes both ways at once; with none, each datagram is lost by itself."""

    round_trip_ms: float
    jitter_ms: float = 0
    loss_percent: float = 0
    burst_ms: float = 0


class Link:
    """The phone has no loopback address, so what it sends to 127.0.0.1 crosses the link. Only UDP is lost."""

    def __init__(self, number: int, phone_pid: int, conditions: Conditions, seed: int) -> None:
        self.enter = ["nsenter", f"--net=/proc/{phone_pid}/ns/net"]
        self.bytes_from_port: Counter[int] = Counter()
        self._conditions = conditions
        self._random = random.Random(f"{seed} {number}")
        self._bursts = random.Random(f"{seed} {number} bursts")
        self._burst_start = self._burst_end = time.monotonic()
        cloud, phone = _open_tun(f"cloud{number}"), _open_tun(f"radio{number}")
        _shell([], f"ip link set radio{number} netns {phone_pid}")
        for enter, name, host in (([], f"cloud{number}", 1), (self.enter, f"radio{number}", 2)):
            _shell(enter, f"echo 1 >/proc/sys/net/ipv4/conf/{name}/route_localnet")
            _shell(enter, f"ip addr add 10.1.{number}.{host}/24 dev {name}; ip link set {name} up")
        _shell(self.enter, f"ip route add default via 10.1.{number}.1")
        threading.Thread(target=self._carry, args=({cloud: phone, phone: cloud},), daemon=True).start()

    def _carry(self, other_end: dict[int, int]) -> None:
        under_way: list[tuple[float, int, bytes]] = []
        last_due = dict.fromkeys(other_end, 0.0)
        while True:
            wait = max(0, under_way[0][0] - time.monotonic()) if under_way else None
            for end in select.select(list(other_end), [], [], wait)[0]:
                packet, now = os.read(end, 2048), time.monotonic()
                if packet[9] == UDP:
                    if self._loses(now):
                        continue
                    self.bytes_from_port[int.from_bytes(packet[20:22], "big")] += len(packet)
                delay_ms = self._conditions.round_trip_ms / 2 + self._random.uniform(0, self._conditions.jitter_ms)
                last_due[end] = max(last_due[end] + 1e-6, now + delay_ms / 1000)  # a radio keeps the order
                heapq.heappush(under_way, (last_due[end], other_end[end], packet))
            while under_way and under_way[0][0] <= time.monotonic():
                os.write(*heapq.heappop(under_way)[1:])

    def _loses(self, now: float) -> bool:
        share, burst = self._conditions.loss_percent / 100, self._conditions.burst_ms / 1000
        if not burst or not share:
            return self._random.random() < share
        while now >= self._burst_end:
            self._burst_start = self._burst_end + self._bursts.expovariate(share / (1 - share) / burst)
            self._burst_end = self._burst_start + burst * self._bursts.uniform(0.5, 1.5)
        return now >= self._burst_start


def _open_tun(name: str) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN_WITHOUT_HEADER))
    return device


def _shell(enter: list[str], script: str) -> None:
    subprocess.run([*enter, "sh", "-ec", script], check=True)
