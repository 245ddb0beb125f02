import { call, type Finding, path } from "./api.js";
import { fitsAPath } from "./names.js";
import { find, onSubmit, refreshNow, say } from "./page.js";
import { type Column, fill, toned, verdict } from "./table.js";

/** A step that could not be checked has no `ok`. */
type Row = Omit<Finding, "ok"> & { ok?: boolean };

const UNANSWERED: Row = {
  step: "link",
  detail: "Their client does not answer. It is frozen or cut off, or it sends no reports, like a stock WHEP player.",
};

const FINDINGS: Column<Row>[] = [
  [
    "Step",
    ({ step, ok }) => (ok === undefined ? toned("warn", `? ${step}`) : verdict(ok, `${ok ? "✓" : "✗"} ${step}`)),
  ],
  ["Finding", ({ step, detail }) => (step === "seat" ? inLocalTime(detail) : detail)],
];

const form = find<HTMLFormElement>("#diagnose");

/** What is being asked, at each refresh, until a name is changed. */
let target = "";

/** The API dates a removal in UTC, and every other time on this page is local. */
function inLocalTime(text: string): string {
  return text.replace(/\d{4}-\d\d-\d\dT[\d:.]+Z/g, (time) => new Date(time).toLocaleString());
}

function show(findings: Finding[], problem: string): void {
  fill(find("#findings"), FINDINGS, findings.at(-1)?.step === "server" ? [...findings, UNANSWERED] : findings);
  find("#findings").hidden = findings.length === 0;
  say("#undiagnosed", problem);
}

export async function diagnose(): Promise<void> {
  const asked = target;
  if (asked === "") return;
  const { findings, problem = "" } = await call<{ findings: Finding[]; problem?: string }>("GET", asked).catch(
    (error: Error) => ({ findings: [], problem: error.message }),
  );
  if (asked === target) show(findings, problem);
}

form.oninput = () => {
  target = "";
  show([], "");
};

onSubmit(form, (field) => {
  if (![field("room"), field("participant")].every(fitsAPath)) {
    target = "";
    return show([], 'No room or participant has a name that is blank, "." or "..". Check both names.');
  }
  target = path`/v1/rooms/${field("room")}/listeners/${field("participant")}/diagnosis`;
  refreshNow();
});
