import { RelayError } from "../src/index.js";

/** A server that has not answered by then is not given up, but the next is asked too. */
const ASK_NEXT_AFTER_MS = 400;
const GIVE_UP_MS = 6000;
const OTHERS_KEPT = 7;

/** The voice nodes that the page may use: the one that served it, under whatever prefix, and some that it names. */
export class Servers {
  readonly #home = new URL(".", location.href).href.replace(/\/$/, "");
  #urls = [this.#home];

  /** The one that answered last comes first. */
  get urls(): string[] {
    return this.#urls;
  }

  /** Finds one that answers now, and learns the others afresh from it. */
  async find(): Promise<string> {
    const done = new AbortController();
    const asked: Promise<[string, string[]]>[] = [];
    for (const url of this.#urls) {
      const answer = ask(url, done.signal);
      asked.push(answer);
      const patience = new Promise((resolve) => setTimeout(resolve, ASK_NEXT_AFTER_MS));
      if (await Promise.race([Promise.any(asked), answer, patience]).catch(() => undefined)) break;
    }
    const [first, named] = await Promise.any(asked).catch(() => Promise.reject(new RelayError("unreachable")));
    done.abort();
    // If the nodes do not know the URL that we came by, theirs are those of a network behind a proxy.
    const reachable = named.includes(this.#home.replace("//localhost:", "//127.0.0.1:")) || named.includes(this.#home);
    this.#urls = [...new Set([first, ...(reachable ? someOf(named) : []), this.#home])];
    return first;
  }
}

async function ask(url: string, done: AbortSignal): Promise<[string, string[]]> {
  const signal = AbortSignal.any([done, AbortSignal.timeout(GIVE_UP_MS)]);
  return [url, await (await fetch(`${url}/v1/servers`, { signal })).json()];
}

/** At random, so that a dead node's listeners spread out. */
function someOf(urls: string[]): string[] {
  const left = [...urls];
  return urls.slice(0, OTHERS_KEPT).flatMap(() => left.splice(Math.floor(Math.random() * left.length), 1));
}
