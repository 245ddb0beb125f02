/** A column's heading, and what it shows of a row. A string goes into the page as text, never as markup. */
export type Column<Row> = [heading: string, show: (row: Row) => string | number | HTMLElement];

/** Changes only the cells that differ, so that a refresh takes no click away. The focus follows its button. */
export function fill<Row>(table: HTMLTableElement, columns: Column<Row>[], rows: Row[]): void {
  if (!table.tHead) {
    table
      .createTHead()
      .insertRow()
      .append(...columns.map(([heading]) => element("th", heading)));
  }
  const body = table.tBodies[0] ?? table.createTBody();
  const focused = body.querySelector(":focus")?.ariaLabel;
  while (body.rows.length > rows.length) body.deleteRow(-1);
  rows.forEach((row, index) => {
    const line = body.rows[index] ?? body.insertRow();
    columns.forEach(([heading, cell], column) => {
      const value = cell(row);
      const fresh = element("td", typeof value === "number" ? value.toLocaleString("en") : value);
      fresh.dataset.heading = heading;
      const old = line.cells[column] ?? line.insertCell();
      if (!old.isEqualNode(fresh)) old.replaceWith(fresh);
    });
  });
  if (focused)
    [...body.querySelectorAll("button")].find((each) => each.ariaLabel === focused)?.focus({ preventScroll: true });
}

/** As {@link fill}, for any element's children. */
export function show(parent: HTMLElement, children: HTMLElement[]): void {
  const same =
    parent.children.length === children.length &&
    children.every((each, i) => each.isEqualNode(parent.children.item(i)));
  if (!same) parent.replaceChildren(...children);
}

export function toned(tone: "good" | "warn" | "bad" | "faint", text: string, tag = "span"): HTMLElement {
  return Object.assign(element(tag, text), { className: tone });
}

export function verdict(good: boolean, text: string): HTMLElement {
  return toned(good ? "good" : "bad", text);
}

export function count(number: number, noun: string): string {
  return `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;
}

/** The label must tell it from other rows' buttons, since {@link fill} keeps a button that looks the same. */
export function button(text: string, label: string, onclick: () => void): HTMLElement {
  return Object.assign(element("button", text), { type: "button", ariaLabel: label, onclick });
}

export function element(tag: string, ...content: (string | HTMLElement)[]): HTMLElement {
  const made = document.createElement(tag);
  made.append(...content);
  return made;
}
