/** One seed's run: a show, a busy backend, and each fault once in a seeded order. */
import { setTimeout as sleep } from "node:timers/promises";
import { nowMs } from "../client/clock.js";
import { Api, roomPath } from "./api.js";
import { Cluster, until } from "./cluster.js";
import { CELLS, controlNodes, NODES, type Script, type Stage, slotHolders, takeImages } from "./faults.js";
import type { Namespaces } from "./namespaces.js";
import { Random } from "./random.js";
import { type Record, type RoomEvent, type Roster, stayers } from "./record.js";
import { Show } from "./show.js";

const ROOM = "Finale été/決勝 100%";
const RESIDENTS = 99;
const SPEAKERS = ["caster", "stubborn-1", "stubborn-2"];
const HEALTHY_MS = 10_000;
const BETWEEN_FAULTS_MS = 2500;
/** docs/cells.md: counts are right within 10 s. */
const SETTLE_MS = 10_000;

interface Named {
  participant: string;
}

interface Listing {
  listeners: Roster["listed"];
  silent_cells: string[];
}

interface Counts {
  listeners: number;
  silent_cells: string[];
}

class Run {
  private readonly show: Show;
  private readonly rooms: string[] = [ROOM];
  private readonly visits: Promise<void>[] = [];
  private holder = "";
  private granted: Promise<unknown> = Promise.resolve();
  private cursor = "";
  private busy = true;

  constructor(
    private readonly seed: number,
    private readonly script: Script,
    private readonly cluster: Cluster,
    private readonly network: Namespaces,
    private readonly api: Api,
  ) {
    this.show = new Show(cluster, api, ROOM);
    this.show.record.judgesHandOffs = script.judgesHandOffs ?? false;
  }

  async play(): Promise<Record> {
    const { record } = this.show;
    try {
      await this.open();
      const chores = [
        this.repeat("writer", 300, (random) => this.write(random)),
        this.repeat("reader", 50, (random) => this.api.read(random.pick(this.rooms.slice(-3).concat(ROOM)))),
        this.repeat("finder", 50, (random) =>
          this.api.find(ROOM, random.pick(record.listeners.slice(random.pick([0, -10]))).name),
        ),
        this.repeat("visitors", 400, (random) => this.visits.push(this.visit(random))),
        this.repeat("roster", 1000, () => this.noteNames()),
      ];
      if (this.script.networked) chores.push(this.repeat("lister", 500, () => this.noteRoster()));
      await sleep(HEALTHY_MS);
      await this.injectFaults();
      this.busy = false;
      await Promise.all(chores);
      await Promise.all(this.visits);
      await sleep(SETTLE_MS);
      await this.audit();
    } catch (error) {
      record.mishaps.push(String(error));
    }
    this.busy = false;
    this.show.close();
    record.mishaps.push(...this.cluster.crashed.map((name) => `${name} ended by itself`));
    return record;
  }

  private async open(): Promise<void> {
    await this.api.create(ROOM, this.script.handoff);
    await takeImages(this.cluster);
    for (const name of SPEAKERS) await this.show.addSpeaker(name, name.startsWith("stubborn"));
    await this.handOff(new Random(`${this.seed} first`));
    for (const cell of CELLS) {
      this.show.addSdkListener(`sdk-${cell}`, cell);
      for (let n = 0; n < (this.script.residents ?? RESIDENTS) / CELLS.length; n++)
        await this.show.addListener(`fan-${cell}-${n}`, "resident", cell);
    }
    await until("everybody to hear", () =>
      this.show.record.listeners.every((each) => this.show.tape(each).firstPlayedMs),
    );
  }

  private async repeat(name: string, pauseMs: number, chore: (random: Random) => unknown): Promise<void> {
    const random = new Random(`${this.seed} ${name}`);
    while (this.busy) {
      await chore(random);
      await sleep(pauseMs);
    }
  }

  private handOff(random: Random): Promise<unknown> {
    this.holder = random.pick(SPEAKERS.filter((name) => name !== this.holder));
    this.granted = this.api.grant(ROOM, this.holder);
    return this.granted;
  }

  /** A room's life, with a race for the floor and a late repeat of a grant that has been overtaken. */
  private async write(random: Random): Promise<void> {
    const room = `side-${this.rooms.length}`;
    this.rooms.push(room);
    await this.api.create(room);
    const first = await this.api.grant(room, "ana");
    await this.api.assign(room, random.shuffled(CELLS).slice(random.between(1, 2)).sort());
    await Promise.all([this.api.grant(room, "bo"), this.api.grant(room, "cy")]);
    await this.api.grant(room, "ana", first.key);
  }

  /** Some visitors give up in the middle of joining, and some vanish without a word. */
  private async visit(random: Random): Promise<void> {
    const [stayMs, politely] = [random.pick([random.between(0, 40), 1000, 3000]), random.pick([true, false])];
    const hearing = await this.show.addListener(`visitor-${this.visits.length}`, "visitor", random.pick(CELLS));
    await sleep(stayMs);
    this.show.removeListener(hearing, politely);
  }

