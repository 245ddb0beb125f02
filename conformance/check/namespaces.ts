/**
 * A network of its own: a namespace for each node, one for all clients, and a router between them that cuts and caps.
 * Nothing links it to the host's network. It needs root, iproute2 and nftables.
 */
import { execFile, execFileSync } from "node:child_process";
import { getPriority } from "node:os";
import { promisify } from "node:util";
import { CLIENTS, type Hosts } from "./cluster.js";

const ROUTER = "router";

/** Dropped in the middle, a packet gives its sender no error, as in a real partition. */
const RULES = `table ip check {
  set cut { type ipv4_addr . ipv4_addr; }
  counter dropped {}
  chain forward { type filter hook forward priority 0; ip saddr . ip daddr @cut counter name dropped drop; }
}`;

/** From the first to the second. */
export type Path = [from: string, to: string];

export class Namespaces implements Hosts {
  readonly members: string[];

  constructor(
    private readonly prefix: string,
    nodes: string[],
  ) {
    this.members = [CLIENTS, ...nodes];
  }

  ip(member: string): string {
    return `198.19.${this.members.indexOf(member)}.2`;
  }

  /** At the ordinary priority, whatever this process has. */
  launcher(member: string): string[] {
    return ["nice", `--adjustment=${-getPriority()}`, "ip", "netns", "exec", this.namespace(member)];
  }

  /** They last until this process exits. It fails if one of the names is taken, and leaves that one alone. */
  create(): void {
    const made: string[] = [];
    const ip = (args: string[], lines: string[]) =>
      execFileSync("ip", [...args, "-batch", "-"], { input: `${lines.join("\n")}\n` });
    process.on("exit", () => ip(["-force"], made));
    for (const name of [ROUTER, ...this.members].map((member) => this.namespace(member))) {
      ip([], [`netns add ${name}`]);
      made.push(`netns delete ${name}`);
    }
    const router = this.namespace(ROUTER);
    for (const [index, member] of this.members.entries()) {
      const [port, gateway] = [this.port(member), `198.19.${index}.1`];
      ip(
        ["-n", router],
        [
          `link add name ${port} type veth peer name eth0 netns ${this.namespace(member)}`,
          `address add ${gateway}/24 dev ${port}`,
          `link set ${port} up`,
        ],
      );
      ip(
        ["-n", this.namespace(member)],
        [
          `address add ${this.ip(member)}/24 dev eth0`,
          "link set lo up",
          "link set eth0 up",
          `route add 198.19.0.0/16 via ${gateway}`,
        ],
      );
    }
    execFileSync("ip", ["netns", "exec", router, "sh", "-c", "echo 1 >/proc/sys/net/ipv4/ip_forward"]);
    execFileSync("ip", ["netns", "exec", router, "nft", RULES]);
  }

  /** Cuts all the paths in one step. */
  async cut(paths: Path[]): Promise<void> {
    const pairs = paths.map(([from, to]) => `${this.ip(from)} . ${this.ip(to)}`);
    await this.run(ROUTER, "nft", `add element ip check cut { ${pairs.join(", ")} }`);
  }

  /** Returns how many packets the cut dropped. */
  async heal(): Promise<number> {
    const counter = await this.run(ROUTER, "nft", "flush set ip check cut; reset counter ip check dropped");
    return Number(/packets (\d+)/.exec(counter)?.[1]);
  }

  /** Caps a member's link each way, behind a queue that holds `queueMs` of traffic. */
  async cap(member: string, kbitPerS: number, queueMs: number): Promise<void> {
    const tbf = ["root", "tbf", "rate", `${kbitPerS}kbit`, "burst", "2k", "latency", `${queueMs}ms`];
    for (const [side, device] of this.ends(member)) await this.run(side, "tc", "qdisc", "add", "dev", device, ...tbf);
  }

  /** Returns how often the cap held a packet back. */
  async uncap(member: string): Promise<number> {
    let held = 0;
    for (const [side, device] of this.ends(member)) {
      const [queue] = JSON.parse(await this.run(side, "tc", "-s", "-j", "qdisc", "show", "dev", device));
      held += queue.overlimits;
      await this.run(side, "tc", "qdisc", "delete", "dev", device, "root");
    }
    return held;
  }

  async bytesSent(member: string): Promise<number> {
    return Number(await this.run(member, "cat", "/sys/class/net/eth0/statistics/tx_bytes"));
  }

  private ends(member: string): [side: string, device: string][] {
    return [
      [member, "eth0"],
      [ROUTER, this.port(member)],
    ];
  }

  private namespace(member: string): string {
    return `${this.prefix}-${member}`;
  }

  private port(member: string): string {
    return `port${this.members.indexOf(member)}`;
  }

  private async run(member: string, ...command: string[]): Promise<string> {
    return (await promisify(execFile)("ip", ["netns", "exec", this.namespace(member), ...command])).stdout;
  }
}
