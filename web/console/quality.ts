import { call, path } from "./api.js";
import { fitsAPath } from "./names.js";
import { find, onSubmit, refreshNow, say } from "./page.js";
import { type Column, count, fill, verdict } from "./table.js";

interface Part {
  reports: number;
  share_percent: number;
  poor_percent: number;
}

interface Spread {
  measure: keyof typeof MEASURES;
  p50: number;
  p90: number;
  p99: number;
}

interface Quality {
  reports: number;
  answered_percent: number;
  poor_percent: number;
  measures: Spread[];
  clients: (Part & { platform: string; transport: string })[];
  cells: (Part & { cell: string })[];
  silent_cells: string[];
}

/** As in the alert ListenersHearPoorly. */
const WORRYING_PERCENT = 10;

const MEASURES = { gap_ms: "Longest gap", concealed_permille: "Concealed", delay_ms: "Delay", join_ms: "Time to join" };

const SPREADS: Column<Spread>[] = [
  ["Figure", ({ measure }) => MEASURES[measure]],
  ["Half are within", (spread) => amount(spread, spread.p50)],
  ["9 in 10", (spread) => amount(spread, spread.p90)],
  ["99 in 100", (spread) => amount(spread, spread.p99)],
];

const PARTS: Column<Part & { name: string }>[] = [
  ["Listeners", ({ name }) => name],
  ["Share", ({ share_percent }) => `${share_percent}%`],
  ["Hear poorly", ({ poor_percent }) => verdict(poor_percent <= WORRYING_PERCENT, `${poor_percent}%`)],
  ["Reports", ({ reports }) => reports],
];

const form = find<HTMLFormElement>("#ask-quality");

/** What is being asked, at each refresh, until the name is changed. */
let target = "";

function amount({ measure }: Spread, value: number): string {
  return measure === "concealed_permille" ? `${value / 10}%` : `${value.toLocaleString("en")} ms`;
}

function summary({ reports, answered_percent, poor_percent, silent_cells }: Quality): string {
  const missing = silent_cells.length > 0 ? ` Some from ${silent_cells.join(", ")} may be missing.` : "";
  if (reports === 0) return `There are no reports from the last minute.${missing}`;
  const basis = `${count(reports, "report")} in the last minute, from ${answered_percent}% of those asked`;
  return `${poor_percent}% hear poorly, by ${basis}.${missing}`;
}

function show(quality: Quality | undefined, problem = ""): void {
  const parts = [
    ...(quality?.clients ?? []).map((part) => ({ ...part, name: `${part.platform} by ${part.transport}` })),
    ...(quality?.cells ?? []).map((part) => ({ ...part, name: `in ${part.cell}` })),
  ].filter(({ reports }) => reports > 0);
  fill(find("#quality-spreads"), SPREADS, quality?.measures ?? []);
  fill(find("#quality-parts"), PARTS, parts);
  find("#quality-spreads").hidden = !quality?.measures.length;
  find("#quality-parts").hidden = parts.length === 0;
  say("#quality-summary", quality ? summary(quality) : "");
  say("#no-quality", problem);
}

export async function refreshQuality(): Promise<void> {
  const asked = target;
  if (asked === "") return;
  const answer = await call<Quality>("GET", asked).catch((error: Error) => error);
  if (asked !== target) return;
  if (answer instanceof Error) show(undefined, answer.message);
  else show(answer);
}

form.oninput = () => {
  target = "";
  show(undefined);
};

onSubmit(form, (field) => {
  target = fitsAPath(field("room")) ? path`/v1/rooms/${field("room")}/quality` : "";
  if (target === "") show(undefined, 'No room has a name that is blank, "." or "..". Check the name.');
  else refreshNow();
});
