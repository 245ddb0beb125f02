/** Two-way, one-way and partial partitions, and brokers that fail in a hand-off: docs/fencing.md and cells.md. */
import { setTimeout as sleep } from "node:timers/promises";
import { CLIENTS } from "./cluster.js";
import {
  type Action,
  bridge,
  broker,
  directoryLeader,
  type Plan,
  registryLeader,
  type Script,
  type Stage,
  seatedThere,
  voice,
  wholeCell,
} from "./faults.js";
import type { Path } from "./namespaces.js";

/** Few enough to leave this process time to spare, since a hand-off may come within 60 ms of its limit. */
const RESIDENTS = 48;
/** Longer than a broker's lease, an election, and the 3 s after which a silent voice server's claims end. */
const CUT_MS = 4000;
/** Leaves the roster, which is read each second, time to be wrong after those 3 s. */
const LISTING_CUT_MS = 7000;

type Side = (stage: Stage) => string[];
type Meanwhile = (stage: Stage) => Promise<unknown>;

const nodes: Side = ({ cluster }) => cluster.nodes.map(({ name }) => name);
const everybody: Side = (stage) => [CLIENTS, ...nodes(stage)];
const cells: Side = ({ cluster }) => cluster.nodes.filter(({ cell }) => cell).map(({ name }) => name);
const registry: Side = ({ cluster }) => cluster.named("registry");
const bridges: Side = ({ cluster }) => cluster.named("bridge");
const voiceServers: Side = ({ cluster }) => cluster.named("voice");

const WAYS = {
  both: (target: string, other: string): Path[] => [
    [target, other],
    [other, target],
  ],
  mute: (target: string, other: string): Path[] => [[target, other]],
  deaf: (target: string, other: string): Path[] => [[other, target]],
};

const wait: Meanwhile = () => sleep(CUT_MS);
const list: Meanwhile = () => sleep(LISTING_CUT_MS);

/** The grant comes before or after the fault has been noticed, and may stay pending until it ends. */
const grant: Meanwhile = async ({ random, handOff }) => {
  await sleep(random.between(0, 1500));
  void handOff();
  await sleep(CUT_MS - 1000);
};

const cut =
  (way: keyof typeof WAYS, from: Side, meanwhile: Meanwhile): Action =>
  async (stage, targets) => {
    const others = from(stage).filter((name) => !targets.includes(name));
    await stage.network.cut(targets.flatMap((target) => others.flatMap((other) => WAYS[way](target, other))));
    await meanwhile(stage);
    stage.show.expect("a cut that dropped packets", (await stage.network.heal()) > 0, true);
  };

const cutFromServerInUse: Action = async (stage, targets) => {
  const servers = await voice(stage);
  await cut("both", () => servers, list)(stage, targets);
};

/** It aims between the commit of the fence and the broker's word that it has it, which moves with the load. */
const stopAfterGrantCall =
  (delayMs: number): Action =>
  async ({ cluster, handOff }, targets) => {
    void handOff();
    await sleep(delayMs);
    cluster.signal(targets, "SIGSTOP");
    await sleep(CUT_MS - 1000);
    cluster.signal(targets, "SIGCONT");
  };

const capOverHandOff: Action = async (stage, [target = ""]) => {
  await stage.network.cap(target, 250, 1000);
  await sleep(1000);
  await grant(stage);
  stage.show.expect("a cap that held packets back", (await stage.network.uncap(target)) > 0, true);
};

const IN_ANY_ORDER: Plan[] = [
  { name: "cut off a broker", target: broker, action: cut("both", everybody, wait) },
  { name: "a broker cannot send; grant", target: broker, action: cut("mute", everybody, grant) },
  { name: "a broker hears no node; grant", target: broker, action: cut("deaf", nodes, grant) },
  { name: "cut a broker from the registry; grant", target: broker, action: cut("both", registry, grant) },
  { name: "cut a broker from the cells; grant", target: broker, action: cut("both", cells, grant) },
  ...[5, 10, 20].map((ms) => ({
    name: `stop a broker ${ms} ms after a grant call`,
    target: broker,
    action: stopAfterGrantCall(ms),
  })),
  { name: "cap a broker at 250 kbit/s; grant", target: broker, action: capOverHandOff },
  { name: "a bridge cannot send; grant", target: bridge, action: cut("mute", nodes, grant) },
  { name: "a voice server cannot send", target: voice, action: cut("mute", everybody, wait) },
  { name: "a voice server cannot receive", target: voice, action: cut("deaf", everybody, wait) },
  { name: "cut a voice server from its bridges", target: voice, action: cut("both", bridges, wait) },
  {
    name: "cut the registry's leader from all nodes; grant",
    target: registryLeader,
    action: cut("both", nodes, grant),
  },
  {
    name: "cut the registry's leader from the cells; grant",
    target: registryLeader,
    action: cut("both", cells, grant),
  },
  { name: "the registry's leader hears no cell; grant", target: registryLeader, action: cut("deaf", cells, grant) },
  { name: "cut the whole registry from the cells; grant", target: registry, action: cut("both", cells, grant) },
  { name: "a directory's leader hears no node", target: directoryLeader, action: cut("deaf", nodes, wait) },
  {
    name: "cut a directory's leader from its voice servers",
    target: directoryLeader,
    action: cut("both", voiceServers, list),
  },
  { name: "cut a directory's leader from one voice server", target: directoryLeader, action: cutFromServerInUse },
];

/** It comes last, since the cell's listeners do not come back to feel later faults. */
const LAST_PLAN: Plan = {
  name: "cut a cell from the other nodes; grant",
  target: wholeCell,
  action: cut("both", nodes, grant),
  exempt: seatedThere,
};

export const PARTITIONS: Script = {
  handoff: "barrier",
  networked: true,
  judgesHandOffs: true,
  residents: RESIDENTS,
  plans: (random) => [...random.shuffled(IN_ANY_ORDER), LAST_PLAN],
};
