/** The cluster under test, and what is done to it. Each fault ends with every node ready again. */
import { cp, rm } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Api } from "./api.js";
import { type Cluster, type NodeSpec, until } from "./cluster.js";
import type { Namespaces } from "./namespaces.js";
import type { Random } from "./random.js";
import { stayers } from "./record.js";
import type { Show } from "./show.js";

export const CELLS = ["cell-1", "cell-2", "cell-3"];
const LANES = ["a", "b"] as const;

/** Cell 1 has a process for each role, so that each can fail alone. The others are small, to fit one machine. */
export const NODES: NodeSpec[] = [
  ...[1, 2, 3].map((n): NodeSpec => ({ name: `registry-${n}`, roles: ["registry"] })),
  ...LANES.flatMap((lane): NodeSpec[] => [
    { name: `broker-${lane}1`, roles: ["broker"], lane },
    { name: `broker-${lane}2`, roles: ["broker"], lane, spare: true },
    { name: `cell-1-bridge-${lane}`, roles: ["bridge"], cell: "cell-1", lane },
    { name: `cell-2-${lane}`, roles: ["voice", "bridge"], cell: "cell-2", lane },
    { name: `cell-3-${lane}`, roles: ["voice", "bridge"], cell: "cell-3", lane },
  ]),
  ...[1, 2, 3].flatMap((n): NodeSpec[] => [
    { name: `cell-1-voice-${n}`, roles: ["voice"], cell: "cell-1" },
    { name: `cell-1-directory-${n}`, roles: ["directory"], cell: "cell-1" },
  ]),
  { name: "cell-2-directory", roles: ["directory"], cell: "cell-2" },
  { name: "cell-3-directory", roles: ["directory"], cell: "cell-3" },
];

export interface Stage {
  cluster: Cluster;
  /** Only in a script that is `networked`. */
  network: Namespaces;
  api: Api;
  show: Show;
  room: string;
  random: Random;
  handOff(): Promise<unknown>;
}

export type Target = (stage: Stage) => Promise<string[]> | string[];
export type Action = (stage: Stage, nodes: string[]) => Promise<void>;
type Exemption = (stage: Stage, nodes: string[]) => Promise<string[]> | string[];

export interface Plan {
  name: string;
  target: Target;
  action: Action;
  /** Asked just before the action. */
  exempt?: Exemption;
  unheard?: boolean;
}

export const controlNodes = (cluster: Cluster): string[] => [
  ...cluster.named("registry"),
  ...cluster.named("directory"),
];

export async function slotHolders({ api }: Stage): Promise<string[]> {
  let holders: string[] = [];
  await until("every slot to have a broker", async () => {
    holders = (await api.get<{ slots: { broker: string }[] }>("/v1/cluster")).slots.map((slot) => slot.broker);
    return !holders.includes("");
  });
  return holders;
}

async function leaderOf(cluster: Cluster, members: string[]): Promise<string[]> {
  let leaders: string[] = [];
  await until(`a leader among ${members}`, async () => {
    const leads = await Promise.all(members.map((name) => cluster.flag(name, "log_leads")));
    leaders = members.filter((_, index) => leads[index]);
    return leaders.length === 1;
  });
  return leaders;
}

/** The server of the cell's SDK listener, so that the fault is felt, or any if that listener has left the cell. */
async function serverInUse({ cluster, api, random, room }: Stage, cell: string): Promise<string[]> {
  const servers = cluster.named("voice", cell);
  const any = random.pick(servers);
  const { body } = await api.find(room, `sdk-${cell}`);
  return [servers.find((name) => name === body.server) ?? any];
}

export const broker: Target = async (stage) => [stage.random.pick(await slotHolders(stage))];
export const bridge: Target = ({ cluster, random }) => [random.pick(cluster.named("bridge", "cell-1"))];
export const voice: Target = (stage) => serverInUse(stage, "cell-1");
export const voiceAndBridge: Target = (stage) => serverInUse(stage, stage.random.pick(CELLS.slice(1)));
export const registryLeader: Target = ({ cluster }) => leaderOf(cluster, cluster.named("registry"));
export const directoryLeader: Target = ({ cluster }) => leaderOf(cluster, cluster.named("directory", "cell-1"));
const allControl: Target = ({ cluster }) => controlNodes(cluster);
const brokerAndLeader: Target = async (stage) => [...(await broker(stage)), ...(await registryLeader(stage))];
export const wholeCell: Target = ({ cluster, random }) => {
  const cell = random.pick(CELLS);
  return cluster.nodes.filter((node) => node.cell === cell).map((node) => node.name);
};

const everybody: Exemption = ({ show }) => stayers(show.record).map(({ name }) => name);

/** Listeners change cells during a run. Our own know where they sit, and the API says where the SDK's do. */
export const seatedThere: Exemption = async ({ api, room, show }, nodes) => {
  const names: string[] = [];
  for (const { name } of stayers(show.record)) {
    let server = "";
    await until(`${name} to have a server`, async () => {
      server = show.listeners.get(name)?.server ?? (await api.find(room, name)).body.server ?? "";
      return server;
    });
    if (nodes.includes(server)) names.push(name);
  }
  return names;
};