  /** Each cell's canary listens to the room too, and must never show. */
  private async noteNames(): Promise<void> {
    const query = `cursor=${encodeURIComponent(this.cursor)}`;
    const presence = await this.api.get<{ events: Named[]; cursor: string }>(`${roomPath(ROOM)}/presence?${query}`);
    this.cursor = presence.cursor;
    const { record } = this.show;
    const names = presence.events.map(({ participant }) => participant);
    record.named = [...new Set([...record.named, ...names, ...(await this.listed())])];
  }

  private listing(): Promise<Listing> {
    return this.api.get(`${roomPath(ROOM)}/listeners?limit=200`);
  }

  private counts(): Promise<Counts> {
    return this.api.get(`${roomPath(ROOM)}/counts`);
  }

  private async listed(): Promise<string[]> {
    return (await this.listing()).listeners.map(({ participant }) => participant);
  }

  private async noteRoster(): Promise<void> {
    const startMs = nowMs();
    const [listing, counts] = await Promise.all([this.listing(), this.counts()]);
    this.show.record.rosters.push({
      startMs,
      endMs: nowMs(),
      listed: listing.listeners,
      unlistedCells: listing.silent_cells,
      count: counts.listeners,
      uncountedCells: counts.silent_cells,
    });
  }

  private async injectFaults(): Promise<void> {
    const { cluster, network, api } = this;
    const random = new Random(`${this.seed} faults`);
    const handOff = () => this.handOff(random);
    const stage: Stage = { cluster, network, api, show: this.show, room: ROOM, random, handOff };
    for (const { name, target, action, exempt, unheard = false } of this.script.plans(random)) {
      const nodes = await target(stage);
      const listeners = (await exempt?.(stage, nodes)) ?? [];
      const fault = { name, nodes, exempt: listeners, unheard, startMs: nowMs(), endMs: Number.MAX_VALUE };
      this.show.record.faults.push(fault);
      console.log(`${(fault.startMs / 1000).toFixed(1).padStart(7)} s  ${name}: ${nodes.join(", ")}`);
      await action(stage, nodes);
      for (const member of controlNodes(cluster))
        await until(`${member} to catch up`, () => cluster.flag(member, "log_caught_up"));
      if (this.script.networked) await this.healed(stage);
      if (exempt) await until("everybody to hear again", () => this.everybodyHears());
      fault.endMs = nowMs();
      await sleep(BETWEEN_FAULTS_MS / 2);
      if (random.pick([true, false])) await stage.handOff();
      // Audio is not owed just after a hand-off, which would hide the start of the next fault's gap.
      await sleep(BETWEEN_FAULTS_MS / 2);
    }
  }

  /** A healed node never stopped being ready, so ask for all that the next fault needs to be a single one. */
  private async healed(stage: Stage): Promise<void> {
    await this.granted;
    await slotHolders(stage);
    await until("every node to be up", async () => {
      type Parts = { health: string }[];
      const { nodes, cells } = await this.api.get<{ nodes: Parts; cells: Parts }>("/v1/cluster");
      return [...nodes, ...cells].every(({ health }) => health === "up");
    });
    const own = stayers(this.show.record).flatMap(({ name }) => this.show.listeners.get(name) ?? []);
    await until("every listener to have a standby", () => own.every(({ server, standby }) => server && standby));
  }

  private everybodyHears(): boolean {
    return stayers(this.show.record).every((each) => nowMs() - (this.show.tape(each).lastPlayedMs ?? 0) < 200);
  }

  private async audit(): Promise<void> {
    const { api } = this;
    const { record } = this.show;
    const listed = await this.listed();
    const counts = await this.counts();
    const { cells } = await api.get<{ cells: { canary: string; listeners: number }[] }>("/v1/cluster");
    this.show.expect(
      "the canaries",
      cells.map(({ canary }) => canary),
      CELLS.map(() => "hearing"),
    );
    const seated = stayers(record).length;
    this.show.expect(
      "the cells' listeners",
      cells.reduce((sum, cell) => sum + cell.listeners, 0),
      seated,
    );
    for (const room of this.rooms) await api.read(room);
    for (const { name } of record.listeners) await api.find(ROOM, name);
    const events: RoomEvent[] = [];
    for (let after = 0; ; ) {
      const more = await api.get<{ events: RoomEvent[]; next: number }>(`/v1/events?limit=1000&after=${after}`);
      events.push(...more.events);
      if (more.next === after) break;
      after = more.next;
    }
    record.final = { listed, count: counts.listeners, events };
  }
}

export async function run(
  seed: number,
  script: Script,
  dir: string,
  firstPort: number,
  network: Namespaces,
): Promise<Record> {
  const { seats, networked } = script;
  const nodes = NODES.map((node) => (seats && node.roles.includes("voice") ? { ...node, seats } : node));
  const cluster = new Cluster(dir, nodes, firstPort, networked ? network : undefined);
  try {
    await cluster.create();
    const api = new Api(cluster, await cluster.token("backend", "admin"));
    return await new Run(seed, script, cluster, network, api).play();
  } finally {
    cluster.stop();
  }
}
