import type { Page, Person } from "../api";
import { type Child, createElement, setChildren } from "../dom";
import { formatAge } from "../format";
import { Icon } from "./icon";
import { loadInto } from "./states";

const SEARCH_DELAY_MS = 120;
const COPIED_DURATION_MS = 1500;

export function Time({ unixTime }: { unixTime: number }) {
  return <time title={new Date(unixTime * 1000).toLocaleString()}>{formatAge(unixTime)}</time>;
}

export function Avatar({ name }: { name: string }) {
  const words = name.split("@")[0].split(/[\s._-]+/, 2);
  const avatar = (
    <span class="avatar" aria-hidden="true">
      {words.map((word) => [...word][0] ?? "").join("")}
    </span>
  );
  const hue = [...name].reduce((hash, letter) => (hash * 31 + letter.charCodeAt(0)) % 360, 0);
  avatar.style.setProperty("--hue", String(hue));
  return avatar;
}

export function PersonName({ person }: { person: Person }) {
  return (
    <span class="person" title={person.email}>
      <Avatar name={person.name} />
      {person.name}
    </span>
  );
}

export function CopyButton({ label, getText }: { label: string; getText: () => string }) {
  const copyText = async () => {
    // A page that is not served over HTTPS has no clipboard.
    if (!navigator.clipboard) {
      prompt(label, getText());
      return;
    }
    await navigator.clipboard.writeText(getText());
    setChildren(button, <Icon name="check" />);
    setTimeout(() => setChildren(button, <Icon name="copy" />), COPIED_DURATION_MS);
  };
  const button = (
    <button type="button" class="quiet" title={label} aria-label={label} onClick={copyText}>
      <Icon name="copy" />
    </button>
  );
  return button;
}

// A button with a panel below it. `render` runs each time that it opens.
export function Menu(props: {
  class: string;
  shortcut?: string;
  render: () => Child;
  children?: Child;
}) {
  const panel = <div class="panel" />;
  const handleToggle = () => {
    setChildren(panel, menu.open && props.render());
    panel.querySelector<HTMLElement>("input, select")?.focus();
  };
  const closeIfLeft = (event: Event) => {
    const target = (event as FocusEvent).relatedTarget;
    menu.open &&= !(target instanceof Node) || menu.contains(target);
  };
  const menu = (
    <details class={`menu ${props.class}`} onToggle={handleToggle} onFocusOut={closeIfLeft}>
      <summary class="button" data-shortcut={props.shortcut}>
        {props.children}
      </summary>
      {panel}
    </details>
  ) as HTMLDetailsElement;
  return menu;
}

// Shows the first page, and a button that appends each further one.
export async function renderPages<Item>(options: {
  signal: AbortSignal;
  fetchPage: (cursor: string | null) => Promise<Page<Item>>;
  renderItem: (item: Item) => Child;
  emptyContent: Child;
  class?: string;
}): Promise<Child> {
  const renderPage = (page: Page<Item>): Child => {
    const nextPart = <div />;
    const loadNextPage = async () => {
      await loadInto(nextPart, options.signal, async () =>
        renderPage(await options.fetchPage(page.next_cursor)),
      );
      nextPart.querySelector<HTMLElement>("[data-row]")?.focus({ preventScroll: true });
    };
    setChildren(
      nextPart,
      page.next_cursor !== null && (
        <button type="button" class="more" data-row onClick={loadNextPage}>
          Show more
        </button>
      ),
    );
    return [page.items.map(options.renderItem), nextPart];
  };
  const page = await options.fetchPage(null);
  const isEmpty = page.items.length === 0 && page.next_cursor === null;
  return <div class={options.class}>{isEmpty ? options.emptyContent : renderPage(page)}</div>;
}

// A field, and the results for its text. Enter opens the first result.
export function Search(props: {
  label: string;
  text: string;
  signal: AbortSignal;
  search: (text: string, signal: AbortSignal) => Promise<Child>;
  children?: Child;
}) {
  const results = <div class="results" />;
  let controller = new AbortController();
  let timer = 0;
  let lastSearch = Promise.resolve();
  const startSearch = () => {
    clearTimeout(timer);
    timer = 0;
    controller.abort();
    controller = new AbortController();
    const signal = AbortSignal.any([props.signal, controller.signal]);
    if (!signal.aborted) {
      lastSearch = loadInto(results, signal, () => props.search(input.value.trim(), signal));
    }
  };
  const scheduleSearch = () => {
    clearTimeout(timer);
    timer = setTimeout(startSearch, SEARCH_DELAY_MS);
  };
  const openFirstResult = async (event: Event) => {
    if ((event as KeyboardEvent).key === "Enter") {
      if (timer !== 0) {
        startSearch();
      }
      await lastSearch;
      results.querySelector<HTMLElement>("a[data-row]")?.click();
    }
  };
  const input = (
    <input
      type="search"
      placeholder={props.label}
      aria-label={props.label}
      value={props.text}
      spellcheck="false"
      autocomplete="off"
      onInput={scheduleSearch}
      onKeyDown={openFirstResult}
    />
  ) as HTMLInputElement;
  input.setSelectionRange(props.text.length, props.text.length);
  startSearch();
  return (
    <div class="search">
      <div class="toolbar">
        <div class="search-field">
          <Icon name="search" />
          {input}
        </div>
        {props.children}
      </div>
      {results}
    </div>
  );
}

export function showDialog(title: string, content: Child): HTMLDialogElement {
  const dialog = (
    <dialog aria-label={title} onClose={() => dialog.remove()}>
      <h2>{title}</h2>
      <form method="dialog">{content}</form>
    </dialog>
  ) as HTMLDialogElement;
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}