const dataOf = (cluster: Cluster, node: string) => join(cluster.dir, "data", node);
const imageOf = (cluster: Cluster, node: string) => join(cluster.dir, "images", node);

/** Copies each member's disk, frozen for the moment, to roll it back to later. */
export async function takeImages(cluster: Cluster): Promise<void> {
  for (const node of controlNodes(cluster)) {
    cluster.signal([node], "SIGSTOP");
    await cp(dataOf(cluster, node), imageOf(cluster, node), { recursive: true });
    cluster.signal([node], "SIGCONT");
  }
}

const killAnd =
  (whileDown: (cluster: Cluster, node: string) => Promise<void>): Action =>
  async ({ cluster, random }, nodes) => {
    await cluster.kill(nodes);
    for (const node of nodes) await whileDown(cluster, node);
    await sleep(random.between(0, 3000));
    await cluster.start(nodes);
  };

const erase = (cluster: Cluster, node: string) => rm(dataOf(cluster, node), { recursive: true });
export const kill = killAnd(async () => {});
const wipe = killAnd(erase);
const rollBack = killAnd(async (cluster, node) => {
  await erase(cluster, node);
  await cp(imageOf(cluster, node), dataOf(cluster, node), { recursive: true });
});

const pause: Action = async ({ cluster, random }, nodes) => {
  cluster.signal(nodes, "SIGSTOP");
  await sleep(random.between(300, 4000));
  cluster.signal(nodes, "SIGCONT");
};

/** The nodes wake the moment that the new speaker is admitted, with the old one's frames in their sockets. */
const pauseOverHandOff: Action = async ({ cluster, handOff }, nodes) => {
  cluster.signal(nodes, "SIGSTOP");
  await Promise.race([handOff(), sleep(8000)]);
  cluster.signal(nodes, "SIGCONT");
};

const killInHandOff: Action = async (stage, nodes) => {
  await Promise.all([stage.handOff(), sleep(stage.random.between(0, 400)).then(() => kill(stage, nodes))]);
};

/** The SDK's server first. The other then is either its new server or its new standby. */
const twoVoices: Target = async (stage) => {
  const [first = ""] = await voice(stage);
  return [first, stage.random.pick(stage.cluster.named("voice", "cell-1").filter((name) => name !== first))];
};

/** A second apart, each is a single loss. */
const killInTurn: Action = async (stage, [first = "", second = ""]) => {
  await stage.cluster.kill([first]);
  await sleep(stage.random.between(1000, 1500));
  await stage.cluster.kill([second]);
  await sleep(1000);
  await stage.cluster.start([first, second]);
};

const PLANS: Plan[] = [
  { name: "kill a broker", target: broker, action: kill },
  { name: "pause a broker", target: broker, action: pause },
  { name: "pause a broker over a hand-off", target: broker, action: pauseOverHandOff },
  { name: "kill a bridge", target: bridge, action: kill },
  { name: "pause a bridge over a hand-off", target: bridge, action: pauseOverHandOff },
  { name: "kill a voice server", target: voice, action: kill },
  { name: "kill two voice servers, a second apart", target: twoVoices, action: killInTurn },
  { name: "pause a voice server", target: voice, action: pause },
  { name: "pause a voice server over a hand-off", target: voice, action: pauseOverHandOff },
  { name: "kill a voice server and its bridge", target: voiceAndBridge, action: kill },
  { name: "kill the registry's leader in a hand-off", target: registryLeader, action: killInHandOff },
  {
    name: "pause the registry's leader and a broker over a hand-off",
    target: brokerAndLeader,
    action: pauseOverHandOff,
  },
  { name: "wipe the registry's leader", target: registryLeader, action: wipe },
  { name: "roll back the registry's leader", target: registryLeader, action: rollBack },
  { name: "pause a directory's leader", target: directoryLeader, action: pause },
  { name: "wipe a directory's leader", target: directoryLeader, action: wipe },
  { name: "roll back a directory's leader", target: directoryLeader, action: rollBack },
  { name: "kill every control node", target: allControl, action: kill },
  { name: "pause both brokers over a hand-off", target: slotHolders, action: pauseOverHandOff, exempt: everybody },
];

/** It comes last, since the cell's listeners do not come back to feel later faults. */
const LAST_PLAN: Plan = { name: "kill a whole cell", target: wholeCell, action: kill, exempt: seatedThere };

export interface Script {
  handoff: "barrier" | "fast";
  /** Each node has a network namespace, the roster is judged throughout, and a fault waits for the last to heal. */
  networked?: boolean;
  /** The limit on gaps holds through hand-offs too. */
  judgesHandOffs?: boolean;
  /** Of each voice server. */
  seats?: number;
  residents?: number;
  plans(random: Random): Plan[];
}

export const ORDINARY: Script = { handoff: "barrier", plans: (random) => [...random.shuffled(PLANS), LAST_PLAN] };

/** What the documents say the relay cannot bear, to show that the check sees promises break. */
export const SABOTAGE: Script = {
  handoff: "fast",
  plans: () => [
    { name: "pause a voice server over a fast hand-off", target: voice, action: pauseOverHandOff },
    { name: "kill both brokers", target: slotHolders, action: kill },
    { name: "roll back every control node", target: allControl, action: rollBack },
  ],
};
