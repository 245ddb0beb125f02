#!/usr/bin/env python3
"""Models ways to repair loss without asking, for journal/decisions/fewer-bytes.md: 2% loss in bursts, 7 frames' time to spare."""
import random

FRAMES, LOSS, WINDOW = 1_000_000, 0.02, 7
DATAGRAM_BYTES, COPY_BYTES = 139, 85


def losses(burst):
    draw, lost, pattern = random.Random(1), False, []
    for _ in range(FRAMES + 4 * WINDOW):
        lost = draw.random() >= 1 / burst if lost else draw.random() < LOSS / burst / (1 - LOSS)
        pattern.append(lost)
    return pattern


def copies(*lags):
    return len(lags), lambda lost, n: any(not lost[n + lag] for lag in lags)


def block_code(data, parity):
    """An ideal code, as Reed-Solomon is. A block's parity rides in the first datagrams of the next."""

    def repairs(lost, n):
        first = n - n % data
        return sum(lost[first : min(first + data + parity, n + WINDOW + 1)]) + max(0, first + data + parity - n - WINDOW - 1) <= parity

    return parity / data, repairs


def xor_of_two(near, far):
    """Every other datagram carries the XOR of two earlier frames, an odd number apart."""

    def repairs(lost, n):
        carrier = n + (near if (n + near) % 2 == 0 else far)
        return not lost[carrier] and not lost[2 * carrier - near - far - n]

    return 0.5, repairs


SCHEMES = {
    "nothing": copies(),
    "the six frames before": copies(1, 2, 3, 4, 5, 6),
    "the frame before": copies(1),
    "one copy, six frames later": copies(6),
    "block code, 4 + 2": block_code(4, 2),
    "block code, 4 + 4": block_code(4, 4),
    "XOR of the frames 4 and 7 back": xor_of_two(4, 7),
}
patterns = [losses(burst) for burst in (1, 2, 3, 5)]
for name, (extra, repairs) in SCHEMES.items():
    missed = [sum(lost[n] and not repairs(lost, n) for n in range(WINDOW, FRAMES)) for lost in patterns]
    played = " | ".join(f"{100 - 100 * each / FRAMES:.2f}" for each in missed)
    print(f"| {name} | {1 + extra * COPY_BYTES / DATAGRAM_BYTES:.2f} | {played} |")
