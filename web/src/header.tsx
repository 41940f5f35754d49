import type { Caller } from "./api";
import { Avatar, Menu, showDialog } from "./components/controls";
import { Icon } from "./components/icon";
import { describeError } from "./components/states";
import { type Child, createElement } from "./dom";
import { makeViewUrl } from "./routes";
import { endSession } from "./session";

const THEME_KEY = "weir.theme";
const SHORTCUTS = {
  t: "Find a file",
  f: "Files",
  c: "Commits",
  l: "Locks",
  w: "Choose a branch, tag or commit",
  u: "Go up one directory",
  y: "Name the commit in the URL",
  h: "History of this path",
  b: "Blame",
  d: "Download the file",
  j: "Next row",
  k: "Previous row",
};

export function applyStoredTheme(): void {
  document.documentElement.style.colorScheme = localStorage.getItem(THEME_KEY) ?? "";
}

// A choice that equals the system's is not stored, so the page then follows the system again.
function toggleTheme(): void {
  const systemTheme = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  const theme = (localStorage.getItem(THEME_KEY) ?? systemTheme) === "dark" ? "light" : "dark";
  if (theme === systemTheme) {
    localStorage.removeItem(THEME_KEY);
  } else {
    localStorage.setItem(THEME_KEY, theme);
  }
  applyStoredTheme();
}

function showMessage(title: string, content: Child): void {
  showDialog(title, [
    content,
    <div class="actions">
      <button type="submit">Close</button>
    </div>,
  ]);
}

function showShortcuts(): void {
  const rows = Object.entries(SHORTCUTS).map(([key, action]) => (
    <p class="shortcut">
      <kbd>{key}</kbd> {action}
    </p>
  ));
  showMessage("Keyboard shortcuts", rows);
}

function renderAccount(caller: Caller): Child {
  const signOut = () =>
    endSession().then(
      () => location.reload(),
      (error) => showMessage("You are still signed in", <p>{describeError(error)}</p>),
    );
  const renderPanel = () =>
    caller.has_token ? (
      <button type="button" class="more" onClick={signOut}>
        Sign out
      </button>
    ) : (
      <p class="hint">This cluster runs without authentication.</p>
    );
  return (
    <Menu class="account" render={renderPanel}>
      <Avatar name={caller.identity} />
      <span class="grow">{caller.identity}</span>
    </Menu>
  );
}

// `caller` is null before the sign-in, and `repository` is empty outside one.
export function renderHeader(caller: Caller | null, repository: string, tabs: Child): Child {
  return [
    <div class="toolbar">
      <a class="brand plain" href="#/">
        <img src="web/assets/logo.svg" alt="" />
        Weir
      </a>
      <span class="grow location">
        {repository && [
          <span class="separator">/</span>,
          <a class="plain" href={makeViewUrl(repository, "tree")}>
            {repository}
          </a>,
        ]}
      </span>
      <button
        type="button"
        class="quiet"
        title="Keyboard shortcuts"
        aria-label="Keyboard shortcuts"
        data-shortcut="?"
        onClick={showShortcuts}
      >
        <kbd>?</kbd>
      </button>
      <button
        type="button"
        class="quiet"
        title="Light or dark theme"
        aria-label="Light or dark theme"
        onClick={toggleTheme}
      >
        <Icon name="theme" />
      </button>
      {caller && renderAccount(caller)}
    </div>,
    <nav class="tabs" aria-label="Views">
      {tabs}
    </nav>,
  ];
}
