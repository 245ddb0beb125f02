#!/usr/bin/env python3
"""Plays one speech through the player and through Chromium's WebRTC, on the same links, and compares what is heard.

It runs a real cluster in a network namespace of its own. It needs numpy, chromium, pulseaudio, espeak-ng and /dev/net/tun.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import numpy as np

sys.dont_write_bytecode = True
import hearing
from link import Conditions, Link

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
LISTENERS_PORT = 0
WEBRTC_PORT = 5
SETTLE_S = 15
CHROMIUM = """chromium --headless --no-sandbox --disable-gpu --disable-background-networking --disable-component-update
    --no-first-run --enable-logging=stderr --autoplay-policy=no-user-gesture-required
    --disable-features=WebRtcHideLocalIpsWithMdns""".split() + ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]


class Studio(ExitStack):
    """A cluster and a sound card, whose first channel is the speaker's mouth and whose others are the listeners' ears."""

    def __init__(self) -> None:
        super().__init__()
        self.dir = Path(self.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        (self.dir / "alsa.conf").write_text("pcm.default { type pulse }\n")
        os.environ.update(
            STAGECAST_DIR=f"{self.dir}/cluster",
            ALSA_CONFIG_PATH=f"{self.dir}/alsa.conf",
            PULSE_SERVER=f"unix:{self.dir}/sound",
            XDG_RUNTIME_DIR=str(self.dir),
            DBUS_SYSTEM_BUS_ADDRESS="disabled:",
            DBUS_SESSION_BUS_ADDRESS="disabled:",
            XDG_CONFIG_HOME=str(self.dir),
        )

    def start(self, name: str, *command: str | Path, **env: str) -> subprocess.Popen[bytes]:
        """What it prints goes to the file of that name."""
        with open(self.dir / name, "wb") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | env)
        self.callback(process.wait)
        self.callback(process.terminate)
        return process

    def start_sound_card(self, channels: int) -> list[str]:
        """Returns the command that records it."""
        names = ",".join(f"aux{each}" for each in range(channels))
        modules = [f"null-sink sink_name=card rate=48000 norewinds=1 channels={channels} channel_map={names}"]
        for each in range(channels):
            modules.append(f"remap-sink sink_name=channel{each} master=card master_channel_map=aux{each} channel_map=mono remix=no")
        modules.append("remap-source source_name=mouth master=card.monitor master_channel_map=aux0 channel_map=mono remix=no")
        modules.append(f"native-protocol-unix auth-anonymous=1 socket={self.dir}/sound")
        self.start("card", "pulseaudio", "-n", "--realtime=no", "--high-priority=no", "--exit-idle-time=-1", *(f"-Lmodule-{each}" for each in modules))
        return f"parec -d card.monitor --format=s16le --rate={hearing.RATE} --channels={channels} --channel-map={names}".split()

    def start_speech(self) -> None:
        subprocess.run(["espeak-ng", "-f", ROOT / "docs/architecture.md", "-w", self.dir / "speech.wav"], check=True)
        self.start("speech", "paplay", "-d", "channel0", self.dir / "speech.wav")
        self.start("speaker", ROOT / "stagecast", "speak", "--room", "final", "--microphone", PULSE_SOURCE="mouth")

    def voice_servers(self) -> dict[str, int]:
        """Each one's first port."""
        nodes = tomllib.loads((self.dir / "cluster/cluster.toml").read_text())["node"]
        return {node["name"]: int(node["address"].split(":")[1]) for node in nodes if "voice" in node["roles"]}


@dataclass
class Ear:
    link_name: str
    link: Link
    client: str
    channel: int
    log: Path

    def counters(self) -> tuple[float, float]:
        """The milliseconds of sound so far, and of concealed sound, as the client counts them."""
        found = re.findall(r'counters ([\d.]+) ([\d.]+)["\n]', self.log.read_text()) or [(0, 0)]
        return float(found[-1][0]), float(found[-1][1])

    def server(self, servers: dict[str, int]) -> str:
        offset = WEBRTC_PORT if self.client == "chromium" else LISTENERS_PORT
        return max(servers, key=lambda name: self.link.bytes_from_port[servers[name] + offset])


