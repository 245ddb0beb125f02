/** What the page needs to enter a room. */
export interface Pass {
  url: string[];
  token: string;
}

interface Claims {
  room: string;
  role: string;
}

/** Reads a token for display only. Undefined if it is not one. */
export function claimsOf(token: string): Claims | undefined {
  try {
    const base64 = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const claims = JSON.parse(new TextDecoder().decode(Uint8Array.from(atob(base64), (char) => char.charCodeAt(0))));
    return typeof claims.room === "string" ? claims : undefined;
  } catch {
    return undefined;
  }
}

/**
 * The stand-in for an application's backend that `stagecast up` runs. On any other cluster there is none: the link's
 * token is then used as it is, and the floor must be granted through the API.
 */
export class Backstage {
  private constructor(
    private readonly invitation: string,
    private readonly urls: string[],
    readonly exists: boolean,
  ) {}

  static async find(invitation: string): Promise<Backstage> {
    const response = await fetch("demo/servers");
    return new Backstage(invitation, response.ok ? await response.json() : [location.origin], response.ok);
  }

  async enter(name: string): Promise<Pass> {
    const path = `tokens?name=${encodeURIComponent(name)}`;
    return { url: this.urls, token: this.exists ? await this.#post(path, this.invitation) : this.invitation };
  }

  /** Returns a function that gives the floor back, unless somebody else has taken it by then. */
  async takeFloor(pass: Pass): Promise<() => Promise<unknown>> {
    if (!this.exists) return async () => {};
    const grant = await this.#post("floor", pass.token);
    return () => this.#post(`floor?release=${grant}`, pass.token);
  }

  async #post(path: string, token: string): Promise<string> {
    for (const url of this.urls) {
      const request = { method: "POST", headers: { Authorization: `Bearer ${token}` }, keepalive: true };
      const response = await fetch(`${url}/demo/${path}`, request).catch(() => undefined);
      if (response?.ok) return response.text();
      if (response) throw new Error(await response.text());
    }
    throw new Error("No server of the cluster answers.");
  }
}
