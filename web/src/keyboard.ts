// An element with data-shortcut="KEY" is clicked by that key. j and k move the focus among the
// elements with data-row, and so do the arrow keys from a search field or a row.

function moveFocus(origin: Element, step: number): boolean {
  const scope = origin.closest("details[open]") ?? document;
  const rows = [...scope.querySelectorAll<HTMLElement>("[data-row], input[type=search]")].filter(
    (row) => row.checkVisibility(),
  );
  const index = rows.findIndex((row) => row === origin);
  const target = index < 0 ? rows.find((row) => row.matches("[data-row]")) : rows[index + step];
  target?.focus();
  return target !== undefined;
}

function handleKey(event: KeyboardEvent): boolean {
  const origin = event.target as Element;
  const menu = document.querySelector<HTMLDetailsElement>("details.menu[open]");
  if (event.key === "Escape" && menu) {
    menu.open = false;
    menu.querySelector("summary")?.focus();
    return true;
  }
  if (/^Arrow(Up|Down)$/.test(event.key) && origin.matches("[data-row], input[type=search]")) {
    return moveFocus(origin, event.key === "ArrowDown" ? 1 : -1);
  }
  if (origin.matches("input, select") || document.querySelector("dialog[open]")) {
    return false;
  }
  if (event.key === "j" || event.key === "k") {
    return moveFocus(origin, event.key === "j" ? 1 : -1);
  }
  const target = document.querySelector<HTMLElement>(`[data-shortcut="${CSS.escape(event.key)}"]`);
  target?.click();
  return target !== null;
}

export function installKeyboardHandler(): void {
  document.addEventListener("keydown", (event) => {
    if (!event.ctrlKey && !event.metaKey && !event.altKey && handleKey(event)) {
      event.preventDefault();
    }
  });
}