def stagecast(*words: str) -> str:
    return subprocess.run([ROOT / "stagecast", *words], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def start_phone(studio: Studio, number: int, link_name: str, seed: int) -> list[Ear]:
    holder = studio.start(f"phone{number}", "unshare", "--net", "sleep", "3600")
    while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.01)
    link = Link(number, holder.pid, Conditions(*map(float, link_name.split(","))), seed)
    os.open(f"/proc/{holder.pid}/ns/net", os.O_RDONLY)  # so that the link's device lasts as long as its thread
    relay_url = (studio.dir / "cluster/relay.url").read_text().strip()
    ports = list(studio.voice_servers().values())
    ears = []
    for channel, client in enumerate(("player", "chromium"), 1 + 2 * number):
        name = f"{client}{number}"
        token = stagecast("token", "--room", "final", "--sub", name)
        if client == "player":
            java = [f"{os.environ['JAVA_HOME']}/bin/java", "-XX:+UseSerialGC", "-Xmx128m"]
            command = [*java, "-cp", f"{ROOT}/target/stagecast/lib/*", f"{HERE}/Ear.java", relay_url, token]
        else:
            page = f"file://{HERE}/whep.html?url=http://127.0.0.1:{ports[number % len(ports)]}&token={token}"
            command = [*CHROMIUM, f"--user-data-dir={studio.dir}/profile{number}", page]
        studio.start(name, *link.enter, *command, PULSE_SINK=f"channel{channel}")
        ears.append(Ear(link_name, link, client, channel, studio.dir / name))
    return ears


def measure(studio: Studio, options: argparse.Namespace) -> None:
    channels = 1 + 2 * len(options.links)
    record = studio.start_sound_card(channels)
    studio.callback(stagecast, "down")
    stagecast("up", "--cells", "1", "--voice-servers", "2", "--recorders", "0")
    stagecast("room", "create", "final")
    stagecast("floor", "grant", "final", "caster")
    studio.start_speech()
    ears = [ear for number, link in enumerate(options.links) for ear in start_phone(studio, number, link, options.seed)]
    time.sleep(SETTLE_S)
    for ear in ears:
        if not ear.counters()[0]:
            subprocess.run(["tail", "card", "speech", "speaker", ear.log], cwd=studio.dir, check=True)
            sys.exit(f"{ear.client} hears nothing on {ear.link_name}")

    servers = [ear.server(studio.voice_servers()) for ear in ears]
    victim = max(servers, key=servers.count) if options.kill else None
    before = np.array([ear.counters() for ear in ears])
    recorder = studio.start("recording", *record)
    time.sleep(options.seconds / 2)
    if victim:
        os.kill(int((studio.dir / f"cluster/run/{victim}.pid").read_text()), signal.SIGKILL)
    time.sleep(options.seconds / 2)
    counted = np.array([ear.counters() for ear in ears]) - before
    recorder.terminate()
    recorder.wait()

    sound = np.fromfile(studio.dir / "recording", "<i2").astype(float)
    print("link           client    delay: mean   p95   concealed: ms      %   speech not found: %")
    for ear, server, (all_ms, concealed_ms) in zip(ears, servers, counted):
        delays = hearing.delays_ms(sound[0::channels], sound[ear.channel :: channels])
        print(
            f"{ear.link_name:14} {ear.client:9} {np.nanmean(delays):11.0f} {np.nanpercentile(delays, 95):5.0f}",
            f"{concealed_ms:15.0f} {100 * concealed_ms / all_ms:6.2f} {100 * np.isnan(delays).mean():21.1f}",
            " its server was killed" if server == victim else "",
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("links", nargs="+", metavar="ROUND_TRIP_MS,JITTER_MS,LOSS_PERCENT,BURST_MS")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--kill", action="store_true", help="kill the busier voice server half way through")
    options = parser.parse_args()
    if "JAVA_HOME" not in os.environ:
        parser.error("set JAVA_HOME to a JDK")
    if "STAGECAST_OWN_NETWORK" not in os.environ:
        env = os.environ | {"STAGECAST_OWN_NETWORK": "1", "PATH": os.environ["PATH"] + ":/usr/sbin"}
        os.execvpe("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv], env)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with Studio() as studio:
        measure(studio, options)


if __name__ == "__main__":
    main()
